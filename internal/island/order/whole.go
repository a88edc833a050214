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

// forgone is the records that a head names, and that a write-off may have taken. No write waits for their rows, or erases them.
func (s *sequencer) forgone(key []byte, head *record.Head) frontier.Frontier {
	if s.Forgone == nil || s.from(1).Covers(head.Live) {
		return nil
	}
	return s.Forgone(key, s.store.Needed(key, head.Live).Minus(s.from(1)))
}

// needWhole reports whether the host has all the rows of a key in some state. If not, the request waits for them, or is refused.
func (s *sequencer) needWhole(key []byte, state record.State) bool {
	if !state.HasHead() {
		return true
	}
	w := s.wholeness(key, new(state.Head()))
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
	return s.needWhole(key, state)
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

// occupancy needs only one member, so a large collection need not be whole.
func (s *sequencer) occupancy(key []byte, head *record.Head) occupancy {
	coming, _ := s.lacked(key, head)
	if len(coming) == 0 && s.store.MemberCount(key, head) > int(s.pending.next-s.pending.first) {
		return occupied
	}
	switch w := s.wholeness(key, head); {
	case w == merging && s.hasSureMember(key, head, coming), w != merging && s.draftOf(key, head).Len() > 0:
		return occupied
	case w == whole:
		return vacant
	}
	return undecided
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

// isVacant reports whether a collection is sure to have no member. If the host can find out, an app's request waits for that.
func (s *sequencer) isVacant(key []byte, state record.State, head *record.Head) bool {
	o := s.occupancy(key, head)
	if o == undecided && !s.isChore() && s.wholeness(key, head) == merging {
		most := briefFetch
		if f := s.fetches.byKey[string(key)]; f != nil && f.done && !f.All && (f.most == briefFetch || s.now < f.doneAt+recheckEvery) {
			most = fullFetch // none of its few is left
		}
		if s.fetch(key, state, most) != nil {
			s.await(key)
		}
	}
	return o == vacant
}

// settled is the state of a collection as a step may use it. Every op on a key passes here.
func (s *sequencer) settled(st *step, state record.State) record.State {
	op := &st.op
	if op.Cond == record.IfVersion && s.meets(op, state.Clone()) {
		s.sawPart = append(s.sawPart, op.Key)
	}
	removes := op.Kind <= record.Del || op.Kind == record.Expire && op.Timing.Rule() == record.After && op.Delta <= 0
	if removes && slices.ContainsFunc(s.sawPart, func(key []byte) bool { return bytes.Equal(key, op.Key) }) {
		state = state.Clone()
		s.needWhole(st.op.Key, state)
	}
	if state.MayBeHollow() && !Blind(st.op) && !s.isChore() {
		return s.unlessVacant(st, state.Clone())
	}
	return state
}

// unlessVacant is state, after logging the end of a collection that has no member left. So no write finds that it exists.
func (s *sequencer) unlessVacant(st *step, state record.State) record.State {
	key, head := st.op.Key, state.Head()
	edits := st.op.Kind == record.Open && st.op.Opens() == head.Type
	switch o := s.occupancy(key, &head); {
	case o == occupied, o == undecided && !mindsVacancy(&st.op, state):
	case s.isVacant(key, state, &head):
		return s.logEmptied(st, state)
	case edits && s.veto == record.Applied && s.draftOf(key, &head).Len() == 0 && s.wholeness(key, &head) == merging: // see mayBeNew
		s.veto = record.Unmerged
	}
	return state
}

// mindsVacancy is false for an op that does the same whether or not a collection has a member left.
func mindsVacancy(op *record.Op, state record.State) bool {
	return op.Kind != record.Open || state.Deadline() != 0 || op.Opens() != state.Head().Type
}

// logEmptied ends the collection under a step's key.
func (s *sequencer) logEmptied(st *step, state record.State) record.State {
	open, w := record.OpenOp(state.Type(), st.op.Key, 0), s.write(st.writer)
	open.Absent, w.Stamp = s.absent(&open, state), s.turns.under.LeastStamp(state)
	next, hidden := state.WithRows(&open, record.WasDeleted.In(state.Type()), true, w)
	if s.mayRefill(st.op.Key, new(state.Head())) {
		next.Vacate()
	}
	s.add(st.op.Key, next, s.unaged(state, hidden))
	return next
}

// mayBeNew reports whether a split keeps the host from knowing if a collection with a deadline has been emptied.
// A member that is added then must not get that deadline. It would not, had the other side's head never come.
func (s *sequencer) mayBeNew(o *opened) bool {
	return o.state.Deadline() != 0 && o.state.MayBeHollow() && s.occupancy(o.step.op.Key, &o.head) == undecided && s.wholeness(o.step.op.Key, &o.head) == parted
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

// mayTidy reports whether a chore may touch a row. It has not asked for the head, so a later one may be on its way. But none shows a deleted row.
func (s *sequencer) mayTidy(st *step, key []byte, head *record.Head) bool {
	coming, _ := s.lacked(key, head)
	return len(coming) == 0 && (st.completed == nil || !s.Scout.MayChange(key, st.completed.All)) || head.HasDeleted(s.state(st))
}
