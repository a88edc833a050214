package store

import (
	"iter"

	"atoll/internal/data/record"
)

const (
	// SmallCollectionBytes bounds the keys and states of the rows that Roster lists in full.
	SmallCollectionBytes = 128 << 10
	rowOverhead          = 32 // of a state, as it travels
	sampleRows           = 8  // from each end of a larger one
)

// Roster lists the keys of the rows under a key, but for those of removed members. If they are too many, it gives a few that it shows.
func (s *Store) Roster(key []byte) (rows [][]byte, all bool) {
	defer s.mu.read().RUnlock()
	m, room := s.collections.byKey[string(key)], SmallCollectionBytes
	if m == nil {
		return nil, true
	}
	var loan Loan
	add := func(row []byte) bool {
		rows, room = append(rows, row), room-len(row)-rowOverhead-s.states.lend(&loan, row).Size()
		return room >= 0
	}
	if (m.shown.Len()+m.hiddenCount()+len(m.ahead))*(len(key)+rowOverhead) <= room {
		if s.eachRow(m, add) {
			return rows, true
		}
	}
	rows = nil
	for _, names := range []iter.Seq2[string, float64]{m.shown.From(""), m.shown.DownFrom("\xff")} {
		left := sampleRows
		room = SmallCollectionBytes / sampleRows
		names(func(name string, _ float64) bool {
			left--
			return add(record.AppendRowKey(nil, m.head.Type, key, name)) && left > 0
		})
	}
	return rows, false
}

// eachRow reports whether yield has taken the keys of all the rows that m knows. One may come twice.
func (s *Store) eachRow(m *members, yield func(row []byte) bool) (more bool) {
	more = true
	named := func(t record.Type) func(string, float64) bool {
		return func(name string, _ float64) bool {
			more = more && yield(record.AppendRowKey(nil, t, []byte(m.key), name))
			return more
		}
	}
	m.shown.From("")(named(m.head.Type))
	for t := record.TypeHash; m.extras != nil && t < record.Types; t++ {
		m.hidden[t].From("")(named(t))
	}
	for _, number := range m.ahead {
		if row := s.rowUnder(m, nil, number); row != nil {
			more = more && yield(row)
		}
	}
	return more
}
