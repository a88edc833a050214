// Package epoch holds the plain data that describes one host's term: its name,
// and what it took over from the epochs before it.
package epoch

import (
	"cmp"
	"fmt"

	"atoll/internal/data/wire"
)

// An Epoch is one term of one host process, with one fixed standby. The zero
// Epoch means none. Its number says nothing about whose data is newer.
type Epoch struct {
	Number uint64
	Host   string
	Boot   uint64 // the host's boot nonce
}

// None reports whether e is the zero Epoch.
func (e Epoch) None() bool { return e.Number == 0 }

// Compare orders epochs by number, then host, then boot.
func (e Epoch) Compare(other Epoch) int {
	return cmp.Or(cmp.Compare(e.Number, other.Number), cmp.Compare(e.Host, other.Host), cmp.Compare(e.Boot, other.Boot))
}

// After reports whether e is higher than other.
func (e Epoch) After(other Epoch) bool { return e.Compare(other) > 0 }

// A Tag stands for an epoch in frequent messages. Boot nonces are random, so
// tags differ between hosts, and they differ between one host's epochs.
type Tag uint64

// Tag is the short name of e.
func (e Epoch) Tag() Tag { return Tag(e.Boot + e.Number) }

// Message starts a message of the given kind that belongs to this epoch.
func (t Tag) Message(kind byte) []byte { return wire.AppendFixed([]byte{kind}, uint64(t)) }

// ReadTag reads the tag of a message, after its kind.
func ReadTag(r *wire.Reader) Tag { return Tag(r.Fixed()) }

func (e Epoch) String() string { return fmt.Sprintf("%d/%s/%08x", e.Number, e.Host, uint32(e.Boot)) }

// Append appends the encoding of e.
func (e Epoch) Append(b []byte) []byte {
	b = wire.AppendUint(b, e.Number)
	if e.None() {
		return b
	}
	return wire.AppendFixed(wire.AppendBytes(b, e.Host), e.Boot)
}

// Read reads what Epoch.Append wrote.
func Read(r *wire.Reader) Epoch {
	number := r.Uint()
	if number == 0 {
		return Epoch{}
	}
	return Epoch{number, r.Text(), r.Fixed()}
}
