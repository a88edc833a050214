package record

import (
	"testing"

	"atoll/internal/data/frontier"
)

// BenchmarkCorrectedStock reads a stock whose two siblings have 2,000 corrections each, and none in common.
func BenchmarkCorrectedStock(b *testing.B) {
	var forked State
	for origin := frontier.Origin(1); origin <= 2; origin++ {
		made := make([]Correction, 2000)
		for i := range made {
			made[i] = Correction{Units: 1, Origin: originNamed(Digest(origin).With(0).With(uint64(i)))}
		}
		side, _, _ := State{}.Corrected(nil, made, &Op{}, Write{Dot: frontier.Dot{Origin: origin, Seq: 1}})
		forked = Join(forked, side)
	}
	for b.Loop() {
		if total, _ := forked.Value(nil); string(total) != "4000" {
			b.Fatalf("the total is %s", total)
		}
	}
}
