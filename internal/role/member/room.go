package member

import (
	"sync/atomic"

	"atoll/internal/island/merge"
	"atoll/internal/island/order"
	"atoll/internal/island/room"
)

// roominess is where the node stands with its memory and disk.
type roominess struct {
	gauge      room.Gauge
	outgrown   bool   // the node must keep no copy
	refusal    string // why the store may not grow
	mergeWaits string // why it may not take in a parcel
	outdone    bool   // while another keeper may
	tight      atomic.Bool
	cover      covering
}

// Measured tells the node how much memory and disk it has. Until then it assumes that they are enough.
func (n *Node) Measured(m room.Machine) {
	if n.room.gauge.Measured(m); n.room.gauge.WantsCheckpoint(n.weigh()) {
		n.replica.AskCheckpoint()
	}
}

// weigh returns all the memory that the store takes, and tells the gauge of its parts and of the folder's files.
func (n *Node) weigh() int64 {
	g, own := &n.room.gauge, n.replica.Store()
	stats, size := own.Stats(), own.Footprint()
	g.Notes, g.Unsealed = max(0, size-stats.Bytes), stats.Unsealed
	g.Wrote(n.replica.Files(), size)
	return size
}

// renewsCopy reports whether a copy with a rotten history is to be given up, as an outgrown one is, and fetched again from two that are whole.
func (n *Node) renewsCopy() bool { return n.replica.Rotten() && n.room.gauge.Relieved() }

// Tight reports that the host may be refusing writes for lack of room. Any goroutine may call it.
func (n *Node) Tight() bool { return n.room.tight.Load() }

func (n *Node) stepRoom() {
	r, size := &n.room, n.weigh()
	// Its children may go elsewhere once it gives way, and must not be drawn back to a copy that is about to go.
	r.gauge.OnlyRelays = (n.feed.HasChildren() || r.outgrown && n.whole()) && !n.keeping.policy.Willing() && !n.hasDuty()
	own := r.gauge.Own(size, n.keeping.policy.Wanted(), n.whole())
	if own.Outgrown && !r.outgrown {
		n.env.Log.Warn("the store is too large for this node's memory or disk, so it will keep no copy", "memory_room_mib", own.Memory>>20)
	}
	own.Outgrown = own.Outgrown || n.renewsCopy()
	r.outgrown, n.keeping.policy.Outgrown = own.Outgrown, own.Outgrown
	n.mesh.AnnounceRoom(n.steppedAt, own)
	n.merger.Room = own.Memory
	if r.gauge.RoomToSpool(size) {
		n.replica.SpoolPast(merge.InMemory(own.Memory))
	} else {
		n.replica.SpoolPast(0)
	}
	n.replica.SetBudget(r.gauge.Budget(size))
	n.stepCover()
	waits := r.gauge.MergeWaits(size)
	if waits != "" && r.mergeWaits == "" {
		n.env.Log.Warn("a merge waits for room", "cause", waits)
	}
	r.mergeWaits, r.outdone = waits, r.gauge.Outdone(size)
	if tight := r.gauge.Tight(size); tight != r.tight.Load() {
		r.tight.Store(tight)
	}
	if r.refusal = r.gauge.Refusal(size); r.refusal != "" {
		r.refusal += n.whyMarkersWait()
	}
	if h, ok := n.duty.(*order.Host); ok {
		h.NoRoom, h.Shortage, h.NoteRoom = r.refusal, r.gauge.Shortage(size), r.gauge.RoomForNewIDs()
	}
}
