package order

import (
	"bytes"
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// An answer shows only rows that its app's keeper holds, or that are in the same batch. So whatever splits or crashes
// next, no later command goes back on it. See journal/decisions/rows-behind-an-answer.md.

// showing is the rows that the request being run has read, and that its keeper may lack.
type showing struct {
	rows    [][]byte
	bytes   int
	carried []record.Entry                    // rows that the host lacks too, and has asked for
	whole   map[*memberList]frontier.Frontier // the collections that have all their rows among those, as far as some records go

	// These outlast the request.
	lists       map[shownTo]*memberList
	listedBytes int
}

type shownTo struct {
	ticket uint64
	key    string
}

// A memberList is a keeper's members of a collection. No index of the host's has the rows of those that it has removed.
type memberList struct {
	listed  frontier.Frontier
	members [][]byte
	shown   frontier.Frontier // the keeper has since been sent all that these records have done
}

const maxListedBytes = 8 << 20

// takeLists keeps the members that a request has brought, for its keeper's later ones.
func (s *sequencer) takeLists(steps []step) {
	for i := range steps {
		if h := steps[i].holding; h != nil && len(h.members) > 0 {
			s.showing.listOf(shownTo{s.ticket, string(heldKey(&steps[i].op))}, h)
		}
	}
}

// listOf is nil if a keeper has sent none. h may be nil.
func (w *showing) listOf(to shownTo, h *holding) *memberList {
	list := w.lists[to]
	if h == nil || len(h.listed) == 0 || list != nil && slices.Equal(list.listed, h.listed) {
		return list
	}
	if w.lists == nil || len(w.lists) >= maxListedKeys || w.listedBytes > maxListedBytes {
		w.lists, w.listedBytes = map[shownTo]*memberList{}, 0
	}
	list = &memberList{listed: h.listed}
	for _, row := range h.members {
		list.members, w.listedBytes = append(list.members, bytes.Clone(row)), w.listedBytes+len(row)
	}
	w.lists[to] = list
	return list
}

// holdingOf is that of a key of the request being run. A push's lists no members.
func (s *sequencer) holdingOf(key []byte) *holding {
	for i := range s.request {
		if st := &s.request[i]; st.holding != nil && st.op.Kind != record.Push && bytes.Equal(heldKey(&st.op), key) {
			return st.holding
		}
	}
	return nil
}

// unshown is the records of a key that the request's keeper lacks. It is nil unless the host has some of them.
func (s *sequencer) unshown(h *holding, head *record.Head) frontier.Frontier {
	lacked := s.lackedBy(h, head.Past())
	if len(lacked) == 0 || s.Held == nil || len(s.Held().Intersect(lacked)) == 0 {
		return nil
	}
	return lacked
}

// renames reports whether a step copies a key that its request then deletes, so that no keeper will show those rows.
func (s *sequencer) renames(st *step) bool {
	next := len(s.results) + 1
	return st.op.Kind == record.Copy && next < len(s.request) && s.request[next].op.Kind == record.Del && bytes.Equal(s.request[next].op.Key, st.op.Match)
}

// show reports whether a query may run. If it looks at more than some rows that it names, the collection must be small.
func (s *sequencer) show(q *collection.Query, key []byte, head *record.Head) bool {
	lacked := s.unshown(s.holdingOf(key), head)
	switch {
	case lacked == nil:
	case q.By == collection.Name && q.Combine == 0:
		for _, name := range q.Names {
			s.showRow(record.AppendRowKey(nil, head.Type, key, name), lacked)
		}
	case !s.showAll(key, head, lacked):
		s.veto = record.Unmerged
	}
	if s.showing.bytes > maxMovedBytes {
		s.veto = record.Unmerged
	}
	return s.veto == record.Applied
}

func (s *sequencer) showAll(key []byte, head *record.Head, lacked frontier.Frontier) bool {
	w, to, held := &s.showing, shownTo{s.ticket, string(key)}, s.Held().Intersect(lacked)
	list, members := w.listOf(to, s.holdingOf(key)), s.draftOf(key, head)
	if list == nil || !list.listed.Covers(held) {
		return false
	} else if list.shown.Covers(held) || w.whole[list] != nil {
		return true
	} else if members.Len()*(len(key)+store.RowOverhead) > store.SmallCollectionBytes {
		return false
	}
	most := w.bytes + fullFetch
	for name := range members.From("") {
		if s.showRow(record.AppendRowKey(nil, head.Type, key, name), lacked); w.bytes > most {
			return false
		}
	}
	for _, row := range list.members {
		if _, exists := s.shownValue(head, row); !exists {
			s.showRow(row, lacked)
		}
	}
	if w.whole == nil {
		w.whole = map[*memberList]frontier.Frontier{}
	}
	w.whole[list] = held
	return true
}

func (s *sequencer) showRow(row []byte, lacked frontier.Frontier) {
	if state := s.Latest(row); state.Touches(lacked) {
		s.showing.rows, s.showing.bytes = append(s.showing.rows, row), s.showing.bytes+len(row)+store.RowOverhead+state.Size()
	}
}

// logShown ends a request. Like a carried state, these rows are no writes.
func (s *sequencer) logShown() {
	w := &s.showing
	slices.SortFunc(w.rows, bytes.Compare)
	for _, row := range slices.CompactFunc(w.rows, bytes.Equal) {
		s.add(row, s.Latest(row).Clone(), nil)
	}
	for _, e := range w.carried {
		if state := s.Latest(e.Key); !e.State.Within(state.Past()) {
			s.add(e.Key, record.Join(state, e.State).Clone(), nil)
		}
	}
}

// noteShown follows a request that has run.
func (w *showing) noteShown() {
	for list, records := range w.whole {
		list.shown = records
	}
}
