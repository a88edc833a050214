package server

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// What a blocked pop has taken goes back to its place, if its client cannot get it. A move needs none of this, since its item is in a list.

const takeBackFor = time.Minute

// putBackIfGone comes before a try is answered, and reports whether it may be. A client that has closed meanwhile gets nothing.
func (c *conn) putBackIfGone(k *call) (settled bool) {
	if !k.inLine {
		return true
	}
	key, members := c.blockedPop.takenBy(k)
	if len(members) == 0 || !c.mayHaveLeft(k.flight) {
		return true
	}
	stays, sure := c.stays(k.flight, false)
	if !sure && c.now < k.arrived+c.server.backstop {
		c.wakeBy(c.now + farewellPoll)
		return false
	}
	if !stays || !sure {
		c.sock.deaf.Store(true)
		c.server.putBack(c.blockedPop.query.Type, key, members)
	}
	return true
}

// takenBy is what a try has removed, if that has landed.
func (p *pop) takenBy(k *call) (key []byte, members []collection.Member) {
	f := k.flight
	if f == nil || !f.landed.Load() || f.outcome.Fate != order.Saved || p.form == movedItem || f.reordered {
		return nil, nil
	}
	at, members := p.taken(f.outcome.Results[k.first+bit(k.hasID()) : k.end])
	return p.keys[max(at, 0)], members
}

func (k *call) hasID() bool { return k.flight.request.Ops[k.first].Kind == record.Guard }

// isInDoubt reports whether a write may take effect, with no answer that its client could ask for again.
func (k *call) isInDoubt() bool {
	f := k.flight
	return f != nil && f.started && !k.hasID() && (f.givenUp || !f.landed.Load() || f.outcome.Fate == order.Uncertain)
}

func (s *Server) putBack(t record.Type, key []byte, members []collection.Member) {
	key = bytes.Clone(key)
	var ops []record.Op
	for _, m := range members {
		ops = append(ops, onRow(fillOp([]byte(m.Name), bytes.Clone(m.RowValue(t))), t, key))
	}
	for some := range record.InRequests(ops) {
		// Without an ID, a repeat would bring back an item that another client has popped since.
		id := fmt.Appendf(nil, "put-back-%x", rand.Uint64())
		s.adopt(record.Once(nil, id, slices.Insert(some, 0, record.OpenOp(t, key, len(some)))), s.cfg.Log.With("keys", []string{excerpt(key)}))
	}
}

// awaitsID reports whether ops are under an ID that has yet to run.
func awaitsID(ops []record.Op, results []record.Result) bool {
	return ops[0].Kind == record.Guard && !slices.Contains([]record.Verdict{record.Ran, record.Repeated, record.Unanswered}, results[0].Verdict())
}

// undoPop is for a try in doubt. Later ones have another ID, so that the host keeps what that one was given.
func (c *conn) undoPop() {
	b := c.blockedPop
	go c.server.takeBack(b.leaving(), b.query.Type, b.host)
	c.popID = rand.Uint64()
	b.waiter.ID = c.popID
}

// takeBack asks what a pop in doubt has taken, until that can no longer be on its way, and again under each new host.
// The one that knows may be in another island, so it goes on until the mesh has been whole for a while.
func (s *Server) takeBack(question record.Op, t record.Type, host string) {
	began, answeredIn := s.backend.Now(), ""
	for wholeSince := began; !s.poller.closed.Load(); time.Sleep(secondTry) {
		now, mesh := s.backend.Now(), s.backend.Status()
		if mesh.Absent > 0 {
			wholeSince = now
		}
		if now > wholeSince+takeBackFor || now > began+order.ServedKept*time.Millisecond {
			if host != "" {
				s.cfg.Log.Warn("a blocked pop may have taken an item that no client got, and its host is gone", "key", excerpt(question.Key), "host", host)
			}
			return
		} else if mesh.Epoch == answeredIn {
			continue
		}
		done := make(chan order.Outcome, 1)
		s.send(question, func(o order.Outcome) { done <- o })
		if o := <-done; o.Fate != order.Saved {
			continue
		} else if found := foundIn(o.Results[0]); len(found.Members) > 0 {
			s.putBack(t, found.Next, found.Members)
			return
		} else if now > began+s.backstop {
			if answeredIn = o.Epoch; o.Host == host {
				host = ""
			}
		}
	}
}

// abandonPop is for a connection that ends before its pop is answered.
func (c *conn) abandonPop() {
	b, k := c.blockedPop, &c.queue[slices.IndexFunc(c.queue, func(k call) bool { return k.inLine })]
	if k.flight != nil && !k.flight.landed.Load() {
		k.flight.givenUp = true // it may land at any moment, and must be put back only once
	} else if key, members := b.takenBy(k); len(members) > 0 {
		c.server.putBack(b.query.Type, key, members)
	}
	c.leaveLine(k)
}
