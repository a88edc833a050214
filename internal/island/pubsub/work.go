package pubsub

import (
	"maps"
	"math"
	"slices"
	"time"

	"atoll/internal/data/glob"
	"atoll/internal/mesh/link"
)

// A broker shares its node's loop, and one message can meet any number of patterns and subscribers. So each Step pays
// for its work from one budget, in steps of about 20 ns as a host's requests do, and what is left waits for the next.
const (
	turnSteps = 50_000
	// For a question or a message, for each subscription that gets one, and for each name that is tried.
	itemSteps, receiverSteps, nameSteps = 50, 4, 1
	// Matching takes about a step for so many of glob's.
	globStepsPerStep = 4
	// busyPoll is how soon a message is offered again to subscribers that are behind.
	busyPoll = time.Millisecond
	// A peer's question is dropped once it has waited for this long. Its asker repeats it, if there is time.
	longestWait = time.Second
	// A peer that is behind confirms in bursts, and each fills its link for a moment.
	behindFor = time.Second
)

// A search finds the patterns that match a channel, or the names that match a pattern. It can take many Steps.
type search struct {
	begun bool
	among []string // yet to be tried
	found []string
	size  int // of those
}

// An inbound is what a peer has sent, and this node has yet to deal with. Its messages are not confirmed until then, which bounds them.
type inbound struct {
	questions []heldQuestion
	messages  []heldMessage
}

type heldQuestion struct {
	question
	search
	since time.Duration
}

type heldMessage struct {
	message
	search
	bytes int
}

// budget is the account of one Step.
type budget struct {
	left   int
	waited bool // a message did, for this node's subscribers
	first  int  // which source began the last Step, so that each has its turn
}

// find goes on with the search that a verb needs, and reports whether it has ended.
func (b *Broker) find(s *search, verb Verb, topics []Topic) bool {
	if verb != List && (verb != Publish || topics[0].Kind != Channel) {
		return true
	}
	t := topics[0]
	if !s.begun {
		if s.begun = true; verb == List {
			s.among = slices.Collect(maps.Keys(b.all.counts[t.Kind]))
		} else {
			s.among = b.patterns.candidates(t.Name)
		}
		b.budget.left -= nameSteps * (len(s.among) + len(t.Name))
	}
	for channel := []byte(t.Name); len(s.among) > 0 && b.budget.left > 0; s.among = s.among[1:] {
		pattern, text := s.among[0], channel
		if verb == List {
			pattern, text = t.Name, []byte(pattern)
		}
		matches, steps := glob.MatchWithin(pattern, text, math.MaxInt)
		if b.budget.left -= nameSteps + steps/globStepsPerStep; matches {
			s.found, s.size = append(s.found, s.among[0]), s.size+len(s.among[0])+1
		}
	}
	return len(s.among) == 0
}

// work serves the node's own questions and each peer in turn, until the budget is spent.
func (b *Broker) work(now time.Duration) (next time.Duration) {
	b.budget = budget{left: turnSteps, first: b.budget.first}
	b.releaseDue(now)
	var busy []*peer
	if len(b.questions) > 0 {
		busy = append(busy, nil)
	}
	for _, p := range b.peers {
		if len(p.questions)+len(p.messages) > 0 {
			busy = append(busy, p)
		}
	}
	for at := b.budget.first + 1; len(busy) > 0 && b.budget.left > 0; {
		at %= len(busy)
		if b.serve(now, busy[at]) {
			b.budget.first, at = at, at+1
		} else {
			busy = slices.Delete(busy, at, at+1)
		}
	}
	next = b.releaseDue(now)
	switch {
	case b.budget.left <= 0:
		return now
	case b.budget.waited:
		return min(next, now+busyPoll)
	}
	return next
}

// serve deals with a peer's next message and question, or with nil this node's. It reports whether there may be more to do.
func (b *Broker) serve(now time.Duration, p *peer) (more bool) {
	if p == nil {
		more = b.endNext(now)
		return b.askNext(now) || more
	}
	more = b.takeMessage(now, p)
	return b.takeQuestion(now, p) || more
}

func (b *Broker) takeMessage(now time.Duration, p *peer) bool {
	if len(p.messages) == 0 {
		return false
	}
	m := &p.messages[0]
	if !b.find(&m.search, Publish, []Topic{m.to}) {
		return true
	} else if b.awaitsSubscribers(m.to, m.found) || b.awaitsPeer(now, m, p) {
		return false
	}
	b.spread(now, m.message, m.found, p)
	p.taken += m.bytes
	*m, p.messages = heldMessage{}, p.messages[1:]
	return true
}

func (b *Broker) takeQuestion(now time.Duration, p *peer) bool {
	if len(p.questions) == 0 {
		return false
	}
	q := &p.questions[0]
	if q.begun || now < q.since+longestWait {
		if !b.passUp(now, q.question, &q.search, p) {
			return true
		}
	}
	*q, p.questions = heldQuestion{}, p.questions[1:]
	return true
}

// awaitsSubscribers holds a message back while the node has yet to send its earlier ones on.
func (b *Broker) awaitsSubscribers(to Topic, patterns []string) bool {
	waits := b.Busy != nil && b.Busy() && b.receivers(&b.own, to, patterns) > 0
	b.budget.waited = b.budget.waited || waits
	return waits
}

// awaitsPeer holds a message back while a node that it must go on to is behind, so that its publisher is slowed and it is not lost.
// A link that is full holds nothing back: every other site would get its pace. Such a link, long or short, has yet to deliver most of what flies.
func (b *Broker) awaitsPeer(now time.Duration, m *heldMessage, from *peer) bool {
	waits := slices.ContainsFunc(b.peers, func(p *peer) bool {
		if p == from || !b.joinsCrowd(p, m.to, m.found, m.ups) {
			return false
		}
		if b.Links.Unacked(p.id, link.Backlog) < p.flying/2 {
			p.behindUntil = now + behindFor
		}
		return now < p.behindUntil
	})
	b.budget.waited = b.budget.waited || waits
	return waits
}

// receivers counts the subscriptions of a part that a message reaches, given the patterns that match its channel.
func (b *Broker) receivers(part *interest, to Topic, patterns []string) int {
	n := part.count(to)
	if len(part.counts[Pattern]) > 0 {
		for _, pattern := range patterns {
			n += part.counts[Pattern][pattern]
		}
		b.budget.left -= nameSteps * len(patterns)
	}
	return n
}
