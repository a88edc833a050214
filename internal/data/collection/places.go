package collection

import (
	"sort"
	"strings"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A list's items are rows, in the order of their names. Such a name is a place. It never changes, and no two
// writes make the same one, so the rows of two islands merge as a set's members do. See journal/decisions/lists.md.
//
//	place = stem, side, stamp, origin, seq
//
// On the right side the later write comes last, and on the left it comes first. Only an insert needs a stem.

// placeDigits are in the order of their bytes, so that places can be written as text.
const placeDigits = "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz"

const (
	leftSide, numberedSide, rightSide = 'L', 'M', 'R'

	stampDigits, originDigits, seqDigits = 8, 11, 8
	tagBytes                             = 1 + stampDigits + originDigits + seqDigits
)

// tagOf is a place with no stem.
func tagOf(side byte, w record.Write) string {
	tag := append(make([]byte, 0, tagBytes), side)
	add := func(n uint64, digits int) {
		for shift := 6 * (digits - 1); shift >= 0; shift -= 6 {
			digit := n >> shift & 63
			if side == leftSide {
				digit = 63 - digit
			}
			tag = append(tag, placeDigits[digit])
		}
	}
	add(uint64(max(w.Stamp, 0)), stampDigits)
	add(uint64(w.Dot.Origin), originDigits)
	add(w.Dot.Seq, seqDigits)
	return string(tag)
}

// MadeBy reports whether the record at dot has made a place. If not, its item has been set, copied or restored since.
func MadeBy(place string, dot frontier.Dot) bool {
	side, maker := originOf(place)
	return side != numberedSide && maker == dot
}

// originOf is the reverse of tagOf, but for the stamp.
func originOf(place string) (side byte, dot frontier.Dot) {
	if len(place) < tagBytes {
		return numberedSide, dot
	}
	tag := place[len(place)-tagBytes:]
	read := func(digits string) (n uint64) {
		for i := range len(digits) {
			digit := uint64(strings.IndexByte(placeDigits, digits[i]))
			if tag[0] == leftSide {
				digit = 63 - digit
			}
			n = n<<6 | digit
		}
		return n
	}
	return tag[0], frontier.Dot{Origin: frontier.Origin(read(tag[1+stampDigits:][:originDigits])), Seq: read(tag[tagBytes-seqDigits:])}
}

// NumberedPlace is for an item that comes from a file or from Redis. Later pushes go on either side of all those.
func NumberedPlace(n uint64) string {
	return tagOf(numberedSide, record.Write{Stamp: int64(n >> 48), Dot: frontier.Dot{Seq: n}})
}

// IsNumbered reports whether a place is such a one.
func IsNumbered(place string) bool { return len(place) == tagBytes && place[0] == numberedSide }

// ParsePlace reads a place, or a number that stands for one.
func ParsePlace(text []byte) (place string, ok bool) {
	if n, isNumber := record.ParseInt(text); isNumber {
		return NumberedPlace(uint64(n)), n >= 0
	}
	place = string(text)
	return place, len(place) >= tagBytes && len(place) <= record.MaxMemberBytes && strings.Trim(place, placeDigits) == ""
}

// PlaceBetween gives the place that a write takes between two neighbours. Either is empty at an end of the list.
// In an empty list, it is on the side that left says. ok is false if no name is short enough.
func PlaceBetween(before, after string, left bool, w record.Write) (place string, ok bool) {
	side, stem := byte(rightSide), stemOf(before)
	if left || before == "" && after != "" {
		side, stem = leftSide, stemOf(after)
	}
	tag := tagOf(side, w)
	fits := func(place string) bool {
		return before < place && (after == "" || place < after) && len(place) <= record.MaxMemberBytes
	}
	switch {
	case fits(tag):
		return tag, true
	case (before == "" || after == "") && fits(stem+tag): // the end has been copied from a list whose clock was ahead
		return stem + tag, true
	}
	place = stemBetween(before, after) + tag
	return place, fits(place)
}

func stemOf(place string) string { return place[:max(len(place)-tagBytes, 0)] }

// stemBetween halves the room between two places. All that starts with it lies between them.
func stemBetween(before, after string) string {
	var stem []byte
	for i := 0; ; i++ {
		low, high := -1, len(placeDigits)
		if i < len(before) {
			low = strings.IndexByte(placeDigits, before[i])
		}
		if i < len(after) {
			high = strings.IndexByte(placeDigits, after[i])
		}
		if high-low > 1 {
			return string(append(stem, placeDigits[(low+high)/2]))
		}
		if stem = append(stem, placeDigits[max(low, 0)]); max(low, 0) < high {
			after = ""
		}
	}
}

// PushedBy counts the items of a list that some records have pushed. No others may have pushed since the first of those.
func (x *Index) PushedBy(records frontier.Frontier) int {
	isNew := func(rank int, side byte) bool {
		own, dot := originOf(x.at(rank).name)
		return own == side && records.Has(dot)
	}
	left := sort.Search(x.Len(), func(rank int) bool { return !isNew(rank, leftSide) })
	return left + x.Len() - sort.Search(x.Len(), func(rank int) bool { return isNew(rank, rightSide) })
}

// Before is the greatest name below one, or of all if that is empty. It is empty if there is none.
func (x *Index) Before(name string) string {
	from := name
	if name == "" {
		from = "\xff"
	}
	for other := range x.DownFrom(from) {
		if other != name {
			return other
		}
	}
	return ""
}

// After is the least name above one, or else empty.
func (x *Index) After(name string) string {
	for other := range x.From(name) {
		if other != name {
			return other
		}
	}
	return ""
}
