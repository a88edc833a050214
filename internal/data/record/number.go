package record

import (
	"math"
	"math/big"
	"strconv"
)

// ParseInt reads a 64-bit integer by Redis's rule: only the text that
// formatting the number would give. So no plus sign, spaces or leading zeros.
func ParseInt(text []byte) (int64, bool) {
	digits, limit := text, uint64(math.MaxInt64)
	negative := len(text) > 0 && text[0] == '-'
	if negative {
		digits, limit = text[1:], limit+1
	}
	// Nineteen digits cannot overflow n.
	if len(digits) == 0 || len(digits) > 19 || digits[0] == '0' && len(text) > 1 {
		return 0, false
	}
	var n uint64
	for _, c := range digits {
		if c < '0' || c > '9' {
			return 0, false
		}
		n = n*10 + uint64(c-'0')
	}
	if n > limit {
		return 0, false
	}
	if negative {
		n = -n
	}
	return int64(n), true
}

// A wide is the number wraps×2⁶⁴ + low + fraction/fractionsInOne. Each island keeps a counter within 64
// bits, but neither one origin's share nor a merged total need fit.
type wide struct{ low, wraps, fraction int64 }

func (a wide) plus(b wide) wide {
	if a.fraction+b.fraction >= fractionsInOne {
		a = a.plusParts(wide{low: 1, fraction: -fractionsInOne})
	}
	return a.plusParts(b)
}

func (a wide) plusParts(b wide) wide {
	sum := wide{a.low + b.low, a.wraps + b.wraps, a.fraction + b.fraction}
	switch {
	case b.low > 0 && sum.low < a.low:
		sum.wraps++
	case b.low < 0 && sum.low > a.low:
		sum.wraps--
	}
	return sum
}

// minus adds the complement, since -b.low need not fit 64 bits.
func (a wide) minus(b wide) wide { return a.plus(wide{^b.low, -b.wraps, fractionsInOne - b.fraction}) }

func (a wide) appendText(b []byte) []byte {
	if a.fraction != 0 {
		return append(b, a.decimalText()...)
	}
	return a.appendInteger(b)
}

func (a wide) appendInteger(b []byte) []byte {
	if a.wraps == 0 {
		return strconv.AppendInt(b, a.low, 10)
	}
	n := big.NewInt(a.wraps)
	return append(b, n.Lsh(n, 64).Add(n, big.NewInt(a.low)).String()...)
}
