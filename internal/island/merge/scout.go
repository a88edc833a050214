package merge

import (
	"math/rand/v2"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/internal/storage/replica"
)

const (
	// askAgain is for a question that went astray while trees differed. Links lose none.
	askAgain = time.Second
	// questionLife is how long a node works on a neighbour's request for a list that is not asked again.
	questionLife = 3 * askAgain
	// routeLife is how long the way to some records is trusted while the tree stays. Finding it takes a look at every holder.
	routeLife = 100 * time.Millisecond
)

// ScoutConfig is fixed for the life of a Scout.
type ScoutConfig struct {
	Links   Links
	Replica *replica.Replica
	Rand    *rand.Rand
	// Progress is that of the links.
	Progress func(now time.Duration, peer string, class link.Class) link.Progress
	// Towards shares out records among the neighbours that lead to a holder. It leaves out those that have none.
	Towards func(records frontier.Frontier) []Leg
}

// A Leg is the way to some records.
type Leg struct {
	Peer    string
	Up      bool // the peer is this node's parent
	Records frontier.Frontier
}

// head starts a question.
func (leg Leg) head(kind byte) []byte { return wire.AppendBool([]byte{kind}, leg.Up) }

// readClass is that of a question's answers. They take their turn with the traffic that goes their way, so that neither starves the other.
func readClass(r *wire.Reader) link.Class {
	if r.Bool() {
		return link.Feed
	}
	return link.Write
}

// classFor is the class for a message that writes are waiting for. Behind a thin link's own traffic it would hold up
// the rest of the island for as long. So it passes a long queue, but never makes one ahead of proofs and adverts.
func (s *Scout) classFor(peer string, usual link.Class) link.Class {
	if s.Links.Queued(peer, usual) > 4*noteBytes && s.Links.Queued(peer, link.Control) < link.MaxPacket {
		return link.Control
	}
	return usual
}

// A Scout finds out about records ahead of their parcel: which keys they have changed, and what they
// have made of one key. It asks the next node towards a holder, which asks on if it must. So each answer
// crosses a link once, however many nodes behind it want to know. Nothing that it learns enters the store.
type Scout struct {
	ScoutConfig
	states
	answers
	lists

	routes   []route // found since routedAt
	routedAt time.Duration
}

// A route is what Towards gave for some records.
type route struct {
	records frontier.Frontier
	legs    []Leg
}

// NewScout returns a Scout that knows nothing.
func NewScout(cfg ScoutConfig) *Scout { return &Scout{ScoutConfig: cfg} }

// Message handles a Scout's message.
func (s *Scout) Message(now time.Duration, peer string, kind byte, r *wire.Reader) error {
	switch kind {
	case wire.KindWhichKeys:
		s.onWhichKeys(now, peer, r)
		s.listsAt = 0
	case wire.KindKeys:
		s.onKeys(now, peer, r)
		s.listsAt = 0
	case wire.KindWhatStates:
		s.onWhatStates(now, peer, r)
	case wire.KindStates:
		s.onStates(now, r)
	}
	return r.Done()
}

// Step asks and answers. The node lacks wanted, and would like to know its keys.
func (s *Scout) Step(now time.Duration, wanted frontier.Frontier, hosting bool) {
	if now-s.routedAt >= routeLife {
		s.routes, s.routedAt = nil, now
	}
	s.stepLists(now, wanted, hosting)
	s.stepStates(now)
}

// TreeChanged has the ways to records found again.
func (s *Scout) TreeChanged() { s.routes = nil }

func (s *Scout) towards(records frontier.Frontier) []Leg {
	i := slices.IndexFunc(s.routes, func(r route) bool { return slices.Equal(r.records, records) })
	if i < 0 {
		i, s.routes = len(s.routes), append(s.routes, route{records, s.Towards(records)})
	}
	return s.routes[i].legs
}
