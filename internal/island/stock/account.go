package stock

import (
	"cmp"
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// An account is a host's dealings over one stock. It lasts while takes wait, or a holder has a limit that is too high.
// It only decides what to ask for, and how long to wait. Whether a take may run is up to granted.
type account struct {
	key     string
	state   record.State // with what requests have carried
	wants   []*Want      // oldest first
	deals   map[record.Holder]*deal
	changed bool
}

// A deal is what a host has asked of one share's holder, and been granted.
type deal struct {
	asked     ask
	askedAt   time.Duration
	grant     grant
	validFrom uint64 // the answers to earlier asks are out of date
}

// A Want is a take that waits for its holders.
type Want struct {
	account     *account
	first       *Want // of its request
	site        string
	units       int64
	orLess      bool        // it takes what it can get
	supplies    []record.Op // that its request runs first
	until       time.Duration
	parts       map[record.Holder]int64 // the shares that it is to come from; empty if they have too little
	ready, done bool
	short       bool // it became ready because too little was in reach
}

// Ready reports whether there is no more to wait for.
func (w *Want) Ready() bool { return w.ready }

// Want announces a take, or an Uncount, of a key in this state, which some supplies will add to first. Done must follow.
// before is the last Want of the same request, or nil.
func (h *Host) Want(now time.Duration, op *record.Op, from record.Writer, state record.State, supplies []record.Op, before *Want) *Want {
	a := h.accounts[string(op.Key)]
	if a == nil {
		a = &account{key: string(op.Key), deals: map[record.Holder]*deal{}}
		h.accounts[a.key] = a
	}
	w := &Want{account: a, site: h.siteOf(from), units: op.Delta, supplies: supplies, until: now + grantWait}
	if w.first = w; before != nil {
		w.first = before.first
	}
	if op.Kind == record.Uncount {
		w.units, w.parts = h.toUndo(op, state)
		w.orLess = true
	}
	a.state, a.wants = record.Join(a.state, state.Clone()), append(a.wants, w)
	h.touch(a)
	return w
}

// Done says that the request of w has been answered.
func (h *Host) Done(w *Want) {
	if !w.done {
		w.done = true
		h.touch(w.account)
	}
}

// review shares the stock out among the wants, and asks for that. It reports whether any has become ready.
func (h *Host) review(now time.Duration, a *account) (woke bool) {
	ledger := record.Join(a.state, h.island.State([]byte(a.key))).Ledger()
	a.wants = slices.DeleteFunc(a.wants, func(w *Want) bool { return w.done })
	for _, share := range ledger {
		h.claim(now, share)
	}
	var free, granted []int64 // for each share, as the wants so far leave it
	planned := map[record.Holder]int64{}
	covered := true   // and so are all before it
	var holding *Want // the first that has parts. A repeat leaves its own unused, so only its end shows that later ones get none
	for _, w := range a.wants {
		if free == nil || len(w.supplies) > 0 { // no earlier take can have those units
			for _, op := range w.supplies {
				h.supply(&ledger, &op, w.site)
			}
			free, granted = h.left(a, ledger, planned)
		}
		if w.settleFor(free); !w.fits(ledger, free) {
			w.parts = w.divide(ledger, free)
		}
		for i, share := range ledger {
			part := w.parts[share.Holder]
			if free[i], granted[i] = free[i]-part, granted[i]-part; part > 0 {
				planned[share.Holder] += part
			}
			covered = covered && granted[i] >= 0
		}
		if holding == nil && len(w.parts) > 0 {
			holding = w
		}
		hopeless := func() bool { return (holding == nil || holding.first == w.first) && !h.awaitsSettlement(a, ledger) }
		if !w.ready && (covered && (len(w.parts) > 0 || w.units == 0 || hopeless()) || now >= w.until) {
			w.ready, w.short, woke = true, len(w.parts) == 0 && hopeless(), true
		}
	}
	open := len(a.wants) > 0
	for _, share := range ledger {
		open = h.ask(now, a, share, planned[share.Holder]) || open
	}
	if !open && !a.changed {
		delete(h.accounts, a.key)
	}
	return woke
}

// left gives what is usable of each share, and what is granted, beyond the planned units.
func (h *Host) left(a *account, ledger record.Ledger, planned map[record.Holder]int64) (free, granted []int64) {
	ledger.Pledge()
	free, granted = make([]int64, len(ledger)), make([]int64, len(ledger))
	for i, share := range ledger {
		d, taken := a.deals[share.Holder], planned[share.Holder]
		free[i], granted[i] = h.usable(share, d)-taken, h.granted(share, d)-taken
	}
	return free, granted
}

// settleFor lowers the units of a want that can do with less.
func (w *Want) settleFor(free []int64) {
	if !w.orLess {
		return
	}
	var all int64
	for _, units := range free {
		all += max(units, 0)
	}
	w.units = min(w.units, all)
}

// fits reports whether w has parts, and each is still free.
func (w *Want) fits(ledger record.Ledger, free []int64) bool {
	var units, planned int64
	for i, share := range ledger {
		units, planned = units+min(w.parts[share.Holder], free[i]), planned+w.parts[share.Holder]
	}
	return units == w.units && planned == w.units
}

// divide takes from the shares that w already has, then its own site's, then the fullest. It gives nil if they have too little.
func (w *Want) divide(ledger record.Ledger, free []int64) map[record.Holder]int64 {
	parts, lacks := map[record.Holder]int64{}, w.units
	take := func(i int, most int64) {
		if units := min(most, lacks, free[i]-parts[ledger[i].Holder]); units > 0 {
			parts[ledger[i].Holder] += units
			lacks -= units
		}
	}
	fullest := make([]int, len(ledger))
	for i, share := range ledger {
		fullest[i] = i
		take(i, w.parts[share.Holder])
	}
	for i, share := range ledger {
		if share.Site == w.site {
			take(i, lacks)
		}
	}
	slices.SortStableFunc(fullest, func(i, j int) int { return cmp.Compare(free[j], free[i]) })
	for _, i := range fullest {
		take(i, lacks)
	}
	if lacks > 0 {
		return nil
	}
	return parts
}

// ask has a holder's limit leave room for so many more units. It reports whether an answer is due.
func (h *Host) ask(now time.Duration, a *account, share record.Share, units int64) (due bool) {
	d := a.deals[share.Holder]
	if d == nil && units == 0 || h.island.View().Member(share.Node) == nil {
		return false
	} else if d == nil {
		d = &deal{validFrom: h.serial + 1}
		a.deals[share.Holder] = d
	}
	wanted := limit{h.origin, share.Taken(h.origin) + units}
	unmet := d.grant.serial != d.asked.serial || len(a.wants) > 0 && (h.usable(share, d) < share.Free() || h.granted(share, d) < units)
	if wanted != d.asked.limit || unmet && now-d.askedAt >= askAgain {
		if h.serial++; wanted.units < d.asked.units {
			d.grant.units, d.validFrom = min(d.grant.units, wanted.units), h.serial
		}
		d.asked, d.askedAt = ask{h.epoch, h.serial, shareID{a.key, share.Holder}, wanted}, now
		h.island.Send(share.Node, d.asked.encode(wire.KindShareAsk))
	}
	return d.grant.limit != wanted
}

// answered reports whether d has a grant from the present run of the share's holder. d may be nil.
func (h *Host) answered(share record.Share, d *deal) bool {
	holder := h.island.View().Member(share.Node)
	return holder != nil && d != nil && d.grant.serial != 0 && d.grant.boot == holder.Boot
}

// usable is the most of a share that the host can hope to be granted.
func (h *Host) usable(share record.Share, d *deal) int64 {
	units := share.Free()
	switch {
	case h.island.View().Member(share.Node) == nil:
		if _, soon := h.inherits(share); !soon {
			return 0
		}
	case !h.answered(share, d):
	case !d.grant.sure || !h.island.Held().Covers(d.grant.needs):
		return 0
	default:
		for _, other := range d.grant.others {
			units -= max(other.units-share.Taken(other.origin), 0)
		}
	}
	return max(units, 0)
}

// granted is what the host may take from a share now.
func (h *Host) granted(share record.Share, d *deal) int64 {
	if h.answered(share, d) {
		return max(min(h.usable(share, d), d.grant.units-share.Taken(h.origin)), 0)
	} else if now, _ := h.inherits(share); now {
		return max(share.Free(), 0)
	}
	return 0
}

// awaitsSettlement reports whether a holder keeps units back that it is about to let go.
func (h *Host) awaitsSettlement(a *account, ledger record.Ledger) bool {
	return slices.ContainsFunc(ledger, func(share record.Share) bool {
		d := a.deals[share.Holder]
		return h.answered(share, d) && h.usable(share, d) < share.Free()
	}) && (len(h.settling) > 0 || h.island.Complete())
}
