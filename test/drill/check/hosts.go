package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// witness is a saved write with its receipt.
type witness struct {
	*Op
	session uint32
	*regime
}

// reign is an epoch's time in one stretch, as far as receipts show it.
type reign struct{ endedFirst, startedLast witness }

type reignKey struct {
	stretch int32
	epoch   string
}

// hostAudit checks receipts against each other and against the true islands.
type hostAudit struct {
	*audit
	found   *findings
	reacher reacher
	epochs  map[string]witness
	reigns  map[reignKey]*reign
}

func (a *audit) checkHosts(found *findings) {
	h := hostAudit{a, found, a.newReacher(), map[string]witness{}, map[reignKey]*reign{}}
	for i, s := range a.Sessions {
		for _, r := range s.receipts {
			found.constrain(OneHost)
			h.checkReceipt(witness{s.at(int(r.index)), uint32(i), r.regime})
		}
	}
	// An epoch is sealed before the next opens, so their writes never alternate.
	keys := slices.SortedFunc(maps.Keys(h.reigns), func(a, b reignKey) int {
		return cmp.Or(cmp.Compare(a.stretch, b.stretch), cmp.Compare(a.epoch, b.epoch))
	})
	for i, key := range keys {
		for k := i - 1; k >= 0 && keys[k].stretch == key.stretch; k-- {
			x, y := h.reigns[keys[k]], h.reigns[key]
			if x.endedFirst.End < y.startedLast.Start && y.endedFirst.End < x.startedLast.Start {
				h.violate(y.endedFirst, "two epochs saved writes at once in a settled island: %s came before %s, but %s came before %s",
					x.endedFirst, y.startedLast, y.endedFirst, x.startedLast)
			}
		}
	}
}

func (h *hostAudit) checkReceipt(w witness) {
	switch first, ok := h.epochs[w.epoch]; {
	case !ok:
		h.epochs[w.epoch] = w
	case *first.regime != *w.regime:
		h.violate(w, "one epoch has two hosts or standbys: %s and %s", first, w)
	}
	if w.host == w.standby && !h.wentSolo(w) || !h.inTouch(w, w.host) || !h.inTouch(w, w.standby) {
		h.violate(w, "%s does not name two nodes that the writer could reach", w)
	}
	stretch := h.stretchOf(w.Op)
	if stretch == none {
		return
	}
	r := h.reigns[reignKey{stretch, w.epoch}]
	if r == nil {
		r = &reign{w, w}
		h.reigns[reignKey{stretch, w.epoch}] = r
	}
	if w.End < r.endedFirst.End {
		r.endedFirst = w
	}
	if w.Start > r.startedLast.Start {
		r.startedLast = w
	}
}

// inTouch reports whether a write can have got to a node, and word of it back.
func (h *hostAudit) inTouch(w witness, id string) bool {
	node, ok := h.nodes[id]
	if !ok {
		return false
	}
	writer, other := h.placeAt(int(w.Node), w.Start).cohort, h.placeAt(node, w.End).cohort
	return h.earliest(h.reacher.reach(writer, w.Start), other) <= w.End && h.earliest(h.reacher.reach(other, w.Start), writer) <= w.End
}

func (h *hostAudit) violate(at witness, format string, witnesses ...witness) {
	h.found.report(OneHost, at.End, noKey, func() string {
		var args []any
		for _, w := range witnesses {
			args = append(args, fmt.Sprintf("%s of key %s in epoch %q (host %q, standby %q)",
				h.describe(w.Op, w.session), h.nameOfKey(int(w.Key)), w.epoch, w.host, w.standby))
		}
		return fmt.Sprintf(format, args...)
	})
}

// wentSolo reports whether a write's own node is its host, may go on alone, and had no company within an election of it.
func (h *hostAudit) wentSolo(w witness) bool {
	node := int(w.Node)
	if node >= len(h.Solo) || !h.Solo[node] || h.Nodes[node] != w.host {
		return false
	}
	return slices.ContainsFunc(h.eras[h.eraAt(w.Start-settleLimit):h.eraAt(w.End)+1], func(e era) bool { return e.turmoil || e.places[node].size < 2 })
}
