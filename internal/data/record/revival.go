package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// A collection may expire in one island while another keeps it. A row has only an island's last write, so the rows that the
// second names are not enough to bring it back: the first may have replaced some. All that has expired there since comes back
// with them, as if the merge had come before the expiry. If the kept head loses, its rows are conflicts, expired or not.
//
// Release 0.4 knows none of this, so it holds only for extents that revive. See journal/decisions/revival.md.

// keptBy is the records that have expired in e, and that other still shows.
func (e *extent) keptBy(other *extent) frontier.Frontier {
	if !e.revives {
		return nil
	}
	return other.live.Intersect(e.expired).Minus(e.live)
}

// isKeptBy reports whether other is a collection that has expired in e. One that was emptied and made again still shows
// the old removals, but names their records as expired too.
func (e *extent) isKeptBy(other *extent) bool { return len(e.keptBy(other).Minus(other.expired)) > 0 }

// isBackIn reports whether other has already brought back, from a third island's expiry, a collection that has expired in e.
func (e *extent) isBackIn(other *extent) bool { return len(e.keptBy(other).Intersect(other.apart)) > 0 }

// unlessGone is e with no live record if its head has no member, and so keeps nothing.
func (e extent) unlessGone(head *Sibling) extent {
	if !head.exists() {
		e.live = nil
	}
	return e
}

// deletedSince reports whether e has had a delete since the expiry of a collection that other has kept.
func (e *extent) deletedSince(other *extent) bool {
	return e.isKeptBy(other) && !other.deleted.Covers(e.deleted)
}

// revived is the records that come back when heads with these extents unite.
func revived(extents []extent) (back frontier.Frontier) {
	for _, ended := range extents {
		for i := range extents {
			if kept := &extents[i]; ended.isKeptBy(kept) || ended.isBackIn(kept) {
				back = back.Union(ended.expired.Minus(kept.expired))
			}
		}
	}
	return back
}

// maxApartRanges bounds a head. Past it, an expired write can become a needless conflict.
const maxApartRanges = 16

// setApart comes before e unites with other, and one of them has members. Those have never been shown beside the writes
// that only the other side has seen expire. So they are no rivals of them either, once they have expired too.
func (e *extent) setApart(shows bool, other *extent, otherShows bool) {
	if otherShows && e.revives {
		e.apart = e.apart.Union(e.expired.Minus(e.live).Minus(other.expired))
	}
	if shows && other.revives {
		e.apart = e.apart.Union(other.expired.Minus(other.live).Minus(e.expired))
	}
	e.apart = e.apart[:min(len(e.apart), maxApartRanges)]
}

// endHead completes the marker of a head. An early end makes conflicts of its rows.
func (a *base) endHead(c Clock, early bool) {
	e := a.extent()
	e.revives, e.predating, e.lapsed = e.revives || c.Revives, e.predating.Minus(e.live), e.lapsed.Minus(e.live)
	e.apart = e.apart.Minus(e.live)
	if early && e.revives {
		e.lapsed = e.lapsed.Union(e.live)
	} else if c.Unseen != nil && e.revives {
		e.lapsed = e.lapsed.Union(e.live.Intersect(*c.Unseen))
	} else if early { // rows that a head does not name go to their histories
		e.live, e.expired = nil, e.expired.Minus(e.live)
		a.era++
	}
	a.value = e.encode()
}

// endLapsedGroups ends each head whose deadline has passed in one island, and that another has only edited. A host would
// end it again if those two met alone, so it must not gain the longer life of a third's collection by meeting that first.
func (s State) endLapsedGroups(groups []Sibling) {
	for i := 0; i < len(groups) && len(groups) > 1; i++ {
		g := &groups[i]
		deadline := g.deadline()
		if deadline == 0 || g.base.kind == TypeString {
			continue
		}
		own := s.only(func(a *Sibling) bool { return a.base.id() == g.base.id() })
		if !g.base.extent().revives || !slices.ContainsFunc(own.siblings, func(a Sibling) bool { return a.life.did(ended) && a.life.longest().deadline == deadline }) {
			continue
		}
		// No stamp is behind the time that deadlines go by, so this errs towards a conflict.
		editedPast := slices.ContainsFunc(own.siblings, func(a Sibling) bool { return a.Stamp > deadline && a.exists() && a.deadline() != deadline })
		g.base.endHead(Clock{}, editedPast || own.endedEarly(deadline))
		g.life = g.life.after(ended)
	}
}

// endedEarly reports whether a head of s has had an early end at this deadline. It must end again if an unseen edit comes.
func (s State) endedEarly(deadline int64) bool {
	return slices.ContainsFunc(s.siblings, func(a Sibling) bool {
		e := a.base.extent()
		return a.life.did(ended) && a.life.longest().deadline == deadline && len(e.lapsed.Intersect(e.live)) > 0
	})
}
