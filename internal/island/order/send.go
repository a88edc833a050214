package order

import (
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/wire"
)

const (
	bundleBytes = 16 << 10
	// headBytes is enough for the usual start of a bundle, or a request's name and turn.
	headBytes = 32
	// After a route has changed, so much is sent again without asking. More might wait behind its own copies.
	blindResendBytes = 64 << 10
	// leastPatience allows for a lost packet or a slow sync.
	leastPatience = 50 * time.Millisecond
	// drainTime is how long answers may take when all nodes begin to send their backlogs. So few writes as fewWrites are no backlog.
	drainTime, fewWrites = 300 * time.Millisecond, 32
	// A backlog has as many writes on their way as came in flightSpan, and enough more to cross its path at drainSpeed times their rate.
	flightSpan, drainSpeed = 400 * time.Millisecond, 4
	// After a split it keeps splitSpeed however slow its answers, with up to longestFlight on its way.
	splitSpeed, longestFlight = 3, 1300 * time.Millisecond
	// On a longer path credit comes too late to hold both ways of a link nearly full, so requests keep the slack of their headers.
	longestGathering = 300 * time.Millisecond
	// These bound what is on its way, whatever the credit.
	maxSentRequests, maxSentBytes = epoch.MaxGaps, 512 << 10
)

// Links are reliable, so a request is lost only when a route changes, and a late
// answer mostly means a queue, which sending again would lengthen. A requester
// therefore asks: it sends an empty bundle behind the rest. The host gives a
// receipt for that, and for a bundle that has overtaken a lost one.
type sender struct {
	roundTrip  time.Duration
	answerTime smoothed
	hasHost    bool // as the Route has confirmed
	pulse      pulse
	round      uint64 // rises with each question and receipt; only this one's receipt counts
	unsent     uint64 // the number of the next request to send
	askAt      time.Duration
	asks       int               // since the last answer
	coming     *Coming           // the Route's, or nil if that has no records
	unmerged   frontier.Frontier // the Route's

	ordinaryBytes int // sent so far, by Cost
	window        sendWindow
	// In an overload, credit that has run out gathers for a moment. Or each write would leave alone, and its headers would take a tenth of a full link.
	gatherUntil time.Duration
}

func (q *Requester) postponeAsking(now time.Duration) {
	q.askAt = now + (100*time.Millisecond+2*q.roundTrip)<<min(q.asks, 2)
}

// OnReceipt handles a host's receipt, which may be for another node.
func (q *Requester) OnReceipt(r *wire.Reader) error {
	p := readReceipt(r)
	if r.Done() != nil || p.ticket != q.current.ticket {
		return r.Err()
	}
	if p.round == q.round {
		q.round++
		if p.lacks > 0 {
			q.unsent = min(q.unsent, p.lacks)
		}
	}
	return nil
}

func (q *Requester) send(now time.Duration, route Route) (next time.Duration) {
	s := q.current
	// Or on a route that has become longer, every answer would seem overdue.
	q.roundTrip, q.answerTime = route.RoundTrip, max(q.answerTime, smoothed(route.RoundTrip))
	switch {
	case len(s.calls) == 0:
		q.postponeAsking(now)
	case route.Moved && s.bytes <= blindResendBytes:
		q.round++
		q.unsent = s.first
		q.postponeAsking(now)
	case route.Moved || now >= q.askAt:
		q.round++
		q.asks++
		q.postponeAsking(now)
		q.SendUp(now, q.appendHeader(nil, nil))
	}
	if next = q.sweepAt; !q.unheard(now) {
		next = min(next, q.admit(now, route))
	}
	if q.waiting.oldest() != nil {
		q.waiting.rank(q.demand.overloaded)
	}
	for q.unsent = max(q.unsent, s.first, s.taken+1); q.unsent < s.first+uint64(len(s.calls)); {
		calls := s.calls[q.unsent-s.first:]
		count, size := 0, 0
		for ; count < len(calls) && size < bundleBytes && calls[count].coming == calls[0].coming; count++ {
			size += len(calls[count].encoded)
		}
		msg := q.appendHeader(make([]byte, 0, headBytes+size), calls[:count])
		for _, c := range calls[:count] {
			msg = append(msg, c.encoded...)
		}
		q.unsent += uint64(count)
		q.SendUp(now, msg)
	}
	return next
}

// patience is how long an answer may take before it is overdue.
func (q *Requester) patience() time.Duration { return 2*time.Duration(q.answerTime) + leastPatience }

// onTheirWay is the calls that no answer has passed. Earlier ones that are still open wait at the host for a key's state.
func (s *series) onTheirWay() []*call { return s.calls[max(s.taken+1, s.first)-s.first:] }

// unheard reports that the feed has stopped or answers are overdue, so the host may be out of reach.
// A request held back then can go to the next host, while one that was sent may end uncertain.
func (q *Requester) unheard(now time.Duration) bool {
	calls := q.current.onTheirWay()
	if len(calls) == 0 {
		return false
	}
	// While proofs come, it may only be waiting for a key's state, or behind other nodes' backlogs.
	first, since := calls[0], calls[0].sentAt
	if first.coming != nil || first.sentAt-first.cameAt > leastPatience {
		since = max(since, min(q.provedAt+2*confirmEvery, since+stateWait))
	} else if q.pulse.stopped(now) && now-q.provedAt > leastSilence {
		return true
	}
	return now-since >= q.patience()
}

// answerBound is how long the next answer may take. The oldest request's wait counts too, since no answer may have shown it yet.
func (q *Requester) answerBound(now time.Duration) time.Duration {
	took := time.Duration(q.answerTime)
	if calls := q.current.onTheirWay(); len(calls) > 0 {
		took = max(took, now-calls[0].sentAt)
	}
	return took * 5 / 4
}

// backlogMargin is how long before its deadline a held write must leave.
func (q *Requester) backlogMargin() time.Duration {
	if q.open-q.current.open > fewWrites {
		return drainTime
	}
	return 0
}

// tooLate reports whether a call has waited so long that its answer may miss its deadline.
// The first quarter of its time is always early enough, or none would be sent.
func (q *Requester) tooLate(now time.Duration, c *call) bool {
	needs := max(q.answerBound(now), time.Duration(q.window.took)*5/4)
	needs += max(q.backlogMargin(), (needs-2*q.roundTrip)/2) // queues may grow, but not the path
	return c.Deadline-now < min(needs, (c.Deadline-c.cameAt)*3/4)
}

func (q *Requester) appendHeader(b []byte, calls []*call) []byte {
	s := q.current
	u := bundle{epoch: s.epoch.Tag(), ticket: s.ticket, round: q.round, nodes: q.Credit.Nodes(), floor: s.first, first: max(q.unsent, s.first)}
	for _, c := range calls {
		if u.coming = c.coming; c.bulk {
			u.bulk += len(c.encoded)
		}
		if c.large() {
			u.large += len(c.encoded)
		}
	}
	return u.appendHeader(b)
}

// admit moves waiting calls into the current series, as far as there is credit, and returns when there will be more.
// The rest wait where they can still be refused.
func (q *Requester) admit(now time.Duration, route Route) (next time.Duration) {
	s := q.current
	if q.waiting.oldest() == nil {
		return q.sweepAt
	}
	if len(route.Coming.All) == 0 {
		q.coming = nil
	} else if q.coming == nil || !q.coming.equal(route.Coming) {
		q.coming = new(route.Coming)
	}
	q.unmerged = route.Unmerged
	hostHolds := route.HostHolds.Union(s.own)
	merging := !hostHolds.Covers(q.Replica.Seen())
	for s.open < maxSentRequests && s.bytes < maxSentBytes {
		c := q.waiting.next(q.demand.overloaded)
		if c == nil || c.ordinary && q.flightIsFull(now) || q.windowIsFull(c) {
			break
		}
		if !c.ordinary && now < q.gatherUntil {
			return q.gatherUntil
		}
		if wait := q.Credit.Wait(c.size, c.ordinary, c.large() && !q.demand.overloaded && !c.pressed(now)); wait > 0 {
			if q.demand.overloaded && q.roundTrip < longestGathering {
				q.gatherUntil = now + mostBatchGap
			}
			return now + max(wait, mostBatchGap)
		}
		q.waiting.take(c)
		q.enter(now, c, merging, hostHolds)
	}
	return q.sweepAt
}

// flightIsFull keeps a stall's backlog here, where its oldest writes can go first. No gauge sees the queues in busy nodes, so they would take all of it.
// There is always room for the writes of more than one answer's time, so the backlog shrinks.
func (q *Requester) flightIsFull(now time.Duration) bool {
	if !q.waiting.oldest().pressed(now) {
		return false
	}
	calls, span := q.current.onTheirWay(), max(flightSpan+drainSpeed*q.roundTrip, q.answerBound(now)*5/4)
	if now < q.demand.drainedBy && q.coming == nil { // or the near sites would take the host, and far ones' retries run out of time too
		span = max(span, min(splitSpeed*time.Duration(q.answerTime), longestFlight))
	}
	return len(calls) > 0 && float64(q.ordinaryBytes-calls[0].behind) > q.Credit.Usual()*span.Seconds()
}

// enter puts c in the current series, unless it is refused.
func (q *Requester) enter(now time.Duration, c *call, merging bool, hostHolds frontier.Frontier) {
	if c.hurries() { // the refusal also makes a retry of the next write to its key
		q.refuse(c, refusal.NoHost)
		return
	}
	if q.tooLate(now, c) {
		q.refuse(c, refusal.TooFast)
		return
	}
	if !q.Floors.Lift(c.cameAt, c.session(), c.Ops) {
		q.refuse(c, refusal.AfterDoubt)
		return
	}
	if c.coming = q.coming; c.coming != nil && c.Brings.Covers(c.coming.All) {
		c.coming = nil
	}
	if c.encoded = q.encode(c, merging, hostHolds); len(c.encoded) > maxEncodedBytes {
		q.refuse(c, refusal.Merging)
		return
	}
	s := q.current
	c.bulk, q.enteredAt, q.demand.sent = q.Credit.Spend(c.size, len(c.encoded), c.ordinary, c.large()), now, q.demand.sent+c.size
	if c.behind = q.ordinaryBytes; c.ordinary {
		q.ordinaryBytes += c.size
	}
	q.window.send(c)
	c.sentAt, s.calls, s.open, s.bytes = now, append(s.calls, c), s.open+1, s.bytes+len(c.encoded)
}

func (q *Requester) encode(c *call, merging bool, hostHolds frontier.Frontier) []byte {
	b := wire.AppendUint(make([]byte, 0, c.size), uint64(len(c.Ops)))
	for i := range c.Ops {
		st := step{op: c.Ops[i], writer: c.Writer, holding: q.holdingFor(&c.Ops[i], c.Shown, merging)}
		if st.op.Pace = record.BySize; st.op.Kind == record.Guard {
			q.addNotes(&st.op, merging)
		}
		if c.Carried != nil {
			st.carried = c.Carried[i]
		}
		if i == 0 {
			if st.session = c.Session; c.coming != nil {
				st.follows = c.Follows.Intersect(c.coming.All)
			}
		}
		if merging {
			st.carried = record.Join(st.carried, q.Replica.Store().State(st.op.Key))
		}
		st.carries = !st.carried.Within(hostHolds) && (record.IsRow(st.op.Key) || !st.carried.LeftBy(q.current.own))
		b = st.append(b)
	}
	return b
}
