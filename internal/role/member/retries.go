package member

import (
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/island/order"
	"atoll/internal/island/retry"
	"atoll/internal/mesh/link"
)

const expireEvery = time.Second

// retries is the node's part in safe retries.
type retries struct {
	clerk    *retry.Clerk
	roll     *retry.Roll
	expireAt time.Duration

	twins           *twins
	droppedCountsAt int64 // on the mesh clock; 0 once every node has been met since
}

func (n *Node) wireRetries() {
	n.clerk = retry.NewClerk(retry.Config{Rand: n.rand, Write: n.front.Write, Vouch: n.front.Vouch, MeshTime: n.clock.Now, Met: n.mesh.Met, Hopeless: n.Hopeless})
	n.roll = retry.NewRoll(n.cfg.ID, present{member{n}}, n.clerk)
	n.roll.Floor = n.meta.followed
	n.requester.Doubts = n.clerk
}

// Name names a request ahead of Write, so that its app can be given an ID even if
// the loop is stuck. Any goroutine may call it.
func (n *Node) Name(r *order.Request) { n.clerk.Name(r) }

// GiveUp follows the Write of a request whose app has been told UNCERTAIN without its outcome.
func (n *Node) GiveUp(now time.Duration, r *order.Request) { n.clerk.GiveUp(now, r) }

// MeshTime reads the mesh clock, or gives 0 until a host has set it. Any goroutine may call it.
func (n *Node) MeshTime(now time.Duration) int64 { return n.clerk.TimeAt(now) }

// endDuty keeps what the node's sealed duty knows of writes that may yet turn up.
func (n *Node) endDuty(next *epoch.Opening) {
	if d, ok := n.duty.(*order.Host); ok {
		for _, key := range d.Unsaved(d.Opening.Epoch, next) {
			n.clerk.Doubt(key, d.Opening.Epoch.Tag())
		}
	}
	if n.barrier.Following().Standby == n.cfg.ID {
		n.roll.StoodBy(n.duty.Next(), n.discarded)
	}
	n.roll.Follow(next, func(id string) bool { return n.view.Member(id) != nil })
}

func (n *Node) stepRetries(now time.Duration) (next time.Duration) {
	if n.clock.Running() && now >= n.expireAt {
		n.expireAt = now + expireEvery
		n.reviewNotes(now)
		n.moveHorizon(now)
		n.reviewOrphans(now)
		n.reviewLosers(now)
		n.limitFreedList(now)
	}
	n.rescueOrphans(now)
	n.uncountTwins(now)
	n.roll.Step(now, n.barrier.Proved())
	return n.stepClerk(now)
}

func (n *Node) stepClerk(now time.Duration) (next time.Duration) {
	return n.clerk.Step(now, n.clock.Running(), n.barrier.Proved() && n.elector.Following().Partial == nil)
}

// hasMerged reports whether the node has all that its island has.
func (n *Node) hasMerged() bool {
	return n.elector.Open() && !n.barrier.Merging() && n.barrier.CaughtUp(n.replica.Held())
}

// reviewNotes is called about once a second.
func (n *Node) reviewNotes(now time.Duration) {
	store, meshTime := n.replica.Store(), n.clock.Now(now)
	if n.whole() {
		n.roll.Take(meshTime, n.mesh.Known(), func(id string) bool { return n.view.Member(id) != nil }, n.hasMerged())
		n.holdCounts(now, meshTime)
	}
	n.takeTurnout(now, meshTime)
	store.ExpireNotes(now, meshTime)
}

// present is the node as its roll sees it.
type present struct{ member }

func (n present) Send(peer string, class link.Class, msg []byte) { n.links.Send(peer, class, msg) }

// Neighbours are those that a call is passed on to. A leaf's hubs have it from each other.
func (n present) Neighbours() []string {
	if n.view.Self.Leaf && n.duty == nil {
		return nil
	}
	return n.mesh.Neighbours()
}

// A node with no whole copy would host from nothing, and so know of no fence. Such a
// host runs only plain sets, and the only old ones that it can have are other nodes'.
func (n present) Heeds(records frontier.Frontier) bool {
	if !n.discardsLast() {
		return false
	}
	if n.whole() {
		return n.replica.Held().Covers(records)
	}
	return !n.front.Relaying()
}

// Position includes a copy that the node gave up in a split. Its heirs may be absent, and be caches as far as a share's holder knows.
func (n present) Position() frontier.Frontier {
	if n.view.Absent == 0 {
		return n.member.Position()
	}
	return n.member.Position().Union(n.meta.handedOn.Minus(n.barrier.Lost()).Minus(n.barrier.Void()))
}

func (n present) Claimed() []string { return n.replica.Store().Absences().Claimed() }

func (n present) Vouches(claimed []string) bool { return n.vouches(claimed) }

func (n present) Fingerprint() uint64 { return n.mesh.Fingerprint() }

func (n present) Census() (known []string, missing, unaccounted int) {
	known = n.mesh.Known()
	return known, len(known) - len(n.view.Members), len(n.mesh.Unaccounted())
}

func (n present) Solos() (ids []string, missing bool) {
	for _, m := range n.view.Core {
		if m.Solo() {
			ids = append(ids, m.ID)
		}
	}
	return ids, n.view.SoloAbsent
}
