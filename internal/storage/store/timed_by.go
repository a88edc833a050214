package store

import "atoll/internal/data/record"

// Hasten gives a record.HastenOp for each deadline from a setting of the clock that has a lead. It does one short turn, from a row on,
// and gives the next row, or 0 at the end. The ops fit in one request.
func (s *Store) Hasten(row int, leads map[uint16]int64) (ops []record.Op, next int) {
	defer s.mu.read().RUnlock()
	var coder record.Coder
	t, size := &s.states, 0
	for end := min(t.rows.len, row+record.MaxOps); row < end && size < record.MaxRequestBytes/16; row++ {
		if t.unused.has(row) {
			continue
		}
		key, rest := t.key(t.cell(t.rows.at(row).at))
		if state, _ := t.decode(&coder, rest); leads[state.TimedBy()] > 0 {
			op := record.HastenOp(key.append(nil), state.Deadline(), leads[state.TimedBy()])
			ops, size = append(ops, op), size+op.Size()
		}
	}
	if row >= t.rows.len {
		return ops, 0
	}
	return ops, row
}
