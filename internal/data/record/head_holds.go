package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// A life whose members are all held shows nothing, and has no removal until the last receipt. See row_hold.go.

// CanHold reports whether blocked pops take members of a type.
func (t Type) CanHold() bool { return t == TypeList || t == TypeSortedSet }

// MayHideHolds is false if each life that can have a held member shows.
func (h *Head) MayHideHolds() bool {
	return h.Type.CanHold() && anyOf(h.lives, func(l *headLife) bool { return l.mayShow && !l.shows })
}

// MayHideHolds is that of the head of s.
func (s State) MayHideHolds() bool { return s.HasHead() && new(s.Head()).MayHideHolds() }

// Births names some lives, each once. It is never changed in place.
type Births []frontier.Dot

// With is b and some more.
func (b Births) With(more Births) Births {
	for _, birth := range more {
		if !slices.Contains(b, birth) {
			b = append(slices.Clip(b), birth)
		}
	}
	return b
}

// Hidden is those of some births whose lives may show, and do not.
func (h *Head) Hidden(births Births) Births {
	return slices.DeleteFunc(slices.Clone(births), func(birth frontier.Dot) bool {
		l := h.lifeOf(birth)
		return l == nil || !l.mayShow || l.shows
	})
}

// Apart is those of some births whose lives have none of the others.
func (h *Head) Apart(births, others Births) Births {
	return slices.DeleteFunc(slices.Clone(births), func(birth frontier.Dot) bool {
		l := h.lifeOf(birth)
		return l == nil || slices.ContainsFunc(others, l.has)
	})
}

// ShowsAny reports whether a life that shows has one of some births.
func (h *Head) ShowsAny(births []frontier.Dot) bool {
	return anyOf(h.lives, func(l *headLife) bool { return l.shows && l.showsBy(births) })
}

// Rejoinable is the birth of a held life that an add may join, or zero. Otherwise each pop whose receipt is late would leave a life in the head.
func (h *Head) Rejoinable(held Births) frontier.Dot {
	if hidden := h.Hidden(held); len(hidden) > 0 {
		return hidden[0]
	}
	return frontier.Dot{}
}

// rejoin shows that life again. The add has found no key, so it must get no deadline, not even one that another island is giving the life.
func (n *headWrite) rejoin(e *Edit, op *Op) *headLife {
	n.lifeOf(e.Rejoins).shows = true
	l := n.fuseShown(e.First.Seq, true)
	l.timers = l.timers.changed(l.names(), op, n.w)
	return l
}

// A Settling is what a host has done to some holds.
type Settling struct {
	First   frontier.Dot // of its first entry
	Touched Births       // of the cells in the rows that it has written
	Shown   Births       // of those that show again
	// Ends is zero, or the birth of a life that gets a removal. That spares what the Lacked records have added.
	Ends   frontier.Dot
	Lacked frontier.Frontier
}

// Settled is the record at dot that follows those rows. It moves no version, and makes no event, unless a member is back.
func (h *Head) Settled(s State, e *Settling, dot frontier.Dot) State {
	n := h.chore(s, dot)
	if n.unseen = len(e.Shown) == 0; !n.unseen {
		n.event = Event(0).In(h.Type)
	}
	for i := range n.lives {
		l := &n.lives[i]
		if slices.ContainsFunc(e.Touched, l.has) || l.has(e.Ends) {
			l.touch(e.First.Seq, dot, false)
		}
		if l.shows = l.shows || l.showsBy(e.Shown); !l.shows && l.has(e.Ends) {
			r := n.removal(l, new(Op), e.Lacked)
			r.form = empties
			n.removals = append(n.removals, r)
		}
	}
	next, _ := n.state()
	return next
}
