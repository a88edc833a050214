package order

import (
	"bytes"
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// A blocked pop's members stay in their rows, on hold, until its node says what became of them; see record/row_hold.go.
// A try takes only in the epoch that it names. So any host that has all of that epoch knows for good what it took.

// A host remembers so many tries that were released before they came, for at least so many milliseconds. A later one's members stay listed.
const maxBarred, barredFor = 1 << 17, 600_000

// mayTake is false for a try whose node could not learn what it took.
func (s *sequencer) mayTake(w *collection.Waiter) bool {
	return w.Epoch == 0 || epoch.Tag(w.Epoch) == s.tag && !s.barred.get(w.Name())
}

// runErrand runs an op of a Waiter that is no try.
func (s *sequencer) runErrand(st *step, w *collection.Waiter) (result record.Result) {
	e := s.editHolds(st)
	switch w.Errand {
	case collection.ListHeld:
		result = record.Result{Status: record.Skipped, Old: e.list(string(w.From)).Append(nil)}
	case collection.Settle:
		for _, each := range w.Settlements {
			result.Old = wire.AppendBool(result.Old, e.settle(each))
		}
	default:
		s.lines.leaveCall(w)
	}
	e.close()
	return result
}

// A holdEdit writes some rows that have holds, and then their head.
type holdEdit struct {
	*sequencer
	st    *step
	state record.State
	head  record.Head
	wrote bool
	spent record.Births // of the cells that have gone for good
	record.Settling
}

func (s *sequencer) editHolds(st *step) *holdEdit {
	e := &holdEdit{sequencer: s, st: st, state: s.livingCopy(st)}
	if e.First = s.builder.Next(); e.state.HasHead() {
		e.head = s.livingHead
	}
	return e
}

func (e *holdEdit) index() *collection.Holds { return e.draftOf(e.st.op.Key, &e.head).holds }

// row is valid until the next call of state. If a merge may change it, the request waits for that.
func (e *holdEdit) row(key []byte) record.State {
	row := &step{op: record.Op{Key: key}, completed: e.st.completed}
	e.completeRow(row, &e.head)
	return e.sequencer.state(row)
}

func holdOf(row record.State, try record.TryName) (_ record.RowHold, ok bool) {
	for _, h := range row.Holds() {
		if h.Try == try {
			return h, true
		}
	}
	return record.RowHold{}, false
}

// settle reports whether all that a try took, or ever will, has been handed on or is back in its place.
func (e *holdEdit) settle(what collection.Settlement) bool {
	rows, tag := e.index().Of(what.Try), epoch.Tag(what.Epoch)
	if !what.Handed {
		e.lines.leaveCall(&collection.Waiter{ID: what.Try.ID, Call: what.Try.Call})
	}
	if !e.hasAllOf(what.Try, rows) && !e.ended(tag) {
		e.Roll.Call()
		return false
	}
	if !what.Handed && len(what.Once) > 0 {
		e.undoAnswer(what.Once, what.Try)
	}
	if !what.Handed && len(rows) == 0 && tag == e.tag {
		e.barred.age(e.stamp, barredFor)
		e.barred.bound(maxBarred)
		e.barred.put(what.Try, true)
	}
	for i := 0; i < len(rows); i++ {
		if e.builder.Size()-e.sizeBefore > maxMovedBytes || e.stopped() {
			return false
		}
		e.settleRow(rows[i], what.Try, what.Handed)
	}
	return e.payFor(0, workSteps, len(rows))
}

// hasAllOf reports whether some rows are all that a try holds. A merge can bring one ahead of the others.
func (e *holdEdit) hasAllOf(try record.TryName, rows [][]byte) bool {
	if len(rows) == 0 {
		return false
	}
	h, ok := holdOf(e.row(rows[0]), try)
	return ok && e.holds(h.Dot)
}

func (e *holdEdit) settleRow(key []byte, try record.TryName, handed bool) {
	row := e.row(key)
	switch h, ok := holdOf(row, try); {
	case ok && !handed:
		e.rewrite(key, row, row.Released(try, e.builder.Next()))
	case ok && h.Keeps:
		e.spent = e.spent.With(e.rewrite(key, row, row.Handed(try, e.builder.Next())))
	}
}

// rewrite gives the births of the cells that were on hold.
func (e *holdEdit) rewrite(key []byte, row, next record.State) (held []frontier.Dot) {
	t, _, _ := record.SplitRowKey(key)
	before, after := e.head.Judge(t, row, nil), e.head.Judge(t, next, nil)
	if e.Touched = e.Touched.With(before.Held).With(before.Lives).With(before.Waits); after.Shows && !before.Shows {
		e.Shown = e.Shown.With(after.Lives)
	}
	e.pending.add(key, next, e.builder.Next().Seq)
	e.builder.Add(key, next.WithoutValuesOf(e.isCommon), nil)
	e.wrote = true
	return before.Held
}

// isCommon reports whether every keeper of the island has a record, or gets it before the host's next.
func (s *sequencer) isCommon(dot frontier.Dot) bool {
	return dot.Origin == s.next.Origin || s.shared.Has(dot)
}

// close logs the head. The last receipt of a life ends that, as the removal of its last member would have.
func (e *holdEdit) close() {
	if !e.wrote {
		e.add(e.st.op.Key, e.state, nil)
		return
	}
	if d := e.draftOf(e.st.op.Key, &e.head); d.partial {
		e.spent = nil
	} else {
		e.spent = e.head.Apart(e.head.Hidden(e.spent), append(d.Lives(), d.holds.Lives()...))
	}
	coming, _ := e.lacked(e.st.op.Key, &e.head)
	e.logHead(coming)
}

// logHead ends the spent lives, but for the cells of some records, and of those that are away. Each removal takes a record of its own.
func (e *holdEdit) logHead(spared frontier.Frontier) {
	key := e.st.op.Key
	if len(e.spent) > 0 {
		e.Ends, e.Lacked = e.spent[0], spared.Union(e.unheld(key, &e.head))
		e.archiveBuried(key, &e.head, e.Lacked)
	}
	e.state = e.head.Settled(e.state, &e.Settling, e.builder.Next())
	if e.add(key, e.state, nil); len(e.spent) > 1 {
		e.head, e.Settling = e.state.Head(), record.Settling{First: e.builder.Next()}
		e.spent = e.spent[1:]
		e.logHead(spared)
	}
}

// apart says since which of its records a host has been without so many nodes.
type apart struct {
	missing int
	since   uint64
}

// unshared leaves out the births that a node outside the island may know. Its deadlines and items for such a life must stay apart from a new key's.
func (s *sequencer) unshared(births record.Births) record.Births {
	if len(births) == 0 {
		return nil
	}
	if missing := s.Roll.Missing(); missing != s.apart.missing {
		s.apart = apart{missing, s.builder.Next().Seq}
	}
	return slices.DeleteFunc(births, func(birth frontier.Dot) bool { return s.apart.missing > 0 && !s.from(s.apart.since).Has(birth) })
}

// noteRead is told of each key whose members the request being run, or its app, may have looked at.
func (s *sequencer) noteRead(key []byte) {
	if !s.hasRead(key) {
		s.readKeys = append(s.readKeys, key)
	}
}

func (s *sequencer) hasRead(key []byte) bool {
	return slices.ContainsFunc(s.readKeys, func(read []byte) bool { return bytes.Equal(read, key) })
}

// takeHeld comes before a write that deletes or replaces a key. Its own removal leaves the lives that show nothing, and the cells that
// have come ahead of their records. So those go here, unless its app goes by a read, which no held member was part of.
func (s *sequencer) takeHeld(st *step, state record.State) (wrote bool) {
	op, key := &st.op, st.op.Key
	if !s.livingHead.Type.CanHold() || op.Kind != record.Set && !op.Deletes() || s.hasRead(key) {
		return false
	}
	unheld := s.unheld(key, &s.livingHead)
	if unheld == nil && !s.livingHead.MayHideHolds() || s.draftOf(key, &s.livingHead).holds == nil || !s.replaces(op, state) {
		return false
	}
	e := s.editHolds(st)
	e.spent = e.head.Hidden(e.index().Lives())
	for row, holds := range e.index().Clone().From("") {
		if unheld == nil || !s.payFor(1, workSteps, 0) {
			break
		}
		for _, h := range holds {
			if e.row([]byte(row)).HoldsCellIn(unheld) {
				e.settleRow([]byte(row), h.Try, true)
			}
		}
	}
	if e.spent = e.head.Hidden(e.spent); len(e.spent) == 0 && !e.wrote {
		return false
	}
	e.logHead(nil)
	return true
}

// replaces reports whether the condition of such a write holds. A plain DEL counts even if it finds no key.
func (s *sequencer) replaces(op *record.Op, state record.State) bool {
	if s.livingHead.Exists {
		_, writes := s.livingHead.Admits(state, op)
		return writes
	}
	return state.Meets(op) || op.Kind == record.Del && (op.Cond == record.Always || op.Cond == record.Derived)
}

// removeAroundHolds removes the members of a key one by one, for a delete that goes by a read. A removal in the head would take the held
// ones too, which a RENAME has not copied, and a worker that drains a list has not had. It reports false if none is held, or the members are too many.
func (s *sequencer) removeAroundHolds(st *step, head *record.Head) bool {
	if !s.hasRead(st.op.Key) || !head.Type.CanHold() {
		return false
	}
	d := s.draftOf(st.op.Key, head)
	if !head.ShowsAny(d.holds.Lives()) || d.Len() > MaxMovedMembers || d.Bytes() > 2*maxMovedBytes {
		return false
	}
	members := make([]collection.Member, 0, d.Len())
	for name := range d.From("") {
		members = append(members, collection.Member{Name: name})
	}
	if s.payFor(0, workSteps, len(members)) {
		s.writeMembers(st, record.OpenOp(head.Type, st.op.Key, 0), record.Del, members, record.TryName{})
		s.opened.edit.Deletes = true
		s.closeRows()
	}
	return true
}
