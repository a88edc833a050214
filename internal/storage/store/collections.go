package store

import (
	"slices"
	"sync/atomic"

	"github.com/tidwall/btree"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
)

// collections has an index of each key that has rows under it. All of it follows from the states, so none is on disk.
type collections struct {
	byKey  map[string]*members // but for the packed ones
	packed packed
	hidden int // rows that have cells which do not show
	bytes  int64
	owners rowSet // the rows whose keys may be in byKey, so that a write of a string need not look
	// listed has the rows that were last put among the shown. It spares a write of a field the search of a large index.
	listed rowSet

	untidy      btree.Set[string] // the keys whose hidden rows a Tidier has yet to be through with
	anyUntidy   atomic.Bool
	awaitedRoll atomic.Bool                       // see AwaitsRoll
	crowded     atomic.Bool                       // see NeedsRollNow
	misstated   atomic.Int64                      // how many are
	held        atomic.Pointer[frontier.Frontier] // by the store, at least; nil until it is told
	applied     frontier.Range                    // the last batches, which held may lack
	loose       btree.Set[string]                 // the streams that may have work for one; see streams.go
	anyLoose    atomic.Bool
	awaiting    awaiting
	unseenMade  uint64 // see UnseenMarkers
	searches    map[string]*rowSearch
	holding     btree.Set[string] // the keys that have holds

	coder  record.Coder
	key    []byte
	births []frontier.Dot
	joined [groupSize]joinedRow
}

// members is what is known of the rows under one key.
type members struct {
	key   string
	head  record.Head
	shown collection.Index
	holds *collection.Holds
	ahead []uint32 // rows that have come before their head. They are judged when it changes
	tip   uint64   // of a stream, when a Tidier last found no work in it
	// lateChange ends the last change that noteLateRow logged. Until someone may have read that, it stands for further rows too.
	lateChange uint64
	lateBefore generation // the one after that of the last such row
	loose      bool
	queued     bool // see packed
	// misstated says that the head's word on which lives show is not what the rows have. A merge can do that, and the host then corrects it.
	misstated bool
	*extras
}

// extras is what few collections need.
type extras struct {
	hidden   [record.Types]collection.Index
	suspects collection.Index // the keys of the rows that may have conflicts
	buried   collection.Index // of those whose cells have all lost to a tomb, with their lives. Such a cell can yet show
	earlier  []earlierHead    // oldest first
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

func (m *members) bytes() int64 {
	size := membersBytes + int64(len(m.key)) + m.shown.Bytes() + m.holds.Bytes()
	if m.extras != nil {
		size += membersBytes + m.suspects.Bytes() + m.buried.Bytes() + m.tidying.bytes() + int64(len(m.earlier))*earlierHeadBytes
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

// removeMembers is the only way out of byKey, since a Tidier looks up there each key that waits for it.
// No key that is untidy leaves, for it has extras.
func (c *collections) removeMembers(m *members) {
	delete(c.byKey, m.key)
	c.setLoose(m, false)
	c.awaiting.forget(m.key)
}

// change runs edit on the members of a key, and keeps the totals.
func (s *Store) change(key []byte, edit func(m *members)) *members {
	c := &s.collections
	m := c.byKey[string(key)]
	if m != nil {
		c.bytes -= m.bytes()
	} else {
		m = s.addMembers(key)
	}
	s.states.snapshots.saveMembers(m)
	before, wasMisstated := m.hiddenCount(), m.misstated
	if edit(m); len(m.ahead) == 0 || m.misstated {
		m.misstated = !m.head.Agrees(m.shown.Lives())
	}
	if m.misstated != wasMisstated {
		c.misstated.Add(int64(count(m.misstated) - count(wasMisstated)))
	}
	hidden := m.hiddenCount()
	c.hidden += hidden - before
	if hidden > 0 && m.head.MayHaveLosers() { // those are conflicts before any is archived
		s.states.suspect(s.states.hash(key), key)
	}
	if m.extras != nil {
		if c.setUntidy(m, hidden > 0 && !m.done); hidden == 0 && !m.suspected() {
			m.extras = nil
		}
	}
	if m.extras == nil && m.shown.Len()+m.holds.Len()+len(m.ahead) == 0 && !m.misstated {
		c.removeMembers(m)
	} else {
		c.bytes += m.bytes()
		c.noteUnpacked(m)
	}
	return m
}

func (c *collections) setUntidy(m *members, untidy bool) {
	if untidy {
		c.untidy.Insert(m.key)
	} else {
		c.untidy.Delete(m.key)
	}
	c.anyUntidy.Store(c.untidy.Len() > 0)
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
	if !isRow {
		s.noteHead(s.change(e.Key, func(m *members) { s.followHead(m, state) }), row)
		return
	}
	changed, owner := s.states.log.rowChanged, record.Owner(e.Key)
	hadBuried := false
	m := s.change(owner, func(m *members) {
		hadBuried = m.extras != nil && m.buried.Len() > 0 || m.holds != nil
		s.noteRow(m, e.Key, state)
		s.judge(m, row, e.Key, state, changed)
	})
	if changed && (m.misstated || hadBuried && m.head.MayBeIdle()) {
		if slot, _ := s.states.find(s.states.hash(owner), owner); slot != nil {
			s.states.idle.note(s.states.cell(*slot).row(), true)
		}
	}
}

// noteRow comes straight after the join of a row.
func (s *Store) noteRow(m *members, key []byte, state record.State) {
	if s.states.log.rowChanged && state.NamesBirth() {
		s.collections.unseenMade++
	}
	s.noteLateRow(m, key, state)
}

// noteHead ends the following of an entry for the head in a row.
func (s *Store) noteHead(m *members, row int) {
	s.collections.owners.add(row)
	if s.states.idle.note(row, m.misstated || m.head.MayBeIdle()); m.suspected() {
		s.states.suspects.add(row)
	}
}

// suspectRow notes whether a row may have conflicts. Each end or drop of a life takes time for all that may.
func (s *Store) suspectRow(m *members, key []byte, contested bool) {
	if contested || s.history.mayList(key) {
		m.more().suspects.Add(key)
		owner := record.Owner(key)
		s.states.suspect(s.states.hash(owner), owner)
	} else if m.extras != nil {
		m.suspects.Remove(key)
	}
}

// judge puts a row in the indexes where it belongs. changed is false if a Tidier would find nothing new in what it hid before.
func (s *Store) judge(m *members, row int, key []byte, state record.State, changed bool) {
	c := &s.collections
	if search := c.searches[m.key]; search != nil {
		search.note(&m.head, key, state)
	}
	if m.head.Lacks(state) && state.Shows() {
		m.ahead = append(m.ahead, uint32(row))
		s.suspectRow(m, key, state.Forked())
		c.followHolds(m, key, state, nil)
		return
	}
	t, _, name := record.SplitRowKey(key)
	v := m.head.Judge(t, state, c.births[:0])
	c.births = v.Lives
	c.followHolds(m, key, state, v.Held)
	listed := c.listed.has(row) && t <= record.TypeSet && m.hiddenCount() == 0 && m.shown.OnlyOf(v.Lives)
	if c.listed.remove(row); t == m.head.Type {
		if v.Shows {
			c.listed.add(row)
		}
		if !v.Shows || !listed {
			m.shown.Follow(t, name, v.Value, v.Shows, v.Lives...)
		}
		if t == record.TypeStream && !m.loose {
			c.setLoose(m, stream.Loosens(string(name), v.Shows, state.Forked() || c.awaiting.byKey[m.key] > 0, m.tip))
		}
	}
	// A cell that has only expired is no rival of the one beside it.
	isBuried, hasLost := !v.Shows && len(v.Lives) > 0, v.Hides && len(m.head.Lost(t, state)) > 0
	s.suspectRow(m, key, state.Forked() && (!v.Hides || isBuried || hasLost || t == record.TypeStream || m.head.Shown(t, state).Forked()))
	if isBuried || m.extras != nil {
		m.more().buried.Follow(record.TypeSet, key, nil, isBuried, v.Lives...)
	}
	if v.Hides {
		hidden := &m.more().hidden[t]
		before := hidden.Len()
		if hidden.Add(name); changed || v.Done || hidden.Len() > before {
			m.enqueue(t, name)
			m.archived = m.archived && !hasLost
		}
	} else if m.extras != nil {
		m.hidden[t].Remove(name)
		m.queue[t].Remove(name)
	}
}

// followHead takes time for each member only if a merge has hidden some of them, or brought some back.
func (s *Store) followHead(m *members, state record.State) {
	old, head := m.head, &m.head
	head.Read(state)
	change := head.Since(&old, m.shown.Lives())
	if m.extras != nil && (change == record.Rejudge || change != record.Same && head.TakesEnded(&old)) { // a cell that comes back may be a rival, or have been one
		for t := range record.Types {
			for name := range m.hidden[t].From("") {
				m.suspects.Add(record.AppendRowKey(nil, t, []byte(m.key), name))
			}
		}
	}
	if change != record.Same && m.extras != nil {
		s.catchUnlisted(m, &old)
	}
	if m.extras != nil {
		m.earlier = s.history.orphans.withEarlier(m.earlier, &old)
	}
	switch {
	case m.shown.Len() == 0:
		m.shown = collection.Index{}
	case change == record.AllGone, old.Type != head.Type:
		if m.more().hide(old.Type, &m.shown); change != record.AllGone {
			change = record.Rejudge
		}
	case change >= record.Shrunk:
		s.judgeAll(m, head.Type, &m.shown)
	}
	if change != record.Same && m.extras != nil {
		if change == record.Rejudge {
			s.judgeAll(m, head.Type, &m.hidden[head.Type])
		}
		for key := range m.suspects.Clone().From("") { // a cell that has lost to a removal is in neither index
			s.judgeAgain(m, []byte(key), false)
		}
		m.wake(head, nil)
	}
	if change != record.Same && m.holds != nil && head.Since(&old, m.holds.Lives()) >= record.AllGone {
		for key := range m.holds.Clone().From("") {
			s.judgeAgain(m, []byte(key), true)
		}
	}
	ahead := m.ahead
	m.ahead = ahead[:0]
	for _, row := range ahead {
		if key := s.rowUnder(m, s.collections.key, row); key != nil {
			s.judgeAgain(m, key, true)
		}
	}
	if len(m.ahead) == 0 && cap(m.ahead) > 4 {
		m.ahead = nil
	}
}

func (s *Store) judgeAll(m *members, t record.Type, names *collection.Index) {
	for name := range names.Clone().From("") {
		s.judgeAgain(m, record.AppendRowKey(s.collections.key[:0], t, []byte(m.key), name), true)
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

func (s *Store) judgeAgain(m *members, key []byte, changed bool) {
	s.collections.key = key
	if slot, rest := s.states.find(s.states.hash(key), key); slot != nil {
		state, _ := s.states.decode(&s.collections.coder, rest)
		s.judge(m, s.states.cell(*slot).row(), key, state, changed)
	}
}

// headOver is the head that judges a row.
func (s *Store) headOver(row []byte) *record.Head {
	if m := s.collections.byKey[string(record.Owner(row))]; m != nil {
		return &m.head
	}
	return new(s.states.state(record.Owner(row)).Head())
}

// judging is a head for listing the conflicts of its rows.
func (c *collections) judging(head *record.Head) *record.Head {
	held := c.held.Load()
	if held == nil || !head.HasRemovals() || head.Within(*held) {
		return head
	}
	return head.Lacking(head.Past().Minus(*held).Minus(frontier.Frontier{c.applied}))
}

// noteApplied takes the records of each batch.
func (c *collections) noteApplied(r frontier.Range) {
	if r.Origin == c.applied.Origin && r.First == c.applied.Last+1 {
		r.First = c.applied.First
	}
	c.applied = r
}

// shown is a state without what its head hides, if it is a row's.
func (s *Store) shown(key []byte, state record.State) record.State {
	if !record.IsRow(key) {
		return state
	}
	t, _, _ := record.SplitRowKey(key)
	return s.headOver(key).Shown(t, state)
}

// pinned reports whether a key must stay, though it has no value: for its history, or for the rows under it.
func (s *Store) pinned(key []byte) bool {
	return s.history.mayList(key) || s.collections.byKey[string(key)] != nil
}

// HasCollections reports whether any key has rows under it.
func (s *Store) HasCollections() bool {
	defer s.mu.read().RUnlock()
	return len(s.collections.byKey)+s.collections.packed.count > 0
}

// Pinned is false only if the key's marker may be freed. It reads no disk.
func (s *Store) Pinned(key []byte) bool {
	defer s.mu.read().RUnlock()
	return s.pinned(key)
}

// Members is Indexes without the holds.
func (s *Store) Members(key []byte) (_ *collection.Index, _ record.Head, settled bool) {
	index, _, head, settled := s.Indexes(key)
	return index, head, settled
}

// Indexes is a copy of those of a key, and the head that they go by. It is not settled while a row is ahead
// of that head. It takes constant time. Calls must not overlap.
func (s *Store) Indexes(key []byte) (_ *collection.Index, _ *collection.Holds, _ record.Head, settled bool) {
	defer s.mu.read().RUnlock()
	if m := s.membersOf(key); m != nil {
		return m.shown.Clone(), m.holds.Clone(), m.head, !s.unsettled(m)
	}
	return new(collection.Index), nil, s.states.state(key).Head(), true
}

// Buried lists up to so many rows of a key whose cells have all lost to a tomb.
func (s *Store) Buried(key []byte, most int) (rows [][]byte) {
	defer s.mu.read().RUnlock()
	if m := s.collections.byKey[string(key)]; m != nil && m.extras != nil {
		m.buried.From("")(func(row string, _ float64) bool {
			rows = append(rows, []byte(row))
			return len(rows) < most
		})
	}
	return rows
}

// Contested lists up to so many rows of a key that may have a conflict.
func (s *Store) Contested(key []byte, most int) (rows [][]byte) {
	defer s.mu.read().RUnlock()
	if m := s.collections.byKey[string(key)]; m.suspected() {
		for row := range m.suspects.From("") {
			if rows = append(rows, []byte(row)); len(rows) == most {
				break
			}
		}
	}
	return rows
}

// MemberCount is how many of the members that a key has here are shown by a later head.
// It is 0 unless that is all of them.
func (s *Store) MemberCount(key []byte, head *record.Head) int {
	defer s.mu.read().RUnlock()
	if m := s.membersOf(key); m != nil && head.Since(&m.head, m.shown.Lives()) <= record.Hidden {
		return m.shown.Len()
	}
	return 0
}

// isMisstated reports whether a host must correct a key's head before that is read. If some rows have yet to come, only a member that is here proves anything.
func (s *Store) isMisstated(key []byte) bool {
	c := &s.collections
	if c.misstated.Load() == 0 {
		return false
	}
	m, held := c.byKey[string(key)], c.held.Load()
	return m != nil && m.misstated && (!m.head.Exists && m.shown.Len() > 0 || held != nil && held.Covers(m.head.Past()))
}

func (s *Store) unsettled(m *members) bool {
	return slices.ContainsFunc(m.ahead, func(row uint32) bool {
		key := s.rowUnder(m, nil, row)
		return key != nil && m.head.Lacks(s.states.state(key))
	})
}
