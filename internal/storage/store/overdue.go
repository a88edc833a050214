package store

import (
	"cmp"
	"slices"
	"time"
)

// The notes of increments outlast their window while another island may have their twins. They are then overdue.

const (
	// newestOverdueBytes are kept before any others: about 120,000 IDs.
	newestOverdueBytes = 16 << 20
	// leastShelfBytes is charged for a small shelf, since each one slows the keeper that gets it.
	leastShelfBytes = 8 << 10
	// mostOverdueShelves is for the same reason.
	mostOverdueShelves = 4096
)

// HoldCounts keeps the notes of increments past their window, unless every write up to their time is settled.
// They then last for another window, in which the merge can fetch them. It drops some if they take more than the other
// notes leave of room, and counts those that were not settled. partings has when absent nodes left. Call it before each ExpireNotes.
func (s *Store) HoldCounts(now time.Duration, settled, room int64, partings ...int64) (dropped int) {
	s.mu.lock()
	defer s.mu.unlock()
	h := &s.history
	var overdue []*shelf
	var bytes int64
	for _, on := range h.ids {
		if on.counter != 0 && on.end > settled && (on.overdue || on.idle(now, uint64(on.entries.len)) > keepTime) {
			if !on.overdue {
				for _, span := range on.records() {
					span.First = 1 // the earlier ones are older still
					h.overdue = h.overdue.Add(span)
				}
			}
			on.overdue, on.since = true, now
		}
		if on.overdue {
			overdue, bytes = append(overdue, on), bytes+on.charge()
		}
	}
	if room -= h.ids.bytes(); len(overdue) == 0 || bytes <= room && len(overdue) <= mostOverdueShelves {
		return 0
	}
	gone := map[*shelf]bool{}
	for i, on := range h.ids.byWorth(overdue, partings) {
		if on.charge() <= room && i < mostOverdueShelves {
			room -= on.charge()
		} else if gone[on] = true; on.end > settled {
			dropped += on.entries.len
		}
	}
	h.ids = slices.DeleteFunc(h.ids, func(on *shelf) bool { return gone[on] })
	return dropped
}

func (s *shelf) charge() int64 { return max(s.bytes, leastShelfBytes) }

// byWorth sorts shelves: the newest few, then those nearest to a known twin or to the start of a split, which is when apps resend.
func (n notes) byWorth(overdue []*shelf, partings []int64) []*shelf {
	slices.SortFunc(overdue, func(a, b *shelf) int { return cmp.Compare(b.end, a.end) })
	times := append(slices.Clone(partings), overdue[len(overdue)-1].end) // a node that has restarted knows of no parting
	for _, on := range n {
		if len(on.twins) > 0 {
			times = append(times, on.end)
		}
	}
	slices.Sort(times)
	distance := func(on *shelf) int64 {
		i, _ := slices.BinarySearch(times, on.end)
		before, after := times[max(i-1, 0)], times[min(i, len(times)-1)]
		return min(max(on.end-before, before-on.end), max(on.end-after, after-on.end))
	}
	rest := overdue
	for bytes := int64(0); len(rest) > 0 && bytes+rest[0].charge() <= newestOverdueBytes; rest = rest[1:] {
		bytes += rest[0].charge()
	}
	slices.SortStableFunc(rest, func(a, b *shelf) int { return cmp.Compare(distance(a), distance(b)) })
	return overdue
}

func (s *Store) overdueBytes() (sum int64) {
	defer s.mu.read().RUnlock()
	for _, on := range s.history.ids {
		if on.overdue {
			sum += on.bytes
		}
	}
	return sum
}
