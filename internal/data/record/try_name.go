package record

import "atoll/internal/data/wire"

// A TryName tells one try of a blocked pop from all others that may have taken members.
type TryName struct {
	ID   uint64 // random
	Call uint64 // counts the pops with that ID, from 1
}

// None reports whether n is the zero TryName.
func (n TryName) None() bool { return n == TryName{} }

// Append appends the encoding of n.
func (n TryName) Append(b []byte) []byte { return wire.AppendUint(wire.AppendFixed(b, n.ID), n.Call) }

// ReadTryName reads what TryName.Append wrote.
func ReadTryName(r *wire.Reader) TryName { return TryName{r.Fixed(), r.Uint()} }
