package member

import (
	"time"

	"atoll/internal/island/retry"
	"atoll/internal/mesh/view"
)

const turnoutEvery = 5 * time.Second

// turnout tells the app port which writes in doubt can no longer turn up, so that tokens give them up.
// Unlike the roll's attendance it goes by the host's proofs, since a cache has apps too.
type turnout struct {
	retry.Attendance
	upTo    int64 // see status.Summary.TurnedUp
	takenAt time.Duration
	inView  *view.View // then
}

func (n *Node) takeTurnout(now time.Duration, meshTime int64) {
	t := &n.turnout
	if now < t.takenAt+turnoutEvery {
		return
	}
	// The host may not yet have heard of a node that has only just come.
	stayed := func(id string) bool { return t.inView != nil && t.inView.Member(id) != nil && n.view.Member(id) != nil }
	o := n.barrier.Following()
	merged := n.elector.Open() && o.Partial == nil && n.barrier.HostLacksNothing(now) && !n.barrier.Merging() &&
		n.front.Seen().Covers(n.barrier.HostHolds().Minus(o.Own()))
	t.Take(meshTime, n.mesh.Known(), stayed, merged)
	t.upTo, t.takenAt, t.inView = t.Settled(), now, n.view
}
