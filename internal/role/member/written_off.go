package member

import (
	"cmp"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// A node that was written off has missed deletes whose markers are gone. As host it would build
// the others' writes on values that they have deleted, so it stands back until it has their records.
type comeback struct {
	writeOffs int // of its folder, that it has heard of
	heardAt   time.Duration
	behind    bool

	shareAt   time.Duration // see shareFloor
	listAt    time.Duration // see listRenewed
	strayedAt int64         // on the mesh clock; see limitFreedList
}

// missedFreeing reports whether that holds.
func (n *Node) missedFreeing(now time.Duration) bool {
	c := &n.comeback
	if count := n.mesh.WriteOffs(); count != c.writeOffs {
		c.writeOffs, c.heardAt, c.behind = count, now, true
	}
	// Word of the write-off comes with a new link, ahead of any word of what lies behind it.
	c.behind = c.behind && (now-c.heardAt < steadyEpoch || n.barrier.Merging())
	return c.behind
}

// The exact list of freed keys may take a sixteenth of the store's room, up to about 1.4 million keys.
const freedListShare, freedListBytes = 16, 64 << 20

// limitFreedList gives that list room from a write-off on. No round ends until every node has heard of that.
// If the folder returns, only later rounds show that all its writes have come. So do they after a restart.
// A recovered mesh may not even know of the folders that can return.
func (n *Node) limitFreedList(now time.Duration) {
	c, own := &n.comeback, n.replica.Store()
	if c.strayedAt == 0 || n.mesh.MayStray() || wasRecovered(n.replica.Held()) {
		c.strayedAt = n.clock.Now(now)
	}
	var room int64
	if own.Floor().MissingSince() <= c.strayedAt {
		room = min(cmp.Or(n.room.gauge.NoteRoom()/freedListShare, freedListBytes), freedListBytes)
	}
	own.LimitFreedList(room)
}

// shareFloor has the host log the versions that this keeper has lifted for such a node's writes, so that all nodes show the same.
func (n *Node) shareFloor(now time.Duration) {
	if c, floor := &n.comeback, n.replica.Store().UnloggedFloor(); floor != nil && now >= c.shareAt {
		c.shareAt = now + time.Second
		n.front.Write(now, &order.Request{Ops: []record.Op{floor.Op()}, Deadline: c.shareAt, Done: func(order.Outcome) {}})
	}
}

// listRenewed is paced, since after a cut merge some rows wait until the heal.
func (n *Node) listRenewed(now time.Duration) {
	if c := &n.comeback; now >= c.listAt {
		c.listAt = now + 10*time.Millisecond
		n.replica.Store().ListRenewed()
	}
}
