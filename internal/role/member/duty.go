package member

import (
	"math"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
	"atoll/internal/island/stock"
)

// A duty is an order.Host or an order.Standby.
type duty interface {
	Message(now time.Duration, kind byte, r *wire.Reader) error
	Next() frontier.Dot
	Partner() string
	Seal() epoch.Marks
	Sealed() bool
	Skipped() frontier.Frontier
}

// member is the node as its elector sees it.
type member struct{ *Node }

func (n member) Follow(now time.Duration, o *epoch.Opening) {
	if !n.whole() && (o.Partial == nil || n.barrier.Following().Partial == nil) {
		n.lease.Forget(now) // what was fresh for a partial copy proves nothing about a whole one
	}
	n.noteHost(now, o)
	n.noteHandover(o)
	n.discardDropped(o.Epoch.Host, o.Dropped)
	n.callers = nil
	n.endDuty(o)
	n.unshared.follow(o, n.cfg.ID, n.replica.Accepted())
	if h, ok := n.duty.(*order.Host); ok {
		n.unsettled = n.unsettled.Union(h.Unsettled())
	}
	n.unsettled = n.unsettled.Minus(n.replica.Held())
	n.keeping.keeperStale = true
	n.barrier.Follow(now, o, n.elector.Rivals())
	n.lease.Follow()
	n.feed.Follow()
	n.giveAccount(now)
	n.requester.Follow(o)
	n.duty, n.epochText, n.followedAt = nil, o.Epoch.String(), now
	n.tailOffer, n.tailAt = order.TailOffer{}, now
	switch n.cfg.ID {
	case o.Epoch.Host:
		h := order.NewHost(order.HostConfig{Opening: o, Links: n.links, Replica: n.replica, MeshTime: n.clock.Now, Clock: n.deadlineClock,
			OutOfIsland: func(f frontier.Frontier) frontier.Frontier { return n.barrier.OutOfIsland(f).Minus(n.replica.Held()) },
			Foreign:     func(time.Duration) frontier.Frontier { return n.barrier.Exempt() }, SendDown: n.sendDown, Confirmed: n.prover(o)})
		h.Stocks, h.Scripts, h.Lacks, h.Warn = stock.NewHost(stocking{n.Node, h}, o), n.env.Scripts, n.lacks, n.warnOfLongTurn
		h.Gone, h.FeedQueue = n.gone, n.feedQueue
		h.Forgone, n.meeting = n.forgone, meeting{known: o.Inherited().Union(o.Own())}
		h.Held = n.replica.Held
		h.Outlast(n.unsharedLastWrites(o))
		h.Roll, h.Scout, h.Torn, n.duty = n.roll, n.scout, n.torn, h
	case o.Standby:
		n.duty = order.NewStandby(o, n.links, n.replica)
	}
}

// standbyHas reports whether this node, as host, has had peer sync a batch that it now publishes.
func (n *Node) standbyHas(peer string, span frontier.Range) bool {
	h, ok := n.duty.(*order.Host)
	return ok && h.Partner() == peer && h.Ordered(span)
}

func (n member) Seal() epoch.Marks {
	if n.duty == nil {
		return nil
	}
	return n.duty.Seal()
}

func (n member) Sealed() bool { return n.duty == nil || n.duty.Sealed() }

// Skipped is all of the opening's records for a node that has no word of what the host began with.
func (n member) Skipped() frontier.Frontier {
	switch {
	case n.duty != nil:
		return n.duty.Skipped()
	case n.barrier.Proved():
		return n.barrier.Skipped()
	}
	return n.elector.Following().Inherited()
}

// markLate marks a batch that this node ordered as host, and synced only after it had sealed that epoch.
// Its requesters may not have heard of the next.
func (n *Node) markLate(b record.Batch) record.Batch {
	if h, ok := n.duty.(*order.Host); ok && h.Unsettled().HasRange(b.Range) || n.unsettled.HasRange(b.Range) {
		return b.Late()
	}
	return b
}

func (n member) NewOrigin() frontier.Origin {
	return frontier.Origin(1 + n.rand.Uint64N(math.MaxUint64))
}

func (n member) Holder() epoch.Holder {
	position := n.Position()
	return epoch.Holder{Node: n.cfg.ID, Boot: n.boot, Position: position, Unsynced: position.Minus(n.available())}
}

func (n member) Position() frontier.Frontier { return n.replica.Accepted().Union(n.available()) }

// available is what the node can hand on even with a bad disk.
func (n *Node) available() frontier.Frontier {
	records := n.replica.Held()
	for _, b := range n.replica.Tail() {
		records = records.Add(b.Range)
	}
	return records
}

func (n member) Continuous(now time.Duration) bool { return n.lease.Continuous(now) }

func (n member) NextDot() frontier.Dot { return n.duty.Next() }

func (n member) Whole() bool { return n.whole() }

func (n member) Held() frontier.Frontier { return n.replica.Held() }

func (n member) SendUp(now time.Duration, msg []byte) { n.sendUp(now, msg) }
func (n member) SendTo(node string, msg []byte)       { n.sendTo(node, msg) }

func (n member) Owed() frontier.Frontier { return n.barrier.Owed(n.replica.Held()) }
