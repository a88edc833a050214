package server

import (
	"time"

	"golang.org/x/sys/unix"
)

// A client that has left may have sent its commands again, so those that have not
// started never do. But the end of its input can also mean that it is waiting
// for the replies. Only a reply tells which: it is taken, or it resets the connection.
type farewell struct {
	hungUp    bool  // the client will send no more
	exhausted bool  // and all that it sent has been read
	sentFirst int64 // reply bytes before it hung up
	stayed    bool  // it has taken a reply since
}

const (
	farewellPoll = 5 * time.Millisecond
	longSilence  = 250 * time.Millisecond // a read that took longer may have spanned a stall of this process
)

func (c *conn) hangUp() {
	if !c.hungUp {
		c.hungUp, c.sentFirst = true, c.sock.sent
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
	if !c.hungUp || c.stayed || c.now >= k.arrived+c.server.hold {
		return false
	}
	c.stayed = c.sock.delivered() > c.sentFirst
	// With no reply to find out by, the first write's must serve.
	if c.stayed || k == &c.queue[0] && c.sock.sent == c.sentFirst && len(c.out.Buf) == 0 {
		return false
	}
	c.wakeBy(c.now + farewellPoll)
	return true
}

// dateAbandoned finds input that was sent, and given up, while this process was stalled.
func (c *conn) dateAbandoned() {
	if age, ended := c.sock.inputAge(); ended && age > c.server.hold/2 {
		c.hangUp()
		c.arrived = max(1, c.now-age)
		c.began, c.blockedAt = c.arrived, c.arrived
	}
}
