package store

import (
	"bytes"
	"slices"
	"sync"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// GetInfos is GetMany with each key's type and deadline.
func (s *Store) GetInfos(keys [][]byte, each func(Info)) {
	defer s.mu.read().RUnlock()
	for _, key := range keys {
		each(s.states.info(key))
	}
}

// info points into the arena.
func (t *states) info(key []byte) (info Info) {
	if _, rest := t.find(t.hash(key), key); rest != nil {
		info.Value, info.Exists, _ = cutValue(rest)
		if info.Type = t.typeOf(key, info.Value); t.deadlineIn(rest) != 0 { // which is only the soonest
			t.show(key, func(s record.State) { info.Deadline = s.Deadline() })
		}
	}
	return info
}

func (t *states) typeOf(key, value []byte) record.Type {
	if !record.MayBeHead(value) {
		return record.TypeString
	}
	return t.state(key).Type()
}

// A Witness is shown the states that a read rests on, so that it can tell whether they are in step; see fresh.Tear.
type Witness func(key []byte, state record.State)

// Select reads keys at one instant, and runs the query that each may have. witness may be nil.
func (s *Store) Select(keys [][]byte, queries []*collection.Query, budget *collection.Budget, witness Witness) []Info {
	sel := selections.Get().(*selection)
	defer selections.Put(sel)
	defer s.mu.read().RUnlock()
	infos := make([]Info, len(keys))
	for i, key := range keys {
		queried := i < len(queries) && queries[i] != nil
		if witness != nil && (!queried || queries[i].InStep || queries[i].Combine != 0) {
			witness(key, s.states.lend(&sel.loan, key))
		}
		if info := &infos[i]; queried {
			sel.store, sel.query, sel.budget, sel.witness = s, queries[i], budget, witness
			info.Found = sel.run()
		} else if *info = s.states.info(key); budget.Bytes >= len(info.Value) {
			info.Value, budget.Bytes = bytes.Clone(info.Value), budget.Bytes-len(info.Value)
		} else {
			info.Value, budget.Bytes = nil, -1
		}
	}
	sel.store, sel.query, sel.witness, sel.head = nil, nil, nil, nil
	return infos
}

// A selection runs a query under the store's lock.
type selection struct {
	store   *Store
	query   *collection.Query
	budget  *collection.Budget
	witness Witness

	snapshot  int          // the query's place in the list, or -1
	key       []byte       // the last that was opened
	head      *record.Head // of that
	plain     bool         // it hides nothing and has no conflict, so each row's cell has its member's value
	unsettled bool
	loan      Loan
	row       []byte
	headOnly  members
}

var selections = sync.Pool{New: func() any { return new(selection) }}

func (sel *selection) run() *collection.Found {
	if sel.snapshot, sel.unsettled = -1, false; sel.query.Snapshot != 0 {
		if sel.snapshot = sel.store.states.snapshots.use(sel.query.Snapshot); sel.snapshot < 0 {
			return &collection.Found{Status: collection.NoSnapshot}
		}
	}
	found := sel.query.Run(sel.budget, sel.open)
	if sel.unsettled {
		return &collection.Found{Status: collection.Unsettled}
	}
	return found
}

func (sel *selection) open(key []byte) collection.View {
	s := sel.store
	m := sel.members(key)
	if m == nil || !m.head.Exists {
		value, exists := sel.state(key).Value(nil)
		return collection.View{Exists: exists, ValueBytes: len(value)}
	}
	sel.plain = sel.snapshot < 0 && m.extras == nil && len(m.ahead) == 0 && !m.head.Rewrites()
	if sel.key, sel.head = key, &m.head; sel.query.By != collection.Name && sel.snapshot < 0 {
		sel.unsettled = sel.unsettled || s.unsettled(m)
	}
	if !sel.query.Single() && sel.snapshot < 0 {
		sel.needWhole(key)
		sel.needMember(key, m)
	}
	v := collection.View{Exists: true, Type: m.head.Type, Index: &m.shown, Value: sel.value, Head: sel.head}
	if v.Type == record.TypeStream {
		v.Row, v.Joined = sel.rowState, !m.loose && sel.snapshot < 0
	}
	if parted := sel.budget.Parted; parted != nil {
		v.Lacks = func(records frontier.Frontier) bool { return parted(key, record.TiedTo(s.Needed(key, records))) }
	}
	return v
}

// members spares a read by name the work on a packed collection's other rows.
func (sel *selection) members(key []byte) *members {
	s := sel.store
	if sel.query.By == collection.Name && sel.query.Combine == 0 && sel.snapshot < 0 && s.collections.byKey[string(key)] == nil {
		if _, ok := s.packedAt(s.states.hash(key), key); ok {
			sel.headOnly.head = sel.state(key).Head()
			return &sel.headOnly
		}
	}
	return s.membersIn(sel.snapshot, key)
}

// needWhole has the read refused if the copy may have only part of a command that wrote several rows of a key.
func (sel *selection) needWhole(key []byte) {
	if sel.witness != nil {
		sel.witness(key, record.TiedTo(sel.store.Needed(key, sel.store.states.state(key).Ties())))
	}
}

// needMember has the read refused if a collection exists only by members that have yet to come.
func (sel *selection) needMember(key []byte, m *members) {
	if sel.witness != nil && sel.query.By != collection.Name && m.shown.Len() == 0 && m.head.Type != record.TypeStream {
		sel.witness(key, record.TiedTo(sel.store.Needed(key, m.head.Live)))
	}
}

func (sel *selection) state(key []byte) record.State {
	if sel.snapshot >= 0 {
		return sel.store.states.stateIn(sel.snapshot, key)
	}
	return sel.store.states.lend(&sel.loan, key)
}

func (sel *selection) rowState(name string) record.State {
	sel.row = record.AppendRowKey(sel.row[:0], sel.head.Type, sel.key, name)
	return sel.state(sel.row)
}

func (sel *selection) value(name string) ([]byte, bool) {
	if sel.plain {
		sel.row = record.AppendRowKey(sel.row[:0], sel.head.Type, sel.key, name)
		if value, ok := sel.store.states.value(sel.row); ok {
			return value, true
		}
	}
	q, state := sel.query, sel.rowState(name)
	if q.By == collection.Name {
		if sel.unsettled = sel.unsettled || state.Shows() && sel.head.Lacks(state); q.Single() && state.Written() && !sel.head.Shown(q.Type, state).Written() {
			sel.needWhole(q.Keys[0]) // a transaction may have deleted the key and set the member again
		}
	}
	return sel.head.Shown(sel.head.Type, state).Value(nil)
}

// Unsettled reports whether a query has met a collection in the middle of a change, and so must run again.
func Unsettled(infos []Info) bool {
	return slices.ContainsFunc(infos, func(i Info) bool { return i.Found != nil && i.Found.Status == collection.Unsettled })
}

// saveMembers must come before m changes.
func (t *snapshots) saveMembers(m *members) {
	if len(t.list) == 0 || t.list[len(t.list)-1].members[m.key] != nil {
		return
	}
	newest, saved := t.list[len(t.list)-1], &members{head: m.head, shown: *m.shown.Clone()}
	if m.extras != nil {
		saved.more().suspects = *m.suspects.Clone()
		for t := range m.hidden {
			saved.hidden[t] = *m.hidden[t].Clone()
		}
	}
	newest.members[m.key], newest.bytes = saved, newest.bytes+membersBytes
}

// membersIn gives those of a key in the i'th snapshot, or the present ones if i is -1. They may be nil.
func (s *Store) membersIn(i int, key []byte) *members {
	for list := s.states.snapshots.list; i >= 0 && i < len(list); i++ {
		if m := list[i].members[string(key)]; m != nil {
			return m
		}
	}
	return s.membersOf(key)
}

// Versions gives that of each key, and reads no history.
func (s *Store) Versions(keys [][]byte) (versions []string) {
	s.GetStates(keys, func(_ []byte, state record.State) { versions = append(versions, s.Floor().Version(state)) })
	return versions
}
