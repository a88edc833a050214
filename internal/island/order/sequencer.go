package order

import (
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/island/stock"
	"atoll/internal/storage/store"
)

// A sequencer runs requests, each once and in its requester's order, and writes
// the resulting states into batches.
type sequencer struct {
	store       *store.Store
	outOfIsland func(frontier.Frontier) frontier.Frontier
	taken       map[uint64]uint64 // for each ticket, the last request that has been answered or is among the waiters
	waiters     waiters
	next        frontier.Dot
	partial     *epoch.Partial

	now     time.Duration
	builder *record.Builder
	stamp   int64
	clock   record.Clock

	pending *pending
	drafts  drafts
	applied uint64 // the last seq of its origin that is in the store
	book    book
	turns   turns
	ahead   ahead
	opened  opened
	// livingHead is that of the last key with a head that living has given.
	livingHead record.Head
	heads      lastHead
	indexes    map[string]*draftIndex
	fetches    fetches
	showing    showing
	lines      lines
	counters   largeCounters
	barred     recent[record.TryName, bool] // see mayTake
	apart      apart

	streamEnds   map[string]*streamEnd
	lanesUntil   time.Duration // see laneTime
	streamGrowth int           // see weighRow

	work work

	attempts    []attempt           // not yet in the store, oldest first
	ticket, seq uint64              // of the request being run
	request     []step              // its steps
	counting    *record.Counting    // what they have added, while those under an ID run
	unmet       int64               // so many of its next steps stand behind a Require that has failed
	lastUntil   int                 // its steps before this one are put before no other write; see require
	told        int                 // see MaxToldBytes
	veto        record.Status       // Applied, unless one of its steps vetoes it
	ownRefusal  string              // the words of that; see undoFor
	awaited     []byte              // see await
	sawPart     [][]byte            // the keys that it, or its app, may have read without all their rows. It removes none of those unless it is whole
	readKeys    [][]byte            // see noteRead
	spansKeys   *bool               // see tiesMember
	readTies    frontier.Frontier   // see noteTies
	streamGave  bool                // an earlier stream of the command being run has given entries
	moved       int                 // see moveRow
	remade      []collection.Member // see spareMembers
	sizeBefore  int                 // of the batch
	firstDot    frontier.Dot        // of its entries

	// Gone, which may be nil, says which ended lives no island can renew.
	Gone record.Gone
	// Roll must be set before a request with an ID or a question comes.
	Roll Roll
	// Scout must be set before a request that names Coming records.
	Scout Scout
	// Lacks gives those of some records that may have changed a key, and that the host is without: in the island, and out of it.
	// It must be set if Scout is.
	Lacks func(key []byte, records frontier.Frontier) (coming, away frontier.Frontier)
	// FeedQueue, which may be nil, gives the most bytes of the feed that wait for one link.
	FeedQueue func() int
	// Held, which may be nil, gives the records that the store has.
	Held func() frontier.Frontier
	// Forgone, which may be nil, gives those that are out of the island or have been written off.
	Forgone func(key []byte, records frontier.Frontier) frontier.Frontier
	// Torn must be set before a request that reads several keys.
	Torn Torn
	// Warn, which may be nil, tells the neighbours that a long turn is coming.
	Warn func()
	// Stocks must be set before a request for a stock.
	Stocks *stock.Host
	// Scripts must be set before a request with one.
	Scripts Scripts
	// Owing says that the host lacks records which its writes should build on, so that it can only run those that carry all they need.
	Owing bool
	// NoRoom is why the store may not grow, or "".
	NoRoom   string
	Shortage Shortage
	// NoteRoom lowers MaxNoteBytes, unless it is 0.
	NoteRoom     int64
	tag          epoch.Tag
	own          frontier.Frontier
	inherited    frontier.Frontier // what any of the islands behind its opening had
	shared       frontier.Frontier // what all the islands behind its opening had
	oneSided     frontier.Frontier
	partedSuffix []byte // see PartedVersion
	fences       bool   // some request may be fenced

	// Memory that is used again: for the bundle being ordered, for one request, and for one step.
	steps      []step
	keys       [][]byte
	results    []record.Result
	loan       store.Loan
	claiming   record.Claiming
	mayTurnUp  func(record.Claim) bool
	edited     step // what the last edit has become
	streamStep step // see keepStep
}

func newSequencer(o *epoch.Opening, s *store.Store, outOfIsland func(frontier.Frontier) frontier.Frontier) sequencer {
	return sequencer{store: s, outOfIsland: outOfIsland, taken: map[uint64]uint64{}, next: o.Start, partial: o.Partial, pending: newPending(),
		tag: o.Epoch.Tag(), own: o.Own(), inherited: o.Inherited(), shared: o.Inherited().Minus(oneSided(o)), oneSided: oneSided(o), partedSuffix: []byte(PartedVersion("", o.Epoch.String())),
		turns: turns{own: o.Own()}}
}

func (s *sequencer) begin(stamp int64) {
	s.builder, s.stamp = record.NewBuilder(s.next), stamp
	s.indexes = nil
	s.book.turn(s.next.Seq, stamp)
	s.turns.begin(stamp)
	s.turns.under = s.store.Floor()
	_, names := s.store.NoteBytes()
	s.fences = names > 0 || s.fences && len(s.drafts.queue) > 0
}

// finish returns the batch since begin, unless it is empty.
func (s *sequencer) finish() (record.Batch, bool) {
	if s.addOwedStates(); s.builder.Next() == s.next {
		return record.Batch{}, false
	}
	s.addReceipts()
	s.next = s.builder.Next()
	return s.builder.Finish(), true
}

// orderNext takes the first request off u, or goes a step towards that. A repeat is dropped, and so is a
// request that has overtaken a lost one: its requester will send both again.
func (s *sequencer) orderNext(u *bundle) {
	if len(u.requests) == 0 {
		return
	}
	if len(u.steps) == 0 {
		s.open(u)
	}
	steps, seq := u.steps[:u.requests[0]], u.first
	if seq == max(s.taken[u.ticket]+1, u.floor) {
		if !s.setAside(u, steps) && !s.answer(steps, u.ticket, seq) {
			if !s.postponed() {
				return
			}
			s.wait(u, steps, s.veto == unfetched, s.awaited)
		}
		s.taken[u.ticket] = seq
	}
	u.steps, u.requests, u.first = u.steps[len(steps):], u.requests[1:], u.first+1
}

// postponed reports whether the last request must wait among the waiters, and run again.
func (s *sequencer) postponed() bool { return s.veto == busy || s.veto == unfetched }

// answer runs or refuses a request, unless it is put off or postponed.
func (s *sequencer) answer(steps []step, ticket, seq uint64) bool {
	if s.veto, s.awaited, s.ownRefusal = record.Applied, nil, ""; s.logAhead(ticket, seq) {
		return false
	}
	end := refused
	s.ticket, s.seq, s.request = ticket, seq, steps
	s.takeLists(steps)
	s.turns.take(steps[0].op.Turn, steps[0].writer)
	name := steps[0].op.Name
	readsTorn, tellsTorn := s.showsHalf(steps)
	unmerged := s.Owing && slices.ContainsFunc(steps, step.needsHostsCopy) || readsTorn || tellsTorn
	unprotected := s.mayBeUndone(steps)
	runnable := !s.turns.late && !unmerged && !unprotected && s.knows(steps) && !s.fenced(name)
	full := runnable && s.lacksRoom(steps)
	if runnable && !full {
		end = s.runWhole(steps, seq)
	}
	switch {
	case end == putOff:
		return false
	case s.postponed():
		s.ahead = ahead{}
		return false
	case end == ran:
		s.endWants(steps)
		s.showing.noteShown()
		if s.turns.ran(); !name.None() && !s.onlyMetStocks(steps) {
			s.book.add(name)
		}
		s.builder.Answer(record.Answer{Ticket: ticket, Seq: seq, Results: s.results})
	case s.turns.late:
		s.refuse(steps, ticket, seq, record.Result{Status: record.OutOfTurn})
	case full, s.veto == record.NoRoom:
		s.refuse(steps, ticket, seq, record.Result{Status: record.NoRoom, Old: []byte(s.NoRoom)})
	case s.veto != record.Applied:
		s.refuse(steps, ticket, seq, record.Result{Status: s.veto, Old: []byte(s.ownRefusal)})
	case unprotected:
		s.refuse(steps, ticket, seq, manyDoubts)
	case tellsTorn:
		s.refuse(steps, ticket, seq, halfMerged)
	case unmerged:
		s.refuse(steps, ticket, seq, record.Result{Status: record.Unmerged})
	case end == oversized:
		s.refuse(steps, ticket, seq, tooMuch)
	default:
		s.refuse(steps, ticket, seq)
	}
	s.ahead = ahead{}
	return true
}

// refuse answers a request that has not run. See whyRefused for what the results mean.
func (s *sequencer) refuse(steps []step, ticket, seq uint64, results ...record.Result) {
	s.endWants(steps)
	s.builder.Add(steps[0].op.Key, record.State{}, nil)
	s.builder.Answer(record.Answer{Ticket: ticket, Seq: seq, Results: results})
}

// prefetchCount keys have their memory fetched at once. With their steps, they fit the processor's nearest cache.
const prefetchCount = 32

// open decodes the next few requests of a bundle, and fetches their keys' memory.
func (s *sequencer) open(u *bundle) {
	clear(s.steps)
	clear(s.keys)
	s.steps, s.keys = u.appendSteps(s.steps[:0], prefetchCount), s.keys[:0]
	for i := range s.steps {
		s.keys = append(s.keys, s.steps[i].op.Key)
	}
	s.prefetch()
	u.steps = s.steps
}

func (s *sequencer) prefetch() {
	s.store.Prefetch(s.keys)
	s.pending.prefetch(s.keys)
}

// runAll runs a request, and stops if it proves late or too large. The caller must then take it back.
func (s *sequencer) runAll(steps []step) bool {
	defer s.endWork()
	clear(s.results)
	s.readKeys, s.spansKeys = s.readKeys[:0], nil
	s.showing.rows, s.showing.bytes, s.showing.whole, s.showing.carried = nil, 0, nil, nil
	s.sawPart = nil
	s.opened.is, s.firstDot, s.streamGave, s.moved, s.readTies = false, s.builder.Next(), false, 0, nil
	s.results, s.unmet, s.lastUntil, s.told, s.sizeBefore = s.results[:0], 0, 0, 0, s.builder.Size()
	if len(steps) > record.MaxOps && !s.payFor(0, workSteps, len(steps)-record.MaxOps) {
		return false
	}
	for len(s.results) < len(steps) {
		if st, rest := &steps[len(s.results)], steps[len(s.results)+1:]; st.op.Kind == record.Guard {
			if !s.guard(st, rest[:min(uint64(st.op.Delta), uint64(len(rest)))]) {
				return false
			}
		} else if s.postpones(&st.op) {
			s.results = append(s.results, record.Result{Status: record.Postponed})
		} else {
			s.tell(st)
			s.closeBefore(rest)
		}
		if s.turns.late || s.veto != record.Applied || !s.mustFit(steps) && (s.overflows() || s.ahead.stops()) {
			return false
		}
	}
	s.logShown()
	return s.moved == 0 || s.builder.Size()-s.sizeBefore <= maxEncodedBytes
}

// mustFit reports whether a request is one plain write that has already tried to shed its old data.
// No size refuses that, or a key that many islands have written could never be made small again.
func (s *sequencer) mustFit(steps []step) bool {
	return s.ahead.phase != notAhead && len(steps) == 1 && steps[0].op.Kind <= record.Open
}

// tell runs a step, and adds its result to the answer.
func (s *sequencer) tell(st *step) {
	result := s.runStep(st)
	if s.vetoes(st, result.Status) {
		s.veto = result.Status
	} else if st.op.Joint && s.veto == record.Applied {
		s.undoIfRefused(&st.op, result)
	}
	if s.results, s.told = append(s.results, result), s.told+len(result.Old); st.op.Kind == record.AddFloat {
		s.told += 5 * len(result.Old) // so a request has 17 of the longest sums at most. Their digits take 0.2 ms each to find
	}
}

// overflows reports whether the request being run has made too much for one batch.
// One that moves members goes on a little, since those alone may prove too much, which saves it a second run.
func (s *sequencer) overflows() bool {
	return s.hopeless() || s.builder.Size()-s.sizeBefore > maxEncodedBytes+s.moved/8
}

// A mark is a place between the sequencer's entries.
type mark struct {
	record.Position
	seq uint64
}

func (s *sequencer) mark() mark { return mark{s.builder.Position(), s.builder.Next().Seq} }

// takeBack undoes the entries since m.
func (s *sequencer) takeBack(m mark) {
	if s.builder.Next().Seq == m.seq {
		return
	}
	s.builder.Rewind(m.Position)
	s.indexes, s.streamEnds = nil, nil
	s.pending.takeBack(m.seq)
	s.drafts.takeBack(m.seq)
	s.attempts = slices.DeleteFunc(s.attempts, func(a attempt) bool { return a.record >= m.seq })
}

// run adds one operation's entry to the batch. An operation that changes nothing
// gets an entry too, so that its client's node holds the state behind the answer.
func (s *sequencer) run(st *step) record.Result {
	if s.unmet > 0 {
		s.unmet--
		return record.Result{Status: record.Skipped}
	}
	switch st.op.Kind {
	case record.Set, record.Del, record.Incr, record.Expire:
	case record.Open:
		return s.openRows(st)
	case record.Select, record.Remove, record.Gather:
		return s.runQuery(st)
	case record.AddEntry, record.OnStream:
		return s.runOnStream(st)
	case record.Push:
		return s.push(st)
	case record.Tidy:
		return s.tidyHead(st)
	case record.Append, record.SetRange, record.AddFloat, record.SetScore, record.AddScore:
		return s.edit(st)
	case record.Copy:
		return s.copy(st)
	case record.Read, record.Declare:
		return s.read(st)
	case record.Script:
		return s.script(st)
	case record.Require:
		return s.require(st)
	case record.Supply, record.Take, record.Reclaim, record.ListShares:
		return s.runOnStock(st)
	case record.End:
		return s.end(st)
	case record.Restore:
		return s.restore(st)
	case record.Dismiss:
		return s.resolve(st)
	case record.Adopt:
		return s.adopt(st)
	case record.Fill:
		return s.fill(st)
	case record.Prune:
		return s.logNote(record.OfHorizon, st)
	case record.RaiseFloor:
		return s.raiseFloor(st)
	case record.Free:
		return s.free(st)
	case record.Uncount:
		return s.uncount(st)
	default:
		return s.ask(st)
	}
	s.spareMembers(st)
	state := s.living(st)
	w := s.write(st.writer)
	if w.Stamp = s.turns.admit(&st.op, state); s.turns.late {
		return record.Result{}
	}
	if s.overwrittenSince(st, state) {
		s.turns.late = s.restsOnOthers(st)
		s.add(st.op.Key, state.Clone(), nil)
		return record.Result{Status: record.OutOfTurn}
	}
	s.claim(st)
	st.op.Absent, st.op.RestsOn = s.absent(&st.op, state), s.restsOn(&st.op)
	st.op.Under = s.floorFor(&st.op, state)
	if st.op.On(s.clock); state.HasHead() && s.takeHeld(st, state) {
		state = s.living(st)
		w.Dot = s.builder.Next()
	}
	if state.HasHead() && s.livingHead.Exists {
		return s.runOnHead(st, state, w)
	}
	next, hidden, result := state.ApplyIn(s.pending.place(), &st.op, w)
	s.checkClaims(&st.op)
	if hidden = s.unaged(state, hidden); s.spares(st, state) {
		hidden = append(hidden, state.Displaced(next)...)
	}
	s.addValue(st.op.Key, next, hidden)
	return result
}

// unaged is those of a write's hidden losers that are still listed. An entry
// names the present winner, so one that aged under another would come back.
func (s *sequencer) unaged(state record.State, hidden []record.Sibling) []record.Sibling {
	if len(hidden) == 0 {
		return nil
	}
	return state.Without(s.store.Horizon()).Losing()
}

// restore is a write like any other to its session.
func (s *sequencer) restore(st *step) record.Result {
	now := s.stamp
	defer func() { s.stamp = now }()
	state := s.living(st)
	if s.stamp = s.turns.admit(&st.op, state); s.turns.late {
		return record.Result{}
	}
	if !record.IsRow(st.op.Key) { // a row's has a lower bound; see runOnRivals
		s.stamp = st.op.Dated(s.stamp)
	}
	if s.claim(st); state.HasHead() && s.livingHead.Exists && st.op.DropsReplaced() {
		return s.restoreOverHead(st, state)
	}
	return s.resolve(st)
}

// write is that of the next entry.
func (s *sequencer) write(by record.Writer) record.Write {
	return record.Write{Dot: s.builder.Next(), Stamp: s.stamp, Writer: by}
}

// add makes an entry, and keeps state.
func (s *sequencer) add(key []byte, state record.State, hidden []record.Sibling) {
	if s.opened.row.is(key) {
		state, hidden = s.wholeRow(state, hidden)
		s.opened.row.lent = false
	}
	dot := s.builder.Next()
	s.drafts.add(key, hidden, dot.Seq)
	if !state.IsZero() {
		s.pending.add(key, state, dot.Seq)
	}
	if s.opened.row.hides && s.opened.row.is(key) {
		if state = s.opened.head.Abridged(state); !s.opened.holder.None() {
			state = state.WithoutValuesOf(s.isCommon)
		}
	}
	if state, hidden = s.ahead.strip(dot, key, state, hidden); s.putsOff(key, state, hidden) {
		state = record.State{}
	}
	s.builder.Add(key, state, hidden)
}

// state is valid until the next call.
func (s *sequencer) state(st *step) record.State {
	row := &s.opened.row
	if (row.hides || row.lent && !st.carries) && row.is(st.op.Key) {
		return row.shown
	}
	row.lent = false
	var carried record.State
	if st.carries {
		carried = st.carried
	}
	return record.Join(s.store.LendJoined(&s.loan, st.op.Key, carried), s.pending.get(st.op.Key))
}

// knows reports whether the host can tell what the steps would do. With no whole
// copy, it can for a plain set, and for a key that its island has written.
func (s *sequencer) knows(steps []step) bool {
	return s.partial == nil || !slices.ContainsFunc(steps, func(st step) bool {
		return !st.op.Kind.Plain() || !Blind(st.op) && !s.state(&st).Touches(s.partial.Written)
	})
}

// Applied lets go of the pending states that b has put in the store.
func (s *sequencer) Applied(b record.Batch) {
	if b.Range.Origin != s.next.Origin {
		return
	}
	s.applied = max(s.applied, b.Range.Last)
	s.endFetches()
	for len(s.attempts) > 0 && s.attempts[0].record <= b.Range.Last {
		s.attempts[0], s.attempts = attempt{}, s.attempts[1:]
	}
	if s.drafts.dropThrough(b.Range.Last); s.pending != nil { // a sealed host has none
		s.pending.dropThrough(b.Range.Last)
	}
}
