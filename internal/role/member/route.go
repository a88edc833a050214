package member

import (
	"slices"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/island/order"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
)

const (
	// maxHops ends a message that circles while views differ.
	maxHops = 64
	// leftSite is set beside the hops of a message that has crossed to another site on its way up.
	leftSite = 0x80
	// maxUpBytes is the most that waits to go up. Senders repeat what is dropped.
	maxUpBytes = 8 << 20
)

// route is this node's way to the elected one, along the tree rooted there.
type route struct {
	usable    bool
	parent    string // "" at the root, or with no live link to the next hop
	site      string // the parent's
	crosses   bool   // that is not this node's
	thin      bool   // some link on the way is known to be too thin for the feed
	forMost   bool   // it crosses, and most members are below this node
	rootBoot  uint64
	path      []string
	tree      *view.Tree
	roundTrip time.Duration
	radius    time.Duration // the longest round trip of any member

	moved        bool // since the requester last looked
	linksChanged bool // since the route was found
}

func (n *Node) findRoute() {
	next := route{moved: n.route.moved}
	if root := n.elector.Elected(); root != "" {
		tree := n.view.Tree(root)
		next.tree, next.radius, next.rootBoot = tree, tree.Radius(), n.view.Member(root).Boot
		n.relay.SetTree(n.steppedAt, n.view, tree)
		for _, peer := range n.mesh.Neighbours() {
			n.links.SetUse(peer, n.view.PathUse(tree, peer))
		}
		for hop := tree.Parent(n.cfg.ID); hop != ""; hop = tree.Parent(hop) {
			next.path = append(next.path, hop)
		}
		next.thin = n.behindThinLink(tree, n.cfg.ID)
		n.placeOffsite(tree, n.view.Member(root), next.path)
		if len(next.path) == 0 {
			next.usable = true
		} else if _, linked := n.links.Peer(next.path[0]); linked {
			next.usable, next.parent, next.roundTrip = true, next.path[0], tree.RoundTrip(n.cfg.ID)
			next.site = n.view.Member(next.parent).Site
			next.crosses = next.site != n.cfg.Site
			next.forMost = next.crosses && 2*tree.Below(n.cfg.ID) > len(n.view.Members)
		}
	}
	if next.parent != n.route.parent || !slices.Equal(next.path, n.route.path) {
		next.moved = true
		n.elector.RouteMoved()
	}
	if next.parent != n.route.parent && n.route.crosses { // they go again by the new route, which may share a radio with this one
		n.discardRequests(next.rootBoot == n.route.rootBoot)
	}
	if next.crosses && n.route.crosses && next.site != n.route.site {
		n.feed.Rerouted()
	}
	if next.tree != n.route.tree {
		n.scout.TreeChanged()
	}
	n.route, n.keeping.keeperStale = next, true
	n.placeGranter()
	n.broker.Keep()
	if next.parent != "" {
		n.sendUnrouted(n.steppedAt)
	}
}

// discardRequests drops those that wait for the link to the parent. A keeper below may have heard of the new route first, and
// have sent again already. So if the host stays, its last bundle goes by the new route, and draws a receipt for any before it.
func (n *Node) discardRequests(sameHost bool) {
	var last [][]byte
	n.links.Discard(n.route.parent, link.Write, func(msg []byte) bool {
		if !isRequests(msg) {
			return false
		}
		if relayed := msg[1]&^leftSite < maxHops-1; relayed && sameHost {
			keeper := order.SendingOf(msg[3:]).Keeper
			last = append(slices.DeleteFunc(last, func(m []byte) bool { return order.SendingOf(m[3:]).Keeper == keeper }), msg)
		}
		return true
	})
	for _, msg := range last {
		n.unrouted.keep(n.steppedAt, msg)
	}
}

// WriteTrip is how long a write's messages may have travelled, to the standby and to the site that its OK waits for, when the node last had a host. Any goroutine may ask.
func (n *Node) WriteTrip() time.Duration { return time.Duration(n.writeTrip.Load()) }

func (n *Node) measureWriteTrip() {
	if n.route.usable && n.elector.Open() {
		trip := n.route.roundTrip + n.route.tree.RoundTrip(n.elector.Following().Standby) + n.offsiteTrip()
		// A stalled host's longest links are dropped last, so a keeper takes a longer way for real only with a proof.
		if trip < n.WriteTrip() || !n.whole() || n.relay.Latest().Serial != n.tripProof {
			n.writeTrip.Store(int64(trip))
		}
	}
	n.tripProof = n.relay.Latest().Serial
}

func isRequests(msg []byte) bool { return msg[0] == wire.KindUp && msg[2] == wire.KindRequests }

func isOffsite(msg []byte) bool {
	return (msg[0] == wire.KindUp || msg[0] == wire.KindDown) && msg[2] == wire.KindOffsite
}

// sendUp sends msg towards the elected node. It may be lost if the route changes.
func (n *Node) sendUp(now time.Duration, msg []byte) {
	if err := n.forwardUp(now, append([]byte{wire.KindUp, maxHops}, msg...)); err != nil {
		n.env.Log.Error("this node could not read its own message", "kind", msg[0], "err", err)
	}
}

// noteWaiter tells the feed which batches must go at once to the neighbour that has sent a KindUp message.
func (n *Node) noteWaiter(now time.Duration, peer string, msg []byte) {
	switch {
	case len(msg) < 3:
	case msg[2] == wire.KindRequests:
		n.feed.Requested(now, peer, order.SendingOf(msg[3:]).Keeper)
	case msg[2] == wire.KindOffsite:
		n.feed.Hurry(now, peer)
	}
}

// forwardUp takes a whole KindUp message: kind, hops left, then the inner message.
func (n *Node) forwardUp(now time.Duration, msg []byte) error {
	if len(msg) < 3 {
		return wire.ErrMalformed
	}
	// A caller waits for each host or standby whose advert reaches it, so reports must not queue behind writes.
	class := link.Write
	switch msg[2] {
	case wire.KindReport, wire.KindFull, wire.KindOffsite:
		class = link.Control
	case wire.KindRequests:
		n.granter.Passed(order.SendingOf(msg[3:]))
		n.noteOrigin(len(msg), msg[1]&leftSite == 0)
	}
	switch {
	case n.elector.Elected() == n.cfg.ID:
		if !n.elector.Open() {
			n.unrouted.keep(now, msg)
		}
		return n.arrived(now, msg[2], wire.NewReader(msg[3:]))
	case msg[1]&^leftSite > 0 && n.route.parent != "" && n.links.Queued(n.route.parent, class) < maxUpBytes:
		if msg[1]--; n.route.crosses {
			msg[1] |= leftSite
		}
		n.links.Send(n.route.parent, class, msg)
	case n.route.parent == "":
		n.unrouted.keep(now, msg)
	}
	return nil
}

// sendDown sends a receipt to this node and all below it in the feed.
func (n *Node) sendDown(msg []byte) {
	if err := n.forwardDown(append([]byte{wire.KindDown, maxHops}, msg...)); err != nil {
		n.env.Log.Error("this node could not read its own message", "kind", msg[0], "err", err)
	}
}

// forwardDown takes a whole KindDown message, which is laid out like KindUp.
func (n *Node) forwardDown(msg []byte) error {
	if len(msg) < 3 {
		return wire.ErrMalformed
	}
	if msg[2] == wire.KindOffsite {
		return n.onOffsite(msg)
	}
	if msg[1] > 0 {
		msg[1]--
		n.feed.TellChildren(msg)
	}
	if msg[2] != wire.KindReceipt {
		return nil // of a later release
	}
	return n.requester.OnReceipt(wire.NewReader(msg[3:]))
}

// arrived handles a message that has come up the tree to this node.
func (n *Node) arrived(now time.Duration, kind byte, r *wire.Reader) error {
	switch kind {
	case wire.KindReport:
		return n.elector.OnReport(now, r)
	case wire.KindFull:
		return n.granter.OnFull(now, r)
	case wire.KindOffsite:
		return n.fromOutpost(r)
	case wire.KindClock:
		return n.onClock(now, r)
	case wire.KindShareGrant, wire.KindSettle:
		return n.fromHolder(kind, r)
	case wire.KindPresent:
		return n.roll.OnAnswer(r)
	case wire.KindRequests, wire.KindTail:
		if n.duty == nil {
			return nil
		}
		return n.duty.Message(now, kind, r)
	}
	return nil // of a later release; the neighbour has only passed it on
}
