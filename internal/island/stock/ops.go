package stock

import (
	"slices"

	"atoll/internal/data/record"
	"atoll/internal/mesh/view"
)

// manyShares is when a site that has a share gets no other.
const manyShares = 128

// Run gives the ledger that op makes of a key's state, if the status is Applied. w is that of a take.
func (h *Host) Run(op *record.Op, from record.Writer, state record.State, w *Want) (ledger record.Ledger, r record.Result) {
	ledger = state.Ledger()
	switch _, exists := state.Value(nil); {
	case exists && op.Cond == record.IfAbsent:
		r.Status = record.Skipped
	case exists && ledger == nil:
		r.Status = record.WrongType
	case !exists && op.Kind == record.Take:
		r.Status = record.NoStock
	case !exists && (op.Kind != record.Supply || op.Cond == record.IfPresent):
		r.Status = record.Skipped
	case op.Kind == record.Supply:
		r = h.supply(&ledger, op, h.siteOf(from))
	case op.Kind == record.Take && op.Delta <= ledger.Total() && op.Delta > ledger.Balance()-h.InDoubt(state):
		r.Status = record.NoShare
	case op.Kind == record.Take:
		r.Status = h.take(&ledger, w)
		h.rehouse(&ledger, h.siteOf(from))
	case op.Kind == record.Reclaim:
		r = h.reclaim(&ledger, string(op.Value), h.siteOf(from))
	default:
		r = record.Result{Status: record.Skipped, Existed: true, Old: ledger.Encode()}
	}
	return ledger, r
}

// InDoubt is the units that a restore may have made in another island too, which may be taking them.
func (h *Host) InDoubt(state record.State) int64 {
	if units := state.UnitsInDoubt(); units > 0 && !h.island.Complete() {
		return units
	}
	return 0
}

func (h *Host) take(ledger *record.Ledger, w *Want) record.Status {
	if ledger.Total() < w.units && !w.orLess {
		return record.NoStock
	}
	ledger.Pledge()
	var usable int64
	granted := make([]int64, len(*ledger))
	for i, share := range *ledger {
		d := w.account.deals[share.Holder]
		granted[i], usable = h.granted(share, d), usable+h.usable(share, d)
	}
	w.settleFor(granted)
	parts := w.divide(*ledger, granted)
	switch {
	case parts != nil:
		for holder, units := range parts {
			ledger.Move(holder, h.origin, -units)
		}
		return record.Applied
	case !w.short && (usable >= w.units || h.awaitsSettlement(w.account, *ledger)):
		return record.Ungranted
	}
	return record.NoShare
}

func (h *Host) supply(ledger *record.Ledger, op *record.Op, ownSite string) record.Result {
	for _, d := range op.Deliveries() {
		if d.Site == "" || op.Cond == record.IfAbsent && bestOf(h.island.View(), d.Site) == nil { // a restore may be into another mesh
			d.Site = ownSite
		}
		if r := h.deliver(ledger, d); r.Status != record.Applied {
			return r
		}
	}
	return record.Result{}
}

// deliver adds to a share of the site that can be taken from at once, or begins one. Failing that, any of its shares will do.
func (h *Host) deliver(ledger *record.Ledger, d record.Delivery) record.Result {
	v := h.island.View()
	var holder record.Holder
	ready := false
	for _, share := range *ledger {
		if m := v.Member(share.Node); share.Site == d.Site && !ready {
			holder, ready = share.Holder, m != nil && (m.Boot == share.Boot || h.island.Complete())
		}
	}
	if !ready && (holder.Node == "" || len(*ledger) < manyShares) {
		if m := bestOf(v, d.Site); m != nil {
			holder = record.Holder{Site: m.Site, Node: m.ID, Boot: m.Boot}
		}
	}
	switch {
	case d.Site == "": // the app's node has just left the view
		return record.Result{Status: record.Ungranted}
	case holder.Node == "":
		return record.Result{Status: record.NoShare, Old: []byte(d.Site)}
	}
	ledger.Move(holder, h.origin, d.Units)
	return record.Result{}
}

// bestOf is a site's best keeper in view, or else its best member, or nil.
func bestOf(v *view.View, site string) (best *view.Advert) {
	for _, m := range v.Members {
		if m.Site == site && (best == nil || best.Cache && !m.Cache) {
			best = m
		}
	}
	return best
}

// reclaim moves an absent node's shares to a site, with no grant. The result's Number is the units.
func (h *Host) reclaim(ledger *record.Ledger, node, site string) record.Result {
	switch {
	case !slices.ContainsFunc(*ledger, func(s record.Share) bool { return s.Node == node }):
		return record.Result{Status: record.NoShare}
	case h.island.View().Member(node) != nil:
		return record.Result{Status: record.Outdated}
	}
	var units int64
	for _, share := range *ledger {
		if left := share.Left(); share.Node == node && left > 0 {
			ledger.Move(share.Holder, h.origin, -left)
			units += left
		}
	}
	r := h.deliver(ledger, record.Delivery{Site: site, Units: units})
	r.Number = units
	return r
}

func (h *Host) siteOf(node record.Writer) string {
	if v := h.island.View(); v != h.sitesOf {
		h.sites, h.sitesOf = map[record.Writer]string{}, v
		for _, m := range v.Members {
			h.sites[record.WriterOf(m.ID)] = m.Site
		}
	}
	return h.sites[node]
}
