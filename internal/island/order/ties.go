package order

import (
	"bytes"
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// absent is the records that the next write of a key could be tied to, and that are not in the island.
func (s *sequencer) absent(op *record.Op, state record.State) frontier.Frontier {
	ties := state.TiesAt(s.builder.Next(), op.Several)
	if len(ties) == 0 {
		return nil
	}
	return s.outOfIsland(ties).Minus(s.own)
}

// noteTies takes a key that the request has read. What it then writes may be made from that, and so rests on the same writes.
// Only those of a merge count, or ties would spread from key to key without bound.
func (s *sequencer) noteTies(key []byte, state record.State) {
	ties := state.Ties()
	if len(ties) == 0 {
		return
	}
	if s.readTies = s.readTies.Union(ties.Intersect(s.oneSided)); s.Lacks != nil {
		coming, away := s.Lacks(key, ties.Minus(s.from(1)))
		s.readTies = s.readTies.Union(coming).Union(away)
	}
}

// restsOn is for Op.RestsOn. A row's head has its ties.
func (s *sequencer) restsOn(op *record.Op) *frontier.Frontier {
	if len(s.readTies) == 0 || record.IsRow(op.Key) || Blind(*op) {
		return nil
	}
	return &s.readTies
}

// oneSided is the records that some of the islands behind an opening had, and others lacked.
func oneSided(o *epoch.Opening) (records frontier.Frontier) {
	all := o.Hosted()
	for _, p := range o.Parents {
		if p.Hosted {
			records = records.Union(all.Minus(p.Position()))
		}
	}
	return records
}

// tellsTorn reports whether a transaction's answer would show some keys out of step, though it may only write.
// It has all that the island's records have made of them, so that takes records which a split has put out of reach.
func (s *sequencer) tellsTorn(steps []step) bool {
	reads := slices.ContainsFunc(steps, func(st step) bool { return tells(&st.op) })
	if !reads || s.Lacks == nil {
		return false
	}
	var telling []*step
	var away frontier.Frontier
	for i := range steps {
		if st := &steps[i]; tells(&st.op) {
			telling = append(telling, st)
			state := s.ownerState(steps, i)
			_, lacked := s.Lacks(record.Owner(st.op.Key), state.Ties().Minus(s.from(1)))
			away = away.Union(lacked).Union(s.outOfIsland(state.BorrowedTies().Minus(s.from(1))))
		}
	}
	several := slices.ContainsFunc(telling, func(st *step) bool { return !bytes.Equal(st.op.Key, telling[0].op.Key) })
	return several && len(away) > 0 && slices.ContainsFunc(telling, func(st *step) bool {
		_, missed := s.Lacks(st.op.Key, away.Minus(s.state(st).Past()))
		return len(missed) > 0
	})
}

// tells reports whether the result of op shows its key's value, or tests it.
func tells(op *record.Op) bool {
	k := op.Kind
	return k == record.Read || k == record.Select || k == record.Declare || k.Adds() || k == record.Append || op.WantOld || op.Cond == record.IfEqual
}

// ownerState is that of a step's key, or for a row that of the collection which was opened for it.
func (s *sequencer) ownerState(steps []step, i int) record.State {
	for i > 0 && record.IsRow(steps[i].op.Key) {
		i--
	}
	return s.state(&steps[i])
}

// tiesMember reports whether a row's op, which is one of several writes, adds a job whose record may be in another key.
func (s *sequencer) tiesMember(t record.Type, op *record.Op) bool {
	if !t.CanHold() || op.Kind == record.Del {
		return false
	}
	if s.spansKeys == nil {
		s.spansKeys = new(slices.ContainsFunc(s.request, func(st step) bool {
			return st.op.Several && !bytes.Equal(record.Owner(st.op.Key), record.Owner(op.Key))
		}))
	}
	return *s.spansKeys
}

// isAheadOfItsWrite reports whether a pop would give such a job before a merge has brought the rest of its write to the host and
// to the app's keeper. A worker takes a job with no record for one that has been deleted, and drops it.
func (s *sequencer) isAheadOfItsWrite(key []byte, t record.Type, members []collection.Member) bool {
	if len(members) == 0 || !t.CanHold() {
		return false
	}
	head := s.heads.of(s.pending.get(key))
	lacked, _ := s.lacked(key, head)
	if unshown := s.unshown(s.holdingOf(key), head); unshown != nil {
		lacked = lacked.Union(unshown.Intersect(s.Held()))
	}
	return len(lacked) > 0 && slices.ContainsFunc(members, func(m collection.Member) bool {
		row := s.state(&step{op: record.Op{Key: record.AppendRowKey(nil, t, key, m.Name)}})
		return len(row.Ties().Intersect(lacked)) > 0
	})
}
