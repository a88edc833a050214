package fresh

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAListFindsJustItsHashesHoweverTheyAreSpread(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 96, 97, 5000} {
		for _, bounds := range [][2]uint32{{0, math.MaxUint32}, {0, 1 << 20}, {math.MaxUint32 - 1<<20, 1 << 20}} {
			var l KeyList
			for range count {
				l.Hashes = append(l.Hashes, bounds[0]+random.Uint32N(bounds[1]))
			}
			slices.Sort(l.Hashes)
			for _, hash := range append([]uint32{math.MaxUint32}, l.Hashes...) {
				for _, sought := range []uint32{hash, hash + 1} {
					if _, want := slices.BinarySearch(l.Hashes, sought); l.has(sought) != want {
						t.Fatalf("among %d in %v, %d is listed: %v", count, bounds, sought, !want)
					}
				}
			}
		}
	}
}
