package guard

import (
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/stream"
)

// Undoes reports whether op, if it came last, could undo a write that another connection has sent since some time, and leave no conflict.
// Only a value that is replaced leaves one, so a removal that is reversed does not, and nor does an edit of a new value.
func (r *Rivals) Undoes(w Writer, op *record.Op, since time.Duration) bool {
	if r.latest <= since || !op.Kind.ChangesValue() || op.Kind.Adds() || op.Kind.MovesStock() || op.Cond == record.IfVersion {
		return false
	}
	writes, _ := r.find(w.keyOf(op))
	later := func(kind int) bool { return writes[kind].conn != w.Conn && writes[kind].at > since }
	if op.Kind.ForStream() && later(tried) {
		if _, trims := stream.WithoutTrim(op.Value); trims {
			return true
		}
	}
	switch kind := op.Kind; {
	case kind == record.OnStream: // it adds no entry
		return false
	case kind == record.Del:
		return later(rewritten)
	case kind == record.Set, kind == record.SetScore, kind == record.Copy, kind == record.Gather:
		return later(rewritten) || later(deleted)
	case kind == record.Declare, kind == record.SetRange, kind == record.Remove && op.WantOld: // a pop may take any member
		return later(rewritten) || later(deleted) || later(set) || later(tried) || later(counted) || later(timed)
	}
	return later(rewritten) || later(deleted) || later(set)
}
