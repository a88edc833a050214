// Package pubsub carries the messages of PUBLISH to the island's subscribers: at most once, and in each publisher's order.
//
// Each node tells its parent what it and the nodes below it subscribe to, so the host knows all.
// A publisher first asks the host about the channel. The answer says how many listen, and how far up the tree the
// message must go to reach them. So a message crosses only links that lead to a subscriber, and no node is sent the whole list.
package pubsub

import (
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

// The second byte of a message between brokers.
const (
	sayCounts byte = iota // of some topics, at and below the sender
	sayLeft               // the sender has another parent
	sayQuestion
	sayAnswer
	sayMessage
	sayTaken // so many bytes of messages
)

// topicsPerMessage keeps a list of the longest names within a link's limit.
const topicsPerMessage = 256

// Links is what a Broker needs of a link.Endpoint.
type Links interface {
	Send(peer string, class link.Class, msg []byte)
	Queued(peer string, class link.Class) int
	Unacked(peer string, class link.Class) int
}

// A Route is the node's way to its host.
type Route struct {
	Open      bool   // there is a host, and a way to it
	Parent    string // "" at the host
	RoundTrip time.Duration
	Radius    time.Duration // the longest round trip of any member
	Epoch     uint64        // the number of the one that the node follows
	Host      uint64        // the Boot of the elected node, or 0 with none
}

// A Broker is one node's part. It does no I/O, and is not safe for concurrent use.
type Broker struct {
	Boot  uint64 // differs in each run of each node
	Links Links
	Log   *slog.Logger
	// Deliver gives a message to this node's own subscribers, which may keep it. patterns are the island's that match its channel.
	Deliver func(to Topic, patterns []string, payload []byte, stamp Stamp)
	// Members yields the boots of the island's nodes.
	Members iter.Seq[uint64]
	// Busy reports that the node has much of what it was given still to send on. It may be nil.
	Busy func() bool

	route    Route
	own, all interest
	patterns patternIndex // of all, and of those that are fading
	peers    []*peer
	untold   map[Topic]bool // the parent has yet to hear their counts
	asking
	moves
	meetings
	budget              budget
	published, answered uint64
	lastStamp           Stamp // of this node's messages
}

// A peer is a neighbour that has had to do with messages.
type peer struct {
	id          string
	below       interest
	fading      interest      // lately below it
	parentUntil time.Duration // it was lately this node's parent
	inbound
	outbox
}

func (b *Broker) peer(id string) *peer {
	if i := slices.IndexFunc(b.peers, func(p *peer) bool { return p.id == id }); i >= 0 {
		return b.peers[i]
	}
	b.peers = append(b.peers, &peer{id: id})
	return b.peers[len(b.peers)-1]
}

// Subscribe adds to the number of this node's subscriptions to a topic, or takes from it.
func (b *Broker) Subscribe(t Topic, change int) { b.change(&b.own, t, change) }

func (b *Broker) change(part *interest, t Topic, by int) {
	if by != 0 {
		part.add(t, by)
		b.all.add(t, by)
		b.mustTell(t)
	}
	b.index(t)
}

func (b *Broker) index(t Topic) {
	if t.Kind == Pattern {
		if b.patterns == nil {
			b.patterns = patternIndex{}
		}
		b.patterns.set(t.Name, b.all.count(t)+b.fading.count(t) != 0)
	}
}

func (b *Broker) mustTell(t Topic) {
	if b.untold == nil {
		b.untold = map[Topic]bool{}
	}
	b.untold[t] = true
}

// setBelow takes a peer's count of a topic.
func (b *Broker) setBelow(now time.Duration, p *peer, t Topic, count int) {
	if count == 0 && p.below.count(t) > 0 {
		b.startFade(now, p, t)
	}
	b.change(&p.below, t, count-p.below.count(t))
}

// LinkDown drops a peer's subscriptions, and the messages that wait for it.
func (b *Broker) LinkDown(id string) {
	gone := b.peer(id)
	for _, t := range gone.below.topics() {
		b.change(&gone.below, t, -gone.below.count(t))
	}
	b.peers = slices.DeleteFunc(b.peers, func(p *peer) bool { return p.id == id })
	if b.route.Parent == id {
		b.route = Route{}
	}
}

// Step sends all that is due, and returns when it must next be called.
func (b *Broker) Step(now time.Duration, route Route) (next time.Duration) {
	if route.Parent != b.route.Parent {
		b.move(now)
		if b.route.Parent != "" {
			b.Links.Send(b.route.Parent, link.Write, begin(sayLeft))
		}
		for _, t := range b.all.topics() {
			b.mustTell(t)
		}
	}
	if route != b.route {
		b.route, b.asked, b.meetAt = route, 0, now
	}
	b.meetMembers()
	b.endFades(now)
	b.tellParent()
	meetAt := b.meetHost(now)
	b.reviewQuestions(now)
	next = b.work(now)
	next = min(next, meetAt, b.reviewAt(), b.stepUnmet(now))
	for _, p := range b.peers {
		b.flush(p)
	}
	return next
}

// tellParent comes before each question that goes up, so its answer covers all subscriptions made before it.
func (b *Broker) tellParent() {
	if len(b.untold) > 0 && b.route.Parent != "" {
		parent := b.peer(b.route.Parent) // while a tree turns round, it may still count as a child
		for some := range slices.Chunk(slices.SortedFunc(maps.Keys(b.untold), compareTopics), topicsPerMessage) {
			b.Links.Send(parent.id, link.Write, wire.AppendList(begin(sayCounts), some, func(t Topic, msg []byte) []byte {
				return wire.AppendUint(t.append(msg), uint64(b.all.count(t)-parent.below.count(t)))
			}))
		}
	}
	b.untold = nil
}

func begin(what byte) []byte { return []byte{wire.KindPubSub, what} }

// Message takes a whole message of KindPubSub, and keeps it.
func (b *Broker) Message(now time.Duration, from string, msg []byte) error {
	r, p := wire.NewReader(msg[1:]), b.peer(from)
	switch what := r.Byte(); what {
	case sayCounts:
		for range r.Count() {
			if t, count := readTopic(r), int(r.Uint()); r.Err() == nil {
				b.setBelow(now, p, t, count)
			}
		}
	case sayLeft:
		for _, t := range p.below.topics() {
			b.setBelow(now, p, t, 0)
		}
	case sayQuestion:
		if q := readQuestion(r); r.Err() == nil {
			p.questions = append(p.questions, heldQuestion{question: q, since: now})
		}
	case sayAnswer:
		if t, a := readTrip(r), readAnswer(r); r.Err() == nil {
			b.passDown(now, t, a)
		}
	case sayMessage:
		if m := readMessage(r); r.Err() == nil {
			p.messages = append(p.messages, heldMessage{message: m, bytes: len(msg)})
		}
	case sayTaken:
		p.flying -= int(r.Uint())
	default:
		r.Fail()
	}
	return r.Done()
}
