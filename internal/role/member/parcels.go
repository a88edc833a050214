package member

// onParcelsWay reports whether a parcel from a peer takes the tree's way, or as good a way from the same site.
//
// After a heal the tree crosses by the first link that comes up, and soon moves to the best node of each site. That is often
// the host. While this node stays at its own end of the crossing, to start again would only have the parcel built twice.
func (n *Node) onParcelsWay(peer string) bool {
	if n.feed.InTree(peer) {
		return true
	}
	source := n.view.Member(peer)
	old, linked := n.links.Peer(peer)
	if source == nil || source.Site == n.cfg.Site || !linked || old.Breaking {
		return false
	}
	for id := range n.feed.Neighbours {
		if m := n.view.Member(id); m != nil && m.Site == source.Site {
			next, _ := n.links.Peer(id)
			// Links with like round trips most likely share one radio.
			return old.Thin == next.Thin && 2*max(old.MinRTT, next.MinRTT) <= 3*min(old.MinRTT, next.MinRTT)
		}
	}
	return false
}
