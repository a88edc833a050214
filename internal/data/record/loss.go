package record

import (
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
	overran                // its life in a collection has, and the record at that dot has archived it without writing its row
	causes
)

func (s Sibling) losing(to rank, why cause) Sibling {
	s.base.author, s.base.aged = 0, false
	return Sibling{Write: s.Write, base: s.base, tallies: s.tallies, loss: loss{to.dot, to.stamp, why}, node: s.node}
}

// lapsed is s as a conflict that is listed whatever its key comes to hold. A count from nothing
// gets a branch for the life that it was in, or a history would add it to those of other lives. Release 0.5.0 can restore such a version.
func (s Sibling) lapsed(by rank, birth frontier.Dot) Sibling {
	if !s.base.exists && len(s.tallies) > 0 {
		s.base.branch = 1<<48 | int64(Digest(0).withDot(birth)>>16)
	}
	return s.losing(by, lapsed)
}

// victor is what the losers have lost to. If a pin or a count has made a base win, its dot is older than their loss, or is none at all.
func (v *view) victor() rank {
	if a := &v.winner.base; a.branch != 0 || a.isBlank() || slices.ContainsFunc(v.cells, func(c cell) bool { return c.void }) || a.dot.Origin == 0 {
		return v.winner.rank()
	}
	return v.winner.base.rank()
}

// Losing lists the cells that do not count with the winner, as they would be archived. One that has ended had no value to lose.
func (s State) Losing() []Sibling {
	if !s.Forked() {
		return nil
	}
	v := s.withoutHeld().view()
	return v.losing()
}

func (v *view) losing() (losers []Sibling) {
	victor := v.victor()
	for i := range v.cells {
		if c := &v.cells[i]; c.beaten && c.runs() && !c.base.aged && !c.Sibling.life.did(expired) {
			losers = append(slices.Grow(losers, len(v.cells)-i), c.losing(victor, outranked))
		}
	}
	slices.SortFunc(losers, func(a, b Sibling) int { return CompareDots(a.Dot, b.Dot) })
	return losers
}

// Spares reports whether a loser of an earlier state is still Losing in s, or shows. One that has reached its deadline
// does neither, nor does a removal whose rivals have gone.
func (s State) Spares(loser *Sibling) bool {
	if !s.HasSibling(loser.Dot) {
		return false
	} else if !loser.exists() {
		return slices.ContainsFunc(s.Losing(), func(a Sibling) bool { return a.Dot == loser.Dot })
	}
	return !slices.ContainsFunc(s.view().cells, func(c cell) bool {
		return c.Dot == loser.Dot && !c.isHusk() && (c.life.ended || c.Sibling.life.did(expired))
	})
}

// Orphaned is a loser as a history must have it, once its key's state is s. A removal that stays there would else pass for the winner.
func (s State) Orphaned(loser Sibling) Sibling {
	if !loser.exists() && s.HasSibling(loser.Dot) {
		loser.loss.cause = lapsed
	}
	return loser
}

// Unrenewed lists the cells that a renewal had brought back in s, and that have lost with it in a later state.
// If the renewal has gone to the history there, they pass for ended, and are not Losing.
func (s State) Unrenewed(later State) (losers []Sibling) {
	if len(s.siblings) < 2 || !slices.ContainsFunc(s.siblings, func(a Sibling) bool { return a.life.isMarked() }) {
		return nil
	}
	for _, was := range s.view().cells {
		if !was.shows() || !was.Sibling.life.isMarked() {
			continue
		}
		v := later.fullView()
		if slices.ContainsFunc(v.cells, func(c cell) bool { return c.Dot == was.Dot && c.beaten && !c.runs() }) {
			losers = append(losers, was.losing(v.victor(), outranked))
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

// Without is s as a list of conflicts must see it. It has the same value and version.
func (s State) Without(h Horizon) State {
	if len(h.Upgraded) == 0 && len(h.Held) == 0 {
		return s
	}
	all := s.siblings
	for _, loser := range s.Losing() {
		// It may have lost, and aged, before the present winner came.
		lostTo := func(rival Sibling) bool {
			return !rival.isOpaque() && rival.base.compare(&loser.base) > 0 && h.Removes(new(loser.losing((&view{winner: &rival}).victor(), outranked)), frontier.Dot{})
		}
		if h.Removes(&loser, frontier.Dot{}) || slices.ContainsFunc(all, lostTo) {
			s.siblings = slices.Clone(s.siblings)
			s.siblings[slices.IndexFunc(s.siblings, loser.Is)].base.aged = true
		}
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
