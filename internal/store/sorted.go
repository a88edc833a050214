package store

import (
	"bytes"
	"slices"
	"sort"
	"sync"
)

// sortTurn is how many rows one turn sorts or merges.
const sortTurn = 2048

// sorted lists the rows in the order of their keys, in 4 bytes each. Writes never
// touch it: rows are only ever added, so a scan first sorts those that are new.
// A store that nobody scans has none of it.
type sorted struct {
	mu   sync.Mutex // taken before the store's lock
	runs []run      // together, the first rows; each is over twice the size of all after it, once Sort is done
	rows int

	merging []run // what is left of the last runs, while they become one
	merged  run
	from    int // the first of those runs
}

// A run is rows in the order of their keys.
type run []uint32

// Sort does one short turn of the work that a Keys or Conflicted query needs,
// and reports whether none is left.
func (s *Store) Sort() (done bool) {
	o := &s.sorted
	o.mu.Lock()
	defer o.mu.Unlock()
	// Little is new as a rule, and one turn takes it all the way.
	if o.merged == nil && s.sortNewRows() == sortTurn {
		return false
	}
	if o.merged == nil && !o.planMerge() {
		return true
	}
	small := cap(o.merged) <= sortTurn
	s.mergeRuns()
	return small
}

// sortNewRows makes a run of the next rows, and counts them. It sorts copies, to keep the lock briefly.
func (s *Store) sortNewRows() int {
	type copied struct {
		key []byte
		row uint32
	}
	o, stripe := &s.sorted, s.mu.read()
	keys := make([]copied, min(s.states.rows.len-o.rows, sortTurn))
	room := make([]byte, 0, 32*len(keys))
	for i := range keys {
		key := s.states.keyAt(uint32(o.rows + i))
		room = append(room, key...)
		keys[i] = copied{room[len(room)-len(key):], uint32(o.rows + i)}
		if s.history.mayHave(key) { // it may have come before the row, or from the disk
			s.states.suspects.add(o.rows + i)
		}
	}
	stripe.RUnlock()
	if len(keys) == 0 {
		return 0
	}
	slices.SortFunc(keys, func(a, b copied) int { return bytes.Compare(a.key, b.key) })
	next := make(run, len(keys))
	for i, k := range keys {
		next[i] = k.row
	}
	o.runs, o.rows = append(o.runs, next), o.rows+len(next)
	return len(next)
}

// planMerge starts on the runs that are too close in size, if there are any.
func (o *sorted) planMerge() bool {
	later := o.rows
	for i, r := range o.runs {
		if later -= len(r); len(r) <= 2*later {
			o.from, o.merging, o.merged = i, slices.Clone(o.runs[i:]), make(run, 0, len(r)+later)
			return true
		}
	}
	return false
}

func (s *Store) mergeRuns() {
	o := &s.sorted
	defer s.mu.read().RUnlock()
	m := s.states.merge(o.merging, false)
	for end := len(o.merged) + sortTurn; len(m.heads) > 0 && len(o.merged) < end; m.next() {
		o.merged = append(o.merged, m.heads[0].rest[0])
	}
	o.merging = o.merging[:0]
	for _, h := range m.heads {
		o.merging = append(o.merging, h.rest)
	}
	if len(o.merging) == 0 {
		o.runs, o.merging, o.merged = append(slices.Clip(o.runs[:o.from]), o.merged), nil, nil
	}
}

// between is the parts of the runs whose keys have the prefix, and are not below from.
func (t *states) between(runs []run, from, prefix []byte) (parts []run) {
	if bytes.Compare(from, prefix) < 0 {
		from = prefix
	}
	for _, r := range runs {
		r = r[sort.Search(len(r), func(i int) bool { return bytes.Compare(t.keyAt(r[i]), from) >= 0 }):]
		if len(prefix) > 0 {
			r = r[:sort.Search(len(r), func(i int) bool { return !bytes.HasPrefix(t.keyAt(r[i]), prefix) })]
		}
		parts = append(parts, r)
	}
	return parts
}

// A merger walks several runs in one order, under the store's lock.
type merger struct {
	states       *states
	suspectsOnly bool
	heads        []runHead // a heap, the least key first; container/heap would make each comparison a call
}

type runHead struct {
	key  []byte // of rest[0]
	rest run
}

func (t *states) merge(runs []run, suspectsOnly bool) *merger {
	m := &merger{states: t, suspectsOnly: suspectsOnly, heads: make([]runHead, 0, len(runs))}
	for _, r := range runs {
		if h, ok := m.head(r); ok {
			m.heads = append(m.heads, h)
		}
	}
	for i := len(m.heads) / 2; i >= 0; i-- {
		m.sink(i)
	}
	return m
}

func (m *merger) head(r run) (h runHead, ok bool) {
	for m.suspectsOnly && len(r) > 0 && !m.states.suspects.has(int(r[0])) {
		r = r[1:]
	}
	if len(r) == 0 {
		return h, false
	}
	return runHead{m.states.keyAt(r[0]), r}, true
}

func (m *merger) next() {
	h, ok := m.head(m.heads[0].rest[1:])
	if m.heads[0] = h; !ok {
		last := len(m.heads) - 1
		m.heads[0], m.heads = m.heads[last], m.heads[:last]
	}
	m.sink(0)
}

func (m *merger) sink(i int) {
	for child := 2*i + 1; child < len(m.heads); i, child = child, 2*child+1 {
		if child+1 < len(m.heads) && bytes.Compare(m.heads[child+1].key, m.heads[child].key) < 0 {
			child++
		}
		if bytes.Compare(m.heads[i].key, m.heads[child].key) < 0 {
			return
		}
		m.heads[i], m.heads[child] = m.heads[child], m.heads[i]
	}
}

// A rowSet has a bit for each row, up to the last that is in it.
type rowSet []uint64

func (s rowSet) has(row int) bool { return row/64 < len(s) && s[row/64]>>(row%64)&1 != 0 }

func (s *rowSet) add(row int) {
	if missing := row/64 + 1 - len(*s); missing > 0 {
		*s = append(*s, make([]uint64, missing)...)
	}
	(*s)[row/64] |= 1 << (row % 64)
}

// mayHave reports, without reading the disk, whether key may have an entry.
func (h *history) mayHave(key []byte) bool {
	if h.entries == 0 {
		return false
	}
	link := chainOf(key)
	return h.archive != nil && h.archive.lastBlock(link) != 0 ||
		slices.ContainsFunc(h.pools, func(p *pool) bool { return p.newest[link] != 0 })
}
