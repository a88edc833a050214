package member

import (
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
)

// hostsSolo reports whether this node is an island of one, with an open epoch.
func (n *Node) hostsSolo() bool {
	h, ok := n.duty.(*order.Host)
	return ok && h.Opening.Solo() && !h.Sealed()
}

// soloFrom is when the first request came that an island of one may run. An earlier one may be of another node,
// whose island takes it that one absent keeper can save nothing; see order/once.go.
func (n *Node) soloFrom() time.Duration {
	if !n.hostsSolo() {
		return 0
	}
	return n.inCompanyAt + tick
}

// unshared is what a node has saved alone, and no other is known to have.
type unshared struct {
	records frontier.Frontier // with all that the followed epoch will order, if that is solo
	counted frontier.Frontier // those of them that writes has
	writes  uint64
}

func (u unshared) append(b []byte) []byte {
	return wire.AppendUint(u.counted.Append(u.records.Append(b)), u.writes)
}

func readUnshared(r *wire.Reader) unshared {
	return unshared{frontier.Read(r), frontier.Read(r), r.Uint()}
}

// follow comes before an epoch's first write. A later epoch may continue a solo one's origin, so its range ends here.
func (u *unshared) follow(o *epoch.Opening, self string, accepted frontier.Frontier) {
	if u.records = u.records.Intersect(accepted); o.Solo() && o.Epoch.Host == self {
		u.records = u.records.Union(o.Own())
	}
}

func (u *unshared) count(b record.Batch, writes func(record.Batch) uint64) {
	if u.records.HasRange(b.Range) && !u.counted.HasRange(b.Range) {
		u.counted = u.counted.Add(b.Range)
		u.writes += writes(b)
	}
}

func answered(b record.Batch) (writes uint64) {
	for a := range b.Answers {
		writes += uint64(len(a.Results))
	}
	return writes
}

// logged is for a log, which keeps no answers. It counts the keys and members that changed, beside the batch's receipts.
func logged(b record.Batch) uint64 { return max(b.Range.Last-b.Range.First, 1) }

// resumeUnshared counts the end of the log too, since the count is saved only once a second.
func (n *Node) resumeUnshared(last []record.Batch) {
	n.unshared = n.meta.unshared
	if n.unshared.records = n.unshared.records.Intersect(n.replica.Held()); len(n.unshared.records) == 0 {
		n.unshared = unshared{} // its disk has lost them, so no meeting would end the count
	}
	for _, b := range last {
		n.unshared.count(b, logged)
	}
}

// keepUnshared reports whether the meta must be saved for it.
func (n *Node) keepUnshared(m *meta) bool {
	m.unshared = n.unshared
	return !slices.Equal(m.unshared.records, n.meta.unshared.records) || m.unshared.writes != n.meta.unshared.writes
}

// noteShared follows a proof.
func (n *Node) noteShared() {
	o, records := n.barrier.Following(), n.unshared.records
	if len(records) == 0 || !n.barrier.Proved() || o.Solo() {
		return
	}
	if n.barrier.Mirrored(records) || o.Epoch.Host != n.cfg.ID && n.barrier.HostHolds().Covers(records) {
		n.unshared = unshared{}
	}
}
