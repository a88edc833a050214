package store

import (
	"bytes"
	"maps"
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A rowSearch finds the members of one collection that some records have written. It takes turns, and hears of each row that changes meanwhile.
type rowSearch struct {
	records frontier.Frontier
	rest    *collection.Index // the members that it began with, or nil once it has been through them
	next    string
	found   collection.Index // of the rows' keys
	unused  int              // for so many calls of Review
}

// searchLife lets a request that has been refused find its search again.
const searchLife = 30

func (r *rowSearch) note(head *record.Head, row []byte, state record.State) {
	if head.HasRivalIn(state, r.records) {
		r.found.Add(row)
	} else {
		r.found.Remove(row)
	}
}

// RowsBy lists the members of a key that some records have written, though the store lacks those records. It gives up to most rows,
// and may give some that no longer show. One call looks at that many, so it must be repeated until it is done. Calls must not overlap.
func (s *Store) RowsBy(key []byte, records frontier.Frontier, most int) (rows [][]byte, done bool) {
	defer s.mu.read().RUnlock()
	c := &s.collections
	m, r := s.membersOf(key), c.searches[string(key)]
	if m == nil {
		return nil, true
	}
	if r == nil || !slices.Equal(r.records, records) {
		r = &rowSearch{records: records, rest: m.shown.Clone()}
	}
	if r.unused = 0; r.rest != nil && !s.searchOn(r, m, most) {
		if c.searches == nil {
			c.searches = map[string]*rowSearch{}
		}
		c.searches[m.key] = r
		return nil, false
	}
	for row := range r.found.From("") {
		if rows = append(rows, []byte(row)); len(rows) == most {
			break
		}
	}
	return rows, true
}

// searchOn reports whether it has come to the end.
func (s *Store) searchOn(r *rowSearch, m *members, most int) bool {
	var loan Loan
	prefix := record.AppendRowKey(nil, m.head.Type, []byte(m.key), "")
	row := bytes.Clone(prefix)
	for name := range r.rest.From(r.next) {
		if most--; most < 0 {
			r.next = name
			return false
		}
		row = append(row[:len(prefix)], name...)
		r.note(&m.head, row, s.states.lend(&loan, row))
	}
	r.rest = nil
	return true
}

// endUnusedSearches is for each Review.
func (c *collections) endUnusedSearches() {
	maps.DeleteFunc(c.searches, func(_ string, r *rowSearch) bool {
		r.unused++
		return r.unused > searchLife
	})
}
