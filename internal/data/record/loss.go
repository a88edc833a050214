package record

import (
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A loss says what an archived sibling lost to. Entries from before disk format 5 have the zero loss.
type loss struct {
	dot   frontier.Dot
	stamp int64
	cause cause
}

type cause byte

const (
	outranked cause = iota // by the write at that dot
	displaced              // by a restore of one of its key's conflicts
	adopted                // it came from a backup, in the record at that dot
	lapsed                 // the record at that dot ended it, perhaps before its time
	causes
)

func (s Sibling) losing(to *base, why cause) Sibling {
	s.loss, s.ties, s.life, s.score, s.base.pin = loss{to.dot, to.stamp, why}, nil, nil, 0, nil
	s.shares, s.base.author, s.base.spent, s.deletedRows, s.expiredRows = nil, 0, nil, nil, nil
	return s
}

// victor is what the losers of s have lost to. The dot of a later era, or of a pinned base, is older than their loss, or is none at all, like that of a blank base.
func (s *Sibling) victor() *base {
	if s.base.era != 0 || s.base.rank() != s.base.stamp || s.base.dot.Origin == blankOrigin {
		return &base{dot: s.Dot, stamp: s.Stamp}
	}
	return &s.base
}

// Losing lists the siblings that do not share the winner's base, as they would be archived. One that has ended had no value to lose.
func (s State) Losing() (losers []Sibling) {
	if !s.Forked() {
		return nil
	}
	winner := s.winner()
	for _, sibling := range s.siblings {
		if sibling.base.compare(&winner.base) != 0 && !sibling.life.did(ended) && !winner.base.absorbs(&sibling.base) && !winner.hasAdded(&sibling) &&
			(sibling.base.kind == TypeString || s.losesAsHead(&sibling)) {
			losers = append(losers, sibling.losing(winner.victor(), outranked))
		}
	}
	return losers
}

// Is reports whether s and t are one loser. A dot alone may also be that of the dismissal which a restore made.
func (s *Sibling) Is(t Sibling) bool { return s.Dot == t.Dot && s.base.id() == t.base.id() }

// LostWithin reports whether a holder of f has s, and the write that it lost to.
func (s *Sibling) LostWithin(f frontier.Frontier) bool {
	return f.Has(s.Dot) && f.Has(s.loss.dot)
}

// A Horizon says which losers have been removed by age. It only grows.
type Horizon struct {
	// Each of these is what one copy held, an age or more ago. They must stay apart:
	// their union may have a value and its rival, though no node has yet seen both.
	Held []frontier.Frontier
	// Stamp is a horizon from before disk format 5, which went by the time of a write. It may
	// lie in the future, or past a value that has yet to lose, so it removes only entries of that format.
	Stamp int64
	// Upgraded has what such horizons had removed from keys' states.
	Upgraded []Upgrade
}

// An Upgrade is what one copy held, and its Horizon.Stamp, when it left disk format 4.
type Upgrade struct {
	Held  frontier.Frontier
	Stamp int64
}

// Covers reports whether u removes all that other does.
func (u Upgrade) Covers(other Upgrade) bool {
	return u.Stamp >= other.Stamp && u.Held.Covers(other.Held)
}

// Append appends the encoding of u.
func (u Upgrade) Append(b []byte) []byte { return wire.AppendInt(u.Held.Append(b), u.Stamp) }

// Op returns the Op that adds u to the horizon.
func (u Upgrade) Op() Op { return Op{Kind: Prune, Key: OfHorizon.Key(), Value: u.Append(nil)} }

// Has reports whether h removes all that u does.
func (h Horizon) Has(u Upgrade) bool {
	return slices.ContainsFunc(h.Upgraded, func(own Upgrade) bool { return own.Covers(u) })
}

// Removes reports whether an entry that the record by archived is past the age.
// A dismissal stays, since another island may yet bring what it hides.
func (h Horizon) Removes(s *Sibling, by frontier.Dot) bool {
	if s.loss == (loss{}) && s.Stamp < h.Stamp || slices.ContainsFunc(h.Upgraded, func(u Upgrade) bool { return s.Stamp < u.Stamp && s.LostWithin(u.Held) }) {
		return true
	}
	return !s.dismisses() && slices.ContainsFunc(h.Held, func(f frontier.Frontier) bool { return f.Has(by) || s.LostWithin(f) })
}

// Without is s as a list of conflicts must see it. No record may carry the result, which has no dot for the change.
func (s State) Without(h Horizon) State {
	if len(h.Upgraded) == 0 && len(h.Held) == 0 {
		return s
	}
	all, winner := s.siblings, s.winner()
	for _, loser := range s.Losing() {
		// It may have lost, and aged, before the present winner came.
		if h.Removes(&loser, frontier.Dot{}) || slices.ContainsFunc(all, func(rival Sibling) bool {
			return rival.base.compare(&loser.base) > 0 && h.Removes(new(loser.losing(rival.victor(), outranked)), frontier.Dot{})
		}) {
			s = s.unlisting(loser.Dot, winner)
		}
	}
	if !s.winner().sameVersion(winner) { // it has carried increments of those losers
		s.siblings = append(s.siblings, *winner)
	}
	return s
}

// unlisting is s without a loser. One that has a part in the version only ends; see windowsVersion and pinnedVersion.
func (s State) unlisting(loser frontier.Dot, winner *Sibling) State {
	s.siblings = slices.Clone(s.siblings)
	i := slices.IndexFunc(s.siblings, func(a Sibling) bool { return a.Dot == loser })
	if a := &s.siblings[i]; s.mayAddWindows(winner) && a.base.precedes(&winner.base) || winner.base.pin != nil && winner.base.kind == TypeString {
		if a.life, a.loss.cause = cmp.Or(a.life, new(life)).after(ended), lapsed; len(a.base.spent.asleep()) > 0 {
			a.base.spent = &spent{dormant: a.base.spent.dormant}
		} else {
			a.base.spent = nil
		}
	} else {
		s.siblings = slices.Delete(s.siblings, i, i+1)
	}
	return s
}

// PruneOp returns the Op that removes all that had lost to a holder of held.
func PruneOp(held frontier.Frontier) Op {
	return Op{Kind: Prune, Key: OfHorizon.Key(), Value: held.Append(nil)}
}

// fromStore is the Delta of an Adopt that brings a whole sibling. No stamp is negative.
const fromStore = -1

// RescueOp returns the Op that archives a loser which a merge has taken out of its key's state.
func RescueOp(key []byte, loser Sibling) Op {
	c := Coder{Known: loser.base.value}
	body := c.AppendSibling(nil, &loser)
	return Op{Kind: Adopt, Key: key, Value: loser.base.value, Delta: fromStore, Match: append(c.Origins.Append(nil), body...)}
}

// Rescued is the reverse of RescueOp. It is empty for any other Op.
func (op Op) Rescued() []Sibling {
	if op.Kind != Adopt || op.Delta != fromStore {
		return nil
	}
	r := wire.NewReader(op.Match)
	c := Coder{Origins: ReadTable(r), Known: op.Value}
	if losers := c.ReadSiblings(r, 1); r.Done() == nil {
		return losers
	}
	return nil
}
