package server

import "time"

// A backlog is input that has been read and not yet parsed. A connection that
// falls behind goes on reading, to learn when each command came: a client's
// timeout runs while its commands wait, in the kernel or here.
type backlog struct {
	pieces  []piece
	waiting int           // bytes in pieces
	spare   []byte        // room for the next piece
	heard   time.Duration // when input last came
}

type piece struct {
	data    []byte
	arrived time.Duration
}

// A burst is the input since the connection last owed no reply. A client that
// sends one pipeline at a time starts each in a new burst.
type burst struct {
	began    time.Duration
	received int64
	sentThen int64 // reply bytes before it

	// blockedAt is when the client first had to wait to send more, or zero. What
	// it sends from then on may have been ready as early.
	blockedAt time.Duration
	blocked   bool  // it is waiting now
	endless   bool  // input has kept coming while the backlog grew
	readingAt int64 // the bytes it had offered when it was first seen to take replies, or zero
}

// hear notes n bytes of input that came straight to the parser. caughtUp says that all before them were parsed.
func (c *conn) hear(n int, caughtUp bool) {
	if caughtUp && len(c.queue) == 0 && c.unread() == 0 {
		c.burst, c.spare = burst{began: c.now, sentThen: c.sock.sent}, nil
	}
	c.received += int64(n)
	c.heard = c.now
	c.setArrived(c.now)
}

// setArrived dates the input in the parser.
func (c *conn) setArrived(at time.Duration) {
	// By now a client with a timeout has gone, and any other gets a new start.
	if c.blockedAt > 0 && c.now-c.began > 2*c.server.cfg.Timeout && !c.hungUp {
		c.began, c.blockedAt = c.now, 0
	}
	if c.arrived = at - c.sock.waited; c.blockedAt > 0 {
		c.arrived = min(c.arrived, c.blockedAt)
	}
}

// behind reports whether input may be waiting for earlier commands. It does
// not wait for a large one that is only being copied or skipped.
func (c *conn) behind() bool {
	return c.paused || c.parsed > 1 && (len(c.pieces) > 0 || !c.drained && c.now-c.began > briefBurst)
}

// hasRoom reports whether to read more into the backlog.
func (c *conn) hasRoom() bool {
	switch total := c.server.backlogged.Load(); {
	case c.ended || c.exhausted || c.streams || !c.authed || c.stopping.Load():
		return false
	case c.readingAt > 0: // it takes a little more to tell a stream
		return total < 2*maxBacklogsBytes
	default:
		return c.waiting < smallShareBytes || c.waiting < maxBacklogBytes && total < maxBacklogsBytes
	}
}

// readAhead moves the input that has come to the backlog, as far as there is room.
func (c *conn) readAhead() {
	c.blocked = false
	for tries := 0; c.look(); {
		if c.recogniseStream(); !c.hasRoom() {
			if c.blocked = !c.streams; c.blocked && c.blockedAt == 0 {
				c.began, c.blockedAt, c.endless = max(c.began, c.now-c.server.hold/8), c.now, true
			}
			return
		}
		// A read that brings nothing met a wake, or part of a TLS record.
		if !c.stash(time.Millisecond) {
			if tries++; tries == 2 {
				return
			}
		}
	}
	c.drained = true
	c.recogniseStream()
}

// stash waits for input as socket.read does, and reports whether it added any to the backlog.
func (c *conn) stash(timeout time.Duration) bool {
	if len(c.spare) < smallShareBytes/16 {
		c.spare = make([]byte, smallShareBytes)
	}
	n := c.read(c.spare, timeout)
	if n == 0 {
		return false
	}
	data := c.spare[:n]
	c.drained, c.spare, c.heard = n < len(c.spare), c.spare[n:], c.now
	c.received += int64(n)
	c.addBacklog(n)
	c.noteEnd(data)
	// Input that trickles in shares a piece, so that the list stays small beside its bytes.
	if last := len(c.pieces) - 1; last >= 0 && c.now-c.pieces[last].arrived < briefBurst && c.pieces[last].adjoins(data) {
		c.pieces[last].data = c.pieces[last].data[:len(c.pieces[last].data)+n]
	} else {
		c.pieces = append(c.pieces, piece{data, c.now})
	}
	c.endless = c.endless || c.now-c.pieces[0].arrived > c.server.hold/4
	return true
}

func (p *piece) adjoins(next []byte) bool {
	n := len(p.data)
	return cap(p.data) > n && &p.data[:n+1][n] == &next[0]
}

// feed gives the parser the oldest of the backlog.
func (c *conn) feed() {
	first := &c.pieces[0]
	n := copy(c.in.Space(), first.data)
	c.in.Filled(n)
	c.addBacklog(-n)
	c.setArrived(first.arrived)
	if first.data = first.data[n:]; len(first.data) == 0 {
		*first, c.pieces = piece{}, c.pieces[1:]
	}
}

func (c *conn) addBacklog(bytes int) {
	c.waiting += bytes
	c.server.backlogged.Add(int64(bytes))
}
