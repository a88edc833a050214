package store

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// idleKeys has the keys with a life that shows nothing, by what they wait for. Each change of a key makes it
// record.NotHeld, and only a host's Tidier moves it on. So a key that an absent node holds costs no further look.
type idleKeys [record.HeldAway + 1]countedRows

type countedRows struct {
	rowSet
	len atomic.Int64
}

// note is told of each change to a key.
func (k *idleKeys) note(row int, idle bool) {
	if idle {
		k.put(row, record.NotHeld)
	} else {
		k.remove(row)
	}
}

func (k *idleKeys) put(row int, hold record.Hold) {
	if !k[hold].has(row) {
		k.remove(row)
		k[hold].add(row)
		k[hold].len.Add(1)
	}
}

func (k *idleKeys) remove(row int) {
	for i := range k {
		if k[i].has(row) {
			k[i].remove(row)
			k[i].len.Add(-1)
		}
	}
}

// release has the keys under a hold looked at again.
func (k *idleKeys) release(hold record.Hold) {
	from, to := &k[hold], &k[record.NotHeld]
	for i, word := range from.rowSet {
		if word != 0 {
			to.add(i*64 + bits.TrailingZeros64(word))
			to.rowSet[i] |= word
		}
	}
	from.rowSet = nil
	to.len.Add(from.len.Swap(0))
}

func (k *idleKeys) any(hold record.Hold) bool { return k[hold].len.Load() > 0 }

// HasIdleLives reports whether any key has a life that shows nothing. It takes no lock.
func (s *Store) HasIdleLives() bool {
	k := &s.states.idle
	return k.any(record.NotHeld) || k.any(record.HeldHere) || k.any(record.HeldAway)
}

// AwaitsRoll reports whether one waits for a roll call, or has done since the last call: a busy key changes again at once. It takes no lock.
func (s *Store) AwaitsRoll() bool {
	return s.collections.awaitedRoll.Swap(false) || s.states.idle.any(record.HeldHere)
}

// manyLives is well under what a head can hold, since each write of its key takes time for all of them.
const manyLives = 24

// NeedsRollNow reports whether a key has had that many waiting for a roll call since the last call. It takes no lock.
func (s *Store) NeedsRollNow() bool { return s.collections.crowded.Swap(false) }

// Retry has the keys that wait for a roll call looked at again, since an op of theirs may have failed.
func (w *Tidier) Retry() { w.holders.Here = nil }

// Merged says that records of another island have come, or that the Tidier has a new host.
func (w *Tidier) Merged() { w.holders, w.looked = record.Holders{}, false }

// NextLives gives the next ops on heads, which correct what those say of their lives, give notices, and drop what nobody can bring back.
// held is what the store holds. It takes a bounded time.
func (w *Tidier) NextLives(s *Store, most int, holders *record.Holders, held frontier.Frontier) (ops []record.Op) {
	s.mu.lock()
	defer s.mu.unlock()
	idle, turn := &s.states.idle, tidyTurn{store: s, left: most}
	if !w.looked || !slices.Equal(w.holders.Here, holders.Here) {
		idle.release(record.HeldHere)
	}
	if !w.looked || !slices.EqualFunc(w.holders.Away, holders.Away, record.Absentee.Equal) {
		idle.release(record.HeldAway)
	}
	w.holders, w.looked = *holders, true
	for looks := looksPerOp * most; looks > 0 && turn.left > 0 && idle.any(record.NotHeld); looks-- {
		if w.row = idle[record.NotHeld].next(w.row); w.row < 0 {
			w.row = idle[record.NotHeld].next(0)
		}
		if hold := turn.lookAtLives(s.states.keyAt(nil, uint32(w.row)), holders, held); hold == record.NotHeld {
			idle.remove(w.row)
		} else {
			idle.put(w.row, hold)
		}
	}
	if idle.any(record.HeldHere) {
		s.collections.awaitedRoll.Store(true)
	}
	return turn.ops
}

// looksPerOp is because a key is looked at before its roll call too.
const looksPerOp = 3

// lookAtLives adds the op that a key needs, and says what to wait for before the next look. NotHeld is for the key's next change.
func (t *tidyTurn) lookAtLives(key []byte, holders *record.Holders, held frontier.Frontier) (wait record.Hold) {
	s := t.store
	m := s.membersOf(key)
	if m == nil {
		m = &members{head: s.states.lend(&t.loan, key).Head()}
	}
	var drops []record.Dropped
	var waits [record.HeldAway + 1]bool
	shown, onHold, needsWord := m.shown.Lives(), m.holds.Lives(), m.misstated
	forRoll := 0
	for _, l := range m.head.Lives() {
		switch hold := holders.Hold(l.Births, l.Notice); {
		case slices.ContainsFunc(shown, l.Births.Has):
		case l.Notice == frontier.Dot{}:
			needsWord = true
		case m.extras != nil && slices.ContainsFunc(m.buried.Lives(), l.Births.Has), slices.ContainsFunc(onHold, l.Births.Has): // until that row changes
		case hold != record.NotHeld:
			waits[hold], forRoll = true, forRoll+count(hold == record.HeldHere)
		case !held.Covers(l.Records): // a node that was written off may yet bring those rows, and some may be conflicts
			waits[record.HeldAway] = true
		case l.Overrun && m.hiddenCount() > 0 && s.makeFinal(m, l.Births), m.mayOweConflicts():
			waits[record.HeldHere] = true
		default:
			drops = append(drops, l.Dropped())
		}
	}
	if forRoll >= manyLives {
		s.collections.crowded.Store(true)
	}
	// Rows that have yet to come may show. Only a merge brings them.
	if needsWord && !held.Covers(m.head.Live) && !s.isMisstated(key) {
		needsWord, waits[record.HeldAway] = false, true
	}
	switch {
	case needsWord || len(drops) > 0:
		t.left--
		t.add(record.DropOp(key, drops))
		return record.HeldHere
	case waits[record.HeldHere]:
		return record.HeldHere
	case waits[record.HeldAway]:
		return record.HeldAway
	}
	return record.NotHeld
}

// makeFinal is that of m's notes, and keeps the totals.
func (s *Store) makeFinal(m *members, births frontier.Frontier) (isNew bool) {
	c := &s.collections
	c.bytes -= m.bytes()
	isNew = m.makeFinal(&m.head, births)
	c.bytes += m.bytes()
	c.setUntidy(m, !m.done)
	return isNew
}

// mayOweConflicts reports whether some hidden rows may have losers that are not archived yet. A drop would end those.
func (m *members) mayOweConflicts() bool {
	return m.hiddenCount() > 0 && !m.archived && (m.suspected() || m.head.MayHaveLosers())
}

// HasLivesToLookAt reports whether NextLives has work that waits for nothing. It takes no lock.
func (s *Store) HasLivesToLookAt() bool { return s.states.idle.any(record.NotHeld) }
