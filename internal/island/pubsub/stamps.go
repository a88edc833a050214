package pubsub

import (
	"math"

	"atoll/internal/data/wire"
)

// The answer that confirms a subscription overtakes the messages that wait for a link. Its app may have heard those
// on another node. So the host stamps each answer, a message has its publisher's stamp, and a subscription skips earlier ones.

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

// stampOwn gives that of this node's next message. A question that went twice has a late one, and those behind it must not be skipped alone.
func (b *Broker) stampOwn(answered Stamp) Stamp {
	if answered.host != b.lastStamp.host || answered.count > b.lastStamp.count {
		b.lastStamp = answered
	}
	return b.lastStamp
}
