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

// deletedSince reports whether e has had a delete since the expiry of a collection that other has kept.
func (e *extent) deletedSince(other *extent) bool {
	return len(e.keptBy(other)) > 0 && !other.deleted.Covers(e.deleted)
}

// revived is the records that come back when heads with these extents unite.
func revived(extents []extent) (back frontier.Frontier) {
	for _, ended := range extents {
		for i := range extents {
			if kept := &extents[i]; len(ended.keptBy(kept)) > 0 {
				back = back.Union(ended.expired.Minus(kept.expired))
			}
		}
	}
	return back
}

// endHead completes the marker of a head. An early end makes conflicts of its rows.
func (a *base) endHead(c Clock, early bool) {
	e := a.extent()
	e.revives, e.predating, e.lapsed = e.revives || c.Revives, e.predating.Minus(e.live), e.lapsed.Minus(e.live)
	if early && e.revives {
		e.lapsed = e.lapsed.Union(e.live)
	} else if early { // rows that a head does not name go to their histories
		e.live, e.expired = nil, e.expired.Minus(e.live)
		a.era++
	}
	a.value = e.encode()
}

// endedEarly reports whether a head of s has had an early end at this deadline. It must end again if an unseen edit comes.
func (s State) endedEarly(deadline int64) bool {
	return slices.ContainsFunc(s.siblings, func(a Sibling) bool {
		e := a.base.extent()
		return a.life.did(ended) && a.life.longest().deadline == deadline && len(e.lapsed.Intersect(e.live)) > 0
	})
}
