package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// MayBeHollow reports whether s is a hash, set or sorted set that may have no member left, though its head exists.
// Each of two islands can remove some, and so neither sees the last one go.
func (s State) MayBeHollow() bool {
	mayHaveRemoved := func(a Sibling) bool {
		return !a.exists() || a.base.kind == TypeString || a.base.lastEvent() == WasDeleted.In(a.base.kind)
	}
	return slices.ContainsFunc(s.siblings, mayHaveRemoved) && s.Type() != TypeString && s.Type() != TypeStream
}

// lastEvent is that of a head's extent, without the cost of reading the rest.
func (a *base) lastEvent() Event {
	if !MayBeHead(a.value) {
		return WasSet
	}
	return Event(a.value[len(headMark)] & eventBits)
}

// A removal or a change of deadline adds no member. So from feature level 2 its head names the records that may have.
// If a DEL has seen those, the head has no member left. It must then neither keep its key in being, nor give its deadline to a new collection.

// lastAdds is what the next write of s names so.
func (s State) lastAdds() (adds frontier.Frontier) {
	for i := range s.siblings {
		if a := &s.siblings[i]; len(a.base.extent().adds) > 0 {
			adds = adds.Union(a.base.extent().adds)
		} else if a.base.kind != TypeString {
			adds = adds.Union(a.base.extent().live).Add(only(a.Dot)) // a DEL can see this write, and spare earlier ones
		}
	}
	return adds
}

// empties reports whether the deletes or removals in e leave no member of a head, whose extent is own.
func (e *extent) empties(head *Sibling, own *extent) bool {
	gone := e.deleted
	if len(own.adds) > 0 && head.base.stamp > e.endedAt { // so these have not come back from an expiry; see WithRows
		gone = gone.Union(e.expired.Intersect(e.live))
	}
	return len(own.adds) > 0 && gone.Covers(own.adds) || own.upgraded && head.base.kind.isSet() && head.Stamp < e.deletedAt
}
