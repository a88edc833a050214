package member

import (
	"slices"
	"time"

	"atoll/internal/island/fresh"
	"atoll/internal/mesh/view"
)

const (
	// retireNotice lets a retiring node's advert reach those that use it.
	retireNotice = 300 * time.Millisecond
	// retireLimit is the longest that a node waits to be relieved. With its last answers, disk jobs and log lines it is gone in 5 s.
	retireLimit = 4 * time.Second
)

// Retire makes the node hand over its duty, its caches and its part of the tree.
// It advertises itself as a cache that has not caught up, and all that follows from the view.
func (n *Node) Retire(now time.Duration) {
	n.role.Stir()
	n.retiring, n.retiredAt, n.usedAt = true, now, now
}

// Drained says that the node's apps have had their last answers. It then saves exactly what it has shown, so that
// its next run need meet no lender. Relieved waits for that.
func (n *Node) Drained(now time.Duration) {
	if n.role.Stir(); n.elector.Partial() == nil { // see bequest
		n.front.Stop()
		n.fallbacks.stopped = true
		n.metaCheckAt, n.returns.savedAt = now, now-fresh.MaxAge
		n.saveMeta(now)
	}
}

// Relieved reports whether a retiring node can stop with no write failing.
func (n *Node) Relieved(now time.Duration) bool {
	if !n.retiring {
		return false
	}
	if n.elector.Elected() == n.cfg.ID || !(member{n}).Sealed() || n.feed.HasChildren() || n.replica.TailLoad() > 0 ||
		n.keeping.inFeed && !n.lease.Met() {
		n.usedAt = now
	}
	rescuing := n.owesRescue() && !n.hopeless.Load()
	// No disk job is awaited after this, and a folder that does not say that it stopped cannot be moved without doubt.
	return !rescuing && n.stopSaved() && (now-n.usedAt >= retireNotice && n.requester.Idle() || !n.hasHeir()) || now-n.retiredAt >= retireLimit
}

// stopSaved reports whether the folder has the last state that the node announced, or cannot be written anyway.
func (n *Node) stopSaved() bool {
	return n.view.Self.Stopping() && n.mesh.PeerChanges() == n.peerChanges && n.replica.MetaSaved() || !n.replica.Healthy()
}

// hasHeir is false with fewer than two others, or none that could lead.
func (n *Node) hasHeir() bool {
	return len(n.view.Members) > 2 && slices.ContainsFunc(n.view.Members, func(m *view.Advert) bool { return m.ID != n.cfg.ID && !m.Cache })
}

// mirrored reports whether the host and its standby both have a whole copy, with all that this node holds.
func (n *Node) mirrored() bool { return n.elector.Open() && n.barrier.Mirrored(member{n}.Position()) }

// folderState tells the mesh whether this folder will be needed again, once the node has stopped.
func (n *Node) folderState() view.State {
	if !n.retiring {
		return view.Running
	}
	held := member{n}.Position()
	shared := len(held) == 0 || n.barrier.Mirrored(held) || n.barrier.Following().Epoch.Host != n.cfg.ID && n.barrier.HostHolds().Covers(held)
	if shared && n.replica.Store().OrphanCount() == 0 && ((member{n}).Sealed() || !n.hasHeir()) {
		return view.HandedOver
	}
	return view.Holding
}

// SayGoodbye closes every link, so that peers need not wait for a timeout. No Step may follow.
func (n *Node) SayGoodbye(now time.Duration) {
	if n.folderState() == view.Holding {
		n.env.Log.Warn("stopping with writes that no other node is known to have; keep this folder")
	}
	for _, peer := range n.mesh.Neighbours() {
		n.links.Close(now, peer)
	}
}
