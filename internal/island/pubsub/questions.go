package pubsub

import (
	"math"
	"slices"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

const (
	// MaxListBytes bounds the names in one answer.
	MaxListBytes = 1 << 20
	// maxHops ends a question that circles while views differ.
	maxHops = 64
	// A question may be lost where the tree changes. It goes again after two round trips and this.
	askAgain = 250 * time.Millisecond
)

// A Verb says what a Question asks of the host.
type Verb uint8

// The verbs, and their counts or names.
const (
	Publish Verb = iota // the receivers of the one topic, to which the payload then goes
	Count               // the subscriptions to each topic
	List                // the names of the one topic's kind that match it; no count, or 1 if they are too many
	Totals              // the number of patterns, and the weight of all topics
	meet                // only a stamp, which a node gives even before its epoch opens
)

// A Question is a PUBLISH, or asks who subscribes. Its answer also shows that this node's earlier subscriptions are in force.
type Question struct {
	Verb     Verb
	Topics   []Topic
	Payload  []byte
	Deadline time.Duration
	// Done is called once, by the deadline. If it is given nil, nothing was sent to anyone.
	Done func(*Answer)

	number uint64
	answer *Answer
	ups    uint64
	search search
}

// An Answer is the host's.
type Answer struct {
	Counts []uint64
	Names  []string
	Stamp  Stamp

	firstShared uint64 // see meetings
}

// asking holds a node's own questions. They end in order, which keeps its messages in order.
type asking struct {
	questions []*Question
	numbered  uint64
	asked     int           // so many, at the front, are on their way
	heardAt   time.Duration // the last answer, or the first question since
	soonest   time.Duration // no deadline is earlier
}

// A trip is the way of some like questions, which share one answer.
type trip struct {
	boot, first, last uint64
	path              []string // the nodes that it has left, the asker first
	ups               uint64   // hops to the last node that had receivers off that path
}

type question struct {
	trip
	verb   Verb
	topics []Topic
}

func appendText(text string, b []byte) []byte { return wire.AppendBytes(b, text) }

func (t trip) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendFixed(b, t.boot), t.first), t.last)
	return wire.AppendUint(wire.AppendList(b, t.path, appendText), t.ups)
}

func readTrip(r *wire.Reader) trip {
	return trip{r.Fixed(), r.Uint(), r.Uint(), wire.ReadList(r, (*wire.Reader).Text), r.Uint()}
}

func readQuestion(r *wire.Reader) question {
	q := question{readTrip(r), Verb(r.Byte()), wire.ReadList(r, readTopic)}
	if (q.verb == Publish || q.verb == List) && len(q.topics) != 1 {
		r.Fail()
	}
	return q
}

func readAnswer(r *wire.Reader) *Answer {
	return &Answer{wire.ReadList(r, (*wire.Reader).Uint), wire.ReadList(r, (*wire.Reader).Text), readStamp(r), r.Uint()}
}

// Ask takes a question, which goes at the next Step.
func (b *Broker) Ask(q *Question) {
	if len(b.questions) == 0 || q.Deadline < b.soonest {
		b.soonest = q.Deadline
	}
	b.numbered++
	q.number, b.questions = b.numbered, append(b.questions, q)
}

// reviewQuestions refuses those that are late, and has the rest go again after a silence.
func (b *Broker) reviewQuestions(now time.Duration) {
	if len(b.questions) > 0 && now >= b.soonest {
		b.dropLate(now)
	}
	if b.asked == 0 || now >= b.heardAt+b.patience() {
		b.asked, b.heardAt = 0, now
	}
}

func (b *Broker) patience() time.Duration { return 2*b.route.RoundTrip + askAgain }

func (b *Broker) reviewAt() time.Duration {
	if len(b.questions) == 0 {
		return math.MaxInt64
	}
	return min(b.soonest, b.heardAt+b.patience())
}

func (b *Broker) dropLate(now time.Duration) {
	b.soonest = math.MaxInt64
	asked, kept := b.asked, b.questions[:0]
	for i, q := range b.questions {
		if now < q.Deadline {
			kept, b.soonest = append(kept, q), min(b.soonest, q.Deadline)
			continue
		}
		if q.Done(nil); i < asked {
			b.asked--
		}
	}
	clear(b.questions[len(kept):])
	b.questions = kept
}

// askNext sends the first question that has not gone, for itself and the like ones behind it. It reports whether there was one.
func (b *Broker) askNext(now time.Duration) bool {
	for b.asked < len(b.questions) && b.questions[b.asked].answer != nil {
		b.asked++
	}
	if !b.route.Open || b.asked == len(b.questions) {
		return false
	}
	q, end := b.questions[b.asked], b.asked+1
	for end < len(b.questions) && b.questions[end].Verb == q.Verb && slices.Equal(b.questions[end].Topics, q.Topics) {
		end++
	}
	if b.passUp(now, question{trip{boot: b.Boot, first: q.number, last: b.questions[end-1].number}, q.Verb, q.Topics}, &q.search, nil) {
		b.asked = end
	}
	return true
}

// endNext ends the first question, and reports false if that must wait for something else than a Step.
func (b *Broker) endNext(now time.Duration) bool {
	if len(b.questions) == 0 || b.questions[0].answer == nil {
		return false
	}
	q := b.questions[0]
	if q.Verb == Publish {
		if !b.find(&q.search, Publish, q.Topics) {
			return true
		}
		to, patterns := q.Topics[0], q.search.found
		if b.crowded(to, patterns, q.ups) || b.awaitsSubscribers(to, patterns) {
			return false
		}
		b.published++
		b.spread(now, message{boot: b.Boot, number: b.published, ups: q.ups, to: to, payload: q.Payload, stamp: b.stampOwn(q.answer.Stamp)}, patterns, nil)
	}
	b.questions[0], b.questions, b.asked = nil, b.questions[1:], max(0, b.asked-1)
	b.budget.left -= itemSteps
	q.Done(q.answer)
	return true
}

// passUp takes a question from a child, or with nil from this node. It reports false if its search must first go on.
func (b *Broker) passUp(now time.Duration, q question, s *search, from *peer) bool {
	marksPath := from != nil && q.verb == Publish
	if (marksPath || b.route.Parent == "") && !b.find(s, q.verb, q.topics) {
		return false
	}
	if b.budget.left -= itemSteps + receiverSteps*len(q.topics); from != nil {
		q.path = append(q.path, from.id)
	}
	if marksPath && b.wantedBeside(from, q.topics[0], s.found) {
		q.ups = uint64(len(q.path))
	}
	switch {
	case len(q.path) > maxHops:
	case b.route.Parent != "":
		b.tellParent()
		b.Links.Send(b.route.Parent, link.Write, wire.AppendList(append(q.append(begin(sayQuestion)), byte(q.verb)), q.topics, Topic.append))
	case b.route.Open || q.verb == meet:
		b.passDown(now, q.trip, b.answer(q, s))
	}
	return true
}

// wantedBeside reports whether a message from a peer would go anywhere but back.
func (b *Broker) wantedBeside(p *peer, to Topic, patterns []string) bool {
	return b.receivers(&b.all, to, patterns) > b.receivers(&p.below, to, patterns) ||
		b.receivers(&b.fading, to, patterns) > b.receivers(&p.fading, to, patterns)
}

func (b *Broker) passDown(now time.Duration, t trip, a *Answer) {
	if last := len(t.path) - 1; last >= 0 {
		next := t.path[last]
		t.path = t.path[:last]
		msg := wire.AppendList(t.append(begin(sayAnswer)), a.Counts, func(n uint64, b []byte) []byte { return wire.AppendUint(b, n) })
		b.Links.Send(next, link.Write, wire.AppendUint(a.Stamp.append(wire.AppendList(msg, a.Names, appendText)), a.firstShared))
		return
	}
	if t.boot != b.Boot {
		return
	}
	b.noteAnswer(now, a)
	i, _ := slices.BinarySearchFunc(b.questions, t.first, func(q *Question, number uint64) int { return int(q.number - number) })
	for ; i < len(b.questions) && b.questions[i].number <= t.last; i++ {
		b.questions[i].answer, b.questions[i].ups, b.heardAt = a, t.ups, now
	}
}

func (b *Broker) answer(q question, s *search) *Answer {
	a := &Answer{firstShared: b.firstSharedWith(q.boot)}
	b.answered++
	a.Stamp = Stamp{b.route.Epoch, b.Boot, b.answered}
	switch q.verb {
	case Publish:
		a.Counts = []uint64{uint64(b.receivers(&b.all, q.topics[0], s.found))}
	case Count:
		for _, t := range q.topics {
			a.Counts = append(a.Counts, uint64(b.all.count(t)))
		}
	case List:
		if s.size > MaxListBytes {
			return &Answer{Counts: []uint64{1}}
		}
		slices.Sort(s.found)
		a.Names = s.found
		b.budget.left -= itemSteps * len(s.found)
	case Totals:
		a.Counts = []uint64{uint64(len(b.all.counts[Pattern])), uint64(b.all.weight)}
	}
	return a
}
