package server

import (
	"errors"
	"sync/atomic"
	"time"

	"atoll/internal/api/guard"
	"atoll/internal/api/meter"
	"atoll/internal/api/resp"
)

// A conn is one app connection, which is one session. Only its own task
// touches it, apart from its atomic fields and the socket's wake.
type conn struct {
	server   *Server
	sock     *socket
	id       int64
	opened   time.Duration
	stopping atomic.Bool
	expired  atomic.Bool // see expire
	awaited  atomic.Bool // another connection has waited for a write of its present pipeline; see ride

	in      resp.Parser
	out     resp.Writer
	tally   meter.Tally
	scratch []byte
	finder  finder
	source  source  // of the read being answered
	fetched fetched // one such

	now     time.Duration // read after every command that has been parsed arrived
	arrived time.Duration // when the input in the parser counts as having arrived
	timer   time.Duration // when the held command gives up; zero if none is held

	alarm   *time.Timer // see wakeBy
	alarmAt time.Duration

	drained   bool // the last read left no input waiting
	paused    bool // the parser holds commands for which the queue has no room
	ended     bool // no more commands will be parsed
	choked    bool // clogged has given up on the client
	parsed    int  // commands in the last parse
	accounted int

	machine    uint64       // a hash of the client's address; 0 inside the process, where nothing resends
	trail      *guard.Trail // nil until the first increment
	increments int64
	logged     int64 // so many of those

	portion  portion
	runner   runner
	card     card
	attempt  attempt
	blocking *blocking     // nil unless it has lately waited for a stream or a pop
	loggedAt time.Duration // its last slow command

	backlog
	burst
	sender
	farewell
	pipeline
	fetcher
	memory
	listener
	pops
}

func newConn(s *Server, sock *socket, id int64) *conn {
	c := &conn{server: s, sock: sock, id: id, opened: s.backend.Now(), drained: true}
	c.now, c.tally.Meter = c.opened, &s.meter
	c.machine = sock.machine
	sock.ending = c.endTrail
	c.logOut()
	c.activeAt = c.opened
	c.updateCard()
	return c
}

// stop makes the connection answer what it has read, and close.
func (c *conn) stop() {
	c.stopping.Store(true)
	c.sock.wake()
}

func (c *conn) serve() {
	defer c.sock.close()
	defer c.account(0)
	defer c.stopListening()
	defer c.endHandovers()
	defer c.stopBlocking()
	defer func() {
		c.giveUpPlaces()
		c.addBacklog(-c.waiting)
		c.portion.open, c.paused, c.pieces = 0, false, nil
		c.tellOpen()
		if c.alarm != nil {
			c.alarm.Stop()
		}
	}()
	for !c.sock.broken.Load() {
		c.noteExpiry()
		c.followRoster()
		c.advance()
		c.parse()
		c.advance()
		if c.keepPlace(); c.exhausted || c.ended || c.paused || len(c.pieces) > 0 {
			c.sock.leaveLine(c.sock.inputs.Load())
		} else if !c.sock.ended.Load() {
			c.sock.leaveLine(c.sock.taken)
		}
		if c.watcher != nil {
			c.stream()
		}
		if c.blocking != nil {
			c.noteChanges()
		}
		c.flush()
		if c.paused && !c.mustPause() {
			continue
		}
		parsedAll := !c.paused && len(c.pieces) == 0
		// A client inside the process leaves by itself, and may be about to send the write that it has greeted for.
		c.ended = c.ended || parsedAll && (c.exhausted || c.stopping.Load() && c.machine != 0) || !c.authed && c.now >= c.opened+c.server.cfg.AuthWait
		if c.ended && len(c.queue) == 0 && c.unread() == 0 {
			return
		}
		c.wait()
	}
}

// wait blocks until there may be something to do, and then reads the clock.
func (c *conn) wait() {
	var timeout time.Duration
	if c.timer > 0 {
		timeout = max(1, c.timer-c.server.backend.Now())
	} else if !c.authed {
		timeout = max(c.server.cfg.AuthWait/60, c.opened+c.server.cfg.AuthWait-c.now)
	}
	if c.paused {
		if cutoff := c.cutoff(); cutoff > c.now {
			c.wakeBy(cutoff)
		}
	}
	hungry := !c.paused && !c.ended
	if hungry && c.watcher != nil && c.look() { // a read gives way to a wake, and a busy listener always has one
		c.sock.forgetWake()
		timeout = time.Millisecond
	}
	switch {
	case hungry && len(c.pieces) > 0:
		c.now = c.server.backend.Now()
	case hungry:
		c.fill(timeout)
		hungry = false
	case c.hasRoom():
		c.stash(timeout)
	default:
		c.sock.sleep(timeout)
		c.now = c.server.backend.Now()
	}
	if c.behind() {
		c.readAhead()
	} else if c.ended || c.hungUp || len(c.pieces) > 0 {
		c.look()
	}
	if hungry {
		c.sock.moveApart()
		c.feed()
	}
}

// fill waits for input, and gives it to the parser.
func (c *conn) fill(timeout time.Duration) {
	before, wasIdle, space := c.now, c.in.Idle(), c.in.Space()
	n := c.read(space, timeout)
	if n == 0 {
		return
	}
	if wasIdle && len(c.queue) == 0 {
		c.wentOn()
	}
	if c.readFirst == 0 && !c.sock.came.IsZero() {
		c.readFirst, c.came = c.now, min(c.now, c.server.backend.Now()-time.Since(c.sock.came))
	}
	if c.drained && !c.hungUp {
		c.quietSince = c.repliedAt
	}
	c.in.Filled(n)
	c.hear(n, wasIdle && (c.drained || c.now-before > briefBurst))
	c.drained = n < len(space)
}

// read is socket.read. It then reads the clock, and deals with the end of the input.
func (c *conn) read(buf []byte, timeout time.Duration) int {
	n, err := c.sock.read(buf, timeout)
	c.now = c.server.backend.Now()
	if err != nil {
		c.exhausted = true
		c.hangUp()
	}
	return n
}

const alarmGrain = time.Second

// wakeBy has the connection woken at due or sooner, in case the backend never
// answers. An earlier alarm is left to ring, so a busy connection sets few.
func (c *conn) wakeBy(due time.Duration) {
	if c.now < c.alarmAt && c.alarmAt <= due {
		return
	}
	if due-c.now > alarmGrain { // all connections' far alarms then take one wake-up
		due -= due % alarmGrain
	}
	c.alarmAt = due
	if left := due - c.server.backend.Now(); c.alarm == nil {
		c.alarm = time.AfterFunc(left, c.sock.wake)
	} else {
		c.alarm.Reset(left)
	}
}

// parse takes in commands while the queue has room. It answers at once those
// that wait for nothing, which needs no copy and no allocation.
func (c *conn) parse() {
	c.findShare()
	for c.paused, c.parsed = false, 0; !c.ended; c.parsed++ {
		if c.paused = c.mustPause(); c.paused {
			return
		}
		args, err := c.in.Next()
		if args == nil && err == nil {
			return
		}
		next := call{args: args}
		if err == nil {
			next.cmd, next.refusal = resolve(c.finder.find(args[0]), args)
		} else {
			next.refusal = c.parseError(err)
		}
		c.lastCommand, c.activeAt = next.cmd, c.now
		if c.tx != nil || next.cmd != nil && next.cmd.frames {
			c.frame(&next)
		}
		if next.cmd == quitCommand {
			c.ended = true
		} else if next.is(write) {
			c.noteWrite(&next)
			next.cost = c.cost(&next)
		}
		next.arrived = c.arrival()
		if next.is(write) && next.cmd.adds && c.repeats(&next) {
			c.countRefused(meter.Write, lateResent, &next)
			c.addToRun(&next, lateResent)
		} else if c.late() {
			c.shed(&next)
		} else if next.is(write) {
			c.takeWrite(&next)
		} else if len(c.queue) > 0 || !c.answer(&next) {
			c.enqueue(next)
		}
		if !c.authed {
			c.advance() // so that AUTH lifts the limits at once
		}
	}
}

// mustPause reports whether the queue has no room for the next command, or has a login that decides how to parse it.
func (c *conn) mustPause() bool {
	return !c.authed && len(c.queue) > 0 || c.full() && !(c.late() && c.lateBytes < c.share(maxQueuedBytes))
}

func (c *conn) parseError(err error) string {
	if _, fatal := errors.AsType[resp.ProtocolError](err); fatal {
		c.ended = true
		return "ERR " + err.Error()
	}
	if !c.authed {
		return errNoAuth
	}
	return limitError(err)
}

func (c *conn) flush() {
	if c.tally.Flush(); len(c.out.Buf) > 0 {
		c.repliedAt = c.now
		c.updateCard()
	}
	c.tellOpen()
	c.reportLeftOut()
	c.finishBegun()
	c.reviewHandovers()
	before := c.sock.sentInAll()
	if c.out.Buf = c.sock.send(c.out.Buf); c.trail != nil && len(c.out.Buf) == 0 && !c.sock.deaf.Load() {
		c.trail.Sent(c.sock.sentInAll(), len(c.queue) > 0, c.now)
	}
	c.noteSent(before)
	c.attempt.start = len(c.out.Buf) // no reply is sent in part
	c.account(c.unread() + c.queuedBytes + c.tx.weight())
}
