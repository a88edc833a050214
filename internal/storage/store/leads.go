package store

import (
	"iter"

	"atoll/internal/data/record"
)

// LeadGroups is how many groups of keys Leads tells apart.
const LeadGroups = 1 << 12

// Leads has the greatest stamp in each group of keys, which is the same on every node.
// It shows which keys a floor or a wrong clock has stamped ahead of the time.
type Leads struct {
	top     int64
	byGroup *[LeadGroups]int64
}

func groupOf(key record.Digest) int { return int(key % LeadGroups) }

// Raise reports whether the stamp is news.
func (l *Leads) Raise(group int, stamp int64) bool {
	if l.byGroup == nil {
		l.byGroup = new([LeadGroups]int64)
	}
	if stamp <= l.byGroup[group] {
		return false
	}
	l.byGroup[group], l.top = stamp, max(l.top, stamp)
	return true
}

// raiseAll is Raise with no branch on what it reads, so that the waits for memory overlap.
func (l *Leads) raiseAll(keys []record.Digest, stamps []int64) {
	if l.byGroup == nil {
		l.byGroup = new([LeadGroups]int64)
	}
	for i, key := range keys {
		lead := &l.byGroup[groupOf(key)]
		*lead, l.top = max(*lead, stamps[i]), max(l.top, stamps[i])
	}
}

// Top is at least the stamp of any key.
func (l *Leads) Top() int64 { return l.top }

// Of is at least the stamp of a key.
func (l *Leads) Of(key []byte) int64 {
	if l.byGroup == nil {
		return 0
	}
	return l.byGroup[groupOf(record.DigestOf(key))]
}

// After gives the groups whose stamps are past a time, with those stamps.
func (l *Leads) After(time int64) iter.Seq2[int, int64] {
	return func(yield func(int, int64) bool) {
		if l.byGroup == nil || l.top <= time {
			return
		}
		for group, stamp := range l.byGroup {
			if stamp > time && !yield(group, stamp) {
				return
			}
		}
	}
}

// CopyLeads raises to by the store's stamps that are past a time.
func (s *Store) CopyLeads(to *Leads, time int64) {
	defer s.mu.read().RUnlock()
	for group, stamp := range s.states.leads.After(time) {
		to.Raise(group, stamp)
	}
}
