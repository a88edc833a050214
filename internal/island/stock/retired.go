package stock

import (
	"time"

	"atoll/internal/data/record"
)

// A node that was retired and written off can agree to nothing. Once every other node has answered a roll call, the host
// has all takes from its shares, and no other host is left. So it takes from them unasked, and gives the rest a new holder.

// An estate is the shares of one such node.
type estate struct {
	round   uint64 // the first of the roll that began after the write-off
	settled bool
}

// inherits reports whether the host may take from a share with no grant, now or after a roll call.
func (h *Host) inherits(share record.Share) (now, soon bool) {
	if !h.island.Retired(share.Node) {
		delete(h.estates, share.Node)
		return false, false
	}
	now = h.estates[share.Node].settled
	return now, now || h.island.Complete()
}

// claim calls the roll for a share that the host will inherit.
func (h *Host) claim(now time.Duration, share record.Share) {
	if done, soon := h.inherits(share); done || !soon || share.Left() <= 0 {
		return
	}
	e, begun := h.estates[share.Node]
	if !begun {
		e.round, h.calledAt = h.island.NextRound(), -settleEvery
	}
	if e.settled = h.island.AllAnswered(e.round, nil); !e.settled {
		h.callRoll(now)
	}
	h.estates[share.Node] = e
}

// rehouse moves the inherited units to a holder of their site, or else of the app's.
func (h *Host) rehouse(ledger *record.Ledger, ownSite string) {
	for _, share := range append(record.Ledger{}, *ledger...) {
		d := record.Delivery{Site: share.Site, Units: share.Free()}
		if now, _ := h.inherits(share); !now || d.Units <= 0 {
			continue
		}
		if bestOf(h.island.View(), d.Site) == nil {
			d.Site = ownSite
		}
		if h.deliver(ledger, d).Status == record.Applied {
			ledger.Move(share.Holder, h.origin, -d.Units)
		}
	}
}
