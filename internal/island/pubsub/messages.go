package pubsub

import (
	"slices"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

const (
	// flightBytes of messages may be on a link at once. A merge shares their class, and must get its turn.
	flightBytes = 256 << 10
	// So few go with the feed while a merge has that class. Behind a thin link they could wait for minutes.
	liveBytes = 8 << 10
	// A node's own publishers wait while one of its links has this much to send. They would otherwise only fill it.
	crowdedBytes = 1 << 20
	// Past maxWaitingBytes for one link, messages for it are dropped.
	maxWaitingBytes = 8 << 20
)

type message struct {
	boot, number uint64 // of its publisher
	ups          uint64 // hops that it has yet to make towards the host
	to           Topic
	payload      []byte
	stamp        Stamp
}

func (m message) encode(stamped bool) []byte {
	msg := slices.Grow(begin(sayMessage), 48+len(m.to.Name)+len(m.payload))
	if stamped {
		msg[1] = sayStampedMessage
		msg = m.stamp.append(msg)
	}
	msg = wire.AppendUint(wire.AppendUint(wire.AppendFixed(msg, m.boot), m.number), m.ups)
	return append(m.to.append(msg), m.payload...)
}

func readMessage(r *wire.Reader, stamped bool) message {
	var stamp Stamp
	if stamped {
		stamp = readStamp(r)
	}
	return message{r.Fixed(), r.Uint(), r.Uint(), readTopic(r), r.Rest(), stamp}
}

// An outbox holds the messages for one link.
type outbox struct {
	waiting       [][]byte
	waitingBytes  int
	flying, taken int  // bytes sent, and bytes received, that are not yet confirmed
	live          bool // those that are flying went with the feed
	dropping      bool
	behindUntil   time.Duration // see awaitsPeer
}

// spread sends a message every way that leads to a subscriber, but the way that it came.
func (b *Broker) spread(m message, patterns []string, from *peer) {
	if b.budget.left -= itemSteps + nameSteps*len(b.peers); m.number <= b.seen[m.boot] { // the tree has changed under it
		return
	}
	if b.host.excludes(m.stamp) {
		return
	}
	if b.seen == nil {
		b.seen = map[uint64]uint64{}
	}
	b.seen[m.boot] = m.number
	if n := b.receivers(&b.own, m.to, patterns); n > 0 {
		b.budget.left -= receiverSteps * n
		b.Deliver(m.to, patterns, m.payload, m.stamp.in(b.route.Epoch))
	}
	if m.ups > 0 && b.route.Parent != "" {
		m.ups--
		b.enqueue(b.peer(b.route.Parent), m.encode(b.readsStamps(b.route.Parent)))
	}
	m.ups = 0
	var msg []byte
	for _, p := range b.peers {
		if p != from && b.receivers(&p.below, m.to, patterns) > 0 {
			if stamped := b.readsStamps(p.id); msg == nil || stamped != (msg[1] == sayStampedMessage) {
				msg = m.encode(stamped)
			}
			b.enqueue(p, msg)
		}
	}
}

func (b *Broker) enqueue(p *peer, msg []byte) {
	if p.waitingBytes+len(msg) <= maxWaitingBytes {
		p.waiting, p.waitingBytes = append(p.waiting, msg), p.waitingBytes+len(msg)
	} else if !p.dropping {
		p.dropping = true
		b.Log.Warn("dropping published messages, since a link cannot carry them all", "peer", p.id)
	}
}

func (b *Broker) flush(p *peer) {
	for len(p.waiting) > 0 && p.flying < flightBytes {
		class, ok := b.classFor(p)
		if !ok {
			break
		}
		msg := p.waiting[0]
		p.waiting[0], p.waiting = nil, p.waiting[1:]
		p.waitingBytes, p.flying = p.waitingBytes-len(msg), p.flying+len(msg)
		p.dropping = p.dropping && len(p.waiting) > 0
		b.Links.Send(p.id, class, msg)
	}
	if p.taken > 0 {
		b.Links.Send(p.id, link.Write, wire.AppendUint(begin(sayTaken), uint64(p.taken)))
		p.taken = 0
	}
}

// classFor gives that of a peer's next message, or false if it must wait. To keep their order, all that fly have one class.
func (b *Broker) classFor(p *peer) (class link.Class, ok bool) {
	live := p.flying+p.waitingBytes <= liveBytes && b.Links.Queued(p.id, link.Backlog) > 0
	if p.flying == 0 {
		p.live = live
	}
	if p.live {
		return link.Feed, live
	}
	return link.Backlog, true
}

// crowded reports whether a message of this node's own would join a long queue.
func (b *Broker) crowded(to Topic, patterns []string, ups uint64) bool {
	return slices.ContainsFunc(b.peers, func(p *peer) bool { return b.joinsCrowd(p, to, patterns, ups) })
}

func (b *Broker) joinsCrowd(p *peer, to Topic, patterns []string, ups uint64) bool {
	return p.waitingBytes > crowdedBytes && (ups > 0 && p.id == b.route.Parent || b.receivers(&p.below, to, patterns) > 0)
}
