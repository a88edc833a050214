package order

import (
	"bytes"

	"atoll/internal/data/record"
	"atoll/internal/data/stream"
)

// A command on a stream can answer by rows that it only reads, as XACK does with 0. Its keeper must get those too; see shown.go.

// showReads comes before such a command. It shows each entry or group's row that the command looks up, and for a trim all rows.
func (s *sequencer) showReads(st *step, head *record.Head, rows *stream.Rows) {
	key := st.op.Key
	lacked := s.unshown(st.holding, head)
	if lacked == nil || !head.Exists {
		return
	}
	if trims(&st.op) && !s.showAll(key, head, lacked) {
		s.veto = record.Unmerged
	}
	value := rows.Value
	rows.Value = func(name string) ([]byte, bool) {
		if _, isEntry := stream.EntryOf(name); isEntry || stream.IsGroups(name) {
			s.showRow(record.AppendRowKey(nil, record.TypeStream, key, name), lacked)
		}
		if s.showing.bytes > MaxToldBytes+maxMovedBytes { // more than a reply's entries and their deliveries
			s.veto = record.Unmerged
		}
		return value(name)
	}
}

// showCarried takes a row that the host has had to ask for.
func (s *sequencer) showCarried(row *step) {
	if row.carries && !row.carried.Within(s.Latest(row.op.Key).Past()) {
		s.showing.carried = append(s.showing.carried, record.Entry{Key: bytes.Clone(row.op.Key), State: row.carried})
	}
}

// trims reports whether an op is an XTRIM, which goes by all the entries.
func trims(op *record.Op) bool {
	if op.Kind != record.OnStream {
		return false
	}
	_, trims := stream.WithoutTrim(op.Value)
	return trims
}
