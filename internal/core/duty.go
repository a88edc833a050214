package core

import (
	"math"
	"time"

	"atoll/internal/epoch"
	"atoll/internal/fresh"
	"atoll/internal/frontier"
	"atoll/internal/order"
	"atoll/internal/wire"
)

// A duty is an order.Host or an order.Standby.
type duty interface {
	Message(now time.Duration, kind byte, r *wire.Reader) error
	Partner() string
	Seal() epoch.Marks
	Sealed() bool
}

// member is the node as its elector sees it.
type member struct{ *Node }

func (n member) Follow(now time.Duration, o *epoch.Opening) {
	if !n.whole() && (o.Partial == nil || n.lease.Following().Partial == nil) {
		n.lease.Forget(now) // what was fresh for a partial copy proves nothing about a whole one
	}
	n.noteHost(now, o)
	n.endDuty(o)
	n.keeping.keeperStale = true
	n.lease.Follow(now, o, n.replica.Held())
	n.proxy.Follow(now, o, n.front.Held())
	n.requester.Follow(o)
	n.duty, n.epochText, n.followedAt = nil, o.Epoch.String(), now
	n.tailOffer, n.tailAt = order.TailOffer{}, now
	switch n.cfg.ID {
	case o.Standby:
		n.duty = order.NewStandby(o, n.links, n.replica)
	case o.Epoch.Host:
		var serial uint64
		n.duty = order.NewHost(order.HostConfig{Opening: o, Links: n.links, Replica: n.replica, MeshTime: n.clock.Now, Foreign: n.lease.Foreign, SendDown: n.sendDown,
			Confirmed: func(now, asOf time.Duration, standbyHolds frontier.Frontier) {
				serial++
				holds := n.replica.Held()
				n.takeProof(now, fresh.Proof{Epoch: o.Epoch.Tag(), Serial: serial, AsOf: asOf, Holds: holds,
					Mirrored: standbyHolds.Union(o.Own()).Covers(holds), MeshTime: n.clock.Now(now)})
			}})
		n.duty.(*order.Host).Roll = n.roll
	}
}

// standbyHas reports whether this node, as host, has had peer sync a batch that it now publishes.
func (n *Node) standbyHas(peer string, span frontier.Range) bool {
	h, ok := n.duty.(*order.Host)
	return ok && h.Partner() == peer && h.Ordered(span)
}

func (n *Node) takeProof(now time.Duration, p fresh.Proof) {
	n.relay.Spread(now, p)
	n.lease.Add(p)
	n.proxy.Add(p)
	n.standing.Member = true
}

func (n member) Seal() epoch.Marks {
	if n.duty == nil {
		return nil
	}
	return n.duty.Seal()
}

func (n member) Sealed() bool { return n.duty == nil || n.duty.Sealed() }

func (n member) NewOrigin() frontier.Origin {
	return frontier.Origin(1 + n.rand.Uint64N(math.MaxUint64))
}

func (n member) Position() frontier.Frontier {
	position := n.replica.Accepted()
	for _, b := range n.replica.Tail() {
		position = position.Add(b.Range)
	}
	return position
}

func (n member) Continuous(now time.Duration) bool { return n.lease.Continuous(now) }

func (n member) NextDot() frontier.Dot { return n.duty.(*order.Standby).Next() }

func (n member) InterruptedAt() time.Duration { return n.interruptedAt }

func (n member) Whole() bool { return n.whole() }

func (n member) Held() frontier.Frontier { return n.replica.Held() }

func (n member) SendUp(now time.Duration, msg []byte) { n.sendUp(now, msg) }

func (n member) Owed(now time.Duration) frontier.Frontier {
	return n.lease.Owed(now, n.view, n.replica.Held())
}
