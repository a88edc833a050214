package store

import (
	"slices"
	"sync/atomic"

	"github.com/tidwall/btree"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
)

// collections has an index of each key that has rows under it. All of it follows from the states, so none is on disk.
type collections struct {
	byKey  map[string]*members
	hidden int // rows that wait to be tidied
	bytes  int64
	owners rowSet // the rows whose keys may be in byKey, so that a write of a string need not look
	// listed has the rows that were last put among the shown. It spares a write of a field the search of a large index.
	listed rowSet

	untidy    btree.Set[string] // the keys that have work for a Tidier
	untidied  uint64            // counts the changes to those
	anyUntidy atomic.Bool
	refilled  atomic.Int64      // how many are
	loose     btree.Set[string] // the streams that may have work for one; see streams.go
	anyLoose  atomic.Bool
	awaiting  awaiting

	coder record.Coder
	key   []byte
}

// members is what is known of the rows under one key.
type members struct {
	key   string
	head  record.Head
	shown collection.Index
	ahead []uint32 // rows that have come before their head. They are judged when it changes
	tip   uint64   // of a stream, when a Tidier last found no work in it
	// lateChange ends the last change that noteLateRow logged. Until someone may have read that, it stands for further rows too.
	lateChange uint64
	lateBefore generation // the one after that of the last such row
	loose      bool
	dormant    bool // a renewal may add to the count of a member that is shown
	*extras
}

// extras is what few collections need.
type extras struct {
	hidden   [record.Types]collection.Index
	suspects collection.Index // the keys of the rows that may have conflicts
	beaten   collection.Index // likewise, of those that the head Beats
	tidying
}

const membersBytes = collection.IndexBytes

func (m *members) more() *extras {
	if m.extras == nil {
		m.extras = new(extras)
	}
	return m.extras
}

func (m *members) hiddenCount() (n int) {
	for t := 0; m.extras != nil && t < len(m.hidden); t++ {
		n += m.hidden[t].Len()
	}
	return n
}

func (m *members) suspected() bool { return m != nil && m.extras != nil && m.suspects.Len() > 0 }

// hollow reports whether the head claims members that it lacks, as when each of two islands has removed some. So is one that denies those it has.
func (m *members) hollow() bool { return m.head.Exists && m.shown.Len() == 0 || m.refilled() }

// refilled reports whether a merge has brought members of a collection that was emptied without them.
func (m *members) refilled() bool { return m != nil && m.head.Vacated && m.shown.Len() > 0 }

func (m *members) bytes() int64 {
	size := membersBytes + int64(len(m.key)) + m.shown.Bytes()
	if m.extras != nil {
		size += membersBytes + m.suspects.Bytes() + m.beaten.Bytes()
		for t := range m.hidden {
			size += m.hidden[t].Bytes()
		}
	}
	return size
}

func (s *Store) addMembers(key []byte) *members {
	c, m := &s.collections, &members{key: string(key), head: s.states.state(key).Head()}
	if slot, _ := s.states.find(s.states.hash(key), key); slot != nil {
		c.owners.add(s.states.cell(*slot).row())
	}
	if c.byKey == nil {
		c.byKey = map[string]*members{}
	}
	c.byKey[m.key] = m
	return m
}

// change runs edit on the members of a key, and keeps the totals.
func (s *Store) change(key []byte, edit func(m *members)) {
	c := &s.collections
	m := c.byKey[string(key)]
	if m != nil {
		c.bytes -= m.bytes()
	} else {
		m = s.addMembers(key)
	}
	s.states.snapshots.saveMembers(m)
	before, wasHollow, wasRefilled := m.hiddenCount(), m.hollow(), m.refilled()
	if edit(m); m.refilled() && !wasRefilled {
		c.refilled.Add(1)
	} else if wasRefilled && !m.refilled() {
		c.refilled.Add(-1)
	}
	hidden := m.hiddenCount()
	c.hidden += hidden - before
	s.states.markersMade += uint64(max(hidden-before, 0)) // some wait for the floor to rise
	if hidden > 0 && m.head.MayHaveLosers() {             // those are conflicts before any is archived
		s.states.suspect(s.states.hash(key), key)
	}

	if hidden > 0 || m.hollow() {
		c.untidy.Insert(m.key)
		if m.more(); m.hollow() && !wasHollow {
			m.reopen()
		}
		if !m.done {
			c.untidied++
		}
	} else if m.extras != nil {
		if c.untidy.Delete(m.key); !m.suspected() {
			m.extras = nil
		}
	}
	c.anyUntidy.Store(c.untidy.Len() > 0)
	if m.extras == nil && m.shown.Len()+len(m.ahead) == 0 {
		delete(c.byKey, m.key)
		c.setLoose(m, false)
	} else {
		c.bytes += m.bytes()
	}
}

// follow comes after the join of an entry, if the store has any collection or the entry is part of one.
func (s *Store) follow(hash uint64, e *record.Entry) {
	isRow := record.IsRow(e.Key)
	if !isRow && !e.State.HasHead() && (s.states.changedRow >= 0 && !s.collections.owners.has(s.states.changedRow) || s.collections.byKey[string(e.Key)] == nil) {
		return
	}
	slot, rest := s.states.find(hash, e.Key)
	if slot == nil {
		return
	}
	row := s.states.cell(*slot).row()
	state, _ := s.states.decode(&s.collections.coder, rest)
	s.change(record.Owner(e.Key), func(m *members) {
		if isRow {
			s.noteLateRow(m, e.Key, state)
			s.followRow(m, row, e.Key, state)
			return
		}
		s.collections.owners.add(row)
		if s.followHead(m, state.Head()); m.suspected() {
			s.states.suspects.add(row)
		}
	})
}

func (s *Store) followRow(m *members, row int, key []byte, state record.State) {
	if state.Forked() || s.history.mayList(key) {
		m.more().suspects.Add(key)
		owner := record.Owner(key)
		s.states.suspect(s.states.hash(owner), owner)
	} else if m.extras != nil {
		m.suspects.Remove(key)
	}
	m.dormant = m.dormant || state.HasDormant()
	s.collections.judge(m, row, key, state)
}

// judge puts a row in the indexes where it belongs.
func (c *collections) judge(m *members, row int, key []byte, state record.State) {
	if state.Shows() && m.head.Lacks(state) {
		m.ahead = append(m.ahead, uint32(row))
		return
	}
	t, _, name := record.SplitRowKey(key)
	listed := c.listed.has(row) && t <= record.TypeSet && m.hiddenCount() == 0
	if c.listed.remove(row); t == m.head.Type {
		value, exists := m.head.Shown(t, state).Value(nil)
		if exists {
			c.listed.add(row)
		}
		if !exists || !listed {
			m.shown.Follow(t, name, value, exists)
		}
		if t == record.TypeStream && !m.loose {
			c.setLoose(m, stream.Loosens(string(name), exists, state.Forked() || c.awaiting.byKey[m.key] > 0, m.tip))
		}
	}
	if m.head.Hides(t, state) {
		m.more().hidden[t].Add(name)
		m.reopen()
	} else if m.extras != nil {
		m.hidden[t].Remove(name)
	}
	if m.extras != nil && m.head.Beats(t, state) {
		m.beaten.Add(key)
	} else if m.extras != nil {
		m.beaten.Remove(key)
	}
}

// followHead takes time for each member only if a merge has hidden some of them, or brought some back.
func (s *Store) followHead(m *members, head record.Head) {
	old := m.head
	m.head = head
	shrunk := old.Type != head.Type || !head.Keeps(&old)
	if shrunk && m.shown.Len() > 0 {
		m.more().hidden[old.Type].Take(&m.shown)
	} else if shrunk {
		m.shown = collection.Index{}
	} else if m.dormant && (head.Revives(&old) || head.WakesOthers(&old)) {
		for name := range m.shown.Clone().From("") {
			s.judgeAgain(m, record.AppendRowKey(s.collections.key[:0], head.Type, []byte(m.key), name))
		}
	}
	if m.extras != nil {
		returned := head.Revives(&old) || shrunk && len(head.Live.Intersect(old.Live)) > 0
		if returned {
			m.awaited, m.settled = nil, nil
		}
		for t := range record.Types {
			if returned && t == head.Type || head.BeatsMore(t, &old) {
				for name := range m.hidden[t].Clone().From("") {
					s.judgeAgain(m, record.AppendRowKey(s.collections.key[:0], t, []byte(m.key), name))
				}
			}
		}
		if head.MayUnlist(&old) {
			s.catchUnlisted(m, &old)
		}
		if returned || shrunk {
			for key := range m.suspects.From("") {
				s.catchHidden([]byte(key), &old, &head)
				s.judgeAgain(m, []byte(key))
			}
		}
		if shrunk || returned || head.MayHaveLosers() || m.hollow() {
			m.reopen()
		}
	}
	ahead := m.ahead
	m.ahead = ahead[:0]
	for _, row := range ahead {
		if key := s.rowUnder(m, s.collections.key, row); key != nil {
			s.judgeAgain(m, key)
		}
	}
	if len(m.ahead) == 0 && cap(m.ahead) > 4 {
		m.ahead = nil
	}
}

// rowUnder is a row's key, in the memory of room, or nil if the row has been freed since it was one of m's.
func (s *Store) rowUnder(m *members, room []byte, row uint32) []byte {
	if !s.states.members.has(int(row)) {
		return nil
	} else if key := s.states.keyAt(room, row); string(record.Owner(key)) == m.key {
		return key
	}
	return nil
}

func (s *Store) judgeAgain(m *members, key []byte) {
	s.collections.key = key
	if slot, rest := s.states.find(s.states.hash(key), key); slot != nil {
		state, _ := s.states.decode(&s.collections.coder, rest)
		s.collections.judge(m, s.states.cell(*slot).row(), key, state)
	}
}

// headOf is that of a key, with what its history may hold.
func (s *Store) headOf(key []byte, state record.State) record.Head {
	head := state.Head()
	head.Contested = head.Contested || s.history.mayList(key)
	return head
}

// shown is a state without what its head hides, if it is a row's.
func (s *Store) shown(key []byte, state record.State) record.State {
	if !record.IsRow(key) {
		return state
	}
	t, owner, _ := record.SplitRowKey(key)
	head := s.states.state(owner).Head()
	return head.Shown(t, state)
}

// pinned reports whether a key must stay, though it has no value: for its history, or for the rows under it.
func (s *Store) pinned(key []byte) bool {
	return s.history.mayList(key) || s.collections.byKey[string(key)] != nil
}

// HasCollections reports whether any key has rows under it.
func (s *Store) HasCollections() bool {
	defer s.mu.read().RUnlock()
	return len(s.collections.byKey) > 0
}

// Pinned is false only if the key's marker may be freed. It reads no disk.
func (s *Store) Pinned(key []byte) bool {
	defer s.mu.read().RUnlock()
	return s.pinned(key)
}

// Members is a copy of the index of a key, and the head that it goes by. It is not settled while a row is ahead
// of that head. It takes constant time. Calls must not overlap.
func (s *Store) Members(key []byte) (_ *collection.Index, _ record.Head, settled bool) {
	defer s.mu.read().RUnlock()
	if m := s.collections.byKey[string(key)]; m != nil {
		return m.shown.Clone(), m.head, !s.unsettled(m)
	}
	return new(collection.Index), s.states.state(key).Head(), true
}

// MemberCount is how many of the members that a key has here are shown by a later head.
// It is 0 unless that is all of them.
func (s *Store) MemberCount(key []byte, head *record.Head) int {
	defer s.mu.read().RUnlock()
	if m := s.collections.byKey[string(key)]; m != nil && head.Keeps(&m.head) {
		return m.shown.Len()
	}
	return 0
}

// Beaten lists the rows that a key's head Beats, as far as their keys fit in size.
func (s *Store) Beaten(key []byte, size int) (rows [][]byte, all bool) {
	defer s.mu.read().RUnlock()
	if m := s.collections.byKey[string(key)]; m != nil && m.extras != nil {
		for row := range m.beaten.From("") {
			if size -= len(row); size < 0 {
				return rows, false
			}
			rows = append(rows, []byte(row))
		}
	}
	return rows, true
}

func (s *Store) unsettled(m *members) bool {
	return slices.ContainsFunc(m.ahead, func(row uint32) bool {
		key := s.rowUnder(m, nil, row)
		return key != nil && m.head.Lacks(s.states.state(key))
	})
}
