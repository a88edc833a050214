package trig

import (
	"math"
	"math/rand/v2"
	"testing"
)

func expectNear(t *testing.T, name string, x, got, want, within float64) {
	t.Helper()
	if math.IsNaN(got) != math.IsNaN(want) || math.Abs(got-want) > within {
		t.Fatalf("%s of %v is %v, want %v", name, x, got, want)
	}
}

func TestResultsAreCloseToThoseOfPackageMath(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for range 100_000 {
		x, y := math.Ldexp(2*r.Float64()-1, -r.IntN(2)*r.IntN(40)), 2*r.Float64()-1
		expectNear(t, "Sin", 7*x, Sin(7*x), math.Sin(7*x), 2e-15*math.Abs(x))
		expectNear(t, "Cos", 7*x, Cos(7*x), math.Cos(7*x), 3e-16)
		expectNear(t, "Asin", x, Sin(Asin(x)), x, 1e-15*math.Abs(x))
		expectNear(t, "Atan2", x, Atan2(x, y), math.Atan2(x, y), 1e-15*math.Abs(math.Atan2(x, y)))
	}
	special := []float64{0, math.Copysign(0, -1), 1, -1, math.Inf(1), math.Inf(-1), math.NaN()}
	for _, x := range special {
		for _, y := range special {
			expectNear(t, "Atan2", y, Atan2(y, x), math.Atan2(y, x), 0)
		}
	}
}
