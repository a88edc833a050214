package order

import (
	"bytes"

	"atoll/internal/data/record"
)

// A command on a collection is an Open, and then ordinary ops on its rows. The host logs the head after the last of them.

// opened is the collection whose rows the host is working on.
type opened struct {
	step  step // its Open
	is    bool
	kind  record.Type
	state record.State // of the head, which has yet to be logged
	head  record.Head
	stamp int64

	byCommand      bool // of a stream, which chooses how its rows merge
	changed, added bool
	mayBeNew       bool
	archived       bool         // or otherwise tidied rows, which needs a new version
	event          record.Event // of the last row that has changed
}

// runStep is run for an op that may be on a row.
func (s *sequencer) runStep(st *step) record.Result {
	if s.correctsTooSoon(st) {
		s.unmet = int64(len(s.request))
	}
	if s.unmet == 0 && record.IsRow(st.op.Key) {
		return s.runOnRow(st)
	}
	return s.run(st)
}

// openRows runs an Open.
func (s *sequencer) openRows(st *step) record.Result {
	o := s.lookAt(st)
	_, exists := o.state.Value(nil)
	if !o.fits() {
		s.unmet = st.op.Delta - 1
		return record.Result{Status: record.OtherType}
	}
	o.stamp = s.turns.admit(&st.op, o.state)
	if o.mayBeNew = s.mayBeNew(o); !exists && !s.turns.late && s.store.MemberCount(st.op.Key, &o.head) > 0 {
		s.endStrays(st, o)
	}
	return record.Result{Existed: exists}
}

// endStrays keeps a new collection from starting with old members. They are conflicts, unless a merge has yet to bring their removals.
func (s *sequencer) endStrays(st *step, o *opened) {
	index, isWhole := s.draftOf(st.op.Key, &o.head), s.wholeness(st.op.Key, &o.head) == whole
	if index.Len() == 0 || !isWhole && int(index.Bytes())+index.Len()*len(st.op.Key) > maxMovedBytes && !s.needWhole(st.op.Key, o.state) {
		return
	}
	none := o.head.WithoutStrays()
	for name := range index.From("") {
		row := record.AppendRowKey(nil, none.Type, st.op.Key, name)
		state := s.state(&step{op: record.Op{Key: row}})
		next, hidden := none.Tidy(none.Type, state, s.write(st.writer))
		if !isWhole {
			hidden = o.head.Shown(none.Type, state.Without(s.store.Horizon())).Losing()
		}
		s.add(row, next, hidden)
	}
	o.archived = isWhole
}

func (o *opened) fits() bool {
	_, exists := o.state.Value(nil)
	return !exists || o.head.Type == o.kind
}

// lookAt opens a key of any type.
func (s *sequencer) lookAt(st *step) *opened {
	s.closeRows()
	state := s.living(st).Clone()
	s.opened = opened{step: *st, is: true, kind: st.op.Opens(), state: state, head: state.Head(), stamp: s.turns.under.LeastStamp(state)}
	s.opened.head.Leaves = true
	return &s.opened
}

// closeBefore ends the work on a collection unless the next of some steps may belong to it.
func (s *sequencer) closeBefore(rest []step) {
	if s.opened.is && (len(rest) == 0 || !record.IsRow(rest[0].op.Key)) {
		s.closeRows()
	}
}

// closeRows logs the head of the open collection, if there is one.
func (s *sequencer) closeRows() {
	o := &s.opened
	if !o.is {
		return
	}
	op := &o.step.op
	if o.is = false; !o.changed && o.archived {
		s.stepHead(o)
		return
	} else if !o.changed {
		s.add(op.Key, o.state, nil)
		return
	}
	if o.head.Exists && o.state.Worn() {
		s.tooLarge()
	}
	if o.added && o.mayBeNew {
		o.state = s.logEmptied(&o.step, o.state)
	}
	empty := !o.added && s.emptied(o)
	vacated := !o.added && !empty && s.vacates(o)
	if s.isChore() && !empty && s.tendHead(o) {
		return
	}
	s.doubt(op)
	op.Absent, op.RestsOn, op.OnlyRemoves = s.absent(op, o.state), s.restsOn(op), !o.added
	*op = op.Timed(s.clock)
	next, hidden := o.state.WithRows(op, o.event.In(o.kind), empty || vacated, record.Write{Dot: s.builder.Next(), Stamp: o.stamp, Writer: o.step.writer})
	if vacated || empty && s.mayRefill(op.Key, &o.head) {
		next.Vacate()
	}
	if hidden = s.unaged(o.state, hidden); o.head.Vacated && o.head.Type != o.kind && s.unseen(op.Key, o.state) != nil {
		hidden = append(hidden, o.state.Unvacated().Displaced(next)...) // so those rows are conflicts
	}
	s.add(op.Key, next, hidden)
}

// stepHead gives the open key another version, and changes nothing else.
func (s *sequencer) stepHead(o *opened) {
	if o.head.Leaves {
		next, hidden := o.state.Stepped(s.builder.Next())
		s.add(o.step.op.Key, next, hidden)
	} else {
		next, hidden := o.state.Rewritten(s.builder.Next())
		s.add(o.step.op.Key, next, s.unaged(o.state, hidden))
	}
}

// tendHead logs a head that is no app's write, if it can.
func (s *sequencer) tendHead(o *opened) bool {
	if !o.head.Leaves {
		return false
	}
	next, ok := o.state.Tended(s.builder.Next())
	if ok {
		s.add(o.step.op.Key, next, nil)
	}
	return ok
}

// emptied reports whether the open collection is sure to have no member. If a split keeps the host from telling, a Tidy finds out later.
func (s *sequencer) emptied(o *opened) bool {
	return !o.head.Exists || s.isVacant(o.step.op.Key, o.state, &o.head)
}

func (s *sequencer) runOnRow(st *step) record.Result {
	t, key, _ := record.SplitRowKey(st.op.Key)
	o := &s.opened
	if st.op.Kind == record.Free {
		return s.free(st)
	} else if st.op.Kind == record.Tidy && record.IsShelf(st.op.Key) {
		return s.unshelve(st)
	}
	if !o.is || o.kind != t || !bytes.Equal(o.step.op.Key, key) {
		s.lookAt(&step{op: record.OpenOp(t, key, 1), writer: st.writer})
	}
	switch {
	case st.op.Kind == record.Adopt:
		if o.state.IsZero() { // a listing of conflicts needs a key to list
			o.state = o.state.Freed(s.builder.Next())
			s.add(key, o.state, nil)
		}
		return s.adopt(st)
	case st.op.Kind == record.Restore && !o.fits():
		return record.Result{Status: record.OtherType}
	case s.isChore() && st.op.Kind == record.Tidy && !s.mayTidy(st, key, &o.head):
		return record.Result{Status: record.Skipped}
	case st.unnamed:
		s.completeRow(st, &o.head)
	}
	if row := o.head.Unaged(o.kind, s.state(st), s.store.Horizon()); o.head.Hides(o.kind, row) || st.op.Kind != record.Tidy && o.head.Wakes(o.kind, row) {
		return s.runOnHidden(st, o, row)
	}
	if st.op.Kind == record.Tidy {
		return record.Result{}
	}
	result, _ := s.runOnShown(st, o)
	return result
}

// runOnShown runs an op on a row that has no hidden write.
func (s *sequencer) runOnShown(st *step, o *opened) (_ record.Result, wrote bool) {
	if o.kind == record.TypeStream && !o.byCommand {
		s.loadRow(&st.op)
	}
	dot, several, stamp := s.builder.Next(), st.op.Several, s.turns.stamp
	st.op.Several = false // the head has the ties
	s.turns.stamp = max(stamp, o.head.LeastStamp(o.kind))
	result := s.run(st)
	if st.op.Several, s.turns.stamp = several, stamp; s.pending.get(st.op.Key).HasSibling(dot) {
		o.step.op.Several = o.step.op.Several || several
		o.note(s.pending.get(st.op.Key))
		return result, true
	}
	return result, false
}

// note takes in a write of a row.
func (o *opened) note(row record.State) {
	o.step.op.Several = o.step.op.Several || o.changed
	o.changed, o.event, o.stamp = true, row.Event(), max(o.stamp, row.Stamp())
	o.added = o.added || !o.event.Removes()
}

// tidyHead marks a head as empty if a merge has left it with no member.
func (s *sequencer) tidyHead(st *step) record.Result {
	if s.state(st).Type() == record.TypeStream && s.tendStream(st).Status == record.Applied {
		return record.Result{}
	}
	open := *st
	open.op = record.OpenOp(s.state(st).Type(), st.op.Key, 0)
	o := s.lookAt(&open)
	if o.changed, o.event = o.head.Exists && s.emptied(o), record.WasDeleted; o.head.Exists && !o.changed {
		return record.Result{Status: record.Skipped}
	}
	return record.Result{}
}

// tooLarge has the request refused for good.
func (s *sequencer) tooLarge() { s.told = MaxToldBytes + 1 }
