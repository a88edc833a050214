package stock

import (
	"slices"

	"atoll/internal/data/record"
)

// A take that ran twice is given back with no grant. Undoing a put is a take like any other, and the
// units may be gone. It then takes what it can get. The rest is a debt, which later puts pay first.

// due leaves out the units that are still in a share, if its holder is out of reach.
func (h *Host) due(op *record.Op, state record.State) []record.Correction {
	return slices.DeleteFunc(state.Corrections(op), func(c record.Correction) bool {
		return c.Units < 0 && c.Left() > 0 && h.island.View().Member(c.Node) == nil
	})
}

// toUndo is the units that an Uncount should take now, and the shares that got them.
func (h *Host) toUndo(op *record.Op, state record.State) (units int64, parts map[record.Holder]int64) {
	parts = map[record.Holder]int64{}
	for _, c := range h.due(op, state) {
		if c.Units < 0 {
			units -= c.Units
			parts[c.Holder] -= c.Units
		}
	}
	return max(min(units, state.Ledger().Total()), 0), parts
}

// Uncount gives the corrections that can be made, and the ledger to make them in. There the host has moved the units
// that they take into their shares. So it is no harm if another host makes the same corrections out of other shares.
func (h *Host) Uncount(op *record.Op, state record.State, w *Want) (ledger record.Ledger, made []record.Correction) {
	if ledger = state.Ledger(); w == nil {
		return ledger, nil
	}
	if units, parts := h.toUndo(op, state); units < w.units { // less is due than when it began to wait, and perhaps of other shares
		w.units, w.parts = units, parts
	}
	h.take(&ledger, w)
	return ledger, h.pay(&ledger, h.due(op, state), w.units)
}

// pay shares out units that the host has taken, and gives the corrections as far as those reach.
func (h *Host) pay(ledger *record.Ledger, due []record.Correction, units int64) (made []record.Correction) {
	for _, c := range due {
		if c.Units < 0 {
			if c.Units = max(c.Units, -units); c.Units == 0 {
				continue
			}
			units += c.Units
			ledger.Move(c.Holder, h.origin, -c.Units)
		}
		made = append(made, c)
	}
	return made
}

// Repay is Uncount for the debts of a stock, if op has just added to its ledger. No other island has heard of those units, so it needs no grant.
func (h *Host) Repay(op *record.Op, before record.State, ledger *record.Ledger) []record.Correction {
	if op.Kind != record.Supply {
		return nil
	}
	debt := ledger.Total() - ledger.Balance()
	if debt == 0 {
		return nil
	}
	had := map[record.Holder]int64{}
	for _, share := range before.Ledger() {
		had[share.Holder] = share.Left()
	}
	var units int64
	for _, share := range *ledger {
		if part := min(share.Left()-had[share.Holder], debt-units); part > 0 {
			ledger.Move(share.Holder, h.origin, -part)
			units += part
		}
	}
	return h.pay(ledger, ledger.Debts(), units)
}
