package fresh

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
)

// logEnds says of which records this node knows how far their logs go. That a record is named does not say so: the feed
// brings the start of another island's log before any word of the rest, and the next proof, account or opening names just that start.
type logEnds struct {
	known   frontier.Frontier
	strays  frontier.Frontier // named only because this side has got them
	strayAt time.Duration     // when the last was
	meeting bool              // an island is in reach that the followed opening has not sealed, and any holder may have a part of its log
}

// Accounted is the named records for which the rest of their log is named too, as far as any member has it.
func (b *Barrier) Accounted() frontier.Frontier { return b.ends.known }

// noteStrays takes what this side has, before that is named. A node that has been out of touch cannot tell what has only just come.
func (b *Barrier) noteStrays(now time.Duration, held frontier.Frontier) {
	if b.knownAt < now-MaxAge || b.named.Covers(held) {
		return
	}
	if news := held.Minus(b.named).Minus(b.opening.Own()); len(news) > 0 {
		b.ends.strays, b.ends.strayAt = b.ends.strays.Union(news), now
	}
}

// noteRivals takes the members that lead or rest on another epoch.
func (b *Barrier) noteRivals(rivals []Rival) {
	b.ends.meeting = b.doubts.meeting || slices.ContainsFunc(rivals, func(r Rival) bool {
		_, sealed := b.opening.MarksOf(r.Epoch)
		return !sealed
	})
}

// explain takes records that their own side has listed.
func (e *logEnds) explain(records frontier.Frontier) { e.strays = e.strays.Minus(records) }

func (e *logEnds) review(now time.Duration, named frontier.Frontier) {
	if e.meeting {
		return
	}
	if now-e.strayAt > MaxAge { // whoever brought them has left again, or had no more
		e.strays = nil
	}
	if e.known = named; len(e.strays) > 0 {
		e.known = named.Minus(e.strays)
	}
}
