package order

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
)

// These are for a node whose writes turn to another keeper.

// RefuseUnsent refuses the requests that have yet to leave this node.
func (q *Requester) RefuseUnsent(reason refusal.Code) {
	for q.waiting.oldest() != nil {
		q.refuse(q.waiting.oldest(), reason)
	}
}

// Watch calls begin for each unanswered request, and what that returns just before the request is answered.
func (q *Requester) Watch(begin func(*Request) (end func())) {
	open := slices.Concat(q.waiting.calls, q.current.calls)
	for _, s := range q.earlier {
		open = append(open, s.calls...)
	}
	watched := map[*call]bool{}
	for _, c := range open {
		if c.answered || watched[c] {
			continue
		}
		r, done, end := *c.Request, c.Done, begin(c.Request)
		r.Done = func(o Outcome) { end(); done(o) }
		c.Request, watched[c] = &r, true
	}
}

// A Claim names a request that has been sent. The zero Claim names none.
type Claim struct{ Ticket, Seq uint64 }

// Sent yields the requests that the followed epoch has yet to answer.
func (q *Requester) Sent(yield func(Claim, *Request) bool) {
	s := q.current
	for i, c := range s.calls {
		if !c.answered && !yield(Claim{s.ticket, s.first + uint64(i)}, c.Request) {
			return
		}
	}
}

// Claimed takes an answer from a batch that another keeper holds. It counts only while its epoch is the followed one.
func (q *Requester) Claimed(now time.Duration, c Claim, results []record.Result) {
	s := q.current
	if i := c.Seq - s.first; c.Ticket == s.ticket && i < uint64(len(s.calls)) && !s.calls[i].answered && len(results) <= len(s.calls[i].Ops) {
		q.take(now, s, record.Answer{Ticket: c.Ticket, Seq: c.Seq, Results: results}, frontier.Range{})
	}
}
