package stock

import (
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A settlement is tried again after settleEvery, or after hurried while a take waits for it.
const settleEvery, hurried = 500 * time.Millisecond, 100 * time.Millisecond

// A Holder is one run of a node, as the holder of any shares.
type Holder struct {
	Node string
	Boot uint64
	// SendUp sends a message to the host. It may be lost.
	SendUp func(now time.Duration, msg []byte)
	// HasStock reports whether the node's copy has any. A mesh with none sends nothing.
	HasStock  func() bool
	Directory Directory

	bystanders
	hasStock bool // or has been asked for one

	limits map[shareID][]noted // one for each epoch
	epochs map[epoch.Tag]int   // how many of those each has
	heard  uint64

	settled           bool
	needs             frontier.Frontier
	offered           *settlement
	triedAt, settleAt time.Duration
}

type noted struct {
	epoch         epoch.Tag
	serial, heard uint64
	limit
}

// OnAsk notes a host's limit, and answers.
func (h *Holder) OnAsk(now time.Duration, r *wire.Reader) error {
	a := readAsk(r)
	if r.Done() != nil || a.share.Node != h.Node {
		return r.Err()
	}
	if h.hasStock = true; !h.mayAnswer(a.epoch) {
		return nil
	}
	if h.heard++; h.limits == nil {
		h.limits, h.epochs = map[shareID][]noted{}, map[epoch.Tag]int{}
	}
	all, latest := h.limits[a.share], noted{a.epoch, a.serial, h.heard, a.limit}
	switch i := slices.IndexFunc(all, func(n noted) bool { return n.epoch == a.epoch }); {
	case i < 0:
		h.limits[a.share] = append(all, latest)
		h.epochs[a.epoch]++
	case all[i].serial > a.serial:
		return nil
	default:
		all[i] = latest
	}
	g := grant{ask: a, boot: h.Boot, sure: h.settled || a.share.Boot == h.Boot, needs: h.needs}
	if !g.sure && h.offered != nil { // a host that has the settlement's records need not wait for this node to catch up
		g.sure, g.needs = true, h.offered.records
	}
	for _, n := range all {
		if i := slices.IndexFunc(g.others, func(l limit) bool { return l.origin == n.origin }); i >= 0 {
			g.others[i].units = max(g.others[i].units, n.units)
		} else if n.origin != a.origin { // a host has all of its own origin's log
			g.others = append(g.others, n.limit)
		}
	}
	if h.SendUp(now, g.encode()); !g.sure || len(g.others) > 0 {
		h.settleAt = min(h.settleAt, h.triedAt+hurried)
	}
	return nil
}

// Settle asks the host of the followed epoch for a settlement, if one is needed. It is no use while a node is absent that is no bystander.
func (h *Holder) Settle(now time.Duration, absent int) {
	if now < h.settleAt {
		return
	}
	followed := h.followed.Epoch.Tag()
	otherEpochs := len(h.epochs) - min(h.epochs[followed], 1)
	if h.settled && otherEpochs == 0 && len(h.candidates) == 0 {
		return
	}
	h.triedAt, h.settleAt, h.hasStock = now, now+settleEvery, h.hasStock || h.HasStock()
	if !h.hasStock {
		return
	}
	s := settlement{epoch: followed, node: h.Node, boot: h.Boot, heard: h.heard}
	if absent > 0 {
		s.excused = h.excused()
	}
	if len(s.excused) >= absent {
		h.SendUp(now, s.encode(wire.KindSettle))
	}
}

// OnSettled takes the host's answer, for Adopt.
func (h *Holder) OnSettled(r *wire.Reader) error {
	if s := readSettlement(r); r.Done() == nil && s.boot == h.Boot && (h.offered == nil || h.offered.epoch != s.epoch) {
		h.offered = &s
	}
	return r.Err()
}

// Adopt puts a settlement in the place of its limits, once the node has its records. Until then a split could leave its side without them.
func (h *Holder) Adopt(has func(frontier.Frontier) bool) {
	s := h.offered
	if s == nil || !has(s.records) {
		return
	}
	h.offered, h.settled, h.needs = nil, true, s.records
	h.admit(s.heard)
	clear(h.epochs)
	for id, all := range h.limits {
		all = slices.DeleteFunc(all, func(n noted) bool { return n.epoch != s.epoch && n.heard <= s.heard })
		if h.limits[id] = all; len(all) == 0 {
			delete(h.limits, id)
		}
		for _, n := range all {
			h.epochs[n.epoch]++
		}
	}
}
