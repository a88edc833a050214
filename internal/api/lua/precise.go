package lua

import (
	"math"
	"math/big"
	"sync"

	"atoll/internal/data/trig"
)

// Redis's scripts use the C library, whose functions nearly always give the nearest float64. Go's can be a few
// digits off, which math.floor turns into another whole number. So these work with twice the precision.
// They use only steps that give the same bits on every processor, which most of package math does not.

// A wide is the sum of two numbers, the second too small to change the first.
type wide struct{ hi, lo float64 }

var (
	one    = wide{1, 0}
	ln2    = wide{math.Ln2, 2.319046813846299558e-17}
	halfPi = [3]float64{math.Pi / 2, 6.123233995736766036e-17, -1.497384904859169833e-33}
)

func sumOf(a, b float64) wide {
	sum := a + b
	ofB := sum - a
	return wide{sum, (a - (sum - ofB)) + (b - ofB)}
}

func productOf(a, b float64) wide {
	product := float64(a * b) // the conversion keeps it from being fused with a sum
	return wide{product, math.FMA(a, b, -product)}
}

func (a wide) plus(b wide) wide {
	hi, lo := sumOf(a.hi, b.hi), sumOf(a.lo, b.lo)
	hi = sumOf(hi.hi, hi.lo+lo.hi)
	return sumOf(hi.hi, hi.lo+lo.lo)
}

func (a wide) negated() wide { return wide{-a.hi, -a.lo} }

func (a wide) minus(b wide) wide { return a.plus(b.negated()) }

func (a wide) times(b wide) wide {
	p := productOf(a.hi, b.hi)
	return sumOf(p.hi, math.FMA(a.hi, b.lo, math.FMA(a.lo, b.hi, p.lo)))
}

func (a wide) over(b float64) wide {
	hi := a.hi / b
	return sumOf(hi, (math.FMA(-hi, b, a.hi)+a.lo)/b)
}

func (a wide) root() wide {
	if hi := math.Sqrt(a.hi); hi != 0 {
		return sumOf(hi, (math.FMA(-hi, hi, a.hi)+a.lo)/(2*hi))
	}
	return wide{}
}

// series sums from a term of a Taylor series on. Each next has stride more factors in its factorial, and is multiplied by x.
func series(term, x wide, n, stride float64) wide {
	sum := term
	for math.Abs(term.hi) > 1e-25*math.Abs(sum.hi) {
		divisor := 1.0
		for end := n + stride; n < end; n++ {
			divisor *= n + 1
		}
		term = term.times(x).over(divisor)
		sum = sum.plus(term)
	}
	return sum
}

// expParts gives e^a as (1 + rest) * 2^power.
func expParts(a wide) (rest wide, power int) {
	k := math.Round(a.hi / math.Ln2)
	a = a.minus(ln2.times(wide{k, 0}))
	return series(a, a, 1, 1), int(k)
}

func wideExp(a wide) float64 {
	switch {
	case a.hi < -800:
		return 0
	case !(a.hi < 800):
		return a.hi + math.Inf(1)
	}
	rest, power := expParts(a)
	return math.Ldexp(one.plus(rest).hi, power)
}

// wideLog corrects a rough result by one step of Newton's method.
func wideLog(x float64) wide {
	part, power := math.Frexp(x)
	if part < math.Sqrt2/2 {
		part, power = 2*part, power-1
	}
	ratio, guess := (part-1)/(part+1), 0.0
	for n := 23.0; n > 0; n -= 2 {
		guess = math.FMA(guess, ratio*ratio, 2/n)
	}
	guess = float64(guess * ratio)
	rest := series(wide{guess, 0}, wide{guess, 0}, 1, 1)
	return sumOf(guess, wide{part - 1, 0}.minus(rest).hi/part).plus(ln2.times(wide{float64(power), 0}))
}

// ordinary is false for the numbers that a function treats as special cases.
func ordinary(x float64) bool { return x != 0 && math.Abs(x) <= math.MaxFloat64 }

func exp(x float64) float64 { return wideExp(wide{x, 0}) }

func expm1(x float64) float64 {
	if !(math.Abs(x) < 100) || x == 0 {
		return math.Copysign(exp(x)-1, x)
	}
	rest, power := expParts(wide{x, 0})
	scale := wide{math.Ldexp(1, power), 0}
	return rest.times(scale).plus(scale.minus(one)).hi
}

func specialLog(x float64) float64 {
	switch {
	case x == 0:
		return math.Inf(-1)
	case x < 0:
		return math.NaN()
	}
	return x
}

func log(x float64) float64 {
	if x < 0 || !ordinary(x) {
		return specialLog(x)
	}
	return wideLog(x).hi
}

// log10 rounds at the same steps as the C library's, which is not always to the nearest.
func log10(x float64) float64 {
	if x < 0 || !ordinary(x) {
		return specialLog(x)
	}
	part, power := math.Frexp(x)
	if power > 0 {
		part, power = 2*part, power-1
	}
	const log2Hi, log2Lo = 3.01029995663611771306e-01, 3.69423907715893078616e-13
	k := float64(power)
	return float64(k*log2Lo) + float64(log(part)*(1/math.Ln10)) + float64(k*log2Hi)
}

func pow(x, y float64) float64 {
	size, sign := math.Abs(x), 1.0
	if math.Abs(y) < 1<<53 && math.Abs(math.Mod(y, 2)) == 1 {
		sign = x
	}
	switch {
	case y == 0 || x == 1 || x == -1 && math.IsInf(y, 0):
		return 1
	case y == 2:
		return x * x
	case math.IsNaN(x) || math.IsNaN(y) || x < 0 && ordinary(x) && y != math.Floor(y):
		return math.NaN()
	case size == 1:
		return math.Copysign(1, sign)
	case ordinary(x) && math.Abs(y) <= 1e30:
		return math.Copysign(wideExp(wideLog(size).times(wide{y, 0})), sign)
	case size > 1 == (y > 0):
		return math.Copysign(math.Inf(1), sign)
	}
	return math.Copysign(0, sign)
}

const (
	// Past largeAngle, halfPi has too few digits. turnBits are enough for any float64, and take largeAngleSteps.
	largeAngle      = 1e15
	turnBits        = 1280
	largeAngleSteps = 100
)

// longHalfPi is by the method of Gauss and Legendre, which doubles the digits in each round.
var longHalfPi = sync.OnceValue(func() *big.Float {
	long := func(x float64) *big.Float { return big.NewFloat(x).SetPrec(turnBits) }
	a, b, t := long(1), long(0).Sqrt(long(0.5)), long(0.5)
	for round := range 10 {
		mean := long(0).Quo(long(0).Add(a, b), long(2))
		step := long(0).Sub(a, mean)
		t.Sub(t, step.SetMantExp(step.Mul(step, step), round+1))
		a, b = mean, long(0).Sqrt(b.Mul(a, b))
	}
	return a.Quo(a.Mul(a, b), t)
})

// reduce gives what is left of an angle after the nearest whole number of quarter turns, and the last two bits of that number.
func reduce(x float64) (left wide, quarters int64) {
	if math.Abs(x) <= largeAngle {
		whole, left := math.Round(x/halfPi[0]), wide{x, 0}
		for _, part := range halfPi {
			left = left.minus(productOf(whole, part))
		}
		return left, int64(whole) & 3
	}
	turned := new(big.Float).SetPrec(turnBits).Quo(big.NewFloat(x), longHalfPi())
	whole, _ := new(big.Float).Add(turned, big.NewFloat(math.Copysign(0.5, x))).Int(nil)
	turned.Mul(turned.Sub(turned, new(big.Float).SetInt(whole)), longHalfPi())
	left.hi, _ = turned.Float64()
	left.lo, _ = turned.Sub(turned, big.NewFloat(left.hi)).Float64()
	return left, whole.And(whole, big.NewInt(3)).Int64()
}

func sinCos(x float64) (sin, cos wide) {
	a, quarters := reduce(x)
	square := a.times(a).negated()
	sin, cos = series(a, square, 1, 2), series(one, square, 0, 2)
	for range quarters {
		sin, cos = cos, sin.negated()
	}
	return sin, cos
}

// ofAngle makes a function of an angle. If it is odd, it keeps the sign of a zero.
func ofAngle(odd bool, exact func(sin, cos wide) float64) func(float64) float64 {
	return func(x float64) float64 {
		switch {
		case math.IsInf(x, 0) || math.IsNaN(x):
			return math.NaN()
		case x == 0 && odd:
			return x
		}
		return exact(sinCos(x))
	}
}

var (
	sin = ofAngle(true, func(sin, _ wide) float64 { return sin.hi })
	cos = ofAngle(false, func(_, cos wide) float64 { return cos.hi })
	tan = ofAngle(true, func(sin, cos wide) float64 { return sin.over(cos.hi).times(wide{1, -cos.lo / cos.hi}).hi })
)

// angleOf turns the point back by a rough result, and adds the little that is left.
func angleOf(y, x wide) float64 {
	guess, length := trig.Atan2(y.hi, x.hi), trig.Hypot(y.hi, x.hi)
	if math.IsNaN(guess) {
		return math.NaN()
	}
	if math.Abs(guess) < 1e-200 || !ordinary(length) {
		return guess
	}
	sin, cos := sinCos(guess)
	return guess + y.times(cos).minus(x.times(sin)).hi/length
}

func atan2(y, x float64) float64 {
	_, power := math.Frexp(max(math.Abs(y), math.Abs(x))) // so that the squares are in range
	return angleOf(wide{math.Ldexp(y, -power), 0}, wide{math.Ldexp(x, -power), 0})
}

func atan(x float64) float64 { return atan2(x, 1) }
func asin(x float64) float64 { return angleOf(wide{x, 0}, otherSide(x)) }
func acos(x float64) float64 { return angleOf(otherSide(x), wide{x, 0}) }

// otherSide is that of a right triangle whose longest is 1.
func otherSide(x float64) wide { return sumOf(1, -x).times(sumOf(1, x)).root() }

// The hyperbolic functions round at the same steps as the C library's. Past farOut, e^-x counts for nothing.
const farOut = 22

func halfExp(x float64) float64 {
	if whole := exp(x); ordinary(whole) {
		return whole / 2
	}
	return exp(x/2) / 2 * exp(x/2)
}

func sinh(x float64) float64 {
	size := math.Abs(x)
	switch t := expm1(size); {
	case size < 0x1p-28:
		return x
	case size < 1:
		return math.Copysign((2*t-t*t/(t+1))/2, x)
	case size < farOut:
		return math.Copysign((t+t/(t+1))/2, x)
	}
	return math.Copysign(halfExp(size), x)
}

func cosh(x float64) float64 {
	switch x = math.Abs(x); {
	case x < math.Ln2/2:
		t := expm1(x)
		return 1 + t*t/(2*(1+t))
	case x < farOut:
		t := exp(x)
		return float64(t/2) + 0.5/t
	}
	return halfExp(x)
}

func tanh(x float64) float64 {
	size := math.Abs(x)
	if size >= 1 {
		return math.Copysign(1-2/(expm1(2*size)+2), x)
	}
	t := expm1(-2 * size)
	return math.Copysign(-t/(t+2), x)
}
