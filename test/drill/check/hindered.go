package check

import (
	"cmp"
	"slices"
	"time"
)

// hindrances are the spans in which no progress is due, by their start.
type hindrances []Span

func newHindrances(spans []Span) hindrances {
	return slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return cmp.Compare(a.From, b.From) })
}

// mergeDeadline returns when work that can start at from has had as long as a
// merge may take, with nothing in its way.
func (h hindrances) mergeDeadline(from time.Duration) time.Duration {
	for _, s := range h {
		if s.From < from+mergeLimit {
			from = max(from, s.To)
		}
	}
	return from + mergeLimit
}

// outside returns the parts of some spans in which nothing was in the way.
func (h hindrances) outside(spans []Span) (parts []Span) {
	for _, rest := range spans {
		for _, s := range h {
			if s.From >= rest.To {
				break
			}
			if rest.From < s.From {
				parts = append(parts, Span{rest.From, s.From})
			}
			rest.From = max(rest.From, s.To)
		}
		if rest.From < rest.To {
			parts = append(parts, rest)
		}
	}
	return parts
}
