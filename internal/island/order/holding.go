package order

import (
	"math"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/storage/store"
)

// A holding is what a request's keeper has of one collection. In a merge, that can be less than its host has.
// A step with none is from a keeper that has all that its epoch's opening names, and no more.
type holding struct {
	held   frontier.Frontier // of the logs that may have written the collection
	spared frontier.Frontier // it lacks these records, but they have not changed the collection, or are gone for good
	shown  frontier.Frontier // it lacks these, but the app's node has had them from another keeper
	// members has all its rows that the listed records may have removed. It sends them once; see shown.go.
	listed  frontier.Frontier
	members [][]byte
	items   uint64 // of a list, if the keeper has records that its host may lack
}

func (h *holding) append(b []byte) []byte {
	b = wire.AppendUint(h.listed.Append(h.spared.Append(h.held.Append(h.shown.Append(b)))), h.items)
	return wire.AppendList(b, h.members, func(row, b []byte) []byte { return wire.AppendBytes(b, row) })
}

func readHolding(r *wire.Reader) *holding {
	h := &holding{shown: frontier.Read(r), held: frontier.Read(r), spared: frontier.Read(r), listed: frontier.Read(r), items: r.Uint()}
	if h.members = wire.ReadList(r, (*wire.Reader).Bytes); slices.ContainsFunc(h.members, func(row []byte) bool { return !record.IsRow(row) }) {
		r.Fail()
	}
	return h
}

// readsRows reports whether a query may follow op on its heldKey.
func readsRows(op *record.Op) bool {
	return op.Kind == record.Read || op.Kind == record.Select || op.Kind == record.Declare || op.Kind == record.Remove || op.Kind == record.Copy
}

// heldKey is the key that the holding of op is about.
func heldKey(op *record.Op) []byte {
	if op.Kind == record.Copy {
		return op.Match
	}
	return op.Key
}

// holdingFor is nil for an op that does not depend on that. hostLacks says that the keeper has records which its host may not.
func (q *Requester) holdingFor(op *record.Op, shown frontier.Frontier, hostLacks bool) *holding {
	if len(shown) > 0 {
		shown = shown.Minus(q.Replica.Held()).Minus(q.current.own)
	}
	s, merging := q.current, hostLacks || len(q.unmerged) > 0 || len(shown) > 0
	switch {
	case op.Kind == record.Guard && op.Delta > 0 && len(q.unmerged) > 0: // see showsRun
		return &holding{held: q.Replica.Held()}
	case op.Kind == record.AddEntry && merging, op.Kind == record.Push && (hostLacks || len(shown) > 0):
	case op.Kind != record.OnStream && !readsRows(op), record.IsRow(op.Key), !merging && s.named.Covers(q.Replica.Seen()):
		return nil
	}
	key := heldKey(op)
	state := q.Replica.Store().State(key)
	named := state.Past().Union(q.unmerged)
	h := &holding{shown: shown, held: q.Replica.Held().Intersect(wholeLogs(named.Union(s.own)))}
	unheld := named.Minus(h.held).Minus(s.own)
	coming, away := q.Lacks(key, unheld)
	h.spared = unheld.Minus(coming).Minus(away)
	if hostLacks && state.Type() == record.TypeList {
		h.items = uint64(q.Replica.Store().MemberCount(key, new(state.Head())))
	}
	if len(coming) > 0 && (readsRows(op) || trims(op)) {
		q.listMembers(h, key, coming)
	}
	return h
}

// maxListedKeys bounds what a keeper and its host each remember of such lists.
const maxListedKeys = 4096

// A listing is what a keeper has last told its host of a collection's members.
type listing struct {
	records frontier.Frontier
	none    bool // it has none that they may change
}

// listMembers lists none of a large collection.
func (q *Requester) listMembers(h *holding, key []byte, coming frontier.Frontier) {
	s := q.current
	if last := s.listings[string(key)]; slices.Equal(last.records, coming) {
		if last.none {
			h.listed = coming
		}
		return
	}
	own := q.Replica.Store().Roster(key, nil, store.SmallCollectionBytes)
	var changing [][]byte
	size := 0
	for _, row := range own.Rows {
		if changes, _ := q.Lacks(row, coming); len(changes) > 0 {
			changing, size = append(changing, row), size+len(row)
		}
	}
	if own.All && size <= fullFetch {
		h.listed, h.members = coming, changing
	}
	if len(own.Rows) > 0 {
		if s.listings == nil || len(s.listings) >= maxListedKeys {
			s.listings = map[string]listing{}
		}
		s.listings[string(key)] = listing{coming, own.All && size == 0}
	}
}

// relist follows a refusal, since the host may not have those of its request.
func (q *Requester) relist(ops []record.Op) {
	for i := 0; i < len(ops) && len(q.current.listings) > 0; i++ {
		delete(q.current.listings, string(heldKey(&ops[i])))
	}
}

// wholeLogs is all the records of the origins that have any in f.
func wholeLogs(f frontier.Frontier) frontier.Frontier {
	logs := slices.Clone(f)
	for i := range logs {
		logs[i].First, logs[i].Last = 1, math.MaxInt64
	}
	return slices.Compact(logs)
}

// lackedBy is those of a key's records that a keeper is without.
func (s *sequencer) lackedBy(h *holding, records frontier.Frontier) frontier.Frontier {
	if h == nil {
		return records.Minus(s.inherited).Minus(s.own)
	}
	return records.Minus(h.held).Minus(h.spared).Minus(s.own)
}
