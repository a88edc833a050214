package member

import (
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/island/feed"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
	"atoll/internal/role/cache"
)

// noteReach follows each proof.
func (n *Node) noteReach(now time.Duration, p fresh.Proof) {
	o, was := n.barrier.Following(), n.feed.OutOfReach()
	if p.Epoch != o.Epoch.Tag() || !n.keeping.inFeed && !was {
		return
	}
	if !n.keeping.inFeed {
		p.Holds = nil // it expects none of them
	}
	n.feed.Proved(now, p.Holds, o.Own(), feed.Route{RoundTrip: n.route.roundTrip, Thin: n.route.thin, ForMost: n.route.forMost})
	if is := n.feed.OutOfReach(); is && !was {
		n.env.Log.Warn("the feed does not reach this node in time, so it serves through another", "through", n.route.parent)
	} else if was && !is {
		n.env.Log.Info("this node has caught up with the feed")
	}
}

// commands counts those that would cross a link if this node left the feed.
type commands struct {
	ofApps func() uint64 // nil until the app port is open
	served uint64        // the keys read for nodes outside the feed; those in it count their own
}

func (c *commands) total() uint64 {
	if c.ofApps == nil {
		return c.served
	}
	return c.ofApps() + c.served
}

// CountCommands gives the count of the apps' commands, of which most never pass through a keeper's loop. Only the loop may call it.
func (n *Node) CountCommands(total func() uint64) { n.commands.ofApps = total }

func (n *Node) noteServed(peer string, keys int) {
	if !n.feed.InTree(peer) {
		n.commands.served += uint64(keys)
	}
}

// standsDown reports that the node was elected while it served through another site, which is still in its island.
// As a host it would be behind the link that the feed cannot cross. To say so any sooner would move the tree on that link.
func (n *Node) standsDown() bool {
	elected := n.elector.Elected() == n.cfg.ID && n.sentTo.Thin && n.view.Member(n.sentTo.Node) != nil
	n.stoodDown = n.feed.OutOfReach() && (n.stoodDown || elected)
	return n.stoodDown
}

// upstream is the source of a node that the feed cannot reach, or else the zero Source. The keepers around it are as far
// behind, so its commands go up the tree until they come to one that the feed does reach.
func (n *Node) upstream() cache.Source {
	if !n.feed.OutOfReach() || !n.keeping.inFeed || n.route.parent == "" {
		return cache.Source{}
	}
	parent := n.view.Member(n.route.parent)
	return cache.Source{Node: parent.ID, Whole: !parent.Cache && parent.Standing >= view.Owing, Keeps: n.whole(), Ahead: true, Thin: n.route.crosses}
}

func (n *Node) comesFromAbove(span frontier.Range) bool {
	o := n.barrier.Following()
	return n.route.crosses && o.Epoch.Host == n.elector.Elected() && (o.Own().HasRange(span) || n.barrier.HostHolds().HasRange(span))
}

// tellBelow sends msg to this node's children in the feed, but for one that a second thin link leaves no room for it.
func (n *Node) tellBelow(msg []byte) {
	for peer := range n.feed.Neighbours {
		if peer != n.route.parent && n.links.Progress(n.steppedAt, peer, link.Feed).Waited < fresh.MaxAge {
			n.links.Send(peer, link.Feed, msg)
		}
	}
}

func (n *Node) onSaved(now time.Duration, peer string, msg []byte) error {
	if peer == n.route.parent {
		n.tellBelow(msg)
	}
	return n.front.OnSaved(now, wire.NewReader(msg[1:]))
}
