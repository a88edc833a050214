package fresh

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
)

// What the barrier says of a copy.

// Owed is what a copy lacks and can get.
func (b *Barrier) Owed(held frontier.Frontier) frontier.Frontier {
	if held.Covers(b.named) {
		return nil
	}
	return b.named.Minus(held).Minus(b.exempt).Intersect(b.reach)
}

// Unwaived reports whether a copy lacks records of its own side that are out of reach, but not for long enough.
func (b *Barrier) Unwaived(held frontier.Frontier) bool {
	return len(b.missing) > 0 && len(b.named.Minus(held).Minus(b.exempt).Minus(b.reach).Minus(b.waived)) > 0
}

// AsOf is the moment up to which a copy has every saved write that is neither waived nor exempt.
func (b *Barrier) AsOf(held frontier.Frontier) time.Duration {
	if b.voidFrom != forever {
		return never
	}
	return min(b.sureAt, b.firstGap(held.Union(b.waived).Union(b.exempt)))
}

// Passes reports whether a read may be answered from a copy.
func (b *Barrier) Passes(now time.Duration, held frontier.Frontier) bool {
	return current(now, b.AsOf(held)) && !b.lacks(held, b.excuses.ended()) || current(now, b.StillAt(held))
}

// Passable reports whether any copy could pass.
func (b *Barrier) Passable(now time.Duration) bool { return current(now, b.Best()) }

// Counting reports whether the verdict depends on how long this node runs from now on.
func (b *Barrier) Counting(now time.Duration) bool {
	return b.wary || b.doubts.blindFrom != never || slices.ContainsFunc(b.missing, func(m dated) bool { return now-m.at < splitAfter })
}

// Best is AsOf for a copy that has all that is in reach.
func (b *Barrier) Best() time.Duration {
	if b.bestFor != b.changes {
		b.best, b.bestFor = max(b.AsOf(b.reach), b.StillAt(b.still.records)), b.changes
	}
	return b.best
}

// keptUpAt is AsOf for what the island has, whatever may lie outside it. Exempt records
// count as held only for a copy that has a side of its own, so none becomes whole without them.
func (b *Barrier) keptUpAt(held frontier.Frontier, whole bool) time.Duration {
	if whole || b.opening.Partial != nil {
		held = held.Union(b.exempt)
	} else if len(b.exempt.Minus(held).Intersect(b.reach)) > 0 {
		return never
	}
	for _, m := range b.missing {
		held = held.Union(m.records)
	}
	return b.firstGap(held)
}

// overdue reports whether a copy lacks records that are due and in reach.
func (b *Barrier) overdue(held frontier.Frontier) bool {
	return !held.Covers(b.due) && len(b.due.Minus(held).Intersect(b.reach)) > 0
}

func (b *Barrier) firstGap(held frontier.Frontier) time.Duration {
	if !held.Covers(b.due) {
		return never
	}
	at := b.knownAt
	if held.Covers(b.named) {
		return at
	}
	for _, y := range b.young {
		if y.at < at && !held.Covers(y.records) {
			at = y.at
		}
	}
	return at
}

// Explain says what the barrier makes of a record, for a person.
func (b *Barrier) Explain(d frontier.Dot) string {
	switch {
	case b.exempt.Has(d):
		return "exempt"
	case b.waived.Has(d):
		return "waived"
	case b.due.Has(d):
		return "due"
	case b.named.Has(d):
		return "young"
	}
	return "unknown"
}
