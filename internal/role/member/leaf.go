package member

import (
	"time"

	"atoll/internal/island/fresh"
	"atoll/internal/role/leaf"
)

// settleRole ends a whole pass. dueAt is the first deadline of the parts that both short passes leave out. A leaf's also leaves out the disk.
func (n *Node) settleRole(now, dueAt, diskAt time.Duration) {
	follows := n.front.Direct() && n.duty == nil && n.elector.Open() && n.feed.Busy() && n.replica.Healthy()
	if !follows {
		dueAt = min(dueAt, diskAt)
	}
	n.role.Settle(now, leaf.Facts{
		Stopping: n.retiring,
		Keeps:    n.keeping.inFeed || n.duty != nil || !n.requester.Idle(),
		Served:   n.elector.Open() && n.front.Remote() && n.sentTo.Whole,
		Counting: n.barrier.Counting(now) || !n.barrier.Passable(now+fresh.MaxAge/2) || !n.replica.MetaSaved() || len(n.lenders.unmet) > 0 || n.deposits.press(),
		Follows:  follows,
		Outmost:  n.view.Self.Leaf,
	}, dueAt)
}

// stepAsLeaf serves the apps, if nothing else is due. To the other parts the node then seems idle.
func (n *Node) stepAsLeaf(now time.Duration) (next time.Duration, ok bool) {
	next, ok = n.role.Resting(now)
	if !ok || n.route.linksChanged || n.front.Withholds() {
		return 0, false
	}
	n.roll.Step(now, n.barrier.Proved())
	next = min(next, n.front.Step(now, n.sentTo, n.hopeless.Load()), n.stepClerk(now), n.stepWishes(now))
	return n.stepLinks(now, min(next, n.desk.Flush(now))), true
}

// stepAsFollower serves the feed and commands, if nothing else is due. A busy keeper has hundreds of passes a second.
func (n *Node) stepAsFollower(now time.Duration) (next time.Duration, ok bool) {
	next, ok = n.role.Following(now)
	if !ok || n.route.linksChanged {
		return 0, false
	}
	n.stepFreshness(now)
	n.stepOffsite(now)
	next = min(next, n.front.Step(now, n.sentTo, n.hopeless.Load()), n.stepWishes(now), n.stepWrites(now), n.stepClerk(now), n.desk.Flush(now))
	n.stepFeed(now)
	return n.endPass(now, min(next, n.replica.Step(now))), true
}

// longestSleep is how long the node may go with no pass, if it runs at all.
func (n *Node) longestSleep() time.Duration {
	if n.role.Calm() {
		return leaf.LongestSleep
	}
	return tick
}
