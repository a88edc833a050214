package secret

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"math"
	"slices"
	"time"

	"atoll/internal/data/wire"
)

// Apps may show their tokens to anyone, so nothing in one may follow from a secret that a person chose. A mesh that is
// founded with such a secret therefore draws a name for its tokens, and its nodes pass that on.

// A Name is what a mesh's tokens are marked and sealed with.
type Name struct {
	Founded int64 // by the founder's wall clock
	Mesh    Mesh
	// Recovered says that its mesh had lost the earlier names, so a token with any name may be its own.
	Recovered bool
}

// Names are those of all the foundings that have met, the oldest first. New sessions get that one. They are immutable.
type Names []Name

// Drawn is what a founder starts with. It is empty for a secret that carries its name.
func Drawn(secret []byte, now time.Time) Names {
	if later.Match(secret) {
		return nil
	}
	name := Name{Founded: max(now.UnixMilli(), 1)}
	rand.Read(name.Mesh[:])
	return Names{name}
}

// Implied is the name of a mesh that has drawn none. If its secret was given, it is from before names were drawn.
func Implied(secret []byte) Names {
	if later.Match(secret) {
		return Names{{Founded: math.MaxInt64, Mesh: MeshOf(secret)}}
	}
	return Names{{Mesh: MeshOf(secret)}}
}

// InUse gives the names that a node knows its tokens by. With a given secret, there are none until it has met its mesh.
func (drawn Names) InUse(secret []byte, met bool) Names {
	if later.Match(secret) || met && len(drawn) == 0 {
		return drawn.Join(Implied(secret))
	}
	return drawn
}

// Knows reports whether a token with that name may be of this mesh.
func (n Names) Knows(inToken uint32) bool {
	return slices.ContainsFunc(n, func(name Name) bool { return name.Recovered || name.Mesh.Token() == inToken })
}

// Join has the names of both.
func (n Names) Join(other Names) Names {
	both := slices.Concat(n, other)
	slices.SortFunc(both, func(a, b Name) int {
		return cmp.Or(cmp.Compare(a.Founded, b.Founded), bytes.Compare(a.Mesh[:], b.Mesh[:]))
	})
	return slices.Compact(both)
}

// Append encodes n, for a link or the disk.
func (n Names) Append(b []byte) []byte {
	return wire.AppendList(b, n, func(name Name, b []byte) []byte {
		return wire.AppendBytes(wire.AppendBool(wire.AppendInt(b, name.Founded), name.Recovered), name.Mesh[:])
	})
}

// ReadNames is the reverse of Append.
func ReadNames(r *wire.Reader) Names {
	return wire.ReadList(r, func(r *wire.Reader) Name {
		name := Name{Founded: r.Int(), Recovered: r.Bool()}
		if copy(name.Mesh[:], r.Bytes()) != len(name.Mesh) {
			r.Fail()
		}
		return name
	})
}
