package sim

import (
	"maps"
	"slices"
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
