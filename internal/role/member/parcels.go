package member

// besideTree reports whether the link to a peer of another site is like the tree's link to that site.
//
// After a heal the tree crosses by the first link that comes up, and soon moves to the best node of each site. That is often
// the host. While this node stays at its own end of the crossing, to start again would only have the parcel built twice.
func (n *Node) besideTree(peer string) bool {
	source := n.view.Member(peer)
	old, linked := n.links.Peer(peer)
	if source == nil || source.Site == n.cfg.Site || !linked || old.Breaking {
		return false
	}
	for id := range n.feed.Neighbours {
		if m := n.view.Member(id); m != nil && m.Site == source.Site {
			next, _ := n.links.Peer(id)
			// Links with like round trips most likely share one radio. If a site serves across that, only the tree's link knows to give way.
			return !n.feed.Paused(id) && old.Thin == next.Thin && 2*max(old.MinRTT, next.MinRTT) <= 3*min(old.MinRTT, next.MinRTT)
		}
	}
	return false
}
