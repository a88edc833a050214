package order

import (
	"bytes"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
)

// These steps work on a collection as a whole. Each writes only its head, but for a DEL after a merge was cut short.

// A lastHead spares the later steps of a command the reading of its head.
type lastHead struct {
	state record.State
	head  record.Head
}

// of takes a state that is not on loan. Its result is valid until the next call.
func (l *lastHead) of(state record.State) *record.Head {
	if !state.Is(l.state) || state.IsZero() {
		l.state = state
		l.head.Read(state)
	}
	return &l.head
}

// overHead is the state of a key with a head, as a step may use it: it says which lives have a member, and which have ended.
// Every op on such a key passes here. It leaves the head in s.livingHead.
func (s *sequencer) overHead(st *step, state record.State) record.State {
	s.noteReadsOfPart(st, state)
	if st.op.Cond == record.IfVersion && s.heads.of(state).Type.CanHold() {
		s.noteRead(st.op.Key)
	}
	state = s.withMembers(st, state)
	if record.Due(s.livingHead.Due(), s.clock.Now) {
		s.turns.inherit(st.op.Key, state)
		head := s.endingRuns(st, &s.livingHead)
		if head.Type == record.TypeStream && s.clock.Lead() > 0 { // its IDs are then later than its deadline says
			head = head.DeletingStream(head.Due() + s.clock.Lead())
		}
		state = head.Ended(state, s.clock, s.builder.Next())
		s.add(st.op.Key, state, nil)
		state = s.withMembers(st, state)
	}
	return state
}

// noteReadsOfPart keeps a request from removing a collection which it, or its app, may have read without all its rows.
func (s *sequencer) noteReadsOfPart(st *step, state record.State) {
	op := &st.op
	if op.Cond == record.IfVersion && s.meets(op, state) {
		s.sawPart = append(s.sawPart, op.Key)
	}
	removes := op.Kind <= record.Del || op.Kind == record.Expire && op.Timing.Rule() == record.After && op.Delta <= 0
	if removes && slices.ContainsFunc(s.sawPart, func(key []byte) bool { return bytes.Equal(key, op.Key) }) {
		s.needWhole(op.Key, state)
	}
}

// withMembers first logs which lives have a member, if a merge has left the head wrong about that.
func (s *sequencer) withMembers(st *step, state record.State) record.State {
	key, head := st.op.Key, &s.livingHead
	if *head = *s.heads.of(state); head.Candidates() == 0 {
		return state
	}
	// A word that is sure holds, even against rows that a merge has yet to remove. A chore checks it once all have come.
	if head.Sure && s.unheld(key, head) == nil && (!st.op.IsChore() || !s.holdsAll(key, head)) {
		return state
	}
	head = new(*head)
	if !Blind(st.op) && !s.isChore() && mindsVacancy(&st.op, head) {
		s.settleVacancy(st, state, head)
	}
	if s.livingHead = s.byRows(key, head); !head.Agrees(s.livingHead.Births()) {
		state, _ = s.livingHead.Tended(state, nil, s.builder.Next())
		s.add(key, state, nil)
	}
	return state
}

// byRows is a head that shows the lives which have a member here. It also keeps those that its writers have
// shown, while their members may be in records that the host lacks. An app may have seen the key exist by them.
func (s *sequencer) byRows(key []byte, head *record.Head) (shown record.Head) {
	if head.Exists && head.Candidates() == 1 && s.hasManyMembers(key, head) {
		shown = *head
		shown.Sure = s.holdsAll(key, head)
		return shown
	}
	w, births := s.wholeness(key, head), s.draftOf(key, head).Lives()
	if unheld := s.unheld(key, head); w == merging {
		births = append(births, head.Births()...)
	} else if w == parted {
		births = append(births, head.BirthsWithin(unheld)...)
	}
	shown = head.Showing(births)
	shown.Sure = w == whole && s.unheld(key, head) == nil
	return shown
}

// settleVacancy has a request wait, if a merge may leave a collection with no member, or bring one to a collection that has none.
func (s *sequencer) settleVacancy(st *step, state record.State, head *record.Head) {
	key := st.op.Key
	if head.Exists && !head.MayBeHollow() || s.occupancyFound(key, state, head) != undecided {
		return
	}
	edits := st.op.Kind == record.Open && st.op.Opens() == head.Type
	if edits && head.Exists && s.veto == record.Applied && s.draftOf(key, head).Len() == 0 { // a new member must not get the deadline of a life that is over
		s.veto = record.Unmerged
	}
}

// mindsVacancy is false for an op that does the same whether or not a collection has a member left.
func mindsVacancy(op *record.Op, head *record.Head) bool {
	return op.Kind != record.Open || head.Deadline() != 0 || op.Opens() != head.Type || !head.Exists
}

// runOnHead runs a Set, Del, Incr or Expire as the write w, on a key whose collection shows.
func (s *sequencer) runOnHead(st *step, state record.State, w record.Write) record.Result {
	op, head := &st.op, s.livingHead
	result, writes := head.Admits(state, op)
	if !writes {
		s.add(op.Key, state.Clone(), nil)
		return result
	}
	if op.Kind == record.Expire && !op.Deletes() {
		next, hidden := head.Retimed(state, op, w)
		s.add(op.Key, next, s.unaged(state, hidden))
		return result
	}
	if op.Deletes() && s.removeAroundHolds(st, &head) {
		return result
	}
	next, hidden := s.removed(st, state.Clone(), &head, w)
	if !op.Deletes() { // the head takes a record with nothing in it, so that one entry has both writes
		s.add(op.Key, record.State{}, hidden)
		set := head.SetAfter(*op)
		w.Dot = s.builder.Next()
		next, hidden, _ = next.ApplyIn(s.pending.place(), &set, w)
	}
	s.add(op.Key, next, hidden)
	return result
}

// restoreOverHead runs a Restore that drops a collection. The members would otherwise lose to its value, and be conflicts.
func (s *sequencer) restoreOverHead(st *step, state record.State) record.Result {
	start, head := s.mark(), s.livingHead
	if result := s.resolve(st); result.Status != record.Applied {
		return result
	}
	s.takeBack(start)
	next, hidden := s.removed(st, state, &head, s.write(st.writer))
	s.add(st.op.Key, next, hidden)
	unchecked := *st
	unchecked.op.Cond = record.Derived
	return s.resolve(&unchecked)
}

// removed is the state that the next record makes, if that deletes a collection.
func (s *sequencer) removed(st *step, state record.State, head *record.Head, w record.Write) (next record.State, hidden []record.Sibling) {
	if head.Type == record.TypeStream {
		head = s.endingRuns(st, head).DeletingStream(stream.LatestTime(s.draftOf(st.op.Key, head).Index))
	}
	unheld := s.unheld(st.op.Key, head)
	s.archiveBuried(st.op.Key, head, unheld)
	s.archiveLosers(st.op.Key, head)
	if shown := st.op.Shown; shown != nil { // the app's node has been in an island that had those
		unheld = unheld.Minus(shown.Records)
		if _, away := s.lacked(st.op.Key, head); shown.MayHaveMore && len(away.Intersect(unheld)) > 0 {
			s.veto = record.Unmerged
		}
	}
	if len(unheld.Intersect(head.Live)) > 0 && s.veto == record.Applied {
		s.takeRowsAhead(st, head, unheld)
	}
	w.Dot = s.builder.Next()
	next, hidden = head.Removed(state, &st.op, unheld, w)
	return next, s.unaged(state, hidden)
}

// archiveBuried comes before a removal that lacks some records. That cannot tell which cells had lost to tombs that have come ahead of those.
func (s *sequencer) archiveBuried(key []byte, head *record.Head, lacked frontier.Frontier) {
	if len(lacked) == 0 {
		return
	}
	for _, row := range s.store.Buried(key, MaxMovedMembers) {
		if rivals := head.Shown(head.Type, s.Latest(row)); rivals.Touches(lacked) {
			s.add(row, record.State{}, rivals.Without(s.store.Horizon()).Losing())
		}
	}
}

// archiveLosers comes before any removal. An island that gets the removal with a later write of the winner cannot tell that they had lost.
// It would list them only once this one's chores have, which still holds for those that find no room here.
func (s *sequencer) archiveLosers(key []byte, head *record.Head) {
	const mostRows = 1000
	size := s.builder.Size()
	for _, row := range s.store.Contested(key, mostRows) {
		losers := head.Shown(head.Type, s.Latest(row)).Without(s.store.Horizon()).Losing()
		if len(losers) > 0 && s.builder.Size()-size < maxMovedBytes/4 {
			s.add(row, record.State{}, losers)
		}
	}
}

// takeRowsAhead removes the members that have come ahead of some records, which a removal therefore cannot name.
// In a large collection, the request waits while the store looks for them.
func (s *sequencer) takeRowsAhead(st *step, head *record.Head, records frontier.Frontier) {
	key, size := st.op.Key, s.builder.Size()
	if !s.payFor(min(s.draftOf(key, head).Len(), MaxMovedMembers), searchSteps, 0) {
		return
	}
	rows, done := s.store.RowsBy(key, records, MaxMovedMembers+1)
	if !done {
		s.veto = busy
		return
	}
	fits := len(rows) <= MaxMovedMembers
	for row := range s.pending.rowsOf(key, s.pending.first) {
		rows = append(rows, bytes.Clone(row))
	}
	judge := s.judging(key, head)
	for i := 0; fits && i < len(rows); i++ {
		t, _, _ := record.SplitRowKey(rows[i])
		_, shows := s.shownValue(head, rows[i])
		if row := s.Latest(rows[i]); shows && t == head.Type && head.HasRivalIn(row, records) {
			next, hidden := judge.Taken(t, head.Unaged(t, row, s.store.Horizon()), s.write(st.writer))
			s.add(rows[i], next, hidden)
		}
		fits = s.builder.Size()-size <= maxMovedBytes
	}
	switch _, away := s.lacked(key, head); {
	case fits:
	case len(away) > 0:
		s.veto = record.Unmerged
	default: // those records have been written off
		s.tooLarge()
	}
}

// searchSteps is what that search pays for each member.
const searchSteps = 2 * workSteps

// tidyHead logs which lives of a key have a member, and drops those that the op names.
func (s *sequencer) tidyHead(st *step) record.Result {
	if st.op.Sheds() {
		return s.shedString(st)
	}
	key, drops := st.op.Key, st.op.Drops()
	if s.state(st).Type() == record.TypeStream && len(drops) == 0 && s.tendStream(st).Status == record.Applied {
		return record.Result{}
	}
	first := s.builder.Next().Seq
	state := s.living(st).Clone()
	if !state.HasHead() {
		s.add(key, state, nil)
		return record.Result{}
	}
	shown := &s.livingHead
	next, ok := shown.Tended(state, drops, s.builder.Next())
	if s.add(key, next, nil); !ok && s.builder.Next().Seq == first+1 && (!shown.Sure || len(drops) > 0) {
		return record.Result{Status: record.Skipped}
	}
	return record.Result{}
}
