package store

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A loser stays in its key's state until the next write archives it. But an island that
// had it as its value may have replaced it, and then a join drops it. Such a loser is an
// orphan. The store goes on listing it, and its owner keeps it on disk, until a record has archived it.
//
// Values that only pass by in a merge, as one write follows another, are not orphans unless someone has read them.
type orphans struct {
	merged frontier.Frontier    // a loser within this is not passing by
	ahead  frontier.Frontier    // the part of that whose records the store lacks: a cut merge has brought only some of their states
	recent [3]frontier.Frontier // what the store and its states had seen at the last calls of Review, the oldest first
	review int                  // counts those calls

	mu     sync.Mutex           // for listed, under the store's read lock
	listed map[frontier.Dot]int // losers to keep that merged may not show, each with the review in which that was noted

	// fresh has the losers that are new though merged has them: a head has made them, or they are of the records ahead.
	// The rest of their merge may replace them. Each has its review too.
	fresh map[frontier.Dot]int

	watched map[string][]record.Sibling // by row; see orphans_watched.go

	byKey map[string][]record.Sibling
	keys  []string // oldest first; some may have left byKey
	count atomic.Int64
	sum   fingerprint

	unsaved []orphan    // caught since the last TakeOrphans
	dropped atomic.Bool // a join has dropped a loser since then, passing by or not
	keepAll bool
	news    atomic.Pointer[news] // see passing.go
	forked  atomic.Bool          // as of the last Review
}

type orphan struct {
	key   string
	loser record.Sibling
}

// lasts reports whether a loser is not passing by.
func (t *orphans) lasts(loser *record.Sibling) bool {
	return loser.LostWithin(t.merged) && t.fresh[loser.Dot] == 0
}

// keeps reports whether a loser to a rival is an orphan if a join drops it.
func (t *orphans) keeps(loser *record.Sibling) bool {
	return t.keepAll || t.listed[loser.Dot] != 0 || t.lasts(loser)
}

// noteNewLosers is told of a key's losers before a change, and after it.
func (t *orphans) noteNewLosers(before, after []record.Sibling) {
	for i := range after {
		if t.review == 0 || hasDot(before, &after[i]) {
			continue
		}
		if t.fresh == nil {
			t.fresh = map[frontier.Dot]int{}
		}
		t.fresh[after[i].Dot] = t.review + 1
	}
}

// noteListed is told of a state whose conflicts a reader gets. A store that nobody reviews keeps no orphans, since nobody would archive them.
func (t *orphans) noteListed(s record.State) {
	for _, loser := range s.Losing() {
		if t.review > 0 && !t.lasts(&loser) {
			t.list(loser.Dot)
		}
	}
}

func (t *orphans) list(loser frontier.Dot) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.listed == nil {
		t.listed = map[frontier.Dot]int{}
	}
	t.listed[loser] = t.review + 1
}

// catchOrphans is told that e moves a forked state from before to after.
func (h *history) catchOrphans(e *record.Entry, before, after record.State) {
	t := &h.orphans
	for _, loser := range before.Without(h.horizon.Horizon).Losing() {
		keep := t.keeps(&loser)
		switch {
		case after.Spares(&loser): // perhaps under a new winner
			if keep {
				t.watch(e.Key, loser)
			}
		case slices.ContainsFunc(e.Hidden, loser.Is):
		case !keep:
			if t.review > 0 {
				t.dropped.Store(true)
			}
		case !slices.ContainsFunc(h.inMemory(e.Key), loser.Is):
			t.catch(e.Key, after.Orphaned(loser))
		}
	}
	for _, loser := range append(before.Unrenewed(after), e.State.Unrenewed(after)...) { // either side may have had the renewal
		if t.review > 0 && !slices.ContainsFunc(slices.Concat(e.Hidden, h.inMemory(e.Key)), loser.Is) {
			t.catch(e.Key, loser)
		}
	}
}

// catchHidden is catchOrphans for a row whose head has changed. A third island's DEL may have seen only the loser.
func (s *Store) catchHidden(key []byte, was, is *record.Head) {
	t, _, _ := record.SplitRowKey(key)
	row := s.states.state(key)
	was, is = s.collections.judging(was), s.collections.judging(is)
	e, shown := &record.Entry{Key: key, Hidden: is.Lost(t, row)}, is.Shown(t, row)
	if row.Forked() {
		rivals := was.Shown(t, was.Known(row)) // a cell that was ahead of its head may never show
		s.history.catchOrphans(e, rivals, shown)
		for _, loser := range rivals.Without(s.history.horizon.Horizon).Losing() {
			if hasDot(e.Hidden, &loser) && s.history.orphans.keeps(&loser) { // from now on it loses by a head that is not settled
				s.history.orphans.watch(key, loser)
			}
		}
		s.history.orphans.noteNewLosers(append(rivals.Losing(), was.Lost(t, row)...), append(shown.Losing(), e.Hidden...))
	}
	s.keepLost(e, was, row, func(loser *record.Sibling) bool { return shown.HasSibling(loser.Dot) })
	s.catchWatched(e, is)
}

// fillsCut reports whether a state has a write of the records ahead.
func (t *orphans) fillsCut(s record.State) bool {
	if len(t.ahead) > 0 {
		for dot := range s.Writes {
			if t.ahead.Has(dot) {
				return true
			}
		}
	}
	return false
}

// losersOf is those of any key, whether or not its head hides them.
func (s *Store) losersOf(key []byte, state record.State) []record.Sibling {
	losers := s.shown(key, state).Losing()
	if record.IsRow(key) {
		t, _, _ := record.SplitRowKey(key)
		losers = append(losers, s.headOver(key).Lost(t, state)...)
	}
	return losers
}

// catchLost is catchOrphans for the losers of a row that its head hides.
func (s *Store) catchLost(e *record.Entry, before, after record.State) {
	if !record.IsRow(e.Key) {
		return
	}
	t, _, _ := record.SplitRowKey(e.Key)
	head := s.collections.judging(s.headOver(e.Key))
	lost := head.Lost(t, after)
	s.keepLost(e, head, before, func(loser *record.Sibling) bool { return hasDot(lost, loser) })
}

// keepLost makes orphans of the hidden losers that a row has had under a head, unless e archives them or they stay.
// One with no rival has lost by its head, which may be passing by.
func (s *Store) keepLost(e *record.Entry, head *record.Head, row record.State, stays func(*record.Sibling) bool) {
	t, _, _ := record.SplitRowKey(e.Key)
	h := &s.history
	row = head.Unaged(t, row, h.horizon.Horizon)
	losers := head.Lost(t, row)
	settled := losers
	if len(losers) > 0 && !head.Within(h.orphans.merged) {
		settled = s.lostUnderSettledHead(e.Key, row)
	}
	for _, loser := range losers {
		keep := h.orphans.keepAll || h.orphans.listed[loser.Dot] != 0 || (loser.LostToRival() || hasDot(settled, &loser)) && h.orphans.lasts(&loser)
		switch {
		case hasDot(slices.Concat(e.Hidden, h.inMemory(e.Key)), &loser):
		case stays(&loser):
			if keep {
				h.orphans.watch(e.Key, loser)
			}
		case keep:
			h.orphans.catch(e.Key, loser)
		case h.orphans.review > 0:
			h.orphans.dropped.Store(true)
		}
	}
}

func hasDot(some []record.Sibling, of *record.Sibling) bool {
	return slices.ContainsFunc(some, func(a record.Sibling) bool { return a.Dot == of.Dot })
}

// catchUnlisted is catchHidden for all the rows that may be conflicts.
func (s *Store) catchUnlisted(m *members, before *record.Head) {
	for row := range m.suspects.From("") {
		s.catchHidden([]byte(row), before, &m.head)
	}
	for t := record.TypeHash; t < record.Types && before.MayHaveLosers(); t++ {
		for name := range m.hidden[t].From("") {
			row := record.AppendRowKey(nil, t, []byte(m.key), name)
			if s.catchHidden(row, before, &m.head); s.history.mayList(row) {
				m.suspects.Add(row)
			}
		}
	}
}

// mayHideLoser reports whether a key is a row that may have lost with its head.
func (s *Store) mayHideLoser(row []byte) bool {
	if s.collections.hidden == 0 || !record.IsRow(row) {
		return false
	}
	m := s.collections.byKey[string(record.Owner(row))]
	return m != nil && m.hiddenCount() > 0 && m.head.MayHaveLosers()
}

func (t *orphans) catch(key []byte, loser record.Sibling) {
	caught := orphan{string(key), loser.Clone()}
	t.add(caught)
	t.unsaved = append(t.unsaved, caught)
	t.dropped.Store(true)
}

// OrphanAll makes an orphan of every loser that a state has, for a copy that will never see which of them a merge drops.
// It does one short turn, from a row on, and returns the row for the next.
func (s *Store) OrphanAll(row int) (next int, done bool) {
	s.mu.lock()
	defer s.mu.unlock()
	t, h := &s.states, &s.history
	var loan Loan
	end := min(t.rows.len, row+rowsPerTurn)
	for work := 0; row < end && work < entriesPerTurn; row++ {
		if !t.suspects.has(row) {
			continue
		}
		work++
		key := t.keyAt(nil, uint32(row))
		for _, loser := range s.shown(key, t.lend(&loan, key)).Without(h.horizon.Horizon).Losing() {
			if !slices.ContainsFunc(h.inMemory(key), loser.Is) {
				h.orphans.catch(key, loser)
			}
		}
	}
	return row, row == t.rows.len
}

func (t *orphans) has(o orphan) bool { return slices.ContainsFunc(t.byKey[o.key], o.loser.Is) }

func (t *orphans) add(o orphan) {
	if t.byKey == nil {
		t.byKey = map[string][]record.Sibling{}
	}
	if len(t.byKey[o.key]) == 0 {
		t.keys = append(t.keys, o.key)
	}
	t.byKey[o.key] = append(t.byKey[o.key], o.loser)
	t.count.Add(1)
	t.sum.add(record.DigestOf([]byte(o.key)).WithSibling(&o.loser))
}

// archived lets go of an orphan, if loser is one.
func (t *orphans) archived(key []byte, loser *record.Sibling) {
	list := t.byKey[string(key)]
	i := slices.IndexFunc(list, loser.Is)
	if i < 0 {
		return
	}
	t.sum.remove(record.DigestOf(key).WithSibling(&list[i]))
	t.count.Add(-1)
	if t.byKey[string(key)] = slices.Delete(list, i, i+1); len(list) == 1 {
		delete(t.byKey, string(key))
	}
	for len(t.keys) > 0 && t.byKey[t.keys[0]] == nil {
		t.keys = t.keys[1:]
	}
}

// Review is to be called at a start and then once a second, with all that the store has seen. caughtUp says that it has all
// that it has known of for 2 s. A value that had lost before then, and is still there, is not passing by.
func (s *Store) Review(seen frontier.Frontier, caughtUp bool) {
	s.mu.lock()
	defer s.mu.unlock()
	t := &s.history.orphans
	known := seen.Union(record.PastOf(s.states.past.last))
	if t.review == 0 { // a store from a disk may have listed any loser in its last run
		t.merged, t.recent = known, [3]frontier.Frontier{known, known, known}
	}
	if t.review++; caughtUp {
		t.merged = t.recent[0]
		isOld := func(_ frontier.Dot, review int) bool { return review <= t.review-len(t.recent) }
		maps.DeleteFunc(t.listed, isOld)
		maps.DeleteFunc(t.fresh, isOld)
		t.endWatches()
	}
	s.collections.endUnusedSearches()
	t.forked.Store(len(s.states.suspects) > 0)
	copy(t.recent[:], t.recent[1:])
	t.recent[len(t.recent)-1], t.ahead = known, t.merged.Minus(seen)
}

// HasForked reports whether any key had had a loser by the last Review. It takes no lock.
func (s *Store) HasForked() bool { return s.history.orphans.forked.Load() }

// OrphanCount is how many of its losers no record has archived, and no state has. It takes no lock.
func (s *Store) OrphanCount() int { return int(s.history.orphans.count.Load()) }

// Orphans gives the ops that archive the oldest orphans, as far as they fit in size.
func (s *Store) Orphans(size int) (ops []record.Op) {
	defer s.mu.read().RUnlock()
	t := &s.history.orphans
	for _, key := range t.keys {
		for _, loser := range t.byKey[key] {
			op := record.RescueOp([]byte(key), loser)
			if size -= op.Size(); size < 0 {
				return ops
			}
			ops = append(ops, op)
		}
	}
	return ops
}

// Rescued lets go of the orphans that some ops from Orphans have archived.
func (s *Store) Rescued(ops []record.Op) {
	s.mu.lock()
	defer s.mu.unlock()
	for _, op := range ops {
		for _, loser := range op.Rescued() {
			s.history.orphans.archived(op.Key, &loser)
		}
	}
}
