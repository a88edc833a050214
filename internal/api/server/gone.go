package server

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"atoll/internal/api/guard"
	"atoll/internal/data/record"
)

// A write runs even if its client has gone. But that client may have cancelled it, or given up on it, and its next write of
// the key may have got ahead on another connection. The first is then put before that rival: it leaves the key as
// it is, or keeps the rival's increment or deadline.
//
// The end of the input can also mean that a script is waiting for its reply, and then its write must come last. Only
// a byte that is sent tells which: it is acked, or it resets the connection. So the reply's first byte goes ahead.
type farewell struct {
	hungUp    bool  // the client will send no more
	exhausted bool  // and all that it sent has been read
	sentFirst int64 // reply bytes before it hung up
	stayed    bool  // it has taken a byte since
	begun     byte  // the first byte of the next reply, if that has been sent

	// unheard says that it may have hung up during a stall, behind more input than the kernel takes.
	unheard bool
	askedAt time.Duration // the end of the last stall that was asked about
	faulted bool          // it has hung up in a stall, or while packets were lost

	quietSince      time.Duration // the input in the parser was sent after this
	came, readFirst time.Duration // when the kernel had the first input, if it says, and when that was read
	awaitedAt       time.Duration // see awaitsClose
	askedUntil      time.Duration // see noteDelay
	parked          []*flight     // requests that wait for word of the client, in order
	leftOut         leftOut
}

const (
	farewellPoll = time.Millisecond
	// leastWindow is half of what Linux takes from a client that is not being read.
	leastWindow = 32 << 10
	errGaveUp   = "TRYAGAIN the client may have given up before the write could start"
)

func (c *conn) hangUp() {
	if !c.hungUp {
		c.hungUp, c.sentFirst, c.stayed = true, c.sock.sent, false
		if c.trail != nil {
			c.trail.HungUp(c.server.backend.Now())
		}
	}
}

// look checks on the client without reading, and reports whether it has input waiting.
func (c *conn) look() bool {
	events := c.sock.poll()
	if events&(unix.POLLERR|unix.POLLHUP) != 0 {
		c.sock.deaf.Store(true)
	}
	if events&(unix.POLLERR|unix.POLLHUP|unix.POLLRDHUP) != 0 {
		c.hangUp()
	}
	c.sock.more = events&unix.POLLIN != 0
	return c.sock.more && !c.exhausted
}

// caller is nil unless the connection stands in for one.
func (c *conn) caller() *caller { return c.sock.caller }

// appsMachine is that of the caller, if there is one.
func (c *conn) appsMachine() uint64 {
	if caller := c.caller(); caller != nil {
		return caller.machine
	}
	return c.machine
}

// A sending is who sent a request, and between what times.
type sending struct {
	guard.Writer
	sock           *endpoint // the app's own
	first          bool      // it came first in its input
	opening        bool      // it came before its connection had a reply
	quietSince, by time.Duration
	asked, lossy   bool // see lostPackets
}

func (c *conn) sendingOf(k *call) sending {
	s := sending{Writer: guard.Writer{Machine: c.appsMachine(), Conn: c.id}, sock: &c.sock.endpoint, first: k.replayable, by: k.arrived}
	fresh := c.quietSince == 0
	if caller := c.caller(); caller != nil {
		var silence time.Duration
		s.sock, s.first = &caller.sock, false
		now := c.server.backend.Now() // first, so that a pause between the two clocks hides no rival
		silence, fresh = caller.silence()
		s.quietSince = now - silence
	} else if s.quietSince = min(c.quietSince, k.arrived); fresh {
		s.quietSince = c.opened
		if c.came != 0 && k.arrived == c.readFirst {
			s.quietSince, s.by = min(c.opened, c.came), c.came
		}
	}
	if stopped, _ := c.server.pulse.LastStall(c.now); s.by != c.came && c.server.pulse.HeldUp(k.arrived, c.now) {
		s.quietSince = min(s.quietSince, stopped)
	}
	if s.opening = fresh; fresh {
		s.quietSince -= s.sock.handshake
	}
	return s
}

// silence is for how long the network may have held the request up.
func (s *sending) silence() time.Duration { return s.by - s.quietSince }

// after is the time before which another write may have been answered before the request was sent.
func (s *sending) after() time.Duration {
	if s.silence() >= briefBurst {
		return s.by
	}
	return s.quietSince
}

// lostPackets reports whether that silence had a loss in it. It is over, so the kernel is asked only once.
func (c *conn) lostPackets(s *sending, now time.Duration) bool {
	if !s.asked {
		s.asked, s.lossy = true, c.quietSince != 0 && s.silence() >= guard.LeastResend && c.sock.resentSince(now-s.quietSince)
	}
	return s.lossy
}

// startParked starts the connection's requests in order, as far as it can.
func (c *conn) startParked() {
	started := 0
	for started < len(c.parked) && c.handOver(c.parked[started]) {
		started++
	}
	if c.parked = slices.Delete(c.parked, 0, started); len(c.parked) > 0 {
		c.wakeBy(c.parked[0].wakeAt(c.now))
	}
}

// handOver starts a request, or reports false if it must wait. The look for rivals and the start are one step for
// all connections. So, wherever this process stalls, no write undoes one that its client sent after closing.
func (c *conn) handOver(f *flight) bool {
	s := c.server
	settled := f.increment <= c.logged || c.logIncrements(f)
	c.awaitTurn(&f.sent)
	s.starting.Lock()
	defer s.starting.Unlock()
	held := c.awaitsEarlier(f) || c.now < f.request.Deadline && s.rivals.Held(f.sent.Writer, f.request.Ops)
	if !settled || held || !c.notePops(f) || !c.settle(f) || c.awaitsProxy(f) || f.gone && !c.putInOrder(f) {
		c.takeTickets()
		return false
	}
	if s.letPass(f); len(f.request.Ops) > 0 {
		f.request.Ops[0].Spared, f.sent.Left = c.spared(f), c.sock.ended.Load()
		c.takeOff(f, s.rivals.Note(f.sent.Writer, f.request.Ops, f.sent.by))
	}
	return true
}

// overtaken reports whether another connection of the app's machine may have written op's key since op was sent.
// After a silence that is likely, if the client has hung up: the network may have held both the write and the close.
func (c *conn) overtaken(f *flight, op *record.Op) (may, likely bool) {
	may = c.server.rivals.Since(f.sent.Writer, op, max(0, f.sent.quietSince))
	return may || c.server.rivals.Undoes(f.sent.Writer, op, f.sent.by), may && f.sent.silence() >= guard.LeastResend
}

// settle takes from a request what its client's leaving has made wrong. It reports false while it cannot tell.
// With no rival, no fault and no silence, it asks the kernel nothing.
func (c *conn) settle(f *flight) bool {
	var contested, heldUp bool
	for i := range f.request.Ops {
		may, likely := c.overtaken(f, &f.request.Ops[i])
		contested, heldUp = contested || may, heldUp || likely
	}
	f.contested = contested
	now := c.server.backend.Now()
	stalled := c.server.pulse.HeldUp(f.request.Deadline-c.server.hold, now)
	lossy := f.increment != 0 && c.lostPackets(&f.sent, now)
	if !contested && !stalled && !lossy && !c.faulted {
		return c.noteDelay(f, now)
	}
	late := c.now >= f.request.Deadline
	if !contested && c.justSeenOpen(now) && c.readAll() || !c.mayHaveLeft(f) {
		return late || !c.awaitsClose(f)
	}
	if contested && !stalled && !lossy && !c.faulted && c.begun == 0 && (heldUp || c.cannotBegin(f)) {
		if pending, changed := c.awaitsRivals(f); pending || !changed {
			return !pending
		}
		c.server.rivals.Release(f.sent.Writer)
		if onlyScripts(f.request.Ops) && !heldUp && !c.overwrittenInSilence(f) { // they come last whether their client waits or not
			c.shieldRivals(f, f.request.Ops)
			return true
		}
	}
	// A client that gave up in a fault has had time to send its writes again, or its next ones to another node.
	c.faulted = c.faulted || !c.unheard && (stalled || lossy)
	// A proxy acks for a client that has gone. So where that is likely, one that seems to wait is refused.
	doubts := !c.stayed && (heldUp || stalled || lossy || c.unheard || c.overwrittenInSilence(f))
	stays, sure := c.stays(f, doubts)
	switch {
	case !sure && !late:
		return false
	case sure && !stays:
		f.gone = true
		c.refuseIf(f, func(*call) bool { return c.faulted || c.unheard })
	case doubts || !sure || c.begun == '-':
		isOvertaken := func(op *record.Op) bool {
			may, _ := c.overtaken(f, op)
			return may
		}
		if !c.unheard {
			f.shield(f.request.Ops, isOvertaken)
		}
		c.refuseIf(f, func(k *call) bool {
			overtaken := slices.ContainsFunc(f.request.Ops[k.first:k.end], func(op record.Op) bool { return isOvertaken(&op) })
			return k == &c.queue[0] && c.begun == '-' || !c.unheard && (overtaken || c.faulted)
		})
	}
	c.unheard = c.unheard && !(sure && stays)
	return true
}

func onlyScripts(ops []record.Op) bool {
	return !slices.ContainsFunc(ops, func(op record.Op) bool { return op.Kind.ChangesValue() && op.Kind != record.Declare })
}

// awaitsRivals reports whether to wait for a request's rivals to end, and else whether they may have changed its keys.
func (c *conn) awaitsRivals(f *flight) (pending, changed bool) {
	for i := range f.request.Ops {
		if may, _ := c.overtaken(f, &f.request.Ops[i]); may {
			ahead, certainty := c.server.rivals.Recount(f.sent.Writer, &f.request.Ops[i], f.sent.quietSince)
			pending, changed = pending || certainty == guard.Pending, changed || certainty != guard.Sure || ahead != guard.Ahead{}
		}
	}
	return pending && c.now < f.request.Deadline-c.server.hold/2, changed
}

func (c *conn) refuseIf(f *flight, refuses func(*call) bool) {
	c.sift(f, func(k *call, ops []record.Op) []record.Op {
		if refuses(k) {
			c.noteRefused(f, ops)
			return nil
		}
		return ops
	})
}

// sift replaces each command's ops in a request, and refuses those that have none left.
func (c *conn) sift(f *flight, keep func(*call, []record.Op) []record.Op) {
	var kept []record.Op
	f.increment = 0
	for i := range c.queue {
		k := &c.queue[i]
		if k.flight != f {
			continue
		}
		ops := keep(k, f.request.Ops[k.first:k.end])
		k.first, k.end, kept = len(kept), len(kept)+len(ops), append(kept, ops...)
		if len(ops) == 0 {
			k.flight, k.refusal = nil, errGaveUp
		} else {
			f.increment = max(f.increment, k.increment)
		}
	}
	f.request.Ops = kept
}

// mayHaveLeft reports whether the app has closed its side, or may have done so unseen.
func (c *conn) mayHaveLeft(f *flight) bool {
	if c.look(); c.hungUp || c.caller() != nil {
		return c.hungUp || c.caller().hungUp()
	}
	now := c.server.backend.Now()
	_, woke := c.server.pulse.LastStall(now)
	if woke > c.askedAt+guard.Stall && c.server.pulse.HeldUp(now, now) && c.received+int64(c.sock.unreadInput()) >= leastWindow {
		c.unheard, c.askedAt, c.stayed, c.sentFirst = true, woke, false, c.sock.sent
	}
	return c.unheard
}

// awaitsClose gives a client that was silent a round trip in which to hang up. After a loss, its kernel sends one packet again,
// and a close that waits behind it only once that is acked. A client that has asked for a ceiling needs no such care.
func (c *conn) awaitsClose(f *flight) bool {
	now := c.server.backend.Now()
	if f.sent.by-max(f.sent.quietSince, c.awaitedAt) >= guard.LeastResend && (c.ceiling == 0 || c.caller() != nil) {
		c.awaitedAt = now + f.sent.sock.ackNow()
	}
	return now < c.awaitedAt
}

// stays reports whether an app that may have left is still reading. If no earlier reply will show that, it begins the next.
func (c *conn) stays(f *flight, toRefuse bool) (stays, sure bool) {
	switch caller := c.caller(); {
	case c.sock.deaf.Load():
		return false, true
	case caller != nil && !c.hungUp:
		return caller.stays()
	case c.stayed || c.sock.sent > c.sentFirst:
		c.stayed = c.stayed || c.sock.delivered() > c.sentFirst
		return true, c.stayed
	case c.beginsReply(f):
		first := byte('-')
		if !toRefuse {
			first = c.queue[0].firstByte()
		}
		if first == '-' && c.hungUp && c.sock.heldByPeer() { // so it need not be asked, at the price of its write
			c.stayed = true
			return true, true
		}
		c.begun = first
		c.sock.send([]byte{c.begun})
	}
	return false, false
}

// beginsReply reports whether stays would have to send the first byte of the request's own reply.
// There is only one, so a client that is doubted again before that reply cannot be asked.
func (c *conn) beginsReply(f *flight) bool {
	return c.begun == 0 && (c.hungUp || c.caller() == nil) && !c.sock.deaf.Load() && !c.stayed && c.sock.sent == c.sentFirst && c.queue[0].flight == f && c.unread() == 0
}

// cannotBegin reports whether asking a client that waits would cost it its write.
func (c *conn) cannotBegin(f *flight) bool {
	return c.beginsReply(f) && c.queue[0].firstByte() == '-'
}

// firstByte is how a write's reply starts unless it fails. If that depends on the key, it is a refusal's.
func (k *call) firstByte() byte {
	if w := k.wording(); w != nil {
		return w.first
	}
	ops := k.flight.request.Ops[k.first:]
	op := &ops[0]
	if op.Kind == record.Guard {
		op = &ops[1]
	}
	switch {
	case op.Kind == record.Set && op.Cond == record.Always && !op.WantOld:
		return '+'
	case op.Kind == record.Incr || op.Kind == record.Expire && !op.WantOld || op.Kind == record.Del && op.Cond != record.IfVersion:
		return ':'
	}
	return '-'
}

// finishBegun leaves out the byte that has been sent. If the reply starts otherwise, its client gets no more, as if the connection had broken.
func (c *conn) finishBegun() {
	if c.begun == 0 || len(c.out.Buf) == 0 {
		return
	}
	if c.out.Buf[0] != c.begun {
		c.sock.deaf.Store(true)
	}
	c.out.Buf, c.begun = c.out.Buf[1:], 0
}
