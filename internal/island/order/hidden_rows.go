package order

import (
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A row that its head hides may be a conflict, or come back in a merge. These steps keep other writes from losing it.

// maxBeatenBytes bounds the keys of the rows that one write archives. A Tidier does the rest.
const maxBeatenBytes = 8 << 10

// replaceable is living, for a write that may put another value in the place of a collection. That would name all its
// rows as deleted, even the adds that have lost to an earlier delete. So it waits until those are in the history.
// If a split keeps some from the host, a SET or DEL goes on, and keepsRows says that it must make conflicts of all.
func (s *sequencer) replaceable(st *step) (_ record.State, keepsRows bool) {
	state := s.living(st)
	if !state.HasHead() {
		return state, false
	}
	op := st.op
	if s.refilled == s.builder.Next() && Blind(op) { // its app has been told that the key was gone
		return state, true
	}
	if op.On(s.clock); !state.MayDropBeaten(&op) {
		return state, false
	}
	state = state.Clone()
	head := state.Head()
	if head.Exists && op.Kind <= record.Del && s.wholeness(op.Key, &head) == parted {
		return state, true
	} else if !s.needWhole(op.Key, state) {
		return state, false
	}
	rows, all := s.store.Beaten(op.Key, maxBeatenBytes)
	if coming, _ := s.lacked(op.Key, head.WithExpired()); !all || !head.Exists && len(coming) > 0 {
		s.veto = record.Unmerged
		return state, false
	}
	for _, row := range rows {
		s.runOnRow(&step{op: record.Op{Kind: record.Tidy, Key: row}, writer: st.writer})
	}
	s.closeRows()
	return s.living(st), false
}

// unseen is the records of a key's head whose rows a split or a write-off keeps from the host, or nil. No write may erase those.
func (s *sequencer) unseen(key []byte, state record.State) *frontier.Frontier {
	if state.HasHead() {
		head := state.Head()
		_, away := s.lacked(key, &head)
		if away = away.Union(s.forgone(key, &head)); len(away) > 0 {
			return &away
		}
	}
	return nil
}

// runOnHidden runs an op on a row that has hidden writes. They end first, so that it builds on none of them.
func (s *sequencer) runOnHidden(st *step, o *opened, row record.State) record.Result {
	s.contest(o.step.op.Key, &o.head)
	if result, done := s.leaveRow(st, o, row); done {
		return result
	}
	settled := st.op.Kind == record.Tidy && st.op.Delta == o.head.TidyOp(nil).Delta
	awaited := !settled && o.head.Awaits(o.kind, row)
	if awaited && (st.op.Kind == record.Dismiss || st.op.Kind == record.Tidy) {
		if s.add(st.op.Key, record.State{}, o.head.Lost(o.kind, row)); st.op.Kind == record.Tidy {
			return record.Result{Status: record.Skipped}
		}
		return s.run(st)
	}
	start, before, shelves := s.mark(), *o, s.ahead.shelves
	if awaited {
		row = row.Clone()
		s.shelve(st, o, row)
		if st.op.Kind.Adds() {
			st.op.Expired = o.head.ExpiredCounts(o.kind, row)
		}
	}
	if replaces := st.picked && st.op.Kind == record.Set && !row.Forked(); !replaces || awaited || len(o.head.Lost(o.kind, row)) > 0 {
		s.tidyRow(st, o, row)
	}
	if st.op.Kind == record.Tidy {
		return record.Result{}
	}
	result, wrote := s.runOnShown(st, o)
	if st.op.Expired = nil; awaited && !wrote { // only a write may take their place
		s.takeBack(start)
		*o, s.ahead.shelves = before, shelves
		s.add(st.op.Key, s.state(st).Clone(), nil)
	}
	return result
}

// contest marks a head as Contested if its key may have a history. A request can bring a head ahead of that.
func (s *sequencer) contest(key []byte, head *record.Head) {
	head.Contested = head.Contested || len(s.drafts.byKey[string(key)]) > 0 || s.store.MayHaveHistory(key)
	if !head.Contested && s.Lacks != nil && !head.Within(s.from(1)) {
		others := head.Past().Minus(s.from(1))
		coming, away := s.Lacks(key, others)
		head.Contested = len(coming)+len(away) > 0 || s.Forgone != nil && len(s.Forgone(key, others)) > 0
	}
}

// leaveRow is a short way for the usual ops that write nothing to a hidden row.
func (s *sequencer) leaveRow(st *step, o *opened, row record.State) (_ record.Result, done bool) {
	shown, op := o.head.Shown(o.kind, row), &st.op
	_, exists := shown.Value(nil)
	switch {
	case exists:
	case op.Kind == record.Require && !shown.Meets(op):
		s.unmet = op.Delta - 1
		return record.Result{Status: record.Outdated}, true
	case op.Kind == record.Del && op.Floor == 0, op.Cond == record.IfPresent:
		return record.Result{Status: record.Skipped}, true
	}
	return record.Result{}, false
}

// tidyRow logs the end of all in a row that its head hides. So no write builds on that.
func (s *sequencer) tidyRow(st *step, o *opened, row record.State) {
	head := &o.head
	if _, shows := head.Shown(o.kind, row).Value(nil); shows && !head.Exists {
		head = head.WithoutStrays()
	}
	next, hidden := head.Tidy(o.kind, row, s.write(st.writer))
	if next.Event() != record.WasExpired {
		if !o.fits() { // a write is ahead of its head, which will come
			return
		}
		if head.Leaves && !next.HasSibling(s.builder.Next()) && o.kind != record.TypeStream {
			o.archived = true
		} else if o.note(next); o.kind == record.TypeStream {
			o.event = record.StreamTended - record.EntryAdded
		}
	}
	o.archived = o.archived || head.MayHaveLosers() && len(hidden) > 0
	s.add(st.op.Key, next, hidden)
}
