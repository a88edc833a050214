package stock

import (
	"slices"

	"atoll/internal/data/record"
)

// A take that ran twice is given back with no grant. Undoing a put is a take like any other, and the
// units may be gone. It then takes what is left, and the rest once the stock has more.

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
	var taken int64
	if ledger = state.Ledger(); w != nil && h.take(&ledger, w) == record.Applied {
		taken = w.units
	}
	for _, c := range h.due(op, state) {
		if c.Units < 0 {
			if c.Units = max(c.Units, -taken); c.Units == 0 {
				continue
			}
			taken += c.Units
			ledger.Move(c.Holder, h.origin, -c.Units)
		}
		made = append(made, c)
	}
	if taken > 0 { // less is due than when it began to wait
		return nil, nil
	}
	return ledger, made
}
