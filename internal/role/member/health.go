package member

import (
	"time"

	"atoll/internal/island/fresh"
	"atoll/internal/island/health"
	"atoll/internal/island/order"
	"atoll/internal/mesh/view"
)

func (n *Node) wireHealth() {
	n.health.Config = health.Config{Links: n.links, Disk: n.replica, Log: n.env.Log,
		HoldDown: func(now time.Duration) time.Duration { return n.standing.HoldDown(n.clock.Now(now)) }}
}

// stepHealth announces the node's health, and gives the standing that its health and its copy earn.
func (n *Node) stepHealth(now time.Duration) view.Standing {
	grace := n.grace(view.Ready)
	lag, ok := n.lease.Lag(now, grace)
	ok = ok && now-lag > n.lastAlone
	n.health.Step(now, n.view, health.Copy{Whole: n.whole(), Lag: lag, Cut: !ok || !n.whole(), Hosted: n.elector.Open() && now-n.followedAt > grace,
		OutOfReach: n.feed.OutOfReach() && n.route.thin, AwaitsDisk: n.front.Withholds()})
	n.mesh.AnnounceHealth(n.ownHealth())

	_, hosting := n.duty.(*order.Host)
	n.standing.Watch(now, lag, n.health.Excuse(), n.elector.Open())
	standing := n.standing.Update(now, lag, ok && n.elector.Following().Partial == nil, hosting, n.clock.Now(now))
	if n.health.Stuck() { // below lapsed, since the others may lapse for want of it
		return min(standing, view.Joined)
	}
	return standing
}

func (n *Node) ownHealth() view.Health {
	h := n.health.Health()
	if !n.whole() {
		h &^= view.Lagging
	}
	if n.health.DiskStalled() && !n.epochSaved() || n.lenders.unsaved || n.health.Slow() && n.health.DiskWasLate() {
		h |= view.Unsaved
	}
	return h
}

// holdsUpWrites reports whether the node's apps would do better with another keeper's disk. With a duty, they would wait for this one's anyway.
func (n *Node) holdsUpWrites() bool {
	return n.health.Slow() && !n.hasDuty() && (n.front.Remote() && n.health.DiskWasLate() || n.replica.SyncTime() > health.Late)
}

// coversForStuck reports whether a better keeper of the site is held down as stuck. A spare copy stays for all that time.
func (n *Node) coversForStuck() bool {
	for m := range n.view.Mates() {
		if m.Slow() && m.Standing == view.Joined && !m.Cache && m.DiskOK && view.Outranks(m, n.view.Self) {
			return true
		}
	}
	return false
}

// grace is how long the node may lack what a new epoch has made due, and keep a standing. An excuse wins no lost standing back.
func (n *Node) grace(keeps view.Standing) time.Duration {
	grace := fresh.Grace(n.route.radius)
	if n.view.Self.Standing >= keeps {
		grace += n.health.Excuse()
	}
	return grace
}

// owes reports whether the node has lacked, for a grace, what a host must have. Saying so can change the tree, and with it the grace.
// So once it has said so it gets none, or its standing and its view would change each other in every pass.
func (n *Node) owes(now time.Duration) bool {
	if n.view.Self.Standing == view.Owing {
		return n.lease.Owing(now, 0)
	}
	return n.lease.Owing(now, n.grace(view.Joined))
}
