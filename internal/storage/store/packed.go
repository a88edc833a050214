package store

import (
	"atoll/internal/data/record"
)

// A collection's members take about 700 bytes before the first name, and all of that follows from the states. So a small one that
// nobody has written lately is packed: it keeps only a chain through its rows. A read works its members out anew, and a second write in a short time unpacks it.
type packed struct {
	heads rowSet
	count int
	next  []*linkPage // by row: 1 more than the next row of its chain, or 0 at the end
	pages int

	// queue has the small collections that are not packed, by the time of their first write since. It may have some that have grown, or gone.
	queue []*members

	written rowSet // the heads of the last few that were written while they were packed
	writes  int

	// Memory for such a write.
	edited   members
	nextHead record.Head
}

const (
	// mostPacked members keep a read's extra work to a few microseconds.
	mostPacked = 16
	// So many small collections stay unpacked, and one more for so many rows of the store.
	leastUnpacked, rowsPerUnpacked = 1024, 256
	linksPerPage                   = 1024
)

type linkPage [linksPerPage]uint32

func (p *packed) bytes() int64 { return int64(p.pages) * linksPerPage * 4 }

func (p *packed) link(row int) *uint32 { return &p.next[row/linksPerPage][row%linksPerPage] }

func (p *packed) setLink(row int, to uint32) {
	if missing := row/linksPerPage + 1 - len(p.next); missing > 0 {
		p.next = append(p.next, make([]*linkPage, missing)...)
	}
	if page := &p.next[row/linksPerPage]; *page == nil {
		*page, p.pages = new(linkPage), p.pages+1
	}
	*p.link(row) = to
}

func (p *packed) setChain(head int, rows []int) {
	last := head
	for _, row := range rows {
		p.setLink(last, uint32(row)+1)
		last = row
	}
	p.setLink(last, 0)
}

// noteWrite reports whether a collection has had another among about so many.
func (p *packed) noteWrite(head, among int) (again bool) {
	if p.writes++; p.writes > among {
		clear(p.written)
		p.writes = 0
	}
	again = p.written.has(head)
	p.written.add(head)
	return again
}

func (s *Store) mostUnpacked() int { return leastUnpacked + s.states.rows.kept()/rowsPerUnpacked }

// rowsUnder yields those of the packed collection whose head is in a row.
func (p *packed) rowsUnder(head int) func(yield func(row int) bool) {
	return func(yield func(int) bool) {
		for next := *p.link(head); next != 0 && yield(int(next-1)); {
			next = *p.link(int(next - 1))
		}
	}
}

// mayPack reports whether m says nothing but that a few rows show.
func (c *collections) mayPack(m *members) bool {
	return m.shown.Len() <= mostPacked && m.extras == nil && m.holds == nil && len(m.ahead) == 0 && !m.misstated && m.head.Exists && m.head.Type != record.TypeStream
}

// noteUnpacked follows each change of m.
func (c *collections) noteUnpacked(m *members) {
	if !m.queued && c.mayPack(m) {
		m.queued, c.packed.queue = true, append(c.packed.queue, m)
	}
}

// packOldest must not come between a join and its follow.
func (s *Store) packOldest() {
	c, p := &s.collections, &s.collections.packed
	for len(p.queue) > s.mostUnpacked() {
		m := p.queue[0]
		p.queue[0], p.queue, m.queued = nil, p.queue[1:], false
		if c.byKey[m.key] == m && c.mayPack(m) {
			s.pack(m)
		}
	}
}

func (s *Store) pack(m *members) {
	c, p := &s.collections, &s.collections.packed
	owner := []byte(m.key)
	head, _ := s.states.rowOf(s.states.hash(owner), owner)
	chain := make([]int, 0, mostPacked)
	for name := range m.shown.From("") {
		c.key = record.AppendRowKey(c.key[:0], m.head.Type, owner, name)
		row, _ := s.states.rowOf(s.states.hash(c.key), c.key)
		chain = append(chain, row)
	}
	p.setChain(head, chain)
	p.heads.add(head)
	p.written.remove(head)
	p.count, c.bytes = p.count+1, c.bytes-m.bytes()
	c.removeMembers(m)
}

func (t *states) rowOf(hash uint64, key []byte) (row int, ok bool) {
	if slot, _ := t.find(hash, key); slot != nil {
		return t.cell(*slot).row(), true
	}
	return 0, false
}

// packedAt gives the row of a key's head, if its collection is packed.
func (s *Store) packedAt(hash uint64, key []byte) (head int, ok bool) {
	head, ok = s.states.rowOf(hash, key)
	return head, ok && s.collections.packed.heads.has(head)
}

// membersOf gives those of a key, or nil. It needs only the read lock. Do not change them.
func (s *Store) membersOf(key []byte) *members {
	if m := s.collections.byKey[string(key)]; m != nil {
		return m
	} else if head, ok := s.packedAt(s.states.hash(key), key); ok {
		return s.readPacked(key, head)
	}
	return nil
}

func (s *Store) readPacked(key []byte, head int) *members {
	m := &members{key: string(key)}
	s.states.show(key, m.head.Read)
	s.readChain(m, head, nil)
	return m
}

// readChain gives m the members in its chain, but for some rows.
func (s *Store) readChain(m *members, head int, but []joinedRow) {
	t, coder := &s.states, cellReaders.Get().(*record.Coder)
	defer cellReaders.Put(coder)
	var v record.Judgement
	room := make([]byte, 0, 128)
	for row := range s.collections.packed.rowsUnder(head) {
		if hasRow(but, row) {
			continue
		}
		rowKey, rest := t.key(t.cell(t.rows.at(row).at))
		state, _ := t.decode(coder, rest)
		kind, _, name := record.SplitRowKey(rowKey.append(room))
		v = m.head.Judge(kind, state, v.Lives[:0])
		m.shown.Follow(kind, name, v.Value, v.Shows, v.Lives...)
	}
	coder.Known = nil // or the pool would keep a page alive
}

// unpack must come before the join of any key, while some collection is packed.
func (s *Store) unpack(hash uint64, key []byte) {
	if record.IsRow(key) {
		key = record.Owner(key)
		hash = s.states.hash(key)
	}
	if head, ok := s.packedAt(hash, key); ok {
		s.collections.addUnpacked(s.readPacked(key, head), head)
	}
}

// unpackBut is unpack after the join of a command, by the head from before that. The command's rows must then be judged.
func (s *Store) unpackBut(key []byte, before *record.Head, head int, rows []joinedRow) {
	m := &members{key: string(key), head: *before}
	s.readChain(m, head, rows)
	for _, j := range rows {
		s.collections.listed.remove(j.row)
	}
	s.collections.addUnpacked(m, head)
}

func (c *collections) addUnpacked(m *members, head int) {
	c.packed.heads.remove(head)
	c.byKey[m.key], c.bytes, c.packed.count = m, c.bytes+m.bytes(), c.packed.count-1
	c.noteUnpacked(m)
}
