package order

import "atoll/internal/data/record"

// lacksRoom reports whether steps must be refused, since one would make a full store larger.
// It passes over those under an ID, which may have run already: their guard asks for itself.
func (s *sequencer) lacksRoom(steps []step) bool {
	for i := 0; s.NoRoom != "" && i < len(steps); i++ {
		if st := &steps[i]; st.op.Kind == record.Guard {
			i += int(min(uint64(st.op.Delta), uint64(len(steps))))
		} else if s.grows(st) {
			return true
		}
	}
	return false
}

func (s *sequencer) grows(st *step) bool {
	op := st.op
	switch op.Kind {
	case record.Set, record.Incr:
	case record.Supply:
		return op.Cond != record.IfPresent && s.state(st).Ledger() == nil
	case record.Copy, record.Gather:
		return true
	case record.SetScore, record.AddScore:
		_, exists := s.state(st).Value(nil)
		return !exists && op.Cond != record.IfPresent
	case record.Append, record.SetRange, record.AddFloat:
		op.Value, _ = s.state(st).Edit(&op)
		op.Kind = record.Set
	case record.Fill:
		op.Kind, op.Cond = record.Set, record.IfAbsent
	default:
		return op.Kind == record.Restore || op.Kind == record.Adopt && op.Rescued() == nil
	}
	op.WantOld = true
	_, _, result := s.state(st).Apply(op, s.write(st.writer))
	return result.Status == record.Applied && (!result.Existed || len(op.Value) > len(result.Old))
}
