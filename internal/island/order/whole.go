package order

import (
	"bytes"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A merge can bring a collection's head before its rows, or after. A missing row must then not pass for an absent one.
// So all that depends on rows which it does not name asks here first. See journal/decisions/whole-collections.md.

// A wholeness says whether the host has all the rows of a collection.
type wholeness uint8

const (
	whole   wholeness = iota
	merging           // it lacks some that are in the island
	parted            // a split has cut their merge short
)

// wholeness judges by a head that has all that the key's request has brought.
func (s *sequencer) wholeness(key []byte, head *record.Head) wholeness {
	switch coming, away := s.lacked(key, head); {
	case len(coming) > 0 && !s.hasBrought(key, head, coming), s.draftOf(key, head).partial:
		return merging
	case len(away) > 0:
		return parted
	}
	return whole
}

// lacked is the records that a head names, and whose rows the host may be without.
func (s *sequencer) lacked(key []byte, head *record.Head) (coming, away frontier.Frontier) {
	return s.lackedOf(key, head.Live)
}

func (s *sequencer) lackedOf(key []byte, records frontier.Frontier) (coming, away frontier.Frontier) {
	if s.Lacks == nil || s.from(1).Covers(records) {
		return nil, nil
	}
	return s.Lacks(key, s.store.Needed(key, records).Minus(s.from(1)))
}

// unheld is the records that a head has seen, and whose rows a split or a write-off keeps from the host. No write waits for those, or erases them.
func (s *sequencer) unheld(key []byte, head *record.Head) frontier.Frontier {
	_, away := s.lackedOf(key, head.Past())
	if s.Forgone != nil && !head.Within(s.from(1)) {
		away = away.Union(s.Forgone(key, s.store.Needed(key, head.Past()).Minus(s.from(1))))
	}
	if len(away) == 0 {
		return nil
	}
	return away
}

// judging is a head for a write that archives the conflicts of a row.
func (s *sequencer) judging(key []byte, head *record.Head) *record.Head {
	if !head.HasRemovals() {
		return head
	}
	coming, away := s.lackedOf(key, head.Past())
	return head.Lacking(coming.Union(away))
}

// holdsAll reports whether the host has all the records that a head names.
func (s *sequencer) holdsAll(key []byte, head *record.Head) bool {
	coming, _ := s.lacked(key, head)
	return len(coming) == 0 && s.unheld(key, head) == nil
}

// needWhole reports whether the host has all the rows of a key in some state. If not, the request waits for them, or is refused.
func (s *sequencer) needWhole(key []byte, state record.State) bool {
	return !state.HasHead() || s.needWholeUnder(key, state, new(state.Head()))
}

func (s *sequencer) needWholeUnder(key []byte, state record.State, head *record.Head) bool {
	w := s.wholeness(key, head)
	if w == merging && s.fetch(key, state, fullFetch).running() {
		s.await(key)
	} else if w != whole {
		s.veto = record.Unmerged
	}
	return w == whole
}

// mayRead is needWhole for a query. If a split holds some rows back, that sees what a keeper's read would.
func (s *sequencer) mayRead(key []byte, state record.State, head *record.Head) bool {
	if _, away := s.lacked(key, head); len(away) > 0 && len(state.Ties().Intersect(away)) == 0 && s.wholeness(key, head) == parted {
		s.sawPart = append(s.sawPart, key)
		return true
	}
	return s.needWholeUnder(key, state, head)
}

// preferWhole is for a command that must go on in a merge, and does better with all the rows. It waits for them only briefly, and not behind other fetches.
func (s *sequencer) preferWhole(key []byte, state record.State) {
	if s.waiters.pressed || s.waiters.steps+len(s.request) > maxWaitingSteps { // a wait would end in a refusal
		return
	}
	if f := s.fetches.byKey[string(key)]; f == nil && len(s.fetches.asking) > fetchWindow/briefFetch || f != nil && f.done && !f.All {
		return
	}
	if f := s.fetch(key, state, briefFetch); f.running() && s.now < f.firstAt+stateWait/2 {
		s.await(key)
	}
}

// An occupancy says whether a collection has a member.
type occupancy uint8

const (
	occupied occupancy = iota
	vacant
	undecided
)

// occupancy needs only one member, so a large collection need not be whole. After a split has cut a merge short, it goes by the rows in reach.
func (s *sequencer) occupancy(key []byte, head *record.Head) occupancy {
	if s.hasManyMembers(key, head) {
		return occupied
	}
	coming, _ := s.lacked(key, head)
	switch w := s.wholeness(key, head); {
	case w == merging && s.hasSureMember(key, head, coming), w != merging && s.draftOf(key, head).Len() > 0:
		return occupied
	case w == merging:
		return undecided
	}
	return vacant
}

// hasManyMembers reports whether a collection has more than the pending writes can have removed. That needs no copy of its index.
func (s *sequencer) hasManyMembers(key []byte, head *record.Head) bool {
	coming, _ := s.lacked(key, head)
	return len(coming) == 0 && s.store.MemberCount(key, head) > int(s.pending.next-s.pending.first)
}

// hasSureMember looks at a few members for one that the coming records have not removed.
func (s *sequencer) hasSureMember(key []byte, head *record.Head, coming frontier.Frontier) bool {
	shown := func(row []byte) bool {
		t, _, _ := record.SplitRowKey(row)
		_, exists := s.shownValue(head, row)
		return exists && t == head.Type
	}
	if f := s.fetches.byKey[string(key)]; f.hasSampled(coming) && slices.ContainsFunc(f.Rows, shown) {
		return true
	}
	tries := 8
	for name := range s.draftOf(key, head).From("") {
		row := record.AppendRowKey(nil, head.Type, key, name)
		if (len(coming) == 0 || !s.Scout.MayChange(row, coming)) && shown(row) {
			return true
		} else if tries--; tries == 0 {
			break
		}
	}
	return false
}

// occupancyFound is occupancy. But if the host can find out more, an app's request waits for that.
func (s *sequencer) occupancyFound(key []byte, state record.State, head *record.Head) occupancy {
	o := s.occupancy(key, head)
	if o == undecided && !s.isChore() {
		most := briefFetch
		if f := s.fetches.byKey[string(key)]; f != nil && f.done && !f.All && (f.most == briefFetch || s.now < f.doneAt+recheckEvery) {
			most = fullFetch // none of its few is left
		}
		if s.fetch(key, state, most) != nil {
			s.await(key)
		}
	}
	return o
}

// PartedVersion is what WATCH keeps of a collection whose rows a split holds back. The version itself does not move
// as they come, so this one holds only while they are still away, and in the epoch in which it was read.
func PartedVersion(version, epoch string) string { return version + " in " + epoch }

// meets is State.Meets, for a PartedVersion too.
func (s *sequencer) meets(op *record.Op, state record.State) bool {
	version, isParted := bytes.CutSuffix(op.Match, s.partedSuffix)
	if !isParted || op.Cond != record.IfVersion {
		return state.Meets(op)
	}
	coming, away := s.lacked(op.Key, new(state.Head()))
	return len(coming) == 0 && len(away) > 0 && state.Meets(&record.Op{Kind: op.Kind, Cond: op.Cond, Match: version})
}

// isChore reports whether the request being run is the host's own. That has many keys, so it passes over those that must wait.
func (s *sequencer) isChore() bool {
	return s.request[0].op.Kind == record.Tidy || s.request[0].op.Kind == record.End
}

// mayTidy reports whether a chore may archive a row. It has not asked for the head, so a renewal may be on its way.
func (s *sequencer) mayTidy(st *step, key []byte, head *record.Head) bool {
	coming, _ := s.lacked(key, head)
	return len(coming) == 0 && (st.completed == nil || !s.Scout.MayChange(key, st.completed.All))
}

// lacksEveryMember reports whether a collection exists only by members that a split holds back.
func (s *sequencer) lacksEveryMember(key []byte, head *record.Head) bool {
	return head.Type != record.TypeStream && s.draftOf(key, head).Len() == 0 && s.wholeness(key, head) == parted
}
