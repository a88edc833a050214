package store

import (
	"math/bits"

	"atoll/internal/data/record"
)

const (
	// losersSampled rows tell the weight of all, to within about a tenth.
	losersSampled = 256
	// loserBytes is about what a loser takes in a cell, without its value.
	loserBytes = 16
)

// spareLosers gives those of a key that a chore may archive. None is only passing by in a merge.
func (s *Store) spareLosers(key []byte, state record.State, gone record.Gone) (losers []record.Sibling) {
	if !state.Forked() {
		return nil
	} else if record.IsRow(key) {
		t, _, _ := record.SplitRowKey(key)
		losers = s.headOver(key).Spare(t, state, gone).Losers
	} else {
		losers = state.Spare(gone).Losers
	}
	if !s.history.orphans.allLast(losers) {
		return nil
	}
	return losers
}

func (t *orphans) allLast(losers []record.Sibling) bool {
	for i := range losers {
		if !t.lasts(&losers[i]) {
			return false
		}
	}
	return true
}

// LosersLast reports whether none of some losers is only passing by in a merge.
func (s *Store) LosersLast(losers []record.Sibling) bool {
	defer s.mu.read().RUnlock()
	return s.history.orphans.allLast(losers)
}

// SpareBytes estimates the memory that a pass of NextSpare would give back. Each call should have another seed. gone must not use the store.
func (s *Store) SpareBytes(seed uint64, gone record.Gone) (size int64) {
	defer s.mu.read().RUnlock()
	t, suspects := &s.states, 0
	for _, word := range t.suspects {
		suspects += bits.OnesCount64(word)
	}
	var loan Loan
	var key []byte
	stride := suspects/losersSampled + 1
	skip := int(seed % uint64(stride))
	for i, word := range t.suspects {
		for skip < bits.OnesCount64(word) {
			for range skip {
				word &= word - 1
			}
			key, skip = t.keyAt(key, uint32(i*64+bits.TrailingZeros64(word))), stride
			for _, loser := range s.spareLosers(key, t.lend(&loan, key), gone) {
				size += int64(stride * (loserBytes + loser.Size()))
			}
		}
		skip -= bits.OnesCount64(word)
	}
	return size
}

// NextSpare gives the ops that archive such losers, from a row on, until their records have about so many bytes.
// It takes a bounded time, and gives the next row, or 0 at the end.
func (s *Store) NextSpare(from, most int, gone record.Gone) (ops []record.Op, size, next int) {
	defer s.mu.read().RUnlock()
	t, loan := &s.states, new(Loan)
	next = t.suspects.next(from)
	for looks := 0; next >= 0 && size < most && looks < record.MaxOps; looks++ {
		key := t.keyAt(nil, uint32(next))
		if state := t.lend(loan, key); len(s.spareLosers(key, state, gone)) > 0 {
			ops, size = append(ops, record.ShedOp(key)), size+len(key)+state.Size()
		}
		next = t.suspects.next(next + 1)
	}
	return ops, size, max(next, 0)
}
