package fresh

import (
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
)

// logEnds says of which records this node knows how far their logs go. That a record is named does not say so: the feed
// brings the start of another island's log before any word of the rest, and the next proof, account or opening names just that start.
type logEnds struct {
	known   frontier.Frontier
	strays  frontier.Frontier   // named only because this side has got them
	strayAt time.Duration       // when the last was
	sides   []frontier.Frontier // what each other island brings to a merge. One of its logs may go on from another
	meeting bool                // an island is in reach that the followed opening has not sealed, and any holder may have a part of its log
}

// Accounted is the named records for which the rest of their log is named too, as far as any member has it.
func (b *Barrier) Accounted() frontier.Frontier { return b.ends.known }

// Unfinished is the records that a copy has yet to get, with all that come before them in their logs or on their islands.
func (b *Barrier) Unfinished(held frontier.Frontier) (records frontier.Frontier) {
	coming := b.Unmerged(held)
	for _, r := range coming {
		records = records.Add(frontier.Range{Origin: r.Origin, First: 1, Last: r.Last})
	}
	for _, side := range b.ends.sides {
		if len(side.Intersect(coming)) > 0 {
			records = records.Union(side)
		}
	}
	return records
}

// follow takes an opening, and the part of it that is from other islands than the one which followed last.
func (e *logEnds) follow(o *epoch.Opening, last epoch.Epoch, foreign frontier.Frontier) {
	e.explain(o.Others(last))
	for i := range o.Parents {
		if news := o.Parents[i].Position().Intersect(foreign).Minus(e.known); len(news) > 0 {
			e.sides = append(e.sides, news)
		}
	}
}

// merged takes the records that are still exempt.
func (e *logEnds) merged(exempt frontier.Frontier) {
	e.sides = slices.DeleteFunc(e.sides, func(side frontier.Frontier) bool { return len(side.Intersect(exempt)) == 0 })
}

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
