package store

import "atoll/internal/data/record"

// Hasten gives a record.HastenOp for each deadline from one setting of the clock. It does one short turn, from a row on,
// and gives the next row, or 0 at the end. The ops fit in one request.
func (s *Store) Hasten(row int, setting uint16, by int64) (ops []record.Op, next int) {
	defer s.mu.read().RUnlock()
	var coder record.Coder
	t, size := &s.states, 0
	for end := min(t.rows.len, row+record.MaxOps); row < end && size < record.MaxRequestBytes/16; row++ {
		if t.unused.has(row) {
			continue
		}
		key, rest := t.key(t.cell(t.rows.at(row).at))
		if state, _ := t.decode(&coder, rest); state.TimedBy(setting) {
			op := record.HastenOp(key.append(nil), state.Deadline(), by)
			ops, size = append(ops, op), size+op.Size()
		}
	}
	if row >= t.rows.len {
		return ops, 0
	}
	return ops, row
}
