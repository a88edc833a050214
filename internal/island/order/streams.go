package order

import (
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/internal/data/stream"
)

// A streamEnd is the last entry that the host has added to a stream, and the record of the head that followed.
// While that is the head's only write, the next entry needs no index. Each batch would copy a path of that.
type streamEnd struct {
	id   stream.ID
	head frontier.Dot
}

const maxStreamEnds = 1 << 12

// Runs keep their lanes for laneTime after an XADD from a keeper that needs them. Two sides that add in turn would else begin a run with each entry.
const laneTime = 5 * time.Second

// runOnStream runs an AddEntry or an OnStream.
func (s *sequencer) runOnStream(given *step) record.Result {
	st := s.keepStep(given)
	end, isWhole := s.streamEnds[string(st.op.Key)], true
	result, outcome := s.inStream(st, func(o *opened) *stream.Outcome {
		if st.op.Kind == record.AddEntry && end != nil && (st.holding == nil || len(s.missedBy(st.holding, o.head.Live)) == 0) && s.NoRoom == "" && !o.state.Forked() && o.state.HasSibling(end.head) {
			put := func(name string, value []byte, how record.Merging) { s.putRow(st, name, value, how) }
			if outcome := stream.AddNext(st.op.Value, end.id, &stream.Rows{Now: s.clock.Now, Lead: s.clock.Lead(), Bytes: MaxToldBytes, Put: put}); outcome != nil {
				return outcome
			}
		}
		_, rows := s.rowsOf(st, o.head)
		isWhole = rows.Holds == nil && !rows.Behind
		if st.op.Kind == record.OnStream {
			s.showReads(st, &o.head, rows)
		}
		return stream.Run(st.op.Value, rows)
	})
	if isWhole && outcome != nil && outcome.Added != (stream.ID{}) && !outcome.InLane {
		if end == nil {
			if end = new(streamEnd); s.streamEnds == nil || len(s.streamEnds) >= maxStreamEnds {
				s.streamEnds = map[string]*streamEnd{}
			}
			s.streamEnds[string(st.op.Key)] = end
		}
		*end = streamEnd{outcome.Added, frontier.Dot{Origin: s.next.Origin, Seq: s.builder.Next().Seq - 1}}
	}
	if outcome != nil {
		s.showEntries(st, outcome.Gave)
		result.Old = outcome.Encode()
	}
	if outcome == nil || outcome.Refusal != "" {
		s.unmet = st.op.Delta
	}
	s.streamGave = s.unmet == 0 && st.op.Delta > 0 && (s.streamGave || !outcome.Empty())
	return result
}

// keepStep gives a copy that a stream's callbacks may hold. If they held a caller's own, every step would be on the heap.
func (s *sequencer) keepStep(st *step) *step {
	s.streamStep = *st
	return &s.streamStep
}

// showEntries takes those that a group has given out.
func (s *sequencer) showEntries(st *step, ids []stream.ID) {
	if len(ids) == 0 {
		return
	}
	lacked := s.unshown(st.holding, &s.opened.head)
	for i := 0; i < len(ids) && lacked != nil; i++ {
		s.showRow(record.AppendRowKey(nil, record.TypeStream, st.op.Key, ids[i].Row()), lacked)
	}
}

func (s *sequencer) tendStream(given *step) record.Result {
	st := s.keepStep(given)
	result, _ := s.inStream(st, func(o *opened) *stream.Outcome {
		v, rows := s.rowsOf(st, o.head)
		outcome, _ := v.Tend(rows, s.turns.under)
		return outcome
	})
	return result
}

// inStream lets a command read and write the rows of a step's key. The outcome is nil if that has another type.
func (s *sequencer) inStream(st *step, command func(*opened) *stream.Outcome) (record.Result, *stream.Outcome) {
	open := *st
	open.op = record.OpenOp(record.TypeStream, st.op.Key, 0)
	result, o := s.openRows(&open), &s.opened
	defer s.closeRows()
	if result.Status != record.Applied || s.turns.late {
		return result, nil
	}
	s.lastUntil = max(s.lastUntil, len(s.results)+1) // it has read the rows that it writes
	first := s.builder.Next().Seq
	s.streamGrowth = 0
	o.byCommand = true
	outcome := command(o)
	// An empty stream stays. And the head is tied only by other keys: a reader copes with any part of a stream.
	o.added, o.event, o.step.op.Several = true, outcome.Event-record.EntryAdded, st.op.Several
	switch outcome.Missed {
	case stream.NeededRows:
		s.needWhole(st.op.Key, o.state)
	case stream.NewestRow:
		s.fetch(st.op.Key, o.state, briefFetch)
		s.await(st.op.Key)
	case stream.UsefulRows:
		s.preferWhole(st.op.Key, o.state)
	}
	switch {
	case s.veto != record.Applied, !s.payFor(outcome.Looked, streamSteps, int(s.builder.Next().Seq-first)):
	case outcome.TooLarge:
		s.tooLarge()
	case s.NoRoom != "" && (outcome.Grows || s.Shortage >= Overfull && s.streamGrowth > 0 && !outcome.Event.Trims() && !st.op.IsChore()):
		s.veto = record.NoRoom
	case !o.changed:
		result.Status = record.Skipped
	}
	return result, outcome
}

// endingRuns is the head of a collection that is about to be removed, or to end. A host that lacks some rows vouches for no ID.
func (s *sequencer) endingRuns(st *step, head *record.Head) *record.Head {
	key := st.op.Key
	if head.Type != record.TypeStream || !head.Exists || s.wholeness(key, head) != whole {
		return head
	}
	v := s.viewOfStream(key, false, head, s.draftOf(key, head), whole)
	ends := stream.RunEnds(v.Stream(key, &collection.Budget{Work: collection.MaxWork}, s.clock.Now))
	return head.EndingRuns(ends, func(at int64) bool { return !s.Roll.MayTurnUp(0, at) })
}

// rowsOf gives those of the open stream, after all that has been ordered.
func (s *sequencer) rowsOf(st *step, head record.Head) (*collection.View, *stream.Rows) {
	key, draft, w := st.op.Key, &draftIndex{Index: new(collection.Index)}, whole
	if head.Exists {
		draft, w = s.draftOf(key, &head), s.wholeness(key, &head)
	}
	v := s.viewOfStream(key, w == merging && st.op.Kind == record.OnStream, &head, draft, w)
	rows := v.Stream(key, &collection.Budget{Work: s.spareWork(streamSteps), Bytes: MaxToldBytes - s.told, Here: s.Roll.Here}, s.clock.Now)
	if st.op.Kind == record.OnStream { // the later of two islands' deliveries wins, and that must be the session's next
		rows.Now -= s.turns.pastTop(key)
	}
	rows.Log, rows.Seed, rows.Others = uint64(s.next.Origin), uint64(s.next.Origin)+s.builder.Next().Seq, int(max(st.op.Delta, 0))
	if !rows.Apart && st.op.Kind == record.OnStream && rows.EndedAt > 0 {
		rows.Apart = s.Roll.Missing() > 0
	}
	if w != whole { // and else a fetch has brought the rows of any that are coming
		rows.Lacked = s.unindexed(key, &head, draft)
	}
	rows.Lead = s.clock.Lead()
	if rows.Since = uint64(max(s.clock.Now+rows.Lead, 0)); st.op.Kind == record.AddEntry {
		if rows.Side = s.sideOf(st, &head, rows.Lacked); len(rows.Side.Lacks) > 0 {
			s.lanesUntil = s.now + laneTime
		}
		rows.Side.Wrote = func(name string) bool { return s.hasUsed(st, v.Row(name).Writer()) }
		rows.Merging = s.now < s.lanesUntil
		rows.Loose = st.holding != nil || s.store.IsLoose(key)
	}
	// An earlier stream is in the head, or has been freed. Any later ID that is unknown here is another island's.
	rows.Since = min(rows.Since, uint64(max(s.turns.under.Times[0], head.StreamEndedAt(), 0)))
	rows.Behind, rows.Removable, rows.Earlier = w == merging, s.removable(key), s.streamGave
	if rows.Behind {
		coming, away := s.lacked(key, &head)
		f := s.fetches.byKey[string(key)]
		rows.Away = len(away) > 0
		rows.AppHasMore = len(coming) > 0 && (st.completed == nil || !st.completed.All.Covers(coming))
		rows.Sampled = f.hasSampled(coming) && (f.All || f.most == briefFetch)
		rows.Coming = func(name string) bool {
			return len(coming) == 0 || s.Scout.MayChange(record.AppendRowKey(nil, record.TypeStream, key, name), coming) // with none, the index lags
		}
		rows.Removed = func(name string) (removed, waits bool) {
			row := &step{op: record.Op{Key: record.AppendRowKey(nil, record.TypeStream, key, name)}}
			s.completeRow(row, &head)
			_, exists := head.Shown(record.TypeStream, s.state(row)).Value(nil)
			return !exists, s.veto == unfetched
		}
	}
	rows.Put = func(name string, value []byte, how record.Merging) {
		s.putRow(st, name, value, how)
		draft.Follow(record.TypeStream, []byte(name), value, value != nil)
		draft.next = s.pending.next
	}
	return v, rows
}

// sideOf describes the node that has sent an XADD.
func (s *sequencer) sideOf(st *step, head *record.Head, unindexed frontier.Frontier) (side stream.Side) {
	coming, away := s.lacked(st.op.Key, head)
	h := st.holding
	if h == nil {
		return stream.Side{Past: head.Live.Minus(coming.Intersect(unindexed)).Minus(away)}
	}
	side.Past = head.Live.Intersect(h.held.Union(h.shown).Union(s.own))
	side.Away, side.Lacks = len(side.Past.Intersect(away)) > 0, s.missedBy(h, head.Live).Minus(unindexed)
	return side
}

// hasUsed reports whether the app of a step has used a node.
func (s *sequencer) hasUsed(st *step, node record.Writer) bool {
	left := func(move session.KeyFloor) bool { return record.Writer(move.Key) == node }
	return node != 0 && (node == st.writer || slices.ContainsFunc(s.turns.turn.Left, left))
}

// missedBy is lackedBy, with the records of this epoch from before the keeper joined it.
func (s *sequencer) missedBy(h *holding, records frontier.Frontier) frontier.Frontier {
	missed := s.lackedBy(h, records)
	if held := h.held.Intersect(s.own); len(held) > 0 {
		last := held[len(held)-1]
		last.First = 1
		missed = missed.Union(records.Intersect(s.own).Intersect(frontier.Of(last)).Minus(held))
	}
	return missed
}

func lacksAnyOf(missing frontier.Frontier) func(frontier.Frontier) bool {
	return func(records frontier.Frontier) bool { return len(missing.Intersect(records)) > 0 }
}

// unindexed is the records whose rows a draft may be without.
func (s *sequencer) unindexed(key []byte, head *record.Head, draft *draftIndex) frontier.Frontier {
	coming, away := s.lacked(key, head)
	if draft.partial {
		return coming.Union(away).Union(head.Live.Minus(draft.stored.Live).Minus(s.from(1)))
	}
	return coming.Union(away)
}

func (s *sequencer) putRow(st *step, name string, value []byte, how record.Merging) {
	row := &step{op: record.Op{Key: record.AppendRowKey(nil, record.TypeStream, st.op.Key, name), Value: value}, writer: st.writer, unnamed: usesGroup(st, name)}
	if row.op.Merging = how; how == record.Withdraws {
		row.op.Withdraw()
	} else if value == nil {
		row.op.Kind = record.Del
	}
	if !s.overflows() {
		s.weighRow(row)
		if value == nil {
			s.opened.birth = s.birthOfEntry(st.op.Key, name)
		}
		s.moveRow(row)
		s.opened.birth = frontier.Dot{}
	}
}

// birthOfEntry is the write that first gave the ID in a row's name. It is zero if that is unknown, or if no node is away.
func (s *sequencer) birthOfEntry(key []byte, row string) frontier.Dot {
	entry, ok := stream.EntryOf(row)
	if !ok || !s.store.Absences().HasClaims() {
		return frontier.Dot{}
	}
	return s.state(&step{op: record.Op{Key: record.AppendRowKey(nil, record.TypeStream, key, entry)}}).Birth()
}

// viewOfStream may ask for the rows of groups ahead of a merge; see usesGroup.
func (s *sequencer) viewOfStream(key []byte, asksForGroups bool, head *record.Head, draft *draftIndex, w wholeness) *collection.View {
	row := new(step)
	state := func(name string, complete bool) record.State {
		if row.op.Key, row.carries = record.AppendRowKey(row.op.Key[:0], record.TypeStream, key, name), false; complete {
			s.completeRow(row, head)
			s.showCarried(row)
		}
		return s.state(row)
	}
	v := &collection.View{Exists: head.Exists, Index: draft.Index, Head: head}
	v.Row = func(name string) record.State { return state(name, false) }
	v.Value = func(name string) ([]byte, bool) {
		return head.Shown(record.TypeStream, state(name, asksForGroups && stream.IsGroups(name))).Value(nil)
	}
	if w != whole {
		v.Lacks = lacksAnyOf(s.unindexed(key, head, draft))
	}
	return v
}

// usesGroup reports whether a row is a group's, in an app's command. Those are asked for one by one, so a large stream need not be whole.
func usesGroup(st *step, name string) bool {
	return st.op.Kind == record.OnStream && stream.IsGroups(name)
}

// loadRow readies the write of a row that is restored or copied. An entry or a group must beat another island's earlier removal.
func (s *sequencer) loadRow(op *record.Op) {
	_, _, name := record.SplitRowKey(op.Key)
	if op.Kind == record.Set {
		op.Value = stream.Copied(string(name), op.Value)
	}
	if stream.IsEntryOrGroup(string(name)) {
		op.Merging = record.Dated
	}
}
