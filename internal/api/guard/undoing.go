package guard

import (
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/stream"
)

// A write that cannot be put before its rivals comes last. These say what that would do to those that were sent since some time.

// Undoes reports whether op would leave no trace of one: only a value that is replaced stays as a conflict.
// A script is no ground, since most only read or count. Nor is a removal for its value: the next will take what op writes.
func (r *Rivals) Undoes(w Writer, op *record.Op, since time.Duration) bool {
	if r.latest <= since || !replaces(op) {
		return false
	}
	writes, _ := r.find(w.keyOf(op))
	later := func(kinds ...int) bool { return writes.has(w, since, kinds...) }
	if op.Kind.ForStream() && later(added) {
		if _, trims := stream.WithoutTrim(op.Value); trims {
			return true
		}
	}
	switch op.Kind {
	case record.OnStream, record.Del:
		return false
	case record.Set, record.SetScore, record.Copy, record.Gather:
		return later(deleted)
	case record.Open, record.AddEntry, record.Push:
		return later(deleted, set, rewritten)
	}
	return later(deleted, set)
}

// MayReplace reports whether op may replace what one has written, though Last takes the two for harmless.
func (r *Rivals) MayReplace(w Writer, op *record.Op, since time.Duration) bool {
	if r.latest <= since || !replaces(op) || op.Kind == record.Gather { // a STORE is made from the present members
		return false
	}
	writes, _ := r.find(w.keyOf(op))
	if op.Kind == record.SetRange {
		return writes.has(w, since, rewritten, edited, counted, tried)
	}
	return writes.has(w, since, rewritten, edited)
}

func replaces(op *record.Op) bool {
	return op.Kind.ChangesValue() && !op.Kind.Adds() && !op.Kind.MovesStock() && op.Cond != record.IfVersion
}
