package server

import (
	"slices"
	"time"

	"atoll/internal/data/collection"
)

// A reply with a blocked pop's members earns a receipt once the client's machine has acknowledged it, since the kernel
// takes a write to a dead machine too. One that has surely not reached the client earns a release.
// Of any other nobody can tell, so its members stay in ATOLL.POPPED.

const (
	// ackPoll outlasts an acknowledgement that Linux has put off. A busy worker's next command comes sooner.
	ackPoll = 50 * time.Millisecond
	// lastAckWait is how long a connection that has ended waits for one.
	lastAckWait = time.Second
)

// A handover is such a reply.
type handover struct {
	collection.Settlement
	key popKey
	// It lies between these two bytes of the connection's output. to is 0 until it is sent.
	from, to int64
	sentAt   time.Duration
}

// noteSent follows each send. before is what had been sent until then.
func (c *conn) noteSent(before int64) {
	sent := c.sock.sentInAll()
	for i := len(c.handovers) - 1; sent > before && i >= 0 && c.handovers[i].to == 0; i-- {
		h := &c.handovers[i]
		h.from, h.to, h.sentAt = before, sent, c.now
		c.wakeBy(c.now + ackPoll)
	}
}

// reviewHandovers settles those that it can.
func (c *conn) reviewHandovers() {
	if len(c.handovers) == 0 {
		return
	}
	acked := c.sock.sentInAll()
	if c.machine != 0 { // a socket pair loses nothing
		acked = c.sock.State().Acked
	}
	missed := c.hungUp && c.sock.hadClosed()
	if missed {
		c.sock.deaf.Store(true)
	}
	c.handovers = slices.DeleteFunc(c.handovers, func(h handover) bool {
		switch {
		case h.to != 0 && acked >= h.to:
			h.Handed = true
		case h.to == 0 && c.sock.deaf.Load(), h.to != 0 && missed && acked <= h.from:
		default:
			return false
		}
		c.server.settle(h.Settlement, nil, h.key)
		if !h.Handed && h.Try.ID == c.taker.id { // see undoPop
			c.taker = taker{}
		}
		return true
	})
	if len(c.handovers) > 0 && c.handovers[0].to != 0 {
		c.wakeBy(c.now + ackPoll + (c.now-c.handovers[0].sentAt)/2)
	}
}

// endHandovers comes before the socket closes.
func (c *conn) endHandovers() {
	for end := c.now + lastAckWait; len(c.handovers) > 0; c.now = c.server.backend.Now() {
		c.look()
		isLast := c.sock.deaf.Load() || c.now >= end
		if c.reviewHandovers(); isLast || len(c.handovers) == 0 {
			break
		}
		c.sock.leaveLine(c.sock.inputs.Load())
		c.sock.sleep(ackPoll / 5)
	}
}
