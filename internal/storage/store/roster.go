package store

import (
	"iter"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
)

const (
	// SmallCollectionBytes bounds the keys and states of the rows that a Roster goes through.
	SmallCollectionBytes = 128 << 10
	// RowOverhead is about what a state adds to its key and value, as it travels.
	RowOverhead = 32
	// A sample has up to so much from each end of a collection, and at least one row.
	SampleRows, sampleBytes = 4, 512
)

// A Roster lists the keys of some rows under a key. It has none of a removed member, unless that is held, and may have one twice.
type Roster struct {
	Rows  [][]byte
	All   bool // if not, they are a sample of the members, or the last entries that the records added to a stream's runs
	Bytes int  // of their keys and states
}

// Roster lists the rows under a key that some records may have written, if they have at most so many bytes. With nil it goes by all records.
func (s *Store) Roster(key []byte, records frontier.Frontier, most int) (r Roster) {
	defer s.mu.read().RUnlock()
	m, room := s.membersOf(key), SmallCollectionBytes
	if m == nil {
		return Roster{All: true}
	}
	var loan Loan
	add := func(row []byte) bool {
		state := s.states.lend(&loan, row)
		if m.head.HasDeleted(state) {
			return true
		}
		size := len(row) + RowOverhead + state.Size()
		if room -= size; records == nil || len(state.Past().Intersect(records)) > 0 {
			r.Rows, r.Bytes = append(r.Rows, row), r.Bytes+size
		}
		return room >= 0 && r.Bytes <= most
	}
	if (m.shown.Len()+m.holds.Len()+m.hiddenCount()+len(m.ahead))*(len(key)+RowOverhead) <= room && s.eachRow(m, add) {
		r.All = true
		return r
	}
	if r = (Roster{}); m.head.Type == record.TypeStream { // which stays even with no entry
		for _, name := range stream.Ends(&m.shown) {
			if records != nil && len(r.Rows) < SampleRows {
				add(record.AppendRowKey(nil, m.head.Type, key, name))
			}
		}
		return r
	}
	records = nil
	for _, names := range []iter.Seq2[string, float64]{m.shown.From(""), m.shown.DownFrom("\xff")} {
		left := SampleRows
		room, most = SmallCollectionBytes, r.Bytes+sampleBytes
		names(func(name string, _ float64) bool {
			left--
			return add(record.AppendRowKey(nil, m.head.Type, key, name)) && left > 0
		})
	}
	return r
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
	m.holds.From("")(func(row string, _ []record.RowHold) bool {
		more = more && yield([]byte(row))
		return more
	})
	for _, number := range m.ahead {
		if row := s.rowUnder(m, nil, number); row != nil {
			more = more && yield(row)
		}
	}
	return more
}
