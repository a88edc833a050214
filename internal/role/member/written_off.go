package member

import (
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

	shareAt time.Duration // see shareFloor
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

// shareFloor has the host log the versions that this keeper has lifted for such a node's writes, so that all nodes show the same.
func (n *Node) shareFloor(now time.Duration) {
	if c, floor := &n.comeback, n.replica.Store().UnloggedFloor(); floor != nil && now >= c.shareAt {
		c.shareAt = now + time.Second
		n.front.Write(now, &order.Request{Ops: []record.Op{floor.Op()}, Deadline: c.shareAt, Done: func(order.Outcome) {}})
	}
}
