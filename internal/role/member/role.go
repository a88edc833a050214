package member

import (
	"cmp"
	"sync/atomic"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/view"
	"atoll/internal/role/cache"
)

const (
	// A copy is dropped only in an epoch this old: a fresh merge may yet be cut
	// short, and leave this node among keepers that lack what it has shown.
	steadyEpoch = 2 * time.Second
	// closeLimit is how long writes are held for a copy to be dropped.
	closeLimit = 500 * time.Millisecond
)

// keeping is where a node stands between keeper and cache.
type keeping struct {
	policy cache.Policy
	// inFeed says that the node follows the feed: it is wanted as a keeper, or
	// still has records.
	inFeed bool
	// conduit says that it only passes the feed on, and holds nothing.
	conduit bool
	// leaving says that it has told caches and the tree to go elsewhere.
	leaving bool
	// Until closeUntil it holds new writes, to drop its copy once the rest are answered.
	closeUntil time.Duration
	nextRow    int // see handOverLosers

	keeper      *view.Advert // the neighbour to use while this node has no whole copy
	holder      string       // see cache.ChooseKeeper
	keeperStale bool

	recoveries frontier.Frontier // see noticeRecovery

	foldersIn *view.View // see stepFolders
	foldersAt time.Duration
	recovered atomic.Pointer[recovered]
}

func (n *Node) whole() bool { return n.standing.Joined }

func (n *Node) hasDuty() bool { return n.elector.Elected() == n.cfg.ID || !(member{n}).Sealed() }

// hostLacksCopy reports that the island has only what it writes. Each node in the feed then serves its own apps.
func (n *Node) hostLacksCopy() bool {
	elected := n.view.Member(n.elector.Elected())
	return elected != nil && elected.Standing < view.Owing
}

func (n *Node) stepRole(now time.Duration) {
	k := &n.keeping
	hasCopy := n.whole() || len(n.replica.Accepted()) > 0 || n.replica.TailLoad() > 0
	briefly := k.policy.Relays(now, n.feed.HasChildren()) && !hasCopy && !n.hostLacksCopy()
	conduit := (n.room.outgrown && n.feed.HasChildren() || briefly) && !n.hasDuty()
	k.policy.Step(now, n.hasDuty() || len(n.carries) > 0 && !n.room.outgrown || n.feed.HasChildren() && !conduit, n.whole(), n.health.Calm())
	keeps := k.policy.Wanted() || hasCopy
	k.inFeed, k.leaving, k.conduit = keeps || conduit, false, conduit && !keeps
	n.replica.Decline(!keeps || n.room.outgrown && n.elector.Elected() != n.cfg.ID) // a host must catch up
	n.replica.Bypass((n.room.outgrown && n.front.Remote() || briefly && k.conduit) && !n.hasDuty() && n.requester.Idle())
	if hasCopy && !k.policy.Wanted() {
		stats := n.replica.Store().Stats()
		if k.leaving = k.policy.Leaving(now, stats.Keys+stats.Tombstones); k.leaving {
			n.leave(now)
		}
	}
	if !k.leaving {
		k.nextRow = 0
	}
	if !k.inFeed && !n.whole() {
		n.lease.Forget(now) // a new copy starts from a new proof
	}
	n.front.HoldWrites(k.leaving && now < k.closeUntil)
	n.stepFolders(now)
}

// stepFolders tells a copy of the forgotten and emptied nodes, which no view misses. A write-off need not change the view.
func (n *Node) stepFolders(now time.Duration) {
	if k := &n.keeping; k.inFeed && n.view.Absent == 0 && (k.foldersIn != n.view || now-k.foldersAt >= time.Second) {
		k.foldersIn, k.foldersAt = n.view, now
		n.barrier.SetUnaccounted(len(n.mesh.Unaccounted()) > 0)
		if n.whole() {
			n.barrier.NoteLacked(now, n.replica.Store().Past().Minus(n.replica.Accepted()))
		}
	}
}

// leave drops the copy, once the host and its standby both hold all of it.
func (n *Node) leave(now time.Duration) {
	k := &n.keeping
	// An epoch that has ended vouches for nothing, and the next may count on this node's report.
	working := n.elector.Open() && now-n.followedAt >= steadyEpoch
	if !n.view.Self.Cache || !working || !n.barrier.Mirrored(member{n}.Position()) || !n.merger.Idle() || !n.handOverLosers() {
		return
	}
	// The host and the standby may be of another site, and have ended a merge before the keeper that would serve this node.
	if next := n.chooseKeeper(); next != nil && cache.Merging(next) && !n.room.outgrown {
		return
	}
	if now >= k.closeUntil+4*closeLimit {
		k.closeUntil = now + closeLimit
	}
	if now >= k.closeUntil || !n.requester.Idle() {
		return
	}
	// The disk must fall idle. An outgrown node may have children, which still need the feed.
	k.inFeed = n.feed.HasChildren()
	n.replica.Bypass(k.inFeed)
	m := n.meta
	m.ran += time.Millisecond // so that the folder's age rises, though its records go
	if m.Joined = false; n.replica.Store().HasStock() && n.view.Absent > 0 {
		m.handedOn = m.handedOn.Union(member{n}.Position())
	}
	if n.front.Drop(now, func() bool { return n.replica.Drop(now, m.encode()) }) {
		n.env.Log.Info("gave up the copy: this node is now a cache")
		n.meta, k.leaving = m, false
		n.standing.Forget()
		n.lease.Forget(now)
	}
}

// lags reports whether the copy is too far behind or too slow for the node's own apps. Once they have left it, they wait for it to keep up.
// With no recent proof no other copy would do, and after a freeze the links to them may be dead.
func (n *Node) lags() bool {
	return n.whole() && n.health.Lagging() && (n.front.Remote() || !n.lease.Fresh(n.steppedAt) && n.barrier.Passable(n.steppedAt)) || n.holdsUpWrites()
}

// source is where the node's commands go.
func (n *Node) source() cache.Source {
	k := &n.keeping
	own := cache.Source{Node: n.cfg.ID, Whole: true, Keeps: n.whole()}
	if up := n.upstream(); up.Node != "" {
		return up
	}
	if hot := n.siteKeeper.through; hot != "" {
		return cache.Source{Node: hot, Whole: true, Keeps: true}
	}
	if n.whole() && n.lease.CaughtUp() && !n.lease.Behind() && !n.lags() && n.replica.FillsGaps() {
		return own
	}
	if holder := n.front.Holder(n.steppedAt, n.route.roundTrip, !n.elector.Open()); k.keeperStale || holder != k.holder {
		k.keeperStale, k.holder = false, holder
		k.keeper = n.chooseKeeper()
	}
	elected := n.view.Member(n.elector.Elected())
	_, proved := n.lease.Age(n.steppedAt)
	switch {
	// An outgrown copy will never catch up, so among caches it goes the way that they do.
	case n.whole() && n.room.outgrown && k.keeper == nil && n.route.parent != "" && elected != nil && elected.DiskOK && !elected.Room.Outgrown:
		return cache.Source{Node: n.route.parent, Keeps: true}
	case n.whole() && n.lease.CaughtUp() && !n.standsIn(k.keeper):
		return own
	// A keeper that has restarted serves through one that has caught up and answers reads, if it can.
	case n.whole() && (k.keeper == nil || k.keeper.Standing < view.Lapsed || fresh.Behind(k.keeper) || elected != nil && elected.ID == n.cfg.ID):
		return own
	// In a merge those may all be of the other side, and lack its own side's writes. It then serves the keys that it has.
	case n.whole() && proved && n.replica.Healthy() && k.keeper.Site != n.cfg.Site && !n.barrier.HostHolds().Covers(n.replica.Held()):
		return own
	case k.keeper != nil:
		return cache.Source{Node: k.keeper.ID, Whole: true, Keeps: n.whole()}
	case k.inFeed && n.hostLacksCopy():
		return cache.Source{Node: n.cfg.ID}
	}
	return cache.Source{Node: n.route.parent}
}

func (n *Node) chooseKeeper() *view.Advert {
	last := n.keeping.keeper
	if n.sentTo.Node == n.cfg.ID {
		last = n.view.Self
	}
	standby, holder := n.elector.Following().Standby, n.keeping.holder
	if next := n.elector.NextStandby(); next != "" { // while there is time: this site's backlog and held reads would slow all the island's writes
		if standby = next; holder == next {
			holder = ""
		}
	}
	return cache.ChooseKeeper(n.view, n.mesh.Neighbours(), n.elector.Elected(), standby, holder, last)
}

// standsIn reports whether a keeper should serve for this one, which lags, is behind in a merge, cannot write its disk or is outgrown.
// Commands to another site would take the link from a merge, so they go only if it cannot end here anyway.
func (n *Node) standsIn(keeper *view.Advert) bool {
	if keeper == nil || fresh.Behind(keeper) {
		return false
	}
	return (n.lease.Behind() || n.lags() && cache.Fit(keeper)) && keeper.Site == n.cfg.Site ||
		!n.replica.Healthy() && (keeper.DiskOK || n.lease.Behind()) || !n.replica.FillsGaps() && keeper.DiskOK && !keeper.Room.Outgrown
}

// feedParent is the node's parent in the feed, if it follows the feed at all.
func (n *Node) feedParent() string {
	if n.keeping.inFeed {
		inView := func(peer string) bool { return n.view.Member(peer) != nil }
		return cmp.Or(n.feed.Resume(n.steppedAt, inView), n.route.parent)
	}
	return ""
}
