package record

import (
	"bytes"
	"fmt"
	"math"

	"atoll/internal/data/wire"
)

// A counter can have a fraction. Each host rounds as Redis does, and tallies the exact decimal
// difference that it made. So islands' sums add up to the same digits in any order.

// fractionsInOne has floatDecimals zeros.
const fractionsInOne = 1e17

// cutFraction splits a decimal number into the text of an integer, and the rest. That is 0 if it cannot.
func cutFraction(text []byte) (whole []byte, rest wide) {
	whole, digits, _ := bytes.Cut(text, []byte("."))
	if len(digits) == 0 || len(digits) > floatDecimals {
		return text, wide{}
	}
	unit := int64(fractionsInOne)
	for _, digit := range digits {
		if digit < '0' || digit > '9' {
			return text, wide{}
		}
		unit /= 10
		rest.fraction += unit * int64(digit-'0')
	}
	if bytes.HasPrefix(whole, []byte("-")) {
		rest = wide{}.minus(rest)
	}
	if string(whole) == "-0" {
		whole = whole[1:]
	}
	return whole, rest
}

func parseDecimal(text []byte) (wide, bool) {
	whole, rest := cutFraction(text)
	if n, ok := ParseInt(whole); ok {
		return wide{low: n}.plus(rest), true
	}
	return wide{}, false
}

// number is the value of a base that can be counted on, and else 0.
func (a *base) number() (wide, bool) {
	if n, ok := ParseInt(a.value); ok || len(a.value) == 0 || len(a.value) > outlineBytes {
		return wide{low: n}, ok
	}
	return parseDecimal(a.value)
}

func (a wide) decimalText() (b []byte) {
	if a.wraps < 0 || a.wraps == 0 && a.low < 0 {
		a, b = wide{}.minus(a), append(b, '-')
	}
	digits := bytes.TrimRight(fmt.Appendf(nil, ".%0*d", floatDecimals, a.fraction), "0")
	return append(a.appendInteger(b), digits...)
}

// fractionFollows stands in the place of a number's wraps, which never come near it.
const fractionFollows = math.MinInt64

// appendRest appends all of a but its low part.
func (a wide) appendRest(b []byte) []byte {
	if a.fraction != 0 {
		b = wire.AppendInt(wire.AppendInt(b, fractionFollows), a.fraction)
	}
	return wire.AppendInt(b, a.wraps)
}

func readWide(low int64, r *wire.Reader) wide {
	a := wide{low: low, wraps: r.Int()}
	if a.wraps == fractionFollows {
		if a.fraction, a.wraps = r.Int(), r.Int(); a.fraction <= 0 || a.fraction >= fractionsInOne {
			r.Fail()
		}
	}
	return a
}

func (d Digest) withWide(a wide) Digest {
	if a.fraction != 0 { // so that digests from before there were fractions stand
		d = d.With(uint64(a.fraction))
	}
	return d.With(uint64(a.low)).With(uint64(a.wraps))
}

// CountTo makes op the increment that gives s this value. It reports false if a counter cannot have that value, or the old one.
func (s State) CountTo(op *Op, value []byte) bool {
	sum, ok := parseDecimal(value)
	if winner := s.winner(); winner.exists() {
		sum, ok = sum.minus(winner.total()), ok && !winner.base.isText()
	}
	if ok = ok && sum.wraps == 0; ok {
		op.Kind, op.Cond, op.Delta, op.fraction = Incr, Derived, sum.low, sum.fraction
	}
	return ok
}

// amount is what an Incr adds.
func (op *Op) amount() wide { return wide{low: op.Delta, fraction: op.fraction} }
