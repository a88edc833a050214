package core

import (
	"slices"

	"atoll/internal/epoch"
	"atoll/internal/frontier"
	"atoll/internal/order"
)

// Dropped is the followed epoch's list, with what this node has dropped as its sealed host.
func (n member) Dropped() []epoch.Dropped {
	o := n.elector.Following()
	if h, ok := n.duty.(*order.Host); ok {
		return append(slices.Clip(o.Dropped), epoch.Dropped{Epoch: o.Epoch.Number, Records: h.Dropped()})
	}
	return o.Dropped
}

// discardDropped takes out of a former standby's tail what its host dropped and the island went on without.
// A node that has followed a later epoch keeps its tail, since it may have handed that to another island.
func (n *Node) discardDropped(o *epoch.Opening) (discarded frontier.Frontier) {
	if discarded = n.replica.Discard(o.DroppedSince(n.meta.epochFloor)); len(discarded) > 0 {
		n.env.Log.Info("discarding writes that their host never saved", "records", discarded.Len())
		// The logs keep them until the next checkpoint, so each start discards them again.
		n.meta.discarded, n.discarding = n.meta.discarded.Union(discarded), true
	}
	return discarded
}

// discardsLast reports that no restart can bring back what the node has discarded. Until then it may not say that it lacks it.
func (n *Node) discardsLast() bool {
	n.discarding = n.discarding && (n.meta.epochFloor < n.elector.Following().Epoch.Number || !n.replica.MetaSaved())
	return !n.discarding
}
