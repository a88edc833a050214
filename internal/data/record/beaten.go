package record

// A delete that cannot name a set's adds beats them by their stamps; see Head.LeastStamp. Their records stay among the live, and may expire.
// They are conflicts all the same, and a host archives them before any write that would name those records as deleted.

// Beats reports whether h hides a write of a row for its stamp alone.
func (h *Head) Beats(t Type, row State) bool {
	return row.only(func(a *Sibling) bool { return h.beats(t, a) && a.exists() }).Written()
}

func (h *Head) beats(t Type, a *Sibling) bool {
	return a.Stamp < h.LeastStamp(t) && (h.Live.Has(a.Dot) || h.expired.Has(a.Dot) && !h.predating.Has(a.Dot)) && !h.deleted.Has(a.Dot)
}

// BeatsMore reports whether h may beat rows that an earlier head only hid.
func (h *Head) BeatsMore(t Type, earlier *Head) bool {
	return len(h.expired) > 0 && h.LeastStamp(t) != 0 &&
		(h.deletedAt > earlier.deletedAt || !earlier.Live.Covers(h.expired.Minus(earlier.expired).Intersect(earlier.seen)))
}

// MayHaveLosers reports whether a row may be a conflict only because h hides it.
func (h *Head) MayHaveLosers() bool {
	return h.Contested || len(h.lapsed) > 0 || h.deletedAt != 0 && !h.predating.Covers(h.expired)
}

// MayDropBeaten reports whether op may replace the collection in s, while that may have rows which its head Beats.
func (s State) MayDropBeaten(op *Op) bool {
	winner := s.winner()
	e := winner.extent()
	if !winner.base.kind.isSet() {
		e.live = nil
	}
	replaces := op.Kind == Set || op.Kind == Restore || op.Kind == Del || op.Timing.Rule() == passed || op.Kind != Expire && !winner.exists()
	return replaces && e.deletedAt != 0 && (len(e.live) > 0 || !e.predating.Covers(e.expired))
}

// beatUpTo is for a delete that beats all adds before a stamp. Those that have expired already must not become conflicts by that.
func (e *extent) beatUpTo(stamp int64, mayRevive bool) {
	switch {
	case stamp <= e.deletedAt:
	case e.revives:
		e.deletedAt, e.predating = stamp, e.expired
	default:
		e.deletedAt, e.deleted, e.expired, e.revives = stamp, e.deleted.Union(e.expired), nil, mayRevive
	}
}

// takeDelete has the winning head a, with the extent e, beat all that a lesser head's delete does. It must even if that head loses.
func (a *base) takeDelete(e *extent, lesser *base, own *extent) {
	if !own.revives || own.deletedAt == 0 || lesser.kind != a.kind || !lesser.empty {
		return
	}
	if e.join(extent{revives: true, deletedAt: own.deletedAt, predating: own.predating}); a.kind == TypeStream {
		a.raisePin(min(own.deletedAt, lesser.pinned().rank), 0)
	}
}

// WithExpired is h as if the records that it may beat were all live.
func (h Head) WithExpired() *Head {
	h.Live = h.Live.Union(h.expired.Minus(h.predating))
	return &h
}
