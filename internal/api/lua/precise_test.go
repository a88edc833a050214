package lua

import (
	"hash/fnv"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

var (
	specials = []float64{0, math.Copysign(0, -1), 1, -1, 2, -2, 3, -3, 0.5, -0.5, 1e-310, 1e300, -1e300, 1e22, math.MaxFloat64, math.Inf(1), math.Inf(-1), math.NaN()}
	ofOne    = []struct{ own, rough func(float64) float64 }{{exp, math.Exp}, {expm1, math.Expm1}, {sin, math.Sin}, {cos, math.Cos}, {tan, math.Tan},
		{asin, math.Asin}, {acos, math.Acos}, {atan, math.Atan}, {sinh, math.Sinh}, {cosh, math.Cosh}, {tanh, math.Tanh}, {log, roughLog}}
	ofTwo = []struct{ own, rough func(x, y float64) float64 }{{pow, roughPow}, {atan2, math.Atan2}}
)

// On amd64, math.Log is wrong for the smallest numbers.
func roughLog(x float64) float64 { return math.Log2(x) * math.Ln2 }

func roughPow(x, y float64) float64 {
	if x == -1 && math.Abs(y) >= 1<<53 { // Go takes such powers for odd
		return 1
	}
	return math.Pow(x, y)
}

func TestSpecialAndHugeNumbersGiveWhatGoGives(t *testing.T) {
	differ := func(got, want float64) bool {
		if math.IsNaN(want) {
			return !math.IsNaN(got)
		}
		return math.Signbit(got) != math.Signbit(want) || got != want && !(math.Abs(got/want-1) < 1e-12)
	}
	for _, x := range specials {
		for i, f := range ofOne {
			if got, want := f.own(x), f.rough(x); differ(got, want) {
				t.Errorf("function %d of %v is %v, want %v", i, x, got, want)
			}
		}
		for _, y := range specials {
			for i, f := range ofTwo {
				if got, want := f.own(x, y), f.rough(x, y); differ(got, want) {
					t.Errorf("function %d of %v and %v is %v, want %v", i, x, y, got, want)
				}
			}
		}
	}
}

// The digest was taken on amd64, and again on an emulated arm64.
func TestEveryProcessorGivesTheSameBits(t *testing.T) {
	r, digest := rand.New(rand.NewPCG(1, 0)), fnv.New64a()
	add := func(x float64) { digest.Write([]byte(strconv.FormatFloat(x, 'b', -1, 64))) }
	draw := func() float64 { return math.Ldexp(float64(r.Int64N(1<<53)-1<<52), r.IntN(1+r.IntN(2)*110)-52) }
	for range 20_000 {
		x, y := draw(), draw()
		for _, f := range ofOne {
			add(f.own(x))
		}
		for _, f := range ofTwo {
			add(f.own(x, y))
		}
	}
	if got := digest.Sum64(); got != 0x9333ca9186543bcf {
		t.Errorf("the digest is %#x", got)
	}
}
