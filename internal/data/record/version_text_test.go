package record

import (
	"fmt"
	"math"
	"testing"

	"atoll/internal/data/frontier"
)

// Apps keep versions, and compare them as text with those of other releases.
func TestAVersionsTextIsAsReleased(t *testing.T) {
	for _, n := range []int64{1, 0xabcdef, -1, math.MinInt64, math.MaxInt64} {
		s := Sibling{base: base{stamp: max(n, 0), dot: frontier.Dot{Origin: frontier.Origin(^n), Seq: uint64(n)}}}
		prefix := fmt.Sprintf("%016x-%016x-%016x", max(n, 0), uint64(^n), uint64(n))
		if got, want := s.version(), prefix+"-0000000000000000"; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		s.base.branch = max(n, 1)
		if got, want := s.version(), fmt.Sprintf("%s.%016x-0000000000000000", prefix, s.base.branch); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAVersionsTextIsMadeAtOnce(t *testing.T) {
	s := Sibling{base: base{stamp: 1 << 40, branch: 1 << 40, dot: frontier.Dot{Origin: 1 << 40, Seq: 1 << 20}}}
	if n := testing.AllocsPerRun(100, func() { _ = s.version() }); n > 1 {
		t.Errorf("it takes %v allocations", n)
	}
}

func BenchmarkVersionText(b *testing.B) {
	s := Sibling{base: base{stamp: 1 << 40, dot: frontier.Dot{Origin: 1 << 60, Seq: 1 << 20}}}
	for b.Loop() {
		s.version()
	}
}
