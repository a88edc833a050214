package order

import (
	"bytes"
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// A host runs a query for a transaction that reads a collection, and for a write that picks its own members.

// These bound the members that one op removes or copies, so that their rows fit a batch.
const (
	MaxMovedMembers = 10_000
	maxMovedBytes   = 1 << 20
	// toldPerWork makes one request's queries share collection.MaxWork, as they do the room in its answer.
	toldPerWork = MaxToldBytes / collection.MaxWork
)

// A draftIndex is a copy of a store's index, with the pending rows in it. It serves until the batch ends.
type draftIndex struct {
	*collection.Index
	holds *collection.Holds
	head  record.Head // that it goes by
	next  uint64      // the first pending position that it has yet to look at

	stored    record.Head // as the store had it
	partial   bool        // a merge has yet to bring some of the members, or to hide some
	checkedBy *fetch      // see hasBrought
}

// draftOf gives the members that the host has of a collection, after all that has been ordered. See wholeness for whether that is all.
func (s *sequencer) draftOf(key []byte, head *record.Head) *draftIndex {
	d := s.indexes[string(key)]
	if d == nil {
		index, holds, stored, settled := s.store.Indexes(key)
		if d = (&draftIndex{index, holds, stored, s.pending.first, stored, !settled, nil}); s.indexes == nil {
			s.indexes = map[string]*draftIndex{}
		}
		s.indexes[string(key)] = d
	} else if d.next == s.pending.next && d.head.Is(head) && len(head.Live) > 0 {
		return d
	}
	prefix := record.AppendRowKey(make([]byte, 0, 64), head.Type, key, "")
	switch change := head.Since(&d.head, d.Lives()); {
	case change == record.AllGone, !d.head.Past().Covers(head.Live) && len(head.Live.Intersect(d.head.Past())) == 0, len(head.Live) == 0:
		d.Index, d.partial = new(collection.Index), false
	case change == record.Shrunk && d.Len() <= MaxMovedMembers:
		for name := range d.Clone().From("") {
			s.follow(d, head, append(slices.Clip(prefix), name...), len(prefix))
		}
	case change >= record.Shrunk:
		d.partial = true
	}
	d.partial = d.partial || !s.from(1).Covers(head.Live.Minus(d.head.Past()))
	for row := range s.pending.rowsOf(key, d.next) {
		if bytes.HasPrefix(row, prefix) {
			s.follow(d, head, row, len(prefix))
		} else if d.holds != nil { // another type has beaten its list, and a release will make a conflict of it
			d.holds = d.holds.Following(row, s.Latest(row), nil)
		}
	}
	d.head, d.next = *head, s.pending.next
	return d
}

func (s *sequencer) follow(d *draftIndex, head *record.Head, row []byte, nameAt int) {
	var births [2]frontier.Dot
	state := s.state(&step{op: record.Op{Key: row}})
	v := head.Judge(head.Type, state, births[:0])
	d.holds = d.holds.Following(row, state, v.Held)
	d.Follow(head.Type, row[nameAt:], v.Value, v.Shows, v.Lives...)
}

// shownValue is valid until the next call of state.
func (s *sequencer) shownValue(head *record.Head, row []byte) ([]byte, bool) {
	return head.Shown(head.Type, s.state(&step{op: record.Op{Key: row}})).Value(nil)
}

// query answers q, or else has the request refused or put off, and gives nil. A large one takes its turn with the long scripts.
func (s *sequencer) query(st *step, q *collection.Query, bytes int) *collection.Found {
	each := workSteps
	if q.By == collection.Stream {
		q.Start, each = s.clock.Now, streamSteps
	} else if q.By == collection.Equal { // it looks at values
		each = streamSteps
	}
	most := s.spareWork(each)
	budget := collection.Budget{Work: most, Bytes: bytes, Fills: isPop(&st.op), Seed: uint64(s.next.Origin) + s.builder.Next().Seq}
	found := q.Run(&budget, func(key []byte) (v collection.View) {
		state := s.state(&step{op: record.Op{Key: key}})
		if state.HasHead() {
			state = s.ownHead(key, state)
		} else {
			state = state.Clone()
		}
		head := *s.heads.of(state)
		value, exists := state.Value(nil)
		if (head.Exists && head.Type.CanHold() || head.MayHideHolds()) && s.draftOf(key, &head).holds != nil {
			s.noteRead(key)
		}
		if v.Exists = exists; !head.Exists {
			v.ValueBytes = len(value)
		} else {
			v.Type, v.Head, v.Value = head.Type, &head, func(name string) ([]byte, bool) {
				return s.shownValue(&head, record.AppendRowKey(nil, head.Type, key, name))
			}
			v.Row = func(name string) record.State { return s.Latest(record.AppendRowKey(nil, head.Type, key, name)) }
			if head.Type == record.TypeStream { // a reader must not pass what a split holds back
				_, away := s.lacked(key, &head)
				v.Lacks = lacksAnyOf(away)
			}
			if v.Index = s.draftOf(key, &head).Index; !s.mayRead(key, state, &head) || !s.renames(st) && !s.show(q, key, &head) {
				v.Status = collection.Unsettled
			} else if st.op.Kind == record.Select && q.By != collection.Name && s.lacksEveryMember(key, &head) {
				v.Status, s.veto = collection.Unsettled, record.Unmerged
			}
		}
		return v
	})
	work, moved := most-budget.Work, 0
	if st.op.Kind != record.Select && len(found.Members) <= MaxMovedMembers {
		moved = len(found.Members)
	}
	if s.veto != record.Applied || !s.payFor(work, each, moved) {
		return nil
	}
	switch s.told += work * toldPerWork; {
	case found.Status == collection.TooLarge, st.op.Kind != record.Select && len(found.Members) > MaxMovedMembers:
		s.tooLarge()
	default:
		return found
	}
	return nil
}

// runQuery runs a Select, a Remove or a Gather.
func (s *sequencer) runQuery(st *step) record.Result {
	r := wire.NewReader(st.op.Value)
	q, waiter, room := collection.ReadQuery(r), collection.ReadWaiter(r), maxMovedBytes
	if waiter != nil && waiter.Errand != collection.Try && r.Done() == nil {
		return s.runErrand(st, waiter)
	} else if s.add(st.op.Key, s.livingCopy(st), nil); q == nil || r.Done() != nil {
		return record.Result{Status: record.OtherType}
	}
	tells := st.op.Kind == record.Select || st.op.WantOld
	if isPop(&st.op) {
		room = s.roomOfPop(st, q)
	} else if tells {
		room = MaxToldBytes
	}
	found := s.query(st, q, room)
	if found != nil && (isPop(&st.op) || endsMove(&st.op, q)) && s.isAheadOfItsWrite(st.op.Key, q.Type, found.Members) {
		s.veto, found = record.Unmerged, nil
	}
	var turn int64
	if found != nil && waiter != nil {
		waiter.Looks = waiter.Looks || !s.mayTake(waiter)
		turn = s.takeTurn(q, waiter, found)
	}
	if found == nil || found.Status == collection.WrongType {
		s.unmet = st.op.Delta
		return record.Result{Status: record.OtherType}
	}
	result := record.Result{Status: record.Skipped, Existed: found.Exists, Number: found.Count}
	if waiter != nil {
		result.Number = turn
	}
	if tells || found.Status != collection.OK {
		result.Old = found.Append(nil)
	}
	switch {
	case st.op.Kind == record.Gather && found.Status == collection.OK:
		result.Status = s.replaceMembers(st, q.Type, found.Members, 0).Status
	case st.op.Kind == record.Remove && len(found.Members) > 0:
		if s.writeMembers(st, record.OpenOp(q.Type, st.op.Key, 0), record.Del, found.Members, waiter.Holder()); q.Type == record.TypeList {
			s.opened.event = q.RemovalEvent() - record.RightPushed
		}
		s.closeRows()
		result.Status, s.unmet = record.Applied, st.op.Delta
	case st.op.Kind == record.Select && len(found.Members) == 0, waiter != nil && waiter.Looks && found.Exists:
		s.unmet = st.op.Delta
	}
	return result
}

func isPop(op *record.Op) bool { return op.Kind == record.Remove && op.WantOld }

func endsMove(op *record.Op, q *collection.Query) bool {
	return op.Kind == record.Remove && q.Type == record.TypeList && q.By == collection.Rank
}

// roomOfPop cuts a pop's count down to what fits a batch, and gives the bytes that its members may have.
// A refusal would last for as long as the backlog does.
func (s *sequencer) roomOfPop(st *step, q *collection.Query) int {
	const perRow, perAnswer = 128, 64
	if most := int64(min(MaxMovedMembers, (maxEncodedBytes-MaxToldBytes)/(len(st.op.Key)+perRow))); q.Limit < 0 || q.Limit > most {
		q.Limit = most
	}
	room := MaxToldBytes
	if s.counting != nil { // its ID keeps the answer
		room = record.MaxValueBytes
	}
	later := s.request[min(len(s.results)+1+int(st.op.Delta), len(s.request)):]
	if room -= s.told + perAnswer; s.work.inScript || q.Limit > 1 && slices.ContainsFunc(later, func(st step) bool { return tells(&st.op) }) {
		return room / 2
	}
	return room
}

// copyMembers is copy for a collection.
func (s *sequencer) copyMembers(st *step, source record.State) record.Result {
	q := collection.All(source.Type(), st.op.Match)
	q.Gives = collection.Values
	if found := s.query(st, q, maxMovedBytes); found != nil {
		return s.replaceMembers(st, q.Type, found.Members, source.Deadline())
	}
	return record.Result{Status: record.Skipped}
}

// replaceMembers deletes a step's key if its condition holds, and makes a collection there.
func (s *sequencer) replaceMembers(st *step, t record.Type, members []collection.Member, deadline int64) record.Result {
	del, open := *st, record.OpenOp(t, st.op.Key, 0)
	del.op.Kind, s.remade = record.Del, members
	if result := s.run(&del); result.Existed && result.Status != record.Applied || s.overwrittenSince(st, s.state(st)) {
		return result
	}
	if deadline != 0 {
		open.Until(record.At, deadline)
	}
	s.writeMembers(st, open, record.Set, members, record.TryName{})
	s.closeRows()
	return record.Result{}
}

// writeMembers sets or deletes some rows of a step's key, and leaves that open. A delete for a try leaves them on hold.
func (s *sequencer) writeMembers(st *step, open record.Op, kind record.Kind, members []collection.Member, try record.TryName) {
	if s.turns.late {
		return
	}
	open.Several = st.op.Several || kind != record.Del
	s.openRows(&step{op: open, writer: st.writer, completed: st.completed})
	s.opened.holder = try
	for i := 0; i < len(members) && !s.turns.late && !s.overflows(); i++ {
		op := record.Op{Kind: kind, Key: record.AppendRowKey(nil, open.Opens(), open.Key, members[i].Name), Value: members[i].RowValue(open.Opens())}
		if kind == record.Del && open.Opens() == record.TypeList {
			s.opened.birth = s.birthOfItem(op.Key, members[i].Name)
		}
		s.moveRow(&step{op: op, writer: st.writer, unnamed: kind != record.Del})
		s.opened.birth = frontier.Dot{}
	}
}
