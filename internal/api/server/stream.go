package server

import (
	"bytes"
	"time"
)

// A pipeline is answered on time however long it is, because its client may time
// out and send it all again. A stream, such as a file through redis-cli --pipe,
// wants the opposite: to be slowed to the mesh's pace, with nothing refused.
// Input counts as a pipeline until something shows that it is safe to slow.

// redis-cli --pipe ends with an empty line, and an ECHO of 20 random bytes.
const (
	endOfPipe      = "\n\r\n*2\r\n$4\r\nECHO\r\n$20\r\n"
	endOfPipeBytes = len(endOfPipe) + 20 + 2
)

// What the kernel holds for a client that is not reading, on a new connection,
// and for one that has finished sending. Both are twice Linux's defaults.
const (
	hiddenReplyBytes = 256 << 10
	hiddenInputBytes = 8 << 20
)

// A sender is what is known of the client's way of sending.
type sender struct {
	library bool   // it has sent HELLO or CLIENT SETINFO
	streams bool   // it reads replies while it sends, or it is redis-cli --pipe
	counts  bool   // it has sent a write whose effect would differ if it ran twice
	tail    []byte // the last of its backlog
}

// noteEnd looks for the end of redis-cli --pipe in the backlog's newest data.
func (s *sender) noteEnd(data []byte) {
	s.tail = append(s.tail, data[max(0, len(data)-endOfPipeBytes):]...)
	s.tail = s.tail[:copy(s.tail, s.tail[max(0, len(s.tail)-endOfPipeBytes):])]
	s.streams = s.streams || len(s.tail) == endOfPipeBytes && bytes.HasPrefix(s.tail, []byte(endOfPipe))
}

// recogniseStream looks for a client that goes on sending after it has begun to read.
// A library is never taken for one: a proxy could be reading in its place.
func (c *conn) recogniseStream() {
	if c.streams || c.library || c.sock.sent-c.sentThen <= hiddenReplyBytes {
		return
	}
	offered := c.received + int64(c.sock.unreadInput())
	// The kernel gives a larger buffer to a client that has read much before.
	if c.readingAt == 0 && c.sock.delivered()-c.sentThen > hiddenReplyBytes+8*c.sentThen {
		c.readingAt = offered
	}
	c.streams = c.readingAt > 0 && offered > c.readingAt+hiddenInputBytes
}

// noteWrite must see each write before it is given a deadline.
func (s *sender) noteWrite(k *call) {
	name := k.cmd.name
	s.counts = s.counts || !(name == "set" && len(k.args) == 3 || name == "mset" || name == "del")
}

// mayBeLoading reports that the client has been like a bulk load so far, which is harmless to repeat.
func (c *conn) mayBeLoading() bool { return !c.library && !c.counts }

// slowable reports whether the client would rather wait for any time than be refused.
func (c *conn) slowable() bool { return c.streams || c.endless && c.mayBeLoading() }

// arrival is when the next command's time began to run.
func (c *conn) arrival() time.Duration {
	if c.slowable() {
		return c.now
	}
	return c.arrived
}
