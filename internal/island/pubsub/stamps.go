package pubsub

import (
	"math"

	"atoll/internal/data/wire"
)

// The answer that confirms a subscription overtakes the messages that wait for a link. Its app may have heard those
// on another node. So the host stamps each answer, a message has its publisher's stamp, and a subscription skips earlier ones.

// stampedWire is the first wire version with stamps.
const stampedWire = 7

// A Stamp is the place of an answer among its host's. The zero Stamp is in no order with any.
type Stamp struct {
	epoch, host, count uint64
}

// Before reports whether a delivered message with stamp s was published before the answer with the other was given.
func (s Stamp) Before(other Stamp) bool {
	if s.host == other.host {
		return s.count < other.count
	}
	return s.count > 0 && s.epoch < other.epoch
}

// in is s at a node that follows some epoch. Only an earlier one's messages are old, whichever host has confirmed a subscription.
func (s Stamp) in(epoch uint64) Stamp {
	if s.epoch >= epoch {
		s.epoch = math.MaxUint64
	}
	return s
}

func (s Stamp) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendFixed(wire.AppendUint(b, s.epoch), s.host), s.count)
}

func readStamp(r *wire.Reader) Stamp { return Stamp{r.Uint(), r.Fixed(), r.Uint()} }

func (b *Broker) readsStamps(peer string) bool { return b.Links.Wire(peer) >= stampedWire }

// stampOwn gives that of this node's next message. A question that went twice has a late one, and those behind it must not be skipped alone.
func (b *Broker) stampOwn(answered Stamp) Stamp {
	if answered.host != b.lastStamp.host || answered.count > b.lastStamp.count {
		b.lastStamp = answered
	}
	return b.lastStamp
}

// A hostTerm is the node's host, and the first epoch that it has followed since it had another.
type hostTerm struct {
	boot, since uint64
}

func (h *hostTerm) follow(route Route) {
	if route.Host != 0 && route.Host != h.boot {
		*h = hostTerm{route.Host, route.Epoch}
	}
}

// excludes reports whether a message was published outside the term, and so perhaps on the other side of a split.
// Two islands' epoch numbers are in no order, so they cannot tell that alone.
func (h hostTerm) excludes(s Stamp) bool {
	return s.count > 0 && h.boot != 0 && (s.host != h.boot || s.epoch < h.since)
}

// awaitsOpening holds back a message that has overtaken its new host's opening. That host may have counted this node's subscribers.
func (b *Broker) awaitsOpening(s Stamp) bool {
	return !b.route.Open && s.epoch > b.route.Epoch && b.host.excludes(s)
}
