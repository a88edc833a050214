package server

import (
	"slices"
	"time"

	"atoll/internal/data/record"
)

// A write may have had its turn in the line and yet not start: it waits behind its pipeline, or for word of its client.
// It keeps its place in a waitlist, and its machine's later writes of its keys wait for it. So a node starts the writes
// of a key in the order in which it has parsed them. See journal/decisions/order-of-arrival.md.

// A waitlist has the tickets for each key of each machine, the oldest first. It is under Server.starting.
type waitlist struct {
	byKey  map[uint64][]*ticket
	rounds uint64
}

// A ticket is one write's place. Those that a connection takes together are of one round, and so are the writes of a request.
// A request waits only for earlier rounds, so no two wait for each other.
type ticket struct {
	owner     *conn // others use only its socket and its awaited
	round     uint64
	keys      []uint64
	followers []*socket // to wake when it is given back
}

// listKeys gives the keys under which an op is listed, and the one of increments, which need no order among themselves.
func listKeys(machine uint64, op *record.Op) (own, others, sums uint64) {
	others = hashKey(record.Owner(op.Key)) + machine
	if own, sums = others, others+1; op.Kind.Adds() {
		own = sums
	}
	return own, others, sums
}

func (w *waitlist) take(c *conn, ops []record.Op) *ticket {
	t, machine := &ticket{owner: c, round: w.rounds}, c.appsMachine()
	for i := range ops {
		key, _, _ := listKeys(machine, &ops[i])
		if list := w.byKey[key]; ops[i].Kind != record.Script && (len(list) == 0 || list[len(list)-1] != t) {
			w.byKey[key], t.keys = append(list, t), append(t.keys, key)
		}
	}
	return t
}

func (w *waitlist) giveBack(t *ticket) {
	for _, key := range t.keys {
		switch list := w.byKey[key]; {
		case len(list) == 1:
			delete(w.byKey, key)
		case list[0] == t:
			list[0], w.byKey[key] = nil, list[1:]
		default:
			i := slices.Index(list, t)
			w.byKey[key] = slices.Delete(list, i, i+1)
		}
	}
	for _, sock := range t.followers {
		sock.wake()
	}
	*t = ticket{}
}

// ahead gives a ticket that a request must wait for, or nil.
func (w *waitlist) ahead(f *flight) *ticket {
	for i := 0; i < len(f.request.Ops) && len(w.byKey) > 0; i++ {
		own, others, sums := listKeys(f.sent.Machine, &f.request.Ops[i])
		for _, key := range [...]uint64{others, sums} {
			if list := w.byKey[key]; len(list) > 0 && (f.round == 0 || list[0].round < f.round) && (key == others || own == others) {
				return list[0]
			}
		}
	}
	return nil
}

// awaitsEarlier reports whether a request waits for an earlier one. It does so for half of the time
// that it has left, or else a pipeline whose reads are stuck would keep other apps from writing.
func (c *conn) awaitsEarlier(f *flight) bool {
	ahead := c.server.waitlist.ahead(f)
	if ahead != nil && f.patience == 0 {
		f.patience = (c.now + f.request.Deadline) / 2
	}
	if ahead == nil || c.now >= f.patience {
		f.follows = nil
		return false
	}
	if f.follows != ahead {
		f.follows, ahead.followers = ahead, append(ahead.followers, c.sock)
		if !ahead.owner.awaited.Swap(true) {
			ahead.owner.sock.wake()
		}
	}
	return true
}

// wakeAt is when a parked request must be looked at again.
func (f *flight) wakeAt(now time.Duration) time.Duration {
	if f.follows != nil {
		return f.patience
	}
	return now + farewellPoll
}

// keepPlace comes before the connection leaves the line.
func (c *conn) keepPlace() {
	if k := c.nextUnlisted(); k != nil {
		c.awaitTurn(new(c.sendingOf(k)))
		c.server.starting.Lock()
		defer c.server.starting.Unlock()
		c.takeTickets()
	}
}

// leave comes before anything that takes long; see socket.leave.
func (c *conn) leave() {
	c.keepPlace()
	c.sock.leave()
}

// nextUnlisted gives the first write that is in no round yet. It stops at a command that blocks, since that may be waiting for the later write.
func (c *conn) nextUnlisted() *call {
	queue := c.queue[c.retired:]
	for c.listed = max(c.listed, c.passed); c.listed < len(queue) && !queue[c.listed].blocks(); c.listed++ {
		if k := &queue[c.listed]; k.is(write) && k.flight == nil && k.round == 0 {
			return k
		}
	}
	return nil
}

// takeTickets lists the connection's writes that have yet to start. One that it may not make holds nobody up.
func (c *conn) takeTickets() {
	w := &c.server.waitlist
	w.rounds++
	for _, f := range append(slices.Clip(c.parked), c.filling) {
		if f != nil && f.round == 0 {
			f.round, f.tickets = w.rounds, []*ticket{w.take(c, f.request.Ops)}
		}
	}
	for k := c.nextUnlisted(); k != nil; k = c.nextUnlisted() {
		if k.round = w.rounds; c.holdsToken() && c.refusalAsKnown(k) == "" {
			ops, _ := k.cmd.ops(nil, k.args)
			k.ticket = w.take(c, ops)
		}
	}
}

// giveUpPlace is for a write that has been refused.
func (c *conn) giveUpPlace(k *call) {
	if k.ticket != nil {
		c.server.starting.Lock()
		defer c.server.starting.Unlock()
		c.server.waitlist.giveBack(k.ticket)
		k.ticket = nil
	}
}

// giveUpPlaces is for a connection that ends while others may wait for it.
func (c *conn) giveUpPlaces() {
	for i := range c.queue {
		c.giveUpPlace(&c.queue[i])
	}
	for _, f := range c.parked {
		c.server.starting.Lock()
		c.server.letPass(f)
		c.server.starting.Unlock()
	}
}

// letPass ends every wait for a request. The caller holds starting.
func (s *Server) letPass(f *flight) {
	for _, t := range f.tickets {
		s.waitlist.giveBack(t)
	}
	f.tickets = nil
	s.rivals.Release(f.sent.Writer)
}
