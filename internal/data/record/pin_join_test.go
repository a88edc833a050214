package record

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"atoll/internal/data/wire"
)

func randomPins(r *rand.Rand, count, nodes int) (ps pins) {
	for range count {
		claim := Claim{Author: Author(r.IntN(2)), Node: Writer(r.IntN(nodes)), Floor: 1 + r.Int64N(4)}
		ps = append(ps, pin{Claim: claim, kind: pinKind(r.IntN(2)), values: r.Int64N(9), counted: r.Int64N(9), timer: timer{deadline: r.Int64N(3)}})
	}
	slices.SortFunc(ps, comparePins)
	return ps
}

// joinBySearch is pins.join, as it is simplest to say.
func joinBySearch(ps, other pins) (joined pins) {
	for _, p := range sortedTogether(ps, other, comparePins) {
		if i := slices.IndexFunc(joined, func(q pin) bool { return q.Author == p.Author && q.Node == p.Node && q.kind == p.kind }); i >= 0 {
			q := joined[i]
			if q.Floor == p.Floor && q.timer.outlasts(p.timer) {
				p.timer = q.timer
			}
			p.values, p.counted = max(p.values, q.values), max(p.counted, q.counted)
			joined = slices.Delete(joined, i, i+1)
		}
		joined = append(joined, p)
	}
	return joined
}

func TestPinsJoinAsASearchWouldHaveThem(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		nodes := 1 + r.IntN(40)
		a, b := randomPins(r, r.IntN(40), nodes), randomPins(r, 1+r.IntN(40), nodes)
		before := slices.Concat(a, b)
		if got, want := a.join(b), joinBySearch(a, b); !slices.Equal(got, want) || !slices.Equal(before, slices.Concat(a, b)) {
			t.Fatalf("%v and %v give %v, want %v", a, b, got, want)
		}
	}
}

// BenchmarkPins is for a key that many nodes write, and have each had an uncertain write of.
func BenchmarkPins(b *testing.B) {
	for _, count := range []int{2, 400} {
		ps := pins(nil).join(randomPins(rand.New(rand.NewPCG(1, 1)), count, 1<<30))
		b.Run(fmt.Sprint("join/", count), func(b *testing.B) {
			for b.Loop() {
				ps.join(ps)
			}
		})
		b.Run(fmt.Sprint("read/", count), func(b *testing.B) {
			var c Coder
			for encoded := c.appendPins(nil, ps, 0); b.Loop(); {
				c.readPins(wire.NewReader(encoded), 0)
			}
		})
	}
}
