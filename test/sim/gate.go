package sim

import (
	"maps"
	"slices"

	"atoll/test/drill/check"
)

// The simulator's readers ask a node's own gate which keys it may show, so they take any refusal for right.
// checkGate goes by what the hosts have ordered instead. A list of keys stands for many records, of which a keeper may
// have some already. But no list has cause to name a key that nobody has written since all keepers were loaded.
func (m *Machine) checkGate() {
	w := m.w
	if len(m.Node.Gate().Late()) == 0 || !m.Fresh() {
		return
	}
	for _, key := range append(slices.Sorted(maps.Keys(w.untouched)), "a key that was never written") {
		if !m.Serves([]byte(key)) {
			m.debts.failed = true
			w.failf("refusal: %s bars %s, which no merge has changed", m.ID, key)
			return
		}
	}
}

// noteLoaded follows the first load. Keys leave the set as they are written.
func (w *World) noteLoaded() {
	w.untouched = map[string]bool{}
	for key := range w.records {
		w.untouched[key] = true
	}
	for key := range uint32(w.Keys) {
		w.untouched[keyName(key)] = true
	}
}

// noteGated tells the checker which of its keys a keeper refuses now for want of a due write, while it serves others.
func (m *Machine) noteGated(names []string) {
	w := m.w
	if len(names)+len(w.record.Gated) == 0 {
		return
	}
	for key := range uint32(len(w.record.Keys)) {
		gated := len(names) > 0 && slices.Contains(names, keyName(key))
		if gated && w.record.Gated[key] == nil {
			w.record.Gated[key] = make([][]check.Span, len(w.machines))
		}
		if spans := w.record.Gated[key]; spans != nil {
			w.noteSpan(&spans[m.index], gated)
		}
	}
}
