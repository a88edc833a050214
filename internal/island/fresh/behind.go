package fresh

import (
	"slices"
	"sort"
	"time"

	"atoll/internal/data/frontier"
)

// A site that was behind when it was cut off serves what it has, and counts as fresh. The barrier's marks tell how old that really is.

const (
	// Marks are a second apart, and older ones by at most one part in markShare of their age.
	markEvery = time.Second
	markShare = 16
)

// mark notes the records that existed at the last proof.
func (b *Barrier) mark() {
	if last := len(b.marks) - 1; b.knownAt == never || last >= 0 && b.knownAt < b.marks[last].at+markEvery {
		return
	}
	b.marks = append(b.marks, dated{b.knownAt, b.named})
	for i := len(b.marks) - 2; i > 0; i-- {
		if next := b.marks[i+1].at; next-b.marks[i-1].at <= (b.knownAt-next)/markShare {
			b.marks = slices.Delete(b.marks, i, i+1)
		}
	}
}

// DataAt is the moment before which a copy has all that its island saved, given the moment at which it would count as fresh.
// The two differ if it lacks records that are due, even if those are waived. See Since.
func (b *Barrier) DataAt(held frontier.Frontier, freshAt time.Duration) time.Duration {
	if held.Covers(b.due) {
		return freshAt
	}
	lacked := b.due.Minus(held).Minus(b.Lost())
	if b.entire { // what is out of reach is gone for good
		lacked = lacked.Intersect(b.reach)
	}
	first := sort.Search(len(b.marks), func(i int) bool { return len(b.marks[i].records.Intersect(lacked)) > 0 })
	switch {
	case len(lacked) == 0:
		return freshAt
	case first == 0:
		return never
	}
	return b.marks[first-1].at
}

// LeftBehind reports whether a split has taken away records that were due, and that a copy lacks.
func (b *Barrier) LeftBehind(held frontier.Frontier) bool {
	return !b.entire && len(b.waived) > 0 && len(b.waived.Intersect(b.due).Minus(held).Minus(b.Lost())) > 0
}
