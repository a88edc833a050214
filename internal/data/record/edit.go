package record

import (
	"bytes"
	"math/big"
	"slices"
)

// Edits reports whether an Op of this kind makes its key's next value from the last.
func (k Kind) Edits() bool { return k == Append || k == SetRange || k.AddsFloat() }

// AddsFloat reports whether an Op of this kind adds a number that need not be whole. Its result's Old is the sum.
func (k Kind) AddsFloat() bool { return k == AddFloat || k == AddScore }

// Adds reports whether an Op of this kind does nothing but add to a number.
func (k Kind) Adds() bool { return k == Incr || k.AddsFloat() }

// Counts reports whether Ops of this kind add up, in any order, as far as their own key goes. Their rows may not.
func (k Kind) Counts() bool { return k.Adds() || k == Open || k.PicksRows() }

// PicksRows reports whether an Op of this kind opens a collection, and has the host choose which rows to write.
func (k Kind) PicksRows() bool { return k.ForStream() || k == Push }

// ForStream reports whether an Op of this kind is a whole command on a stream.
func (k Kind) ForStream() bool { return k == AddEntry || k == OnStream }

// Edit gives the value that op makes of s, if the status is Applied. The value shares no memory with s.
func (s State) Edit(op *Op) (value []byte, r Result) {
	old, existed := s.Value(nil)
	if op.Kind == SetScore || op.Kind == AddScore {
		return op.rescore(old, existed)
	} else if s.Type() != TypeString {
		return nil, Result{Status: OtherType}
	}
	r.Existed = existed
	if op.Kind == AddFloat {
		if !existed {
			old = []byte("0")
		}
		r.Old, r.Status = addFloats(old, op.Value)
		return r.Old, r
	}
	offset := uint64(op.Delta)
	switch {
	case op.Kind == Append:
		offset = uint64(len(old))
	case len(op.Value) == 0:
		r.Status, r.Number = Skipped, int64(len(old))
		return nil, r
	}
	if offset > uint64(MaxValueBytes-len(op.Value)) {
		r.Status = TooLong
		return nil, r
	}
	value = make([]byte, max(len(old), int(offset)+len(op.Value)))
	copy(value, old)
	copy(value[offset:], op.Value)
	r.Number = int64(len(value))
	return value, r
}

// Redis adds floats as C's long double. These are its limits on x86, so that every processor gets the same digits.
const (
	floatBits                = 64
	minFloatExp, maxFloatExp = -16445, 16384
	floatDecimals            = 17
	maxFloatBytes            = 5119
)

// ParseFloat reads a decimal or hexadecimal number, or an infinity, by Redis's rule.
func ParseFloat(text []byte) (*big.Float, bool) {
	if len(text) > maxFloatBytes || slices.Contains(text, '_') {
		return nil, false
	}
	text, base := bytes.Replace(bytes.ToLower(text), []byte("infinity"), []byte("inf"), 1), 10
	if slices.Contains(text, 'x') {
		base = 0
	} else if slices.Contains(text, 'p') {
		return nil, false
	}
	f, _, err := big.ParseFloat(string(text), base, floatBits, big.ToNearestEven)
	switch {
	case err != nil:
		return nil, false
	case f.IsInf(): // or else its exponent is too large
		return f, bytes.HasSuffix(text, []byte("inf"))
	case f.Sign() == 0: // likewise, too small
		rest := bytes.TrimLeft(text, "+-0.x")
		return f, len(rest) == 0 || rest[0] == 'p' || rest[0] == 'e' && base == 10
	}
	return f, minFloatExp <= f.MantExp(nil) && f.MantExp(nil) <= maxFloatExp
}

func addFloats(a, b []byte) ([]byte, Status) {
	x, okX := ParseFloat(a)
	y, okY := ParseFloat(b)
	switch {
	case !okX || !okY:
		return nil, NotFloat
	case x.IsInf() || y.IsInf() || x.Add(x, y).MantExp(nil) > maxFloatExp:
		return nil, NotFinite
	case x.MantExp(nil) < -floatBits: // it rounds to 0, and its digits would take milliseconds to find
		x.SetInt64(0)
	}
	text := bytes.TrimSuffix(bytes.TrimRight(x.Append(nil, 'f', floatDecimals), "0"), []byte("."))
	if string(text) == "-0" {
		text = text[1:]
	}
	return text, Applied
}
