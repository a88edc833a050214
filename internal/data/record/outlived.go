package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// A node that was forgotten may have gone on counting on a value, or renewing it, that was deleted and freed
// meanwhile. That loses to the delete, as it would have with the marker. A store that has no sibling for the key
// can tell, and takes the write as a loser. The record that archives it ends it on the other nodes.

// Outlived splits s, which has come to a holder of f that has no sibling for its key, into a state and such losers.
func (f *Floor) Outlived(s, held State) (rest State, losers []Sibling) {
	for _, a := range s.siblings {
		if a.base.exists && a.exists() && f.Records.Has(a.base.dot) && !held.hasSeen(a.Dot) {
			losers = append(losers, a.losing(&a.base, outranked))
		}
	}
	return s.without(losers), losers
}

func (s State) without(losers []Sibling) State {
	return s.WithoutSiblings(func(d frontier.Dot) bool {
		return slices.ContainsFunc(losers, func(a Sibling) bool { return a.Dot == d })
	})
}

// Rescue is the record at dot that archives a loser which its key's state no longer had. Its state is zero unless
// the key has been freed. It then gives the key a row again, for listings of conflicts, and ends what has outlived it.
func (s State) Rescue(loser Sibling, dot frontier.Dot) (next State, hidden []Sibling) {
	hidden = []Sibling{loser}
	for _, a := range s.siblings {
		if loser.loss.dot == loser.base.dot && a.base.id() == loser.base.id() {
			hidden = append(hidden, a.Clone().losing(&a.base, outranked))
		}
	}
	switch next = s.without(hidden[1:]); {
	case !next.Written():
		next = next.Freed(dot)
	case len(hidden) == 1:
		next = State{}
	case !slices.ContainsFunc(next.siblings, func(a Sibling) bool { return a.Dot.Origin == dot.Origin }):
		next.context = next.Freed(dot).context // so that parcels carry it
	}
	return next.Clone(), slices.CompactFunc(hidden, func(a, b Sibling) bool { return a.Is(b) })
}
