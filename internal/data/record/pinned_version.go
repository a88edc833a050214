package record

import (
	"fmt"
	"slices"
	"strings"
)

// A pinned value may overrule timers, and a SET that it outranks may replace increments that it has counted. So its own
// steps can fall. Its version lists the places of all siblings instead, the greatest first. A write's place is above all that it replaces.
// The context would not do: nodes keep different parts of it, once a key has been freed.

// pinnedMark sorts above every count of steps.
const pinnedMark = "p"

func (s State) pinnedVersion(winner *Sibling) string {
	places := make([]string, len(s.siblings))
	for i := range places {
		places[i] = s.siblings[i].place()
	}
	slices.Sort(places)
	slices.Reverse(places)
	top, own := winner.base, winner.version()
	if top.isRaisedString() { // see tieBreak
		top = base{stamp: top.rank()}
	}
	return string(top.appendPrefix(nil)) + pinnedMark + strings.Join(places, "_") + "-" + own
}

// place sorts as bases compare, and then by the writes on one base.
func (s *Sibling) place() string {
	a := &s.base
	numbers := []uint64{uint64(a.rank()), 1}
	if a.isRaisedString() {
		numbers = []uint64{uint64(a.rank()), 0, uint64(a.stamp)}
	}
	if numbers = append(numbers, uint64(a.dot.Origin), a.dot.Seq, uint64(a.era)); a.kind == TypeString {
		numbers = append(numbers, uint64(a.pinned().timed))
	}
	var text []byte
	for _, n := range append(numbers, s.steps()) {
		digits := fmt.Sprintf("%x", n)
		text = fmt.Appendf(text, "%x%s", len(digits)-1, digits)
	}
	return string(text)
}
