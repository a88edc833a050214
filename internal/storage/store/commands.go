package store

import (
	"bytes"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A host logs a command on a collection as its rows and then its head. If those come together, and the collection hides
// nothing, the store follows them in one go. The result is that of following them one by one.

// A joinedRow is the state that a join has left in a row.
type joinedRow struct {
	row   int
	key   []byte
	state record.State
}

// commandAt reports whether the first n entries of a group are such a command. If not, none begins among them.
func commandAt(group []record.Entry) (n int, is bool) {
	owner := record.Owner(group[0].Key)
	for i := range group {
		switch e := &group[i]; {
		case len(e.Hidden) > 0 || !bytes.Equal(record.Owner(e.Key), owner):
			return i, false
		case !record.IsRow(e.Key):
			return i + 1, e.State.HasHead()
		case slices.ContainsFunc(group[:i], func(earlier record.Entry) bool { return bytes.Equal(earlier.Key, e.Key) }):
			return i, false
		}
	}
	return len(group), false
}

// joinCommand does nothing, and reports false, unless the collection is at rest.
func (s *Store) joinCommand(entries []record.Entry, hashes []uint64, digests []record.Digest) bool {
	c, last := &s.collections, len(entries)-1
	key := entries[last].Key
	m, packedAt := c.byKey[string(key)], -1
	if m == nil {
		if m, packedAt = s.packedHead(hashes[last], key, last > 0); m == nil {
			return false
		}
	}
	if m.extras != nil || len(m.ahead) > 0 || m.misstated {
		return false
	}
	rows, head := c.joined[:0], joinedRow{}
	for i := range entries {
		s.joinEntry(&entries[i], hashes[i], digests[i])
		if j := s.joinedRow(hashes[i], &entries[i]); i == last {
			head = j
		} else if !j.state.IsZero() {
			s.noteRow(m, j.key, j.state)
			rows = append(rows, j)
		}
	}
	switch {
	case len(rows) == 0 && head.state.IsZero():
	case packedAt >= 0 && s.editPacked(m, packedAt, rows, head.state):
	default:
		if packedAt >= 0 {
			s.unpackBut(key, &m.head, packedAt, rows)
		}
		m = s.change(key, func(m *members) { s.followCommand(m, rows, head.state) })
	}
	s.noteHead(m, head.row)
	clear(rows)
	return true
}

// joinedRow follows joinEntry. Its state is valid for as long as the entry is, and is zero if nothing has changed.
func (s *Store) joinedRow(hash uint64, e *record.Entry) joinedRow {
	switch t := &s.states; {
	case t.joined.row < 0:
		row, _ := t.rowOf(hash, e.Key)
		return joinedRow{row: row}
	case t.joined.state.Is(e.State):
		return joinedRow{t.joined.row, e.Key, e.State}
	default:
		return joinedRow{t.joined.row, e.Key, t.state(e.Key)}
	}
}

// followCommand takes a zero head if that has not changed.
func (s *Store) followCommand(m *members, rows []joinedRow, head record.State) {
	var ahead [groupSize]bool
	for i := range rows {
		j := &rows[i]
		if ahead[i] = m.head.Lacks(j.state) && j.state.Shows(); !ahead[i] {
			s.judge(m, j.row, j.key, j.state, true)
		}
	}
	if !head.IsZero() {
		s.followHead(m, head)
	}
	for i := range rows {
		if j := &rows[i]; ahead[i] {
			s.judge(m, j.row, j.key, j.state, true)
		}
	}
}

// packedHead gives a packed collection with none of its members, and the row of its head. It gives nil
// if the collection should be unpacked instead, as it is for its second write in a short time.
func (s *Store) packedHead(hash uint64, key []byte, writes bool) (_ *members, row int) {
	c, p := &s.collections, &s.collections.packed
	slot, rest := s.states.find(hash, key)
	if slot == nil || len(s.states.snapshots.list)+len(c.searches) > 0 {
		return nil, 0
	}
	if row = s.states.cell(*slot).row(); !p.heads.has(row) || writes && p.noteWrite(row, s.mostUnpacked()) {
		return nil, 0
	}
	state, _ := s.states.decode(&c.coder, rest)
	p.edited.head.Read(state)
	p.edited.lateChange, p.edited.lateBefore = 0, 0
	return &p.edited, row
}

// editPacked follows a command in the chain of a packed collection, if that still says all.
func (s *Store) editPacked(m *members, headRow int, rows []joinedRow, state record.State) bool {
	c, p, head := &s.collections, &s.collections.packed, &s.collections.packed.nextHead
	birth, plain := m.head.OnlyBirth()
	births := []frontier.Dot{birth}
	if head.Read(state); !plain || head.Type != m.head.Type || head.Since(&m.head, births) > record.Hidden || !head.Exists || !head.Agrees(births) {
		return false
	}
	chain := make([]int, 0, mostPacked+groupSize)
	for row := range p.rowsUnder(headRow) {
		if !hasRow(rows, row) {
			chain = append(chain, row)
		}
	}
	for i := range rows {
		j := &rows[i]
		t, _, _ := record.SplitRowKey(j.key)
		if t != head.Type || head.Lacks(j.state) || j.state.Forked() || j.state.HasOpenHold() || s.history.mayList(j.key) {
			return false
		}
		v := head.Judge(t, j.state, c.births[:0])
		if c.births = v.Lives; v.Hides || !slices.Equal(v.Lives, births[:count(v.Shows)]) {
			return false
		}
		if c.listed.remove(j.row); v.Shows {
			chain = append(chain, j.row)
		}
	}
	if len(chain) == 0 || len(chain) > mostPacked {
		return false
	}
	p.setChain(headRow, chain)
	m.head = *head
	return true
}

func hasRow(rows []joinedRow, row int) bool {
	for i := range rows {
		if rows[i].row == row {
			return true
		}
	}
	return false
}
