package member

import (
	"sync/atomic"

	"atoll/internal/island/merge"
	"atoll/internal/island/order"
	"atoll/internal/island/room"
)

// roominess is where the node stands with its memory and disk.
type roominess struct {
	gauge    room.Gauge
	outgrown bool   // the node must keep no copy
	refusal  string // why the store may not grow
	tight    atomic.Bool
}

// Measured tells the node how much memory and disk it has. Until then it assumes that they are enough.
func (n *Node) Measured(m room.Machine) {
	size := n.weighStore()
	if n.room.gauge.Measured(m, size); n.room.gauge.WantsCheckpoint(size) {
		n.replica.AskCheckpoint()
	}
}

// weighStore returns the store's size, and tells the gauge of its parts.
func (n *Node) weighStore() int64 {
	g, stats := &n.room.gauge, n.replica.Store().Stats()
	ids, names := n.replica.Store().NoteBytes()
	g.Notes, g.Unsealed = ids+names, stats.Unsealed
	return stats.Bytes + g.Notes
}

// Tight reports that the host may be refusing writes for lack of room. Any goroutine may call it.
func (n *Node) Tight() bool { return n.room.tight.Load() }

func (n *Node) stepRoom() {
	r, size := &n.room, n.weighStore()
	files, saved := n.replica.Files()
	r.gauge.Wrote(files, saved, size)
	// Its children may go elsewhere once it gives way, and must not be drawn back to a copy that is about to go.
	r.gauge.OnlyRelays = (n.feed.HasChildren() || r.outgrown && n.whole()) && !n.keeping.policy.Willing() && !n.hasDuty()
	own := r.gauge.Own(size, n.keeping.policy.Wanted(), n.whole())
	if own.Outgrown && !r.outgrown {
		n.env.Log.Warn("the store is too large for this node's memory, so it will keep no copy", "room_mib", own.Memory>>20)
	}
	r.outgrown, n.keeping.policy.Outgrown = own.Outgrown, own.Outgrown
	n.mesh.AnnounceRoom(n.steppedAt, own)
	n.merger.Room = own.Memory
	if r.gauge.RoomToSpool(size) {
		n.replica.SpoolPast(merge.InMemory(own.Memory))
	} else {
		n.replica.SpoolPast(0)
	}
	n.replica.Compress(r.gauge.SmallDisk(size))
	n.replica.LimitLogs(r.gauge.LogRoom(size))
	n.replica.LimitTrim(r.gauge.RoomToTrim(size))
	if tight := r.gauge.Tight(size); tight != r.tight.Load() {
		r.tight.Store(tight)
	}
	if r.refusal = r.gauge.Refusal(size); r.refusal != "" {
		r.refusal += n.whyMarkersWait()
	}
	if h, ok := n.duty.(*order.Host); ok {
		h.NoRoom, h.Shortage, h.NoteRoom = r.refusal, r.gauge.Shortage(size), r.gauge.NoteRoom()
	}
}
