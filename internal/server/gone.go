package server

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"

	"atoll/internal/order"
	"atoll/internal/record"
)

// A client that has left may have sent its commands again, so those that have not
// started never do. But the end of its input can also mean that it is waiting
// for the replies. Only a reply tells which: it is taken, or it resets the connection.
type farewell struct {
	hungUp    bool  // the client will send no more
	exhausted bool  // and all that it sent has been read
	sentFirst int64 // reply bytes before it hung up
	stayed    bool  // it has taken a reply since

	// unheard says that it may have hung up during a stall, behind more input than the kernel takes.
	unheard bool
	askedAt time.Duration // when that was last set

	awaitedAt   time.Duration // see awaitClose
	mayBeHeldUp bool          // a write came with the close, after time enough for its client to give up
}

const (
	farewellPoll = 5 * time.Millisecond
	// longSilence is for how long a client that closed its side as it sent is taken to wait for a reply.
	longSilence = 250 * time.Millisecond
	// leastResend is about how soon TCP sends a lost packet again.
	leastResend = 190 * time.Millisecond
	// leastWindow is half of what Linux takes from a client that is not being read.
	leastWindow = 32 << 10
)

func (c *conn) hangUp() {
	if !c.hungUp {
		c.hungUp, c.sentFirst = true, c.sock.sent
	}
}

// justWoke reports whether the process has come out of a stall since then.
func (c *conn) justWoke(now, since time.Duration) bool {
	woke := c.server.pulse.woke(now)
	return woke > since && now-woke < longSilence
}

// doubtAfterStall treats a client with a long pipeline as one that has hung up, until it takes a reply.
func (c *conn) doubtAfterStall(now time.Duration) {
	if c.justWoke(now, c.askedAt+longSilence) && c.received+int64(c.sock.unreadInput()) >= leastWindow {
		c.unheard, c.askedAt, c.stayed, c.sentFirst = true, now, false, c.sock.sent
	}
}

// look checks on the client without reading, and reports whether it has input waiting.
func (c *conn) look() bool {
	events := c.sock.poll()
	if events&(unix.POLLERR|unix.POLLHUP) != 0 {
		c.sock.abort()
		return false
	}
	if events&unix.POLLRDHUP != 0 {
		c.hangUp()
	}
	return events&unix.POLLIN != 0 && !c.exhausted
}

// mayHaveLeft reports whether k, a write, must wait to learn if its client is still there.
func (c *conn) mayHaveLeft(k *call) bool {
	if c.sock.broken.Load() {
		return true
	}
	if c.doubtAfterStall(c.now); !c.hungUp && !c.unheard || c.stayed || c.now >= k.arrived+c.server.hold {
		return false
	}
	if c.sock.delivered() > c.sentFirst {
		c.stayed, c.unheard = c.hungUp, false
		return false
	}
	// With no reply to find out by, the first write's must serve.
	if k == &c.queue[0] && c.sock.sent == c.sentFirst && len(c.out.Buf) == 0 {
		return false
	}
	c.wakeBy(c.now + farewellPoll)
	return true
}

// handOver starts a request that arrived at the given time, unless its client has given up on it.
// The look and the start are one step for all connections. So, wherever this process stalls,
// a write starts before any that its client sent after it closed the connection, or never.
func (c *conn) handOver(r *order.Request, arrived time.Duration) {
	s := c.server
	c.awaitClose(arrived)
	s.starting.Lock()
	defer s.starting.Unlock()
	gone, unsure := c.judgeLeaving(arrived)
	machine, quietSince := c.app()
	heldUp := unsure && arrived-quietSince > s.leastTimeout()
	if gone || unsure && s.rivals.overtook(machine, r.Ops, c.id, quietSince, heldUp) {
		r.Done(order.Outcome{Fate: order.Refused, Reason: "the client may have given up before the write could start"})
		return
	}
	s.rivals.note(machine, r.Ops, rival{c.id, r.Deadline})
	c.mayBeHeldUp = c.mayBeHeldUp || heldUp
	s.backend.Write(r)
}

// noteAnswered ends the time in which a request counts as under way.
func (c *conn) noteAnswered(ops []record.Op) {
	machine, _ := c.app()
	c.server.rivals.note(machine, ops, rival{c.id, c.now})
}

// caller is nil unless the connection stands in for one.
func (c *conn) caller() *caller {
	end, _ := c.sock.tcp.(pairEnd)
	return end.caller
}

// app gives the app's machine, and the time of its last reply, or of its coming.
func (c *conn) app() (machine uint64, quietSince time.Duration) {
	if caller := c.caller(); caller != nil {
		silence := caller.silence()
		return caller.machine, c.server.backend.Now() - silence
	}
	return c.machine, cmp.Or(c.repliedAt, c.opened-c.sock.handshake)
}

// awaitClose is for a write after a silence, which the network may have held up until its client left.
// A client that has itself asked for a ceiling needs no such care.
func (c *conn) awaitClose(arrived time.Duration) {
	if _, quietSince := c.app(); arrived-max(quietSince, c.awaitedAt) < leastResend {
		return
	}
	if caller := c.caller(); caller != nil {
		caller.sock.awaitClose(c.server.leastTimeout())
	} else if c.ceiling == 0 {
		c.sock.awaitClose(c.server.leastTimeout())
	}
	c.awaitedAt = c.server.backend.Now()
}

// gaveUp reports whether the client has surely left.
func (c *conn) gaveUp(arrived time.Duration) bool {
	gone, _ := c.judgeLeaving(arrived)
	return gone
}

// judgeLeaving knows a client that waited for a reply, and then left. Of one that closed as it sent it is
// unsure: that may have closed only its side, or have cancelled, or the network may have held both up.
func (c *conn) judgeLeaving(arrived time.Duration) (gone, unsure bool) {
	if c.look(); c.sock.broken.Load() {
		return true, false
	}
	if caller := c.caller(); caller != nil && caller.hungUp() {
		return caller.gaveUp(), true
	}
	now := c.server.backend.Now()
	if c.doubtAfterStall(now); c.unheard || !c.hungUp || c.stayed {
		return c.unheard, false
	}
	age, waited := c.sock.lastInput()
	if c.sock.tunnel != nil { // its closing alert is input too, and hides when the commands came
		return abandoned(now-arrived, age) || c.justWoke(now, 0), true
	}
	return abandoned(max(age, now-arrived), waited), true
}

// abandoned judges a request by its age, and by how long its client waited before it closed its side.
func abandoned(age, waited time.Duration) bool { return waited > briefBurst || age > longSilence }
