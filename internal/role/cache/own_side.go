package cache

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// In a merge over a thin link, the source lacks this side's records for long. A key's state is the join of its
// records, so this node makes up for them from its own copy: a write carries its states, and a read's answer is joined with them.

// ownSide is the records that this node can so add to a source's.
func (f *Front) ownSide(held frontier.Frontier) frontier.Frontier {
	if !f.source.Thin || !f.source.Keeps {
		return nil
	}
	return f.Replica.Held().Minus(held)
}

// byKey reports whether j depends only on each of its keys' own states. Stocks and collections have more.
func (j *job) byKey() bool {
	return j.query == nil && !j.unmendable() && !j.needsHistory() &&
		!slices.ContainsFunc(j.ops, func(op record.Op) bool { return op.Kind >= record.Supply })
}

// hostCompletes reports whether j is a write for which a host in a merge asks the other side all that it needs: rows, and whether IDs were used.
func (j *job) hostCompletes() bool {
	return j.ops != nil && !slices.ContainsFunc(j.ops, func(op record.Op) bool {
		return !op.Kind.Plain() && op.Kind != record.Guard || op.Kind >= record.Supply && op.Kind < record.Open
	})
}

// askedOfOwnSide is the part of ownSide that the source will name to its host as coming, so that it need not hold it.
func (f *Front) askedOfOwnSide(held frontier.Frontier) frontier.Frontier {
	if !f.source.Whole {
		return nil
	}
	return f.ownSide(held).Intersect(f.Barrier.Unmerged(held))
}

func (j *job) needsHistory() bool {
	return j.conflicts || slices.ContainsFunc(j.ops, func(op record.Op) bool { return !op.Kind.Plain() })
}

// joinOwn adds the copy's states to the answer to a read, which is from a source with that floor.
func (f *Front) joinOwn(j *job, res *result, under *record.Floor) {
	var joined readings
	for i, reading := range res.readings.all {
		given := reading.State()
		joined.add(f.lookup.maker.Of(record.Join(given, under.Above(f.Replica.Store().State(j.keys[i]), given))))
	}
	res.readings, res.spared = joined, res.spared.Union(j.own)
	f.addSeen(f.Replica.Seen())
}
