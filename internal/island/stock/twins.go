package stock

import "atoll/internal/data/record"

// A take that ran twice is given back with no grant. A put is undone in full too, and at once, even if that leaves its
// share below zero. First the host takes what it is granted of the units, so that no other island can, and so that other
// shares make up for those that are gone. Any debt that remains is kept back by record.Ledger.Pledge.

// cover is what the host should take for a correction. It leaves out the units that are still in a share whose holder is out of reach.
func (h *Host) cover(c record.Correction) int64 {
	if h.island.View().Member(c.Node) == nil {
		return max(-c.Units-max(c.Left(), 0), 0)
	}
	return max(-c.Units, 0)
}

// toUndo is the units that an Uncount should take, and the shares that got them.
func (h *Host) toUndo(op *record.Op, state record.State) (units int64, parts map[record.Holder]int64) {
	parts = map[record.Holder]int64{}
	for _, c := range state.Corrections(op) {
		if cover := h.cover(c); cover > 0 {
			units += cover
			parts[c.Holder] += cover
		}
	}
	return units, parts
}

// Uncount gives the corrections that are due, and the ledger to make them in. There the host has moved the units
// that they take into their shares. So it is no harm if another host makes the same corrections out of other shares.
func (h *Host) Uncount(op *record.Op, state record.State, w *Want) (ledger record.Ledger, due []record.Correction) {
	ledger, due = state.Ledger(), state.Corrections(op)
	if w == nil {
		return ledger, due
	}
	units, _ := h.toUndo(op, state)
	w.units = min(w.units, units) // less may be due than when it began to wait
	h.take(&ledger, w)
	taken := w.units
	for _, c := range due {
		if cover := min(h.cover(c), taken); cover > 0 {
			ledger.Move(c.Holder, h.origin, cover)
			taken -= cover
		}
	}
	return ledger, due
}
