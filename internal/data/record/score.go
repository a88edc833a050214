package record

import (
	"bytes"
	"math"
	"math/big"
	"strconv"
)

// A sorted set's row has its score as text. So a score is a counter wherever a number with its digits can be one.

// The Delta of a SetScore or an AddScore may limit how it moves a score that is there.
const (
	OnlyUp = 1 + iota
	OnlyDown
)

// ParseScore reads a score by Redis's rule.
func ParseScore(text []byte) (float64, bool) {
	if whole, ok := ParseInt(text); ok {
		return float64(whole), true
	} else if score, ok := parseTiny(text); ok {
		return score, true
	}
	score, err := strconv.ParseFloat(string(text), 64)
	digits := text
	if i := bytes.IndexAny(text, "eE"); i >= 0 {
		digits = text[:i]
	}
	underflows := score == 0 && bytes.ContainsAny(digits, "123456789")
	return score, err == nil && !math.IsNaN(score) && !underflows && !bytes.ContainsAny(digits, "xX_")
}

// parseTiny reads what AppendScore writes for a denormal number. strconv takes 30 µs for one, and every keeper reads each score.
func parseTiny(text []byte) (score float64, ok bool) {
	const longest, exponent = len("-2.2250738585072009e-308"), len("e-308")
	if n := len(text); n > longest || n <= exponent || string(text[n-exponent:n-2]) != "e-3" {
		return 0, false
	}
	if f, _, err := big.ParseFloat(string(text), 10, 192, big.ToNearestEven); err == nil {
		score, _ = f.Float64()
	}
	return score, score != 0
}

// AppendScore appends the shortest text that reads as a score.
func AppendScore(b []byte, score float64) []byte {
	if size := math.Abs(score); size == 0 {
		return append(b, '0')
	} else if size < 1<<53 && size == math.Trunc(size) {
		return strconv.AppendInt(b, int64(score), 10)
	} else if size < 1e-17 || size >= 1<<63 {
		return strconv.AppendFloat(b, score, 'g', -1, 64)
	}
	return strconv.AppendFloat(b, score, 'f', -1, 64)
}

// rescore is Edit for a SetScore or an AddScore.
func (op *Op) rescore(old []byte, existed bool) (value []byte, r Result) {
	before, _ := ParseScore(old)
	score, _ := ParseScore(op.Value)
	if r.Existed = existed; op.Kind == AddScore {
		score += before
	}
	switch {
	case !op.allowed(old, existed), existed && (op.Delta == OnlyUp && score <= before || op.Delta == OnlyDown && score >= before):
		r.Status = Skipped
	case math.IsNaN(score):
		r.Status = NotFinite
	case !existed || score != before:
		r.Number = 1
	}
	if value = AppendScore(nil, score); op.Kind == AddScore {
		r.Old = value
	}
	return value, r
}

// CountScore is CountTo for the sum of an AddScore that has too many decimals, as 0.05 + 0.01 has.
// The tallies get the rounded sum, and the write keeps the exact one, which holds until a merge changes the total.
func (s State) CountScore(op *Op, value []byte) bool {
	score, _ := ParseScore(value)
	amount, _ := ParseScore(op.Value)
	_, fits := parseDecimal(AppendScore(nil, amount)) // or else a merge could round it away
	counts := fits && s.CountTo(op, rounded(score))
	if counts {
		op.score = score
	}
	return counts
}

func rounded(score float64) []byte { return strconv.AppendFloat(nil, score, 'f', floatDecimals, 64) }

func (s *Sibling) hasScore() bool {
	total, ok := parseDecimal(rounded(s.score))
	return ok && total == s.total()
}
