package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

func TestRunsJoinALineInAnyOrderWithoutCopyingIt(t *testing.T) {
	var b book
	var want frontier.Frontier
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		first := 1 + random.Uint64N(10000)
		last := first + random.Uint64N(6)
		b.add(record.Run{First: first, Last: last})
		if want = want.Add(frontier.Range{Origin: numberOrigin, First: first, Last: last}); !slices.Equal(b.lines[0].numbers, want) {
			t.Fatalf("after %d to %d: %v, want %v", first, last, b.lines[0].numbers, want)
		}
	}
	if n := testing.AllocsPerRun(10, func() { b.add(record.Run{First: want[0].Last, Last: want[1].First}) }); n > 0 {
		t.Errorf("a late run takes %v allocations", n)
	}
}
