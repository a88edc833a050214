// Package trig has trigonometry that gives the same bits on every processor, within a few units of the last place.
//
// Package math does not: on some processors Go fuses a product with the next sum, which saves a rounding.
// Here each such step is either a math.FMA, or rounded by a conversion.
package trig

import "math"

// halfPi is the sum of these.
const halfPi, halfPiRest = math.Pi / 2, 6.123233995736766036e-17

// The terms of three Taylor series in the square of their argument, the last first, and without the leading 1.
var (
	sineTerms       = []float64{1.0 / 355687428096000, -1.0 / 1307674368000, 1.0 / 6227020800, -1.0 / 39916800, 1.0 / 362880, -1.0 / 5040, 1.0 / 120, -1.0 / 6}
	cosineTerms     = []float64{1.0 / 20922789888000, -1.0 / 87178291200, 1.0 / 479001600, -1.0 / 3628800, 1.0 / 40320, -1.0 / 720, 1.0 / 24, -1.0 / 2}
	arctangentTerms = []float64{-1.0 / 23, 1.0 / 21, -1.0 / 19, 1.0 / 17, -1.0 / 15, 1.0 / 13, -1.0 / 11, 1.0 / 9, -1.0 / 7, 1.0 / 5, -1.0 / 3}
)

// series is factor times the sum of a series at x.
func series(terms []float64, x, factor float64) float64 {
	square, sum := x*x, 0.0
	for _, term := range terms {
		sum = math.FMA(sum, square, term)
	}
	return math.FMA(sum*square, factor, factor)
}

// Sin is for angles of up to a few turns.
func Sin(x float64) float64 { return sineAfter(0, x) }

// Cos is for angles of up to a few turns.
func Cos(x float64) float64 { return sineAfter(1, x) }

// sineAfter is the sine of x and some quarters of a turn.
func sineAfter(quarters int, x float64) float64 {
	whole := math.Round(x / halfPi)
	x = math.FMA(-whole, halfPiRest, math.FMA(-whole, halfPi, x))
	quarters += int(whole)
	sign := float64(1 - quarters&2)
	if quarters&1 == 0 {
		return series(sineTerms, x, sign*x)
	}
	return series(cosineTerms, x, sign)
}

// Asin is the inverse of Sin.
func Asin(x float64) float64 { return Atan2(x, math.Sqrt(math.FMA(-x, x, 1))) }

// Atan2 is the angle of a point, with the special cases of math.Atan2.
func Atan2(y, x float64) float64 {
	var angle float64
	switch up, across := math.Abs(y), math.Abs(x); {
	case up == 0 && across == 0:
	case up == across:
		angle = math.Pi / 4
	case up > across:
		angle = halfPi - arctangent(across/up)
	default:
		angle = arctangent(up / across)
	}
	if math.Signbit(x) {
		angle = math.Pi - angle
	}
	return math.Copysign(angle, y)
}

// arctangent is for a slope of up to 1. It halves the angle until the series is short.
func arctangent(slope float64) float64 {
	scale := 1.0
	for ; slope > 0.2; scale *= 2 {
		slope /= 1 + math.Sqrt(math.FMA(slope, slope, 1))
	}
	return series(arctangentTerms, slope, scale*slope)
}

// Hypot is the length of a point whose coordinates can be squared.
func Hypot(y, x float64) float64 { return math.Sqrt(math.FMA(y, y, x*x)) }
