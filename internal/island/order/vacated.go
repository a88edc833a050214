package order

import (
	"atoll/internal/data/record"
)

// vacates reports whether an app has removed the last member in reach of the open collection, while a split keeps other rows away.
func (s *sequencer) vacates(o *opened) bool {
	key := o.step.op.Key
	_, away := s.lacked(key, &o.head) // which needs no copy of the index
	return len(away) > 0 && !s.isChore() && s.veto == record.Applied && o.kind != record.TypeStream &&
		s.wholeness(key, &o.head) == parted && s.draftOf(key, &o.head).Len() == 0
}

// mayRefill reports whether a collection that counts as whole may have members in records that were written off.
func (s *sequencer) mayRefill(key []byte, head *record.Head) bool {
	return head.Exists && len(s.forgone(key, head)) > 0 && s.wholeness(key, head) == whole
}

// unlessRefilled is a state with a vacated head. But first that is undone, unless the key is still a collection with no member in reach.
// In a merge the usual rules then find out whether it has one.
func (s *sequencer) unlessRefilled(st *step, state record.State) record.State {
	key, full := st.op.Key, state.Unvacated()
	head := full.Head()
	if head.Exists && state.Type() == head.Type && !state.VacatedHasLost() { // another island has kept it
		return state
	} else if head.Exists && s.draftOf(key, &head).Len() == 0 {
		switch w := s.wholeness(key, &head); {
		case w == whole, s.isChore(), w == parted && !mayRetype(&st.op, head.Type):
			return state
		case w == parted && !Blind(st.op): // no conflict would list the members that are away
			s.veto = record.Unmerged
			return state
		}
	}
	next, hidden := full.Rewritten(s.builder.Next())
	if head.Exists {
		open, w := record.OpenOp(head.Type, key, 0), s.write(st.writer)
		open.Absent, w.Stamp = s.absent(&open, full), s.turns.under.LeastStamp(full)
		next, hidden = full.WithRows(&open, record.WasDeleted.In(head.Type), false, w)
	}
	if s.add(key, next, s.unaged(full, hidden)); head.Exists {
		s.refilled = s.builder.Next()
	}
	return next
}

// mayRetype reports whether op may give a key that has no value another type than t.
func mayRetype(op *record.Op, t record.Type) bool {
	switch op.Kind {
	case record.Open:
		return op.Opens() != t
	case record.Del, record.Expire, record.Declare, record.Remove:
		return false
	}
	return op.Kind.ChangesValue()
}
