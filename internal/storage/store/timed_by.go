package store

import "atoll/internal/data/record"

// Hasten gives a record.HastenOp for each deadline from a setting of the clock that has a lead. It does one short turn, from a row on,
// and gives the next row, or 0 at the end. The ops fit in one request.
func (s *Store) Hasten(row int, leads map[uint16]int64) (ops []record.Op, next int) {
	return s.opsFrom(row, record.MaxOps, func(state record.State, key func() []byte) (record.Op, bool) {
		if lead := leads[state.TimedBy()]; lead > 0 {
			return record.HastenOp(key(), state.Deadline(), lead), true
		}
		return record.Op{}, false
	})
}

// Reorder is Hasten for the values that a wrong clock has made lose.
func (s *Store) Reorder(row int, m *record.Misdating, now int64) (ops []record.Op, next int) {
	const most = 64 // each may read its key's history
	return s.opsFrom(row, most, func(state record.State, key func() []byte) (record.Op, bool) { return m.Reorder(state, key, now) })
}

func (s *Store) opsFrom(row, most int, opFor func(_ record.State, key func() []byte) (record.Op, bool)) (ops []record.Op, next int) {
	defer s.mu.read().RUnlock()
	var coder record.Coder
	t, size := &s.states, 0
	for end := min(t.rows.len, row+record.MaxOps); row < end && size < record.MaxRequestBytes/16 && len(ops) < most; row++ {
		if t.unused.has(row) {
			continue
		}
		key, rest := t.key(t.cell(t.rows.at(row).at))
		state, _ := t.decode(&coder, rest)
		if op, ok := opFor(state, func() []byte { return key.append(nil) }); ok {
			ops, size = append(ops, op), size+op.Size()
		}
	}
	if row >= t.rows.len {
		return ops, 0
	}
	return ops, row
}
