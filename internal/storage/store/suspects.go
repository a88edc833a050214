package store

import (
	"math/bits"
	"slices"
)

// A rowSet has a bit for each row, up to the last that is in it.
type rowSet []uint64

func (s rowSet) has(row int) bool { return s.word(row)>>(uint(row)%64)&1 != 0 }

// word is the one that has a row's bit.
func (s rowSet) word(row int) uint64 {
	if i := uint(row) / 64; i < uint(len(s)) {
		return s[i]
	}
	return 0
}

func (s *rowSet) add(row int) {
	if missing := row/64 + 1 - len(*s); missing > 0 {
		*s = append(*s, make([]uint64, missing)...)
	}
	(*s)[row/64] |= 1 << (row % 64)
}

func (s rowSet) remove(row int) {
	if row/64 < len(s) {
		s[row/64] &^= 1 << (row % 64)
	}
}

// fills reports whether s has so many rows from one on. Both are multiples of 64.
func (s rowSet) fills(from, count int) bool {
	end := (from + count) / 64
	return end <= len(s) && !slices.ContainsFunc(s[from/64:end], func(word uint64) bool { return ^word != 0 })
}

// next is the first row in s from one on, or -1.
func (s rowSet) next(from int) int {
	for ; from/64 < len(s); from += 64 - from%64 {
		if word := s[from/64] >> (from % 64); word != 0 {
			return from + bits.TrailingZeros64(word)
		}
	}
	return -1
}

// findSuspects notes the rows whose history came before them, or from the disk.
func (s *Store) findSuspects(rows run) {
	defer s.mu.read().RUnlock()
	room := make([]byte, 0, 128)
	for _, row := range rows {
		if s.history.entries > 0 && s.history.mayHave(s.states.keyAt(room, row)) {
			s.states.suspects.add(int(row))
		}
	}
}

// mayHave reports, without reading the disk, whether key may have an entry.
func (h *history) mayHave(key []byte) bool {
	link := chainOf(key)
	return h.archive != nil && h.archive.lastBlock(link) != 0 ||
		slices.ContainsFunc(h.pools, func(p *pool) bool { return p.newest[link] != 0 })
}
