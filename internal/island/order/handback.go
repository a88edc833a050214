package order

import "slices"

// These are for a node whose writes turn to another keeper.

// RefuseUnsent refuses the requests that have yet to leave this node.
func (q *Requester) RefuseUnsent(reason string) {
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
