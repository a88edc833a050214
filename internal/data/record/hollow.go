package record

import "slices"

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
	return Event(a.value[len(headMark)])
}
