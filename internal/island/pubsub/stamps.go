package pubsub

import (
	"maps"
	"math"
	"time"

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

// A message can wait for a link through a whole split. So a node delivers only those that were stamped
// by a member of its island, and since it last came to share an island with that member.
type meetings struct {
	met    map[uint64]uint64 // the count of the first answer since then, by its host's boot
	meetAt time.Duration     // when to ask for one
}

// Keep forgets the hosts that have left the island. Call it whenever the members change.
func (b *Broker) Keep(inIsland func(boot uint64) bool) {
	maps.DeleteFunc(b.met, func(boot, _ uint64) bool { return !inIsland(boot) })
}

// meetHost asks the elected node for a stamp, if subscribers here need one. It returns when it may ask again.
func (b *Broker) meetHost(now time.Duration) (next time.Duration) {
	if _, met := b.met[b.route.Host]; met || b.own.weight == 0 || b.route.Host == 0 {
		return math.MaxInt64
	}
	if now >= b.meetAt {
		b.meetAt = now + b.patience()
		b.passUp(now, question{trip: trip{boot: b.Boot}, verb: meet}, nil, nil)
	}
	return b.meetAt
}

// noteAnswer takes the stamp of an answer to this node.
func (b *Broker) noteAnswer(s Stamp) {
	if _, met := b.met[s.host]; met || s.host != b.route.Host || s.count == 0 {
		return
	}
	if b.met == nil {
		b.met = map[uint64]uint64{}
	}
	b.met[s.host] = s.count
}

func (b *Broker) sharedIsland(s Stamp) bool {
	first, met := b.met[s.host]
	return met && s.count >= first
}
