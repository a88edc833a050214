package sim

import "atoll/internal/mesh/view"

// work counts what costs a real node processor time.
type work struct {
	passes, packets, views, trees int

	view *view.View
	tree *view.Tree
}

// noteWork follows each step.
func (m *Machine) noteWork() {
	k := &m.work
	k.passes++
	if v := m.Node.View(); v != k.view {
		k.view = v
		k.views++
		if t := m.Node.Tree(); t != k.tree {
			k.tree = t
			k.trees++
		}
	}
}
