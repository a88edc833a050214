package record

import (
	"bytes"
	"slices"

	"atoll/internal/data/wire"
)

// Spared says which of the values that a request replaces stay as conflicts. Its app may have given up on it, and saved them since.
type Spared struct {
	Since    int64 // those stamped from then on; 0 for none
	OwnNodes bool  // even if they came through the request's own node
}

func (s Spared) append(b []byte) []byte {
	return wire.AppendBool(wire.AppendInt(b, s.Since), s.OwnNodes)
}

func readSpared(r *wire.Reader) Spared { return Spared{r.Int(), r.Bool()} }

// Covers reports whether that holds for a key's value. first is the request's first entry, with the latest stamp that its host's clock can have given.
func (s Spared) Covers(state State, first Write) bool {
	last, exists := state.winner(), state.winner().exists()
	if state.showsHead() {
		last, exists = new(slices.MaxFunc(state.heads(), func(a, b Sibling) int { return a.rank().compare(b.rank()) })), true
	}
	ofRequest := last.Dot.Origin == first.Dot.Origin && last.Dot.Seq >= first.Dot.Seq
	return exists && !ofRequest && s.Since <= last.Stamp && last.Stamp <= first.Stamp && (s.OwnNodes || last.Writer != first.Writer)
}

// Displaced gives the value of s as a loser, if next has another base with another value. It shares no memory with s.
func (s State) Displaced(next State) []Sibling { return s.displaced(next, outranked) }

func (s State) displaced(next State, why cause) []Sibling {
	was, is := s.winner(), next.winner()
	old, existed := was.value(nil)
	if value, exists := is.value(nil); !existed || was.base.id() == is.base.id() || exists && bytes.Equal(old, value) {
		return nil
	}
	// The whole group, under its latest write, so that it ages as one.
	return []Sibling{was.Clone().losing(is.base.rank(), why)}
}
