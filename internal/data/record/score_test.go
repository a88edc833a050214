package record

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestADenormalScoreIsReadExactlyByTheShortWay(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		want := math.Float64frombits(max(r.Uint64()>>(12+r.IntN(52)), 1) | r.Uint64()<<63)
		if got, ok := parseTiny(AppendScore(nil, want)); !ok || got != want {
			t.Fatalf("%g is read as %g, %v", want, got, ok)
		}
	}
	for _, text := range []string{"1e-399", "1_0e-320", "0x1e-320", "infe-320", "1e-3x0"} {
		if _, ok := ParseScore([]byte(text)); ok {
			t.Errorf("%s is taken for a score", text)
		}
	}
}
