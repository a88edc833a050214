// Package store holds every key's state in memory, and the conflict history,
// which Seal moves to a file.
//
// A store changes only by joins, so it is the same whatever the order in which
// batches and chunks reach it, and however often each does. Only its orphans
// depend on that, until they are archived. It is safe for concurrent use. Long jobs give
// up the lock between short turns.
package store

import (
	"hash/maphash"
	"slices"
	"sync/atomic"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A Store is the join of all that was applied to it or imported.
type Store struct {
	sorted sorted
	recent recentKeys // under mu

	mu          stripedLock // guards all below
	states      states
	history     history
	marks       marks
	collections collections
	rowsAhead   atomic.Pointer[RowsAhead]
	batches     record.Coder // memory for the entries that Apply is reading
	image       imageReader
	known       []frontier.Frontier // see SkipKnown
	work        workCounts
}

// New returns an empty store.
func New() *Store {
	return &Store{mu: newStripedLock(), states: states{seed: maphash.MakeSeed()}}
}

// Get appends the value of key to dst. If there is none, it returns dst and false.
func (s *Store) Get(dst, key []byte) (value []byte, ok bool) {
	stripe := s.mu.read()
	value, ok = s.states.value(key)
	dst = append(dst, value...)
	stripe.RUnlock()
	return dst, ok
}

// GetMany reads strings in order, and sees a batch whole or not at all. It calls
// each under the lock: each must copy what it keeps, and must not block or use the store.
func (s *Store) GetMany(keys [][]byte, each func(value []byte, ok bool)) {
	defer s.mu.read().RUnlock()
	for _, key := range keys {
		value, ok := s.states.value(key)
		each(value, ok && s.states.typeOf(key, value) == record.TypeString)
	}
}

// State is a copy of the state of key.
func (s *Store) State(key []byte) record.State {
	defer s.mu.read().RUnlock()
	return s.states.state(key)
}

// HasStock reports whether any key is a stock.
func (s *Store) HasStock() bool {
	defer s.mu.read().RUnlock()
	return s.states.coder.Origins.NamesStock()
}

// IsStock allocates nothing for another kind of key.
func (s *Store) IsStock(key []byte) bool {
	defer s.mu.read().RUnlock()
	return s.states.coder.Origins.NamesStock() && s.states.isStock(key)
}

// A Loan is memory for one state at a time. Its zero value is ready.
type Loan struct {
	coder record.Coder
	cell  []byte
}

// Lend is State with no allocation. The copy is valid until l is used again.
func (s *Store) Lend(l *Loan, key []byte) record.State {
	defer s.mu.read().RUnlock()
	return s.states.lend(l, key)
}

// AppendState appends the state of key for record.ReadState, and allocates only to grow dst.
func (s *Store) AppendState(dst, key []byte) []byte {
	defer s.mu.read().RUnlock()
	return s.states.appendState(dst, key)
}

// Prefetch brings keys that are about to be used into the processor's cache. In a
// large store, most of State's time is a wait for memory; here those waits overlap.
func (s *Store) Prefetch(keys [][]byte) { s.prefetch(keys, true) }

// PrefetchReads leaves out what only a write needs.
func (s *Store) PrefetchReads(keys [][]byte) { s.prefetch(keys, false) }

func (s *Store) prefetch(keys [][]byte, rows bool) {
	defer s.mu.read().RUnlock()
	var hashes [groupSize]uint64
	for group := range slices.Chunk(keys, groupSize) {
		for i, key := range group {
			hashes[i] = s.states.hash(key)
		}
		s.states.prefetch(hashes[:len(group)], rows)
	}
}

// Apply joins the entries of b. Readers see all of them or none, so it holds
// the lock for the whole batch.
func (s *Store) Apply(b record.Batch) {
	s.mu.lock()
	defer s.mu.unlock()
	var group [groupSize]record.Entry
	n := 0
	s.collections.noteApplied(b.Range)
	b.Walk(&s.batches, func(e record.Entry) bool {
		group[n] = e
		s.recent.note(&group[n], b.Range, s.states.rows.len/2+keysPerRun)
		if n++; n == groupSize {
			s.joinLocked(group[:])
			s.batches.Recycle()
			n = 0
		}
		return true
	})
	s.joinLocked(group[:n])
}

// groupSize is how many entries have their memory fetched together.
const groupSize = 32

func (s *Store) joinLocked(group []record.Entry) {
	s.work.joined += uint64(len(group))
	var hashes [groupSize]uint64
	var digests [groupSize]record.Digest
	var stamps [groupSize]int64
	for i := range group {
		e := &group[i]
		hashes[i], digests[i], stamps[i] = s.states.hash(e.Key), record.DigestOf(e.Key), e.State.Stamp()
	}
	s.states.leads.raiseAll(digests[:len(group)], stamps[:])
	s.states.prefetch(hashes[:len(group)], true)
	for i, looked := 0, 0; i < len(group); i++ {
		e := &group[i]
		inCollection := record.IsRow(e.Key) || e.State.HasHead()
		if inCollection && i >= looked {
			n, is := commandAt(group[i:])
			if looked = i + n; is && s.joinCommand(group[i:looked], hashes[i:looked], digests[i:looked]) {
				i = looked - 1
				continue
			}
		}
		if s.collections.packed.count > 0 {
			s.unpack(hashes[i], e.Key)
		}
		if s.joinEntry(e, hashes[i], digests[i]); inCollection || len(s.collections.byKey) > 0 {
			s.follow(hashes[i], e)
		}
	}
	s.packOldest()
}

// joinEntry leaves the collections' indexes to its caller.
func (s *Store) joinEntry(e *record.Entry, hash uint64, digest record.Digest) {
	s.states.joined.row = -1
	if record.IsRow(e.Key) && e.State.Wipes() {
		s.noteWiped(hash, e)
	}
	var losing []record.Sibling
	fillsCut := s.history.orphans.fillsCut(e.State)
	if fillsCut {
		losing = s.losersOf(e.Key, s.states.state(e.Key))
	}
	mayLose := s.mayHideLoser(e.Key) || e.State.Forked() && !record.IsRow(e.Key)
	outlived := s.states.join(hash, digest, e.Key, e.State, &s.history.floors, s.marks.now, mayLose, func(before, after record.State) {
		s.history.catchOrphans(e, s.shown(e.Key, before), after)
		s.catchLost(e, before, after)
	})
	if len(s.history.orphans.watched) > 0 && record.IsRow(e.Key) {
		s.catchWatched(e, s.collections.judging(s.headOver(e.Key)))
	}
	if fillsCut {
		s.history.orphans.noteNewLosers(losing, s.losersOf(e.Key, s.states.state(e.Key)))
	}
	for _, loser := range outlived {
		s.history.orphans.catch(e.Key, loser)
		s.states.suspect(hash, e.Key)
	}
	losers := s.history.entries
	for j := range e.Hidden {
		s.history.add(e.Key, &e.Hidden[j], e.Dot)
	}
	if s.history.entries > losers {
		s.states.suspect(hash, e.Key)
	}
}

// Mark notes that all in the store so far came from records in seen. An Export to
// a holder of seen then skips, unread, every key that has not changed since.
func (s *Store) Mark(seen frontier.Frontier) {
	s.mu.lock()
	defer s.mu.unlock()
	s.marks.add(seen, record.PastOf(s.states.past.last))
	s.states.log.closeIfUnread()
	s.states.snapshots.mark(s.states.bytes())
}

// Stats are a store's totals.
type Stats struct {
	Keys        int      // that have a value
	Timed       int      // those of them that have a deadline
	Tombstones  int      // deleted keys
	History     int      // archived losers; one that two hosts archived counts twice
	Unsealed    int64    // the part of Bytes that Seal would free
	Bytes       int64    // of memory, roughly; it varies a little with the hash's seed
	Fingerprint [16]byte // equal on stores with the same values and conflicts
}

// Stats takes constant time.
func (s *Store) Stats() Stats {
	defer s.mu.read().RUnlock()
	return Stats{
		Keys:        s.states.live - s.states.liveMembers,
		Timed:       s.Timed(),
		Tombstones:  s.states.markerCount(),
		History:     s.history.entries,
		Unsealed:    s.history.poolBytes(),
		Bytes:       s.states.bytes() + s.collections.bytes + s.collections.packed.bytes() + s.history.poolBytes() + s.history.archive.bytes() + s.history.poppedBytes(),
		Fingerprint: s.states.sum.with(s.history.sum, s.history.orphans.sum),
	}
}
