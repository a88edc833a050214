package core

import "time"

// Forget marks an absent node as retired, as view.Mesh.Forget does, and starts
// to save that. MetaSaved says when it would outlast a crash.
func (n *Node) Forget(now time.Duration, id string) (bool, error) {
	changed, err := n.mesh.Forget(id)
	n.metaCheckAt = now
	n.saveMeta(now)
	return changed, err
}

// MetaSaved reports whether all that the node has begun to save, apart from its data, is durable.
func (n *Node) MetaSaved() bool { return n.replica.MetaSaved() }
