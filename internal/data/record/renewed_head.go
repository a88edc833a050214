package record

import (
	"math"
	"slices"

	"atoll/internal/data/frontier"
)

// A head that another island has only edited brings an expired collection's rows back beside a new one, as a renewed head does.
// But only a renewal wakes a row's dormant count, and only the window that it has renewed. So a head says what came back that way.

// A renewal outlasts its collection, whose added counts are no conflicts once it has ended.
type renewal struct {
	back frontier.Frontier // had expired in one island when another's renewal came
	had  frontier.Frontier // those of them that the second had
}

func (r renewal) with(other renewal) renewal {
	return renewal{r.back.Union(other.back), r.had.Union(other.had)}
}

// renewalAmong is what the union of some heads adds to theirs.
func renewalAmong(extents []extent, lives []*life) (r renewal) {
	for _, ended := range extents {
		for i := range extents {
			kept := &extents[i]
			had := kept.live.Intersect(ended.expired).Minus(kept.expired) // a third island's edit may have brought them back already
			if len(had) > 0 && ended.missesTimer(kept, lives[i]) || len(had) == 0 && ended.isBackIn(kept) && len(kept.renewal.back) > 0 {
				r.back, r.had = r.back.Union(ended.expired.Minus(kept.expired)), r.had.Union(had)
			}
		}
	}
	return r
}

// noteShortened has the head s, which has a new deadline, name the longer ones that it replaces. Another island may still
// have those when s has expired, and they are no renewal. A timer has a date only from feature level 2.
func (s *Sibling) noteShortened(was *life) {
	deadline := s.deadline()
	if was == nil || deadline == 0 || s.base.kind != TypeHash && s.base.kind != TypeSortedSet {
		return
	}
	for _, t := range was.timers {
		if t.setAt > 0 && uint64(t.deadline) > uint64(deadline) {
			e := s.base.extent()
			e.shortened = e.shortened.Add(frontier.Range{Origin: t.origin, First: 1, Last: uint64(t.setAt)})
			s.base.value = e.encode()
		}
	}
}

// missesTimer reports whether an app has changed the deadline of another head, in a log of which e lacks some writes, and e has not shortened that.
func (e *extent) missesTimer(other *extent, l *life) bool {
	return l != nil && slices.ContainsFunc(other.live.Minus(e.expired).Minus(e.live), func(unseen frontier.Range) bool {
		return slices.ContainsFunc(l.timers, func(t timer) bool {
			return t.setAt != 0 && t.origin == unseen.Origin && !e.shortened.Has(frontier.Dot{Origin: t.origin, Seq: uint64(t.setAt)})
		})
	})
}

// renews reports whether a renewal has brought back the write of a dormant count.
func (h *Head) renews(t Type, d dormant) bool {
	return t == h.Type && h.Live.Has(d.write) && h.renewal.back.Has(d.write) && d.stamp >= h.LeastStamp(t)
}

// wokenBefore is some writes of a row that have ended together, with the counts that had woken by then.
func (h *Head) wokenBefore(t Type, rivals State) State {
	if !rivals.Forked() || len(h.renewal.back) == 0 {
		return rivals
	}
	before := *h
	before.Type, before.Live, before.deletedAt = t, h.renewal.back, 0
	return before.Woken(t, rivals)
}

// wakes picks the dormant counts of a that count again: those that the renewing island had, and the first that has
// come back, which may have grown since that island left. Any others began after the expiry, and have expired too.
func (h *Head) wakes(t Type, a *Sibling) func(dormant) bool {
	eras, first := map[frontier.Dot]int64{}, int64(math.MaxInt64)
	for _, d := range a.base.spent.asleep() {
		if h.renews(t, d) {
			eras[d.write] = max(eras[d.write], d.window) // a write may have taken in earlier windows
		}
	}
	for _, era := range eras {
		first = min(first, era)
	}
	return func(d dormant) bool { return h.renews(t, d) && (eras[d.write] == first || h.renewal.had.Has(d.write)) }
}

// WakesOthers reports whether h may wake other counts than an earlier head did.
func (h *Head) WakesOthers(earlier *Head) bool {
	return !slices.Equal(earlier.renewal.back, h.renewal.back) || !slices.Equal(earlier.renewal.had, h.renewal.had)
}
