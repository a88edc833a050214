package order

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

const (
	bundleBytes = 16 << 10
	// After a route has changed, so much is sent again without asking. More might wait behind its own copies.
	blindResendBytes = 64 << 10
	// busyHostWait is bounded, since proofs also reach a node that the host cannot hear.
	busyHostWait = time.Second
)

// Links are reliable, so a request is lost only when a route changes, and a late
// answer mostly means a queue, which sending again would lengthen. A requester
// therefore asks: it sends an empty bundle behind the rest. The host gives a
// receipt for that, and for a bundle that has overtaken a lost one.
type sender struct {
	window
	answerTime  smoothed
	round       uint64 // rises with each question and receipt; only this one's receipt counts
	abandonedIn uint64 // the round in which a request was last given up
	unsent      uint64 // the number of the next request to send
	askAt       time.Duration
	asks        int     // since the last answer
	coming      *Coming // the Route's, or nil if that has no records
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
	// Under a long delay every receipt is of an earlier round, and must still free the window.
	if p.round > q.abandonedIn {
		q.drained()
	}
	if p.round == q.round {
		q.round++
		q.drained()
		if p.lacks > 0 {
			q.unsent = min(q.unsent, p.lacks)
		}
	}
	return nil
}

func (q *Requester) send(now time.Duration, route Route) (next time.Duration) {
	s, next := q.current, q.sweepAt
	// Or on a route that has become longer, every answer would seem overdue.
	q.roundTrip, q.answerTime = route.RoundTrip, max(q.answerTime, smoothed(route.RoundTrip))
	switch {
	case len(s.calls) == 0 && q.abandoned == 0:
		q.postponeAsking(now)
	case route.Moved && s.bytes <= blindResendBytes:
		q.round++
		q.unsent = s.first
		q.postponeAsking(now)
	case route.Moved || now >= q.askAt:
		q.round++
		q.asks++
		q.postponeAsking(now)
		q.SendUp(now, q.header(nil))
	}
	if !q.unheard(now) {
		next = q.admit(now, route)
	}
	for q.unsent = max(q.unsent, s.first, s.taken+1); q.unsent < s.first+uint64(len(s.calls)); {
		calls := s.calls[q.unsent-s.first:]
		count, size := 0, 0
		for ; count < len(calls) && size < bundleBytes && calls[count].coming == calls[0].coming; count++ {
			size += len(calls[count].encoded)
		}
		msg := slices.Grow(q.header(calls[0].coming), size)
		for _, c := range calls[:count] {
			msg = append(msg, c.encoded...)
		}
		q.unsent += uint64(count)
		q.SendUp(now, msg)
	}
	return next
}

// unheard reports that answers are overdue, so the host may be out of reach. A request held back then can go to the next host,
// while one that was sent may end uncertain. A host whose proofs still come is more likely busy, as in a merge, so it gets longer.
func (q *Requester) unheard(now time.Duration) bool {
	sentAt := now - q.unanswered(now)
	return now-max(sentAt, min(q.provedAt, sentAt+busyHostWait)) >= q.answerTime.overdue()
}

// unanswered is how long the oldest request has been on its way, of those that no answer has passed. Answers take at least so long, though none may have shown it yet.
func (q *Requester) unanswered(now time.Duration) time.Duration {
	s := q.current
	if i := max(s.taken+1, s.first) - s.first; i < uint64(len(s.calls)) {
		return now - s.calls[i].sentAt
	}
	return 0
}

func (q *Requester) header(coming *Coming) []byte {
	s := q.current
	return bundle{epoch: s.epoch.Tag(), ticket: s.ticket, round: q.round, floor: s.first, first: max(q.unsent, s.first), coming: coming}.header()
}

// admit moves waiting calls into the current series, as far as the window and the replay allow.
func (q *Requester) admit(now time.Duration, route Route) (next time.Duration) {
	if len(q.waiting) == 0 {
		return q.sweepAt
	}
	q.replay.resume()
	s := q.current
	if len(route.Coming.All) == 0 {
		q.coming = nil
	} else if q.coming == nil || !q.coming.equal(route.Coming) {
		q.coming = new(route.Coming)
	}
	hostHolds := route.HostHolds.Union(s.own)
	merging := !hostHolds.Covers(q.Replica.Seen())
	take := func(c *call) bool {
		if !q.fits(s.open, s.bytes) {
			return false
		}
		q.enter(now, c, merging, hostHolds)
		return true
	}
	for ; len(q.waiting) > 0; q.waiting[0], q.waiting = nil, q.waiting[1:] {
		if at := q.replay.due(now, q.waiting[0].cameAt); at > now && len(q.waiting) > fewWrites {
			q.waiting = q.replay.hurry(q.waiting, take)
			return min(at, q.sweepAt)
		}
		if !take(q.waiting[0]) {
			break
		}
	}
	return q.sweepAt
}

// enter puts c in the current series, unless it is refused.
func (q *Requester) enter(now time.Duration, c *call, merging bool, hostHolds frontier.Frontier) {
	if c.answered {
		return
	}
	if q.tooLate(now, c, max(q.answerTime, smoothed(q.unanswered(now)))) {
		q.refuse(c, "the island cannot save writes this fast")
		return
	}
	if !q.Floors.Lift(c.session(), c.Ops) {
		q.refuse(c, AfterDoubt)
		return
	}
	c.coming = q.coming
	if c.encoded = q.encode(c, merging, hostHolds); len(c.encoded) > maxEncodedBytes {
		q.refuse(c, TooLarge)
		return
	}
	s := q.current
	c.sentAt, s.calls, s.open, s.bytes = now, append(s.calls, c), s.open+1, s.bytes+len(c.encoded)
}

func (q *Requester) encode(c *call, merging bool, hostHolds frontier.Frontier) []byte {
	b := wire.AppendUint(make([]byte, 0, c.size+16*len(c.Ops)), uint64(len(c.Ops)))
	for i, op := range c.Ops {
		st := step{op: q.withNotes(op, merging), writer: c.Writer}
		if c.Carried != nil {
			st.carried = c.Carried[i]
		}
		if i == 0 {
			if st.session = c.Session; c.coming != nil {
				st.follows = c.Follows.Intersect(c.coming.All)
			}
		}
		if merging {
			st.carried = record.Join(st.carried, q.Replica.Store().State(op.Key))
		}
		st.carries = !st.carried.Within(hostHolds)
		b = st.append(b)
	}
	return b
}
