package order

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/credit"
	"atoll/internal/storage/replica"
)

const (
	// A node refuses writes at once while it has this many unanswered.
	maxOpenRequests = 1 << 16
	maxOpenBytes    = 32 << 20

	sweepEvery = 20 * time.Millisecond
)

// RequesterConfig is fixed for the life of a Requester.
type RequesterConfig struct {
	Replica *replica.Replica
	Rand    *rand.Rand
	Doubts  Doubts
	// SendUp sends msg towards the elected node.
	SendUp func(now time.Duration, msg []byte)
	// Lacks is as a host's, for this node's copy.
	Lacks func(key []byte, records frontier.Frontier) (coming, away frontier.Frontier)
}

// A Requester takes this node's writes to the host and answers them from the
// feed. It sends a write to a second epoch only when the first one's marks prove
// that it never ordered it.
type Requester struct {
	RequesterConfig

	waiting backlog
	current *series // sent in the epoch that the node follows
	// earlier series may have been ordered by earlier epochs. Nothing newer is
	// sent until they are settled, so pipelined writes keep their order.
	earlier []*series
	begun   bool // the followed epoch has; see answers.go

	open, openBytes int // unanswered requests
	Floors          Floors
	offsite         offsite

	sender
	now     time.Duration // of the last Step
	sweepAt time.Duration
	dueAt   time.Duration // no deadline is earlier

	Credit     credit.Account
	demand     demand
	allowances allowances
	enteredAt  time.Duration // when a call last left the backlog for a series

	proof    uint64 // the last Route's
	provedAt time.Duration
}

// A series is the requests sent in one epoch, numbered from 1 under one ticket.
type series struct {
	ticket      uint64
	epoch       epoch.Epoch
	own         frontier.Frontier // what that epoch writes
	named       frontier.Frontier // that, and what its opening names
	listings    map[string]listing
	saved       Outcome      // the answer, but for its results
	noResults   refusal.Code // what such an answer means
	first       uint64       // the number of calls[0]
	calls       []*call      // from the oldest unanswered one
	taken       uint64       // the last that has been answered, so the host has all up to there
	open, bytes int          // of the unanswered ones
	// builtOn is, for an earlier series, what no later host is known to have begun without.
	builtOn frontier.Frontier
	held    []heldAnswer
}

type call struct {
	*Request
	size           int
	encoded        []byte // while in a series
	cameAt, sentAt time.Duration
	answered       bool
	ordinary, bulk bool // as it came, and as it went
	behind         int  // so many ordinaryBytes
	place
	tally  tally   // the window's, as it left
	coming *Coming // when it was encoded
}

// life is how long it may wait in all.
func (c *call) life() time.Duration { return c.Deadline - c.cameAt }

// large reports whether it is paced as a large request. So is each piece of what an app has sent at once.
func (c *call) large() bool {
	pace := c.Ops[0].Pace
	return pace == record.Yielding || pace == record.BySize && c.size > BulkBytes
}

// wholeLife includes its time at its app's node.
func (c *call) wholeLife() time.Duration {
	return max(c.life(), time.Duration(c.Ops[0].Turn.Life)*time.Millisecond)
}

// pressed reports that a third of that has gone.
func (c *call) pressed(now time.Duration) bool { return c.Deadline-now < c.wholeLife()*2/3 }

func (c *call) retried() bool { return c.Ops[0].Waited > 0 }

// age is how long its app had probably waited when it came here, earlier tries included.
func (c *call) age() time.Duration {
	return c.wholeLife() - c.life() + time.Duration(c.Ops[0].Waited)*time.Millisecond
}

// A Route is what the node knows of its way to the host.
type Route struct {
	// Confirmed says that the view elects the followed epoch's host, and that a
	// proof of that epoch has come down the tree.
	Confirmed bool
	// Proof changes with each proof that comes.
	Proof uint64
	// Begun says that the followed epoch's host has begun to order writes, and Skipped what it began without.
	Begun   bool
	Skipped frontier.Frontier
	// CaughtUp says that the node holds all that earlier epochs left in its island.
	CaughtUp bool
	// Hopeless says that waiting for a host is no use.
	Hopeless bool
	// NotBefore is when the first request came that the followed epoch may run.
	NotBefore time.Duration
	// Moved says that the path to the host has changed, so requests may be lost.
	Moved     bool
	RoundTrip time.Duration
	// HostHolds is what the host has at the least.
	HostHolds frontier.Frontier
	Coming    Coming
	// Unmerged is the records of the island that a merge has yet to bring to this node.
	Unmerged frontier.Frontier
	// Offsite says that an OK must wait until another site has the write.
	Offsite bool
}

// NewRequester returns a Requester with no epoch to send to.
func NewRequester(cfg RequesterConfig) *Requester {
	return &Requester{RequesterConfig: cfg, current: &series{}}
}

// Submit queues a request behind its session's earlier ones.
func (q *Requester) Submit(now time.Duration, r *Request) {
	c := &call{Request: r, cameAt: now, size: Cost(r.Ops)}
	q.open++
	q.openBytes += c.size
	q.allowances.add(r.Writer, c.size)
	if q.open > maxOpenRequests || q.openBytes > maxOpenBytes {
		q.refuse(c, refusal.TooManyWrites)
		return
	}
	q.Floors.MarkRetry(now, c.session(), c.Ops)
	c.ordinary = !c.large() && c.Ops[0].Pace != record.Pressing && q.Credit.Came(now, r.Writer, c.size, c.retried())
	q.demand.came(c)
	q.waiting.add(c)
	q.dueAt = min(q.dueAt, r.Deadline)
}

func (q *Requester) answer(c *call, o Outcome) { q.answerFrom(q.now, c, o, frontier.Range{}) }

// answerFrom is answer for an outcome that a batch has saved.
func (q *Requester) answerFrom(now time.Duration, c *call, o Outcome, batch frontier.Range) {
	if !c.answered {
		c.answered = true
		q.waiting.remove(c)
		q.open--
		q.openBytes -= c.size
		if q.allowances.add(c.Writer, -c.size); o.Fate == Saved {
			q.allowances.saved += c.size
		} else {
			q.relist(c.Ops)
		}
		q.Floors.Note(c.cameAt, q.now, c.session(), c.Ops, o)
		if !q.offsite.hold(now, c.Request, o, batch) {
			c.Done(o)
		}
	}
}

func (q *Requester) refuse(c *call, reason refusal.Code) {
	q.answer(c, Outcome{Fate: Refused, Reason: refusal.Of(reason)})
}

// Follow moves to a new epoch, and takes back what the last one never ordered.
func (q *Requester) Follow(o *epoch.Opening) {
	s := q.current
	if marks, sealed := o.MarksOf(s.epoch); sealed {
		q.waiting.putFirst(s.takeBack(marks[s.ticket]))
	}
	if len(s.calls) > 0 {
		s.builtOn, q.earlier = o.Inherited(), append(q.earlier, s)
	}
	for _, s := range q.earlier {
		s.builtOn = s.builtOn.Intersect(o.TakenOver(s.epoch))
	}
	q.begun = false
	q.current = &series{ticket: q.Rand.Uint64() &^ record.LateTicket, epoch: o.Epoch, own: o.Own(), named: o.Own().Union(o.Inherited()), first: 1, noResults: refusal.Merging,
		saved: Outcome{Fate: Saved, Epoch: o.Epoch.String(), Host: o.Epoch.Host, Standby: o.Standby}}
	if o.Partial != nil {
		q.current.noResults = refusal.NoKeeper
	}
	// The path changes with the host, but busy nodes stay as slow. A backlog that was sent as if they were not would end uncertain.
	// One host now does the work of each of the parents' hosts.
	rate := q.window.rate / float64(max(len(o.Parents), 1))
	queues := func(took smoothed) smoothed { return max(took-smoothed(q.roundTrip), 0) }
	q.sender = sender{round: 1, answerTime: queues(q.answerTime), window: sendWindow{rate: rate, took: queues(q.window.took)}}
}

// takeBack removes the calls that the series' epoch never ordered.
func (s *series) takeBack(ordered epoch.Mark) (calls []*call) {
	for i, c := range s.calls {
		if !c.answered && !ordered.Has(s.first+uint64(i)) {
			s.release(c)
			calls, s.calls[i] = append(calls, c), takenBack
		}
	}
	s.trim()
	return calls
}

// takenBack keeps the place of a call in its series.
var takenBack = &call{answered: true}

// release comes before a call is answered.
func (s *series) release(c *call) { s.open, s.bytes = s.open-1, s.bytes-len(c.encoded) }

// trim drops the answered calls from the front.
func (s *series) trim() {
	for len(s.calls) > 0 && s.calls[0].answered {
		s.calls[0] = nil
		s.calls, s.first = s.calls[1:], s.first+1
	}
}

// Step sends what it can, and answers what has waited too long.
func (q *Requester) Step(now time.Duration, route Route) (next time.Duration) {
	q.now = now
	next = min(q.offsite.step(now, route), q.step(now, route))
	if q.offsite.changed {
		return now
	}
	return min(next, q.offsite.dueAt)
}

func (q *Requester) step(now time.Duration, route Route) (next time.Duration) {
	q.pulse.step(now)
	q.hasHost = route.Confirmed
	q.Credit.Fill(now)
	defer q.Credit.Save()
	defer q.allot(now, route.RoundTrip)
	if route.Proof != q.proof {
		q.proof, q.provedAt = route.Proof, now
	}
	if route.Begun && !q.begun {
		q.begin(now, route.Skipped)
	}
	if q.weighDemand(now, route.Confirmed); q.open == 0 && len(q.earlier) == 0 {
		return math.MaxInt64
	}
	if now >= q.sweepAt {
		q.sweepAt = now + sweepEvery
		if now >= q.dueAt-q.backlogMargin() || route.Hopeless {
			q.sweep(now, route.Hopeless)
		}
		if route.Confirmed {
			q.shed(now)
		}
	}
	q.earlier = slices.DeleteFunc(q.earlier, func(s *series) bool {
		if route.CaughtUp { // so an answer that has not come is not in this island
			q.giveUp(s, math.MaxInt64)
		}
		return len(s.calls) == 0
	})
	if route.Confirmed && len(q.earlier) == 0 {
		q.refuseBefore(route.NotBefore)
		return q.send(now, route)
	}
	q.waiting.rank(q.demand.overloaded)
	return q.sweepAt
}

func (q *Requester) refuseBefore(at time.Duration) {
	if at == 0 {
		return
	}
	for _, c := range q.waiting.calls {
		if c.held && c.cameAt < at {
			q.refuse(c, refusal.NoHost)
		}
	}
	q.waiting.oldest()
}

func (q *Requester) sweep(now time.Duration, hopeless bool) {
	q.dueAt = math.MaxInt64
	// Of a backlog, those that could no longer be sent are refused now. Their apps then hear of it in time, however busy the way back.
	margin := q.backlogMargin()
	for _, c := range q.waiting.calls {
		switch {
		case !c.held:
		case hopeless:
			q.refuse(c, refusal.Alone)
		case now >= c.Deadline-min(margin, (c.Deadline-c.cameAt)/4):
			q.refuse(c, refusal.NoHost)
		default:
			q.dueAt = min(q.dueAt, c.Deadline)
		}
	}
	q.waiting.oldest()
	q.giveUp(q.current, now)
	for _, s := range q.earlier {
		q.giveUp(s, now)
	}
}

// giveUp answers the sent calls whose deadline is at or before due.
func (q *Requester) giveUp(s *series, due time.Duration) {
	for _, c := range s.calls {
		switch {
		case c.answered:
		case c.Deadline <= due:
			if s == q.current {
				q.window.givenUp += c.size
			}
			s.release(c)
			q.answer(c, q.uncertain(c, s.epoch.Tag()))
		default:
			q.dueAt = min(q.dueAt, c.Deadline)
		}
	}
	s.trim()
}

// Idle reports whether every request has been answered.
func (q *Requester) Idle() bool { return q.open == 0 && len(q.offsite.held) == 0 }
