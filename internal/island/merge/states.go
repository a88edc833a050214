package merge

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

const (
	// Past maxKnownBytes a node forgets all, and asks again for what it needs.
	maxKnownBytes = 32 << 20
	knownKeyBytes = 160
	// A message ends at noteBytes. Live writes share its queue, so a state that is larger than a packet
	// waits until that is shorter than one message. Nothing is sent past maxQueuedBytes: it would come too late.
	noteBytes      = 16 << 10
	smallBytes     = link.MaxPacket
	maxQueuedBytes = 1 << 20
	// lookEvery spaces the looks at neighbours' waiting questions.
	lookEvery = 10 * time.Millisecond
)

// states is a Scout's part in finding the states of single keys.
type states struct {
	// Learned hears of each key about which an answer has come.
	Learned func(key []byte)

	known      map[string]*knownKey
	knownBytes int
	usedAt     time.Duration
	askedOf    map[string]bool
	lostAt     time.Duration

	questions []*question // of neighbours
	lookAt    time.Duration
	asks      []*note // to send in this Step
}

// A knownKey is a key's state with all that records have made of it.
type knownKey struct {
	state   record.State
	roster  *roster // in the place of that
	records frontier.Frontier

	askedUntil time.Duration // or 0, once an answer has come
	askedOf    string
}

type question struct {
	peer    string
	class   link.Class // of its answers
	records frontier.Frontier
	keys    [][]byte // those not answered yet
	until   time.Duration
}

// A note is a message about some records that is being filled with keys.
type note struct {
	peer    string
	class   link.Class
	head    []byte
	records frontier.Frontier
	msg     []byte
	answers [][]byte // the keys whose states msg has
}

// State gives what records add to a key's state in this node's copy. Until it knows, it reports false, and asks.
func (s *Scout) State(now time.Duration, key []byte, records frontier.Frontier) (_ record.State, ok bool) {
	if s.Replica.Held().Covers(records) {
		return record.State{}, true
	}
	s.usedAt = now
	g := s.known[string(key)]
	if g != nil && g.records.Covers(records) {
		return g.state, true
	} else if g != nil && now < g.askedUntil && g.askedUntil > s.lostAt+askAgain {
		return record.State{}, false
	}
	subject, _ := subjectOf(key)
	unknown := s.Lists().Touching(subject, records.Minus(s.Replica.Held()))
	if len(unknown) == 0 {
		return record.State{}, true
	}
	if g == nil {
		g = s.knownOf(key)
	} else if unknown = unknown.Minus(g.records); len(unknown) == 0 {
		return g.state, true
	}
	legs := s.towards(unknown)
	if len(legs) == 0 && s.Replica.Store().State(key).Past().Covers(unknown) {
		return g.state, true
	}
	for _, leg := range legs {
		g.askedUntil, g.askedOf, s.askedOf[leg.Peer] = now+askAgain, leg.Peer, true
		i := slices.IndexFunc(s.asks, func(n *note) bool { return n.peer == leg.Peer && slices.Equal(n.records, leg.Records) })
		if i < 0 {
			i, s.asks = len(s.asks), append(s.asks, &note{peer: leg.Peer, class: link.Write, head: leg.head(wire.KindWhatStates), records: leg.Records})
		}
		s.add(now, s.asks[i], wire.AppendBytes(nil, key))
	}
	return record.State{}, false
}

// MayChange reports whether those of the records that this node lacks may have changed a key.
func (s *Scout) MayChange(key []byte, records frontier.Frontier) bool {
	return len(s.Lists().Touching(key, records.Minus(s.Replica.Held()))) > 0
}

// LinkDown has the questions asked again that may have been lost with a link.
func (s *Scout) LinkDown(now time.Duration, peer string) {
	s.forgetAnswers(peer)
	if s.askedOf[peer] {
		s.lostAt = now
	}
}

func (s *Scout) knownOf(key []byte) *knownKey {
	g := s.known[string(key)]
	if g == nil {
		if s.known == nil {
			s.known, s.askedOf = map[string]*knownKey{}, map[string]bool{}
		}
		g = &knownKey{}
		s.known[string(key)], s.knownBytes = g, s.knownBytes+len(key)+knownKeyBytes
	}
	return g
}

func (s *Scout) add(now time.Duration, n *note, item []byte) {
	if n.msg == nil {
		n.msg = n.records.Append(slices.Clone(n.head))
	}
	if n.msg = append(n.msg, item...); len(n.msg) >= noteBytes {
		s.send(now, n)
	}
}

func (s *Scout) send(now time.Duration, n *note) {
	if n.msg != nil && len(n.msg) <= link.LargeMessage && s.Links.Queued(n.peer, n.class) < maxQueuedBytes {
		class := s.classFor(n.peer, n.class)
		s.Links.Send(n.peer, class, n.msg)
		s.noteAnswers(now, n, class)
	}
	n.msg, n.answers = nil, nil
}

func (s *Scout) onWhatStates(now time.Duration, peer string, r *wire.Reader) {
	// It is asked again if it still matters, and must not then be answered twice.
	q := &question{peer: peer, class: readClass(r), records: frontier.Read(r), until: now + askAgain}
	for r.Len() > 0 {
		q.keys = append(q.keys, r.Bytes())
	}
	if r.Err() == nil && !s.answer(now, q) {
		s.questions = append(s.questions, q)
		s.noteReturned(now, q)
	}
}

// noteReturned has this node's own question asked again soon, if q is that one come back. Their trees differed.
func (s *Scout) noteReturned(now time.Duration, q *question) {
	for _, key := range q.keys {
		if g := s.known[string(key)]; g != nil && g.askedOf == q.peer && !g.records.Covers(q.records) && !s.Replica.Held().Covers(q.records) {
			g.askedUntil = min(g.askedUntil, now+retryAfter)
		}
	}
}

// answer sends what this node knows by now, and reports whether that was all.
func (s *Scout) answer(now time.Duration, q *question) bool {
	reply := &note{peer: q.peer, class: q.class, head: []byte{wire.KindStates}, records: q.records}
	full := false
	q.keys = slices.DeleteFunc(q.keys, func(key []byte) bool {
		if s.answerIsOnItsWay(now, q, key) {
			return true
		}
		item, size, ok := s.answerFor(now, key, q.records, full)
		if full = full || ok && size > smallBytes && s.Links.Queued(q.peer, q.class) >= noteBytes; !ok || full {
			return false
		}
		reply.answers = append(reply.answers, key)
		s.add(now, reply, item)
		return true
	})
	s.send(now, reply)
	return len(q.keys) == 0
}

// answerFor encodes what some records have made of a key, and tells its size. It reports false until that is known, or if it may only ask.
func (s *Scout) answerFor(now time.Duration, key []byte, records frontier.Frontier, onlyAsk bool) (item []byte, size int, ok bool) {
	state, ok := s.State(now, key, records)
	if !ok || onlyAsk {
		return nil, 0, false
	}
	if _, isRoster := subjectOf(key); isRoster {
		item, ok = s.appendRoster(wire.AppendBytes(nil, key), now, key, records)
		return item, len(item), ok
	}
	if state = record.Join(state, s.ownState(key)); len(state.Past().Intersect(records)) == 0 {
		state = record.State{}
	}
	return state.Append(wire.AppendBytes(nil, key)), state.Size(), true
}

func (s *Scout) ownState(key []byte) record.State {
	if record.TopicOf(key) == record.OfID {
		return record.Noted(s.Replica.Store().Notes(key))
	}
	return s.Replica.Store().State(key)
}

func (s *Scout) onStates(now time.Duration, r *wire.Reader) {
	for records := frontier.Read(r); r.Len() > 0; {
		before := r.Len()
		key, state := r.Bytes(), record.State{}
		g := s.knownOf(key)
		if subject, isRoster := subjectOf(key); isRoster {
			g.roster = g.roster.with(now, subject, r)
		} else {
			state = record.ReadState(r)
		}
		if r.Err() == nil {
			g.state, g.records, g.askedUntil = record.Join(g.state, state.Clone()), records.Union(g.records), 0
			s.knownBytes += before - r.Len()
			s.Learned(key)
		}
	}
}

func (s *Scout) stepStates(now time.Duration) {
	s.sweepAnswers(now)
	if len(s.questions) > 0 && now >= s.lookAt {
		s.lookAt = now + lookEvery
		s.questions = slices.DeleteFunc(s.questions, func(q *question) bool { return s.answer(now, q) || now >= q.until })
	}
	for _, n := range s.asks {
		s.send(now, n)
	}
	if s.asks = nil; s.knownBytes > maxKnownBytes || now-s.usedAt > keepCut {
		s.known, s.knownBytes = nil, 0
	}
}
