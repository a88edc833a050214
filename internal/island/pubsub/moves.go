package pubsub

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Nodes learn of a new tree one by one, while messages are on its old links. So for a while both trees carry them:
//
//   - A link goes on carrying a topic after its last subscriber has gone, since that one may only have moved.
//   - A node that has changed its parent sends up to the former one too.
//   - Such a node marks what it passes on as a detour, which may overtake earlier messages. Nodes pass a detour on
//     at once, but keep it from their own subscribers until the earlier ones have had time to come.
//
// See journal/decisions/messages-while-the-tree-changes.md.

const (
	// lateBy is what queues and busy nodes may add to a message's way.
	lateBy = 500 * time.Millisecond
	// Past maxEarlyBytes, the oldest detours wait no longer. Each counts as earlyOverhead more than its payload.
	maxEarlyBytes, earlyOverhead = 16 << 20, 200
)

// moves is what a node keeps while the tree changes.
type moves struct {
	movingUntil time.Duration // this node marks detours
	fading      interest      // the sum of its peers'
	fades       []fade        // oldest first
	publishers  map[uint64]*publisher
	arrivals    []arrival // of detours, oldest first
	earlyBytes  int
}

// A fade is a topic that a peer has stopped wanting.
type fade struct {
	peer  *peer
	topic Topic
	until time.Duration
}

// A publisher is what this node has had of the messages of one run of a node.
type publisher struct {
	last  uint64         // no message up to this one may be delivered any more
	early []earlyMessage // later detours, in order
}

type earlyMessage struct {
	message
	patterns []string
}

type arrival struct {
	publisher *publisher
	number    uint64
	until     time.Duration
}

// longestWay bounds the time of a message from one node to another.
func (b *Broker) longestWay() time.Duration { return b.route.Radius + lateBy }

// overlap is long enough for word of a move to reach every node, and for the last messages on the old links to arrive.
func (b *Broker) overlap() time.Duration { return 2 * b.longestWay() }

// move notes that this node leaves its place in the tree. One that had none has no old links.
func (b *Broker) move(now time.Duration) {
	if b.route.Parent != "" || b.route.Open {
		b.movingUntil = now + b.overlap()
	}
	if b.route.Parent != "" {
		b.peer(b.route.Parent).parentUntil = b.movingUntil
	}
}

func (b *Broker) startFade(now time.Duration, p *peer, t Topic) {
	b.fades = append(b.fades, fade{p, t, now + b.overlap()})
	b.countFade(p, t, 1)
}

func (b *Broker) endFades(now time.Duration) {
	for len(b.fades) > 0 && now >= b.fades[0].until {
		b.countFade(b.fades[0].peer, b.fades[0].topic, -1)
		b.fades[0], b.fades = fade{}, b.fades[1:]
	}
}

func (b *Broker) countFade(p *peer, t Topic, by int) {
	p.fading.add(t, by)
	b.fading.add(t, by)
	b.index(t)
}

// admit delivers a message in its turn, and reports whether it is new to this node.
func (b *Broker) admit(now time.Duration, m message, patterns []string) bool {
	from := b.publishers[m.boot]
	if from == nil {
		if b.publishers == nil {
			b.publishers = map[uint64]*publisher{}
		}
		from = &publisher{}
		b.publishers[m.boot] = from
	}
	if m.number <= from.last {
		return false
	}
	at, had := slices.BinarySearchFunc(from.early, m.number, func(e earlyMessage, number uint64) int { return cmp.Compare(e.number, number) })
	switch {
	case !m.detour: // all earlier ones have come the same way
		b.release(now, from, m.number)
		if !had {
			b.deliver(now, m, patterns)
		}
	case !had:
		from.early = slices.Insert(from.early, at, earlyMessage{m, patterns})
		b.arrivals = append(b.arrivals, arrival{from, m.number, now + b.longestWay()})
		b.earlyBytes += len(m.payload) + earlyOverhead
	}
	return !had
}

// release delivers a publisher's detours up to a number, and gives up on those that have not come.
func (b *Broker) release(now time.Duration, from *publisher, number uint64) {
	for len(from.early) > 0 && from.early[0].number <= number {
		e := from.early[0]
		from.early[0], from.early = earlyMessage{}, from.early[1:]
		b.earlyBytes -= len(e.payload) + earlyOverhead
		b.budget.left -= itemSteps
		b.deliver(now, e.message, e.patterns)
	}
	from.last = max(from.last, number)
}

// releaseDue releases the detours that have waited long enough, and returns when the next has.
func (b *Broker) releaseDue(now time.Duration) (next time.Duration) {
	for ; len(b.arrivals) > 0; b.arrivals = b.arrivals[1:] {
		a := b.arrivals[0]
		waits := a.number > a.publisher.last && now < a.until && b.earlyBytes <= maxEarlyBytes
		if waits || b.budget.left <= 0 {
			return a.until
		}
		b.release(now, a.publisher, a.number)
	}
	return math.MaxInt64
}
