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
	detour       bool // it has passed where the tree is changing; see moves.go
}

func (m message) encode() []byte {
	msg := m.stamp.append(slices.Grow(begin(sayMessage), 64+len(m.to.Name)+len(m.payload)))
	msg = wire.AppendUint(wire.AppendUint(wire.AppendFixed(msg, m.boot), m.number), m.ups)
	return append(m.to.append(wire.AppendBool(msg, m.detour)), m.payload...)
}

func readMessage(r *wire.Reader) message {
	return message{stamp: readStamp(r), boot: r.Fixed(), number: r.Uint(), ups: r.Uint(), detour: r.Bool(), to: readTopic(r), payload: r.Rest()}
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
func (b *Broker) spread(now time.Duration, m message, patterns []string, from *peer) {
	b.budget.left -= itemSteps + nameSteps*len(b.peers)
	m.detour = m.detour || from != nil && now < b.movingUntil
	if !b.admit(now, m, patterns) {
		return
	}
	m.detour = m.detour || now < b.movingUntil
	if m.ups > 0 {
		b.sendUp(now, m)
	}
	m.ups = 0
	var msg []byte
	for _, p := range b.peers {
		switch {
		case p == from:
		case b.receivers(&p.below, m.to, patterns) > 0:
			if msg == nil {
				msg = m.encode()
			}
			b.enqueue(p, msg)
		case b.receivers(&p.fading, m.to, patterns) > 0:
			late := m
			late.detour = true
			b.enqueue(p, late.encode())
		}
	}
}

// sendUp takes a detour all the way to the host, since its hops may have been counted on another path.
func (b *Broker) sendUp(now time.Duration, m message) {
	if !m.detour {
		m.ups--
	}
	msg := m.encode()
	if b.route.Parent != "" {
		b.enqueue(b.peer(b.route.Parent), msg)
	}
	for _, p := range b.peers {
		if now < p.parentUntil && p.id != b.route.Parent {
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
