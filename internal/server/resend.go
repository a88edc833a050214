package server

import (
	"math"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zeebo/xxh3"
)

// A client that runs out of time closes its connection, and sends its pipeline again on another.
// No answer can stop that, since it is not reading. So the node remembers the increments of an abandoned
// pipeline; see attempts. When the same machine sends the same ones, they do not run.
//
// They get UNCERTAIN, which is true of a resend and also of a new pipeline that only looks like one.
//
// Two things must hold. An increment that may have run is remembered until its client has surely taken the
// reply, and has ended its pipeline; see attempts. And no connection is refused for longer than a pipeline lasts.
// A pipeline has ended at a small burst or a long pause, and once its client has rested for longestRests in all.

const (
	// resentID is never settled: the node cannot tell which attempt its app means.
	resentID  = "w:resent"
	errResent = "UNCERTAIN " + resentID + " it may be a resend"

	// longestRests is more than stock clients allow for sending a pipeline, and less than an election may take.
	longestRests = 4 * time.Second
)

// resends is a connection's part in that.
type resends struct {
	machine uint64 // a hash of the client's address; 0 inside the process, where nothing resends
	input   extent // all that has come
	trail   *trail // nil until the first increment
	lead    lead

	// A client rests between a whole command and its next input. One that counts steadily does little else.
	// A slow link seldom seems to, since it cuts a pipeline anywhere.
	rested    time.Duration // in all
	runFrom   time.Duration // that, when a pipeline last surely ended
	doubtFrom time.Duration // and when the resend began

	readWait time.Duration // how long the read of the last input took
	opening  outset        // the last burst; its key is 0 until it has an increment
	idle     bool          // the trail knows that no reply is owed
	counting bool          // an increment that may have taken effect is not yet in the trail

	first    outset // the first increment with no reply; its key is 0 if there is none
	overlaps bool   // it has sent a command while an earlier one had no reply
	answered bool   // an earlier first has a reply, of which the trail does not know

	// sums has the input's sum since the opening after each increment, while those wait to be judged.
	sums       []uint64
	judgeBy    time.Duration
	patientAt  time.Duration // a wait that found no resend is not repeated until then
	doubted    int64         // increments that are yet to get errResent
	owesResend bool          // the trail has an attempt that they belong to
	resentSum  uint64        // the input's sum after them, if they are that attempt's

	judgedBytes int64         // the input when they were last judged
	grewAt      time.Duration // when it last went on as a pipeline does, and not as a busy client's other calls
}

func machineOf(addr net.Addr) uint64 {
	if tcp, ok := addr.(*net.TCPAddr); ok {
		return xxh3.Hash(tcp.IP.To16()) | 1
	}
	return 0
}

// leastTimeout is how long a client must have waited for its leaving to be a timeout.
// A longer Timeout makes no client more patient.
func (s *Server) leastTimeout() time.Duration { return s.attempts.leastTimeout }

func (s *Server) longestJudgement() time.Duration { return s.leastTimeout() * 3 / 4 }

// noteBurst takes the first n bytes after the connection has answered all that came.
// A slow sender makes many such bursts in one pipeline, but no small one, and no long pause.
func (c *conn) noteBurst(n int) {
	before := c.input
	before.bytes -= int64(n)
	ended := before.bytes-c.opening.bytes < wholeBytes || c.now-c.heard > c.server.cfg.Timeout
	if c.opening = (outset{extent: before, at: c.now, rested: c.rested}); ended {
		c.runFrom = c.rested
		c.endDoubt()
	}
	if c.trail != nil {
		c.idle = false
		c.server.attempts.update(func() {
			c.tidyFirsts()
			if c.trail.owed, c.trail.endsBy = true, 0; ended {
				c.trail.starts = c.trail.starts[:0]
			} else if c.rested-c.runFrom > longestRests { // this client's rests are between its pipelines
				c.trail.starts = slices.DeleteFunc(c.trail.starts, func(s outset) bool { return c.rested-s.rested > c.server.leastTimeout() })
			}
		})
	}
}

// noteRest comes with all input that goes straight to the parser, which may have had no part of a command.
func (c *conn) noteRest(wasIdle bool) {
	if sending := c.sock.tunnel.gathered(); wasIdle && c.drained {
		c.rested += max(0, c.now-c.heard-sending)
		c.overlaps = c.overlaps || len(c.queue) > 0
	}
	if c.rested-c.doubtFrom > longestRests {
		c.endDoubt()
	}
}

// endDoubt is for a pipeline that has proved shorter than the attempt that it was taken for.
func (c *conn) endDoubt() {
	if c.doubted > 0 {
		c.doubted, c.patientAt = 0, c.now+resendWindow
	}
}

// repeats takes in an increment, and reports whether an earlier attempt may have had it.
func (c *conn) repeats(k *call) bool {
	if c.machine == 0 || !c.authed {
		return false
	}
	if c.sums != nil && c.late() {
		c.judgeResend(true) // it needs them all in the queue
	}
	digest := digestOf(k.args, c.machine)
	if began := &c.opening; began.key == 0 {
		began.key = digest | 1
		c.addStart(*began)
	}
	c.noteIncrement(k, digest|1)
	c.input.increments++
	c.input.sum += digest
	if c.sums != nil {
		c.sums, c.grewAt = append(c.sums, c.input.sum-c.opening.sum), c.now
	}
	if c.doubted == 0 {
		return false
	}
	if c.doubted, c.counting = c.doubted-1, true; c.doubted == 0 && c.input.sum == c.resentSum && !c.unheard {
		c.server.attempts.confirm(c.trail)
	} else if c.doubted == 0 {
		c.patientAt = c.now + resendWindow
	}
	return true
}

func (c *conn) addStart(s outset) {
	if c.trail == nil || c.readWait > longSilence { // it may have waited in the kernel for a stalled process
		age, _ := c.sock.lastInput()
		s.at = min(s.at, c.now-age)
		c.opening.at = s.at
	}
	all := &c.server.attempts
	if c.trail == nil {
		c.trail = all.follow(c.id, c.sock, &c.lead)
	}
	if all.addStart(c.trail, s) && c.doubted == 0 {
		c.sums, c.judgeBy, c.judgedBytes = []uint64{}, c.now+c.server.longestJudgement(), s.bytes
	}
}

// judgeResend decides whether the increments that wait are a resend. That takes a while if an attempt
// began as they do and was longer, but never so long that the client could time out again.
func (c *conn) judgeResend(final bool) {
	if c.sums == nil {
		return
	}
	began, limit := c.opening, c.server.longestJudgement()
	patient := c.now >= c.patientAt
	pause := min(nextPartWait, limit/2)
	unread := !c.in.Idle() || len(c.pieces) > 0 || c.sock.unreadInput() > 0
	sending := !c.exhausted && (unread || patient && c.now-c.heard < pause)
	final = final || !patient && !sending || c.exhausted || c.now >= c.judgeBy || c.paused && !c.hasRoom()
	if part := c.input.bytes - c.judgedBytes; part >= wholeBytes || part == 0 && !c.in.Idle() {
		c.grewAt = c.now
	}
	c.judgedBytes = c.input.bytes
	var unparsed int64
	if final && sending && c.now-c.grewAt < pause {
		unparsed = math.MaxInt64 // it is taken to have more
	} else if c.paused {
		unparsed = c.input.bytes - began.bytes
	}
	var longer bool
	if !c.gaveUp(began.at) || c.unheard && !c.hungUp { // one that has gone would use up the attempt for nothing
		var resent extent
		resent, longer = c.server.attempts.claim(c.trail, began, c.sums, unparsed, final || !sending, !c.unheard)
		c.doubted, c.resentSum, c.doubtFrom = resent.increments, began.sum+resent.sum, began.rested
	}
	if longer && !final && c.doubted == 0 {
		c.wakeBy(c.now + farewellPoll)
		return
	}
	if longer && patient && c.doubted == 0 {
		c.patientAt = c.now + resendWindow
	}
	c.sums, c.owesResend = nil, c.doubted > 0
	for i := c.passed; i < len(c.queue) && c.doubted > 0; i++ {
		if k := &c.queue[i]; k.is(write) && k.cmd.adds {
			k.refusal, c.doubted, c.counting = errResent, c.doubted-1, true
		}
	}
}

// awaitsJudgement reports whether k, a write, may be part of a resend.
func (c *conn) awaitsJudgement(k *call) bool { return c.sums != nil && k.cmd.adds }

// countIncrements comes before any of them can take effect.
func (c *conn) countIncrements() {
	if c.counting && c.trail != nil {
		c.server.attempts.record(c.id, func() { c.trail.counted = c.input })
	}
	c.counting = false
}

func (c *conn) answeredAll() bool {
	return len(c.queue) == 0 && !c.paused && len(c.pieces) == 0 && c.in.Idle()
}

// noteClosingBurst comes before the reply to a burst with no increment. The client may take that and leave before watchAttempt runs.
func (c *conn) noteClosingBurst() {
	if len(c.trail.starts) > 0 {
		c.server.attempts.update(func() { c.trail.endsBy = c.opening.at + c.server.leastTimeout() })
	}
}

// watchAttempt keeps the trail up to date, after the replies have been sent.
func (c *conn) watchAttempt() {
	if c.trail == nil {
		return
	}
	all := &c.server.attempts
	c.noteReplies()
	if c.countIncrements(); c.owesResend && c.doubted == 0 {
		c.owesResend = false
		all.update(func() { c.trail.claimed, c.trail.unconfirmed = nil, nil })
	}
	switch {
	case c.stayed && !c.sock.reset():
		all.withdraw(c.trail)
	case c.hungUp:
		all.end(c.id)
	case !c.idle && c.answeredAll() && c.unread() == 0:
		c.idle = true
		now := c.server.backend.Now() // the process may have stalled since it read the clock
		ended := (c.input.bytes-c.opening.bytes < wholeBytes || c.opening.key == 0) && now-c.opening.at <= c.server.leastTimeout()
		all.record(c.id, func() { c.trail.owed, c.trail.repliedAt, c.trail.ended = false, now, ended })
	}
}

// leaveHeldAttempt is for increments that came with their client's close. If their reply meets a
// reset, the client's wait was spent in the network, and it may send them again.
func (c *conn) leaveHeldAttempt() {
	if !c.mayBeHeldUp || c.opening.key == 0 || c.trail.left != nil && c.server.attempts.has(c.trail.left) {
		return
	}
	for end := c.server.backend.Now() + c.server.leastTimeout(); c.sock.queued(unix.SIOCOUTQ) > 0 && !c.sock.reset() && c.server.backend.Now() < end; {
		time.Sleep(time.Millisecond)
	}
	if all := &c.server.attempts; c.sock.reset() {
		all.update(func() {
			all.add(&attempt{starts: []outset{{extent: c.input.minus(c.opening.extent), key: c.opening.key}}})
		})
	}
}

// leaveCutAttempt is for a stop, after which a client sends what it has not finished to the next process.
func (c *conn) leaveCutAttempt() {
	if !c.stopping.Load() || c.trail == nil {
		return
	}
	all, tr, end := &c.server.attempts, c.trail, c.server.backend.Now()+closeWait
	if !tr.ended {
		end = max(end, tr.repliedAt+nextPartWait)
	}
	goesOn := func() bool { return !c.in.Idle() || c.look() && c.sock.unreadInput() > 0 }
	for !goesOn() && !c.hungUp && !c.sock.broken.Load() && c.server.backend.Now() < end {
		time.Sleep(farewellPoll)
	}
	cut := goesOn()
	if !cut && (c.hungUp || c.sock.broken.Load()) {
		all.end(c.id)
		return
	}
	all.update(func() {
		tr.owed = cut
		starts, _ := all.ifCut(nil, tr, maxStarts, 0)
		all.add(&attempt{starts: starts})
	})
}
