package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// A node that was forgotten may have written a key that was then deleted and freed, or
// have gone on counting on its value. That loses to the delete, as it would have with the marker. A store that has no sibling for the key
// can tell, and takes the write as a loser. The record that archives it ends it on the other nodes.

// Outlived splits s, which has come to a holder of f that has no sibling for its key, into a state and such losers.
// No freed delete of the key is later than freedAt.
func (f *Floor) Outlived(s, held State, freedAt func() int64) (rest State, losers []Sibling) {
	for _, a := range s.siblings {
		if a.isOpaque() || !a.exists() || held.hasSeen(a.Dot) {
			continue
		}
		early := a.base.stamp < f.FreesBefore() && f.whole() && f.endsCell(&a, freedAt())
		if early || a.base.exists && a.in == (membership{}) && f.Records.Has(a.base.dot) { // a head judges what else became of a row's base
			losers = append(losers, a.losing(rank{max(a.base.stamp, f.Latest()), a.base.freedDelete()}, outranked))
		}
	}
	return s.without(losers), losers
}

// endsCell reports whether the marker that gave freedAt ends a cell. An expiry gives one past its base, and spares a count that it never saw begin.
func (f *Floor) endsCell(a *Sibling, freedAt int64) bool {
	if freedAt == a.base.stamp+1 && !a.base.exists {
		return slices.ContainsFunc(a.births(nil), f.Records.Has)
	}
	return a.base.stamp < freedAt
}

// freedDelete is the dot that such a loser names for its loss. An entry of a history that names none keeps no loss.
func (a *base) freedDelete() frontier.Dot {
	if a.dot.Origin == 0 {
		return frontier.Dot{Origin: blankOrigin, Seq: 1}
	}
	return a.dot
}

// AsItCame gives a state with just the write of such a loser. It is zero for any other loser.
func (a Sibling) AsItCame() State {
	if !a.lostToFreed() {
		return State{}
	}
	a.loss = loss{}
	return stateOf([]frontier.Dot{a.Dot}, []Sibling{a})
}

func (a *Sibling) lostToFreed() bool {
	return a.loss.cause == outranked && a.loss.dot == a.base.freedDelete()
}

// Unseen is s as if some of its writes had yet to come. A write on top of it does not replace those.
func (s State) Unseen(writes []Sibling) State {
	if len(writes) == 0 {
		return s
	}
	inTheirLogs := func(d frontier.Dot) bool {
		return slices.ContainsFunc(writes, func(a Sibling) bool { return a.Dot.Origin == d.Origin })
	}
	s = s.WithoutSiblings(inTheirLogs)
	s.dots = new(slices.DeleteFunc(slices.Clone(s.context()), inTheirLogs))
	return s
}

func among(writes []Sibling) func(frontier.Dot) bool {
	return func(d frontier.Dot) bool {
		return slices.ContainsFunc(writes, func(a Sibling) bool { return a.Dot == d })
	}
}

func (s State) without(losers []Sibling) State { return s.WithoutSiblings(among(losers)) }

// Rescue is the record at dot that archives a loser which its key's state no longer had. Its state is zero unless
// the key has been freed. It then gives the key a row again, for listings of conflicts, and ends what has outlived it.
// It must do so even if the host has taken that write out as it came, since no other record tells the nodes that have it.
func (s State) Rescue(loser Sibling, dot frontier.Dot) (next State, hidden []Sibling) {
	hidden = []Sibling{loser}
	for _, a := range s.siblings {
		if loser.lostToFreed() && a.base.compare(&loser.base) == 0 {
			hidden = append(hidden, a.Clone().losing(rank{loser.loss.stamp, loser.loss.dot}, outranked))
		}
	}
	if !s.Written() || loser.lostToFreed() {
		next = s.with(dot, s.without(hidden[1:]).siblings...)
	}
	return next, slices.CompactFunc(hidden, func(a, b Sibling) bool { return a.Is(b) })
}
