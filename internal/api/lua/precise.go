package lua

import "math"

// Redis's scripts use the C library, whose functions nearly always give the nearest float64. Go's can be a few
// digits off, which math.floor turns into another whole number. So these work with twice the precision.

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
	if !(math.Abs(a.hi) < 800) {
		return math.Exp(a.hi)
	}
	rest, power := expParts(a)
	return math.Ldexp(one.plus(rest).hi, power)
}

// wideLog corrects Go's result by one step of Newton's method.
func wideLog(x float64) wide {
	part, power := math.Frexp(x)
	if part < math.Sqrt2/2 {
		part, power = 2*part, power-1
	}
	guess := math.Log(part)
	rest := series(wide{guess, 0}, wide{guess, 0}, 1, 1)
	return sumOf(guess, wide{part - 1, 0}.minus(rest).hi/part).plus(ln2.times(wide{float64(power), 0}))
}

// ordinary is false for the numbers that a function treats as special cases, in which Go agrees with C.
func ordinary(x float64) bool { return x != 0 && math.Abs(x) <= math.MaxFloat64 }

func exp(x float64) float64 { return wideExp(wide{x, 0}) }

func log(x float64) float64 {
	if x < 0 || !ordinary(x) {
		return math.Log(x)
	}
	return wideLog(x).hi
}

// log10 rounds at the same steps as the C library's, which is not always to the nearest.
func log10(x float64) float64 {
	if x < 0 || !ordinary(x) {
		return math.Log(x)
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
	rough := math.Pow(x, y)
	if !ordinary(x) || !ordinary(y) || math.IsNaN(rough) || y == 2 || math.Abs(y) > 1e30 {
		return rough
	}
	return math.Copysign(wideExp(wideLog(math.Abs(x)).times(wide{y, 0})), rough)
}

func sinCos(x float64) (sin, cos wide) {
	quarters, a := math.Round(x/halfPi[0]), wide{x, 0}
	for _, part := range halfPi {
		a = a.minus(productOf(quarters, part))
	}
	square := a.times(a).negated()
	sin, cos = series(a, square, 1, 2), series(one, square, 0, 2)
	for range int64(quarters) & 3 {
		sin, cos = cos, sin.negated()
	}
	return sin, cos
}

// ofAngle leaves to Go an angle so large that halfPi has too few digits for it.
func ofAngle(rough func(float64) float64, exact func(sin, cos wide) float64) func(float64) float64 {
	return func(x float64) float64 {
		if !ordinary(x) || math.Abs(x) > 1e15 {
			return rough(x)
		}
		return exact(sinCos(x))
	}
}

var (
	sin = ofAngle(math.Sin, func(sin, _ wide) float64 { return sin.hi })
	cos = ofAngle(math.Cos, func(_, cos wide) float64 { return cos.hi })
	tan = ofAngle(math.Tan, func(sin, cos wide) float64 { return sin.over(cos.hi).times(wide{1, -cos.lo / cos.hi}).hi })
)

// angleOf turns the point back by Go's result, and adds the little that is left.
func angleOf(y, x wide) float64 {
	guess, length := math.Atan2(y.hi, x.hi), math.Hypot(y.hi, x.hi)
	if !ordinary(guess) || !(length > 1e-200 && length < 1e300) {
		return guess
	}
	sin, cos := sinCos(guess)
	return guess + y.times(cos).minus(x.times(sin)).hi/length
}

func atan2(y, x float64) float64 { return angleOf(wide{y, 0}, wide{x, 0}) }
func atan(x float64) float64     { return atan2(x, 1) }
func asin(x float64) float64     { return angleOf(wide{x, 0}, otherSide(x)) }
func acos(x float64) float64     { return angleOf(otherSide(x), wide{x, 0}) }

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
	switch t := math.Expm1(size); {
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
		t := math.Expm1(x)
		return 1 + t*t/(2*(1+t))
	case x < farOut:
		t := exp(x)
		return t/2 + 0.5/t
	}
	return halfExp(x)
}

func tanh(x float64) float64 {
	size := math.Abs(x)
	if size >= 1 {
		return math.Copysign(1-2/(math.Expm1(2*size)+2), x)
	}
	t := math.Expm1(-2 * size)
	return math.Copysign(-t/(t+2), x)
}
