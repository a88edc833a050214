package record

import "atoll/internal/wire"

// A Name tells one request from all others, on its whole way from the app's node to the log.
type Name struct {
	Sender uint64 // one process, for one period of the mesh clock; never 0
	Number uint64
}

// None reports whether n is the zero Name.
func (n Name) None() bool { return n.Sender == 0 }

// Append appends the encoding of n.
func (n Name) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendFixed(b, n.Sender), n.Number)
}

// ReadName reads what Name.Append wrote.
func ReadName(r *wire.Reader) Name {
	n := Name{r.Fixed(), r.Uint()}
	if n.None() {
		r.Fail()
	}
	return n
}
