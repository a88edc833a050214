package server

import (
	"sync"
	"sync/atomic"

	"atoll/internal/island/pubsub"
)

// An audience is the connections of a node that listen to each topic.
type audience struct {
	mu      sync.Mutex // also guards the inboxes
	inboxes [pubsub.Kinds]map[string]map[*inbox]bool
	waiting int // the weight of all their messages
}

// A published message is shared by all that get it.
type published struct {
	to      pubsub.Topic
	payload []byte
	stamp   pubsub.Stamp
}

func (m *published) weight() int { return len(m.to.Name) + len(m.payload) + 100 }

// An inbox holds the messages that one connection has yet to send on.
type inbox struct {
	topics   map[pubsub.Topic]bool
	sock     *socket
	messages []*published
	last     *published // several of its topics may match one message
	weight   int
	any      atomic.Bool
}

// Deliver is the broker's. As in Redis, a subscriber that falls too far behind is cut off, so that it knows of its loss.
func (s *Server) Deliver(to pubsub.Topic, patterns []string, payload []byte, stamp pubsub.Stamp) {
	a, m := &s.audience, &published{to, payload, stamp}
	a.mu.Lock()
	defer a.mu.Unlock()
	before := a.waiting
	a.give(a.inboxes[to.Kind][to.Name], m, &s.couriers)
	for _, pattern := range patterns {
		a.give(a.inboxes[pubsub.Pattern][pattern], m, &s.couriers)
	}
	s.couriers.weigh(a.waiting - before)
}

func (a *audience) give(inboxes map[*inbox]bool, m *published, cs *couriers) {
	for in := range inboxes {
		switch {
		case in.last == m || in.sock.broken.Load():
		case in.weight > maxUnreadBytes || in.weight > 2*smallShareBytes && a.waiting > maxBufferedBytes:
			in.sock.abort()
		default:
			in.messages, in.last = append(in.messages, m), m
			in.weight, a.waiting = in.weight+m.weight(), a.waiting+m.weight()
			in.any.Store(true)
			cs.call(in.sock)
		}
	}
}

// next takes an inbox's oldest message, if it has any.
func (a *audience) next(in *inbox) *published {
	if !in.any.Load() {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	m := in.messages[0]
	in.messages[0], in.messages = nil, in.messages[1:]
	in.weight, a.waiting = in.weight-m.weight(), a.waiting-m.weight()
	in.any.Store(len(in.messages) > 0)
	return m
}

// listen makes an inbox get the messages of just these topics, and tells the island. It lists those that are new.
func (s *Server) listen(in *inbox, topics map[pubsub.Topic]bool) (added []pubsub.Topic) {
	a := &s.audience
	a.mu.Lock()
	defer a.mu.Unlock()
	var dropped []pubsub.Topic
	for t := range in.topics {
		if byName := a.inboxes[t.Kind]; !topics[t] {
			if delete(byName[t.Name], in); len(byName[t.Name]) == 0 {
				delete(byName, t.Name)
			}
			dropped = append(dropped, t)
		}
	}
	for t := range topics {
		if !in.topics[t] {
			a.add(t, in)
			added = append(added, t)
		}
	}
	if in.topics = topics; len(topics) == 0 {
		a.waiting, in.messages, in.weight = a.waiting-in.weight, nil, 0
		in.any.Store(false)
	}
	if len(added)+len(dropped) > 0 && s.cfg.WithBroker != nil {
		s.cfg.WithBroker(func(b *pubsub.Broker) {
			for _, t := range dropped {
				b.Subscribe(t, -1)
			}
			for _, t := range added {
				b.Subscribe(t, 1)
			}
		})
	}
	return added
}

func (a *audience) add(t pubsub.Topic, in *inbox) {
	if a.inboxes[t.Kind] == nil {
		a.inboxes[t.Kind] = map[string]map[*inbox]bool{}
	}
	byName := a.inboxes[t.Kind]
	if byName[t.Name] == nil {
		byName[t.Name] = map[*inbox]bool{}
	}
	byName[t.Name][in] = true
}

// count is the number of topics of one kind.
func (a *audience) count(kind pubsub.Kind) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.inboxes[kind])
}
