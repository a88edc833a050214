package store

import (
	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

// A stream is loose from a change that may have forked it, until a Tidier finds that it needs no tending. Only a host's looks.

func (c *collections) setLoose(m *members, loose bool) {
	if m.loose == loose {
		return
	} else if m.loose = loose; loose {
		c.loose.Insert(m.key)
	} else {
		c.loose.Delete(m.key)
	}
	c.anyLoose.Store(c.loose.Len() > 0)
}

// HasLooseStreams reports whether Tidier.NextStreams may have work. It takes no lock.
func (s *Store) HasLooseStreams() bool { return s.collections.anyLoose.Load() }

// NextStreams is Next for the streams that a host should tend. It reports whether it has been round them all.
func (w *Tidier) NextStreams(s *Store, most int) (ops []record.Op, atEnd bool) {
	s.mu.lock()
	defer s.mu.unlock()
	c, turn := &s.collections, tidyTurn{store: s, left: most}
	var firm []*members
	from := w.stream
	w.stream, atEnd = "", true
	c.loose.Ascend(from, func(key string) bool {
		if atEnd = turn.left > 0; !atEnd {
			w.stream = key
		} else if m := c.byKey[key]; turn.wouldTend(m) {
			turn.add(record.Op{Kind: record.Tidy, Key: []byte(key)})
		} else {
			firm = append(firm, m)
		}
		return atEnd
	})
	for _, m := range firm {
		c.setLoose(m, false)
	}
	return turn.ops, atEnd
}

// wouldTend tries that, and drops the writes.
func (t *tidyTurn) wouldTend(m *members) (writes bool) {
	if t.left--; !m.head.Exists || m.head.Type != record.TypeStream {
		return false
	}
	sel := selection{store: t.store, query: &collection.Query{Type: record.TypeStream, By: collection.Name}, budget: &collection.Budget{Work: collection.MaxWork}, snapshot: -1}
	v := sel.open([]byte(m.key))
	rows := v.Stream(sel.key, sel.budget, 0)
	rows.Put = func(string, []byte) { writes, t.left = true, t.left-1 }
	v.Row = sel.rowState
	_, m.tip = v.Tend(rows, t.store.Floor())
	t.left -= (collection.MaxWork - rows.Work) / 8
	return writes
}
