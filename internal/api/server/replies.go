package server

import (
	"cmp"
	"runtime"
	"slices"

	"atoll/internal/data/record"
)

// The memory for replies. Any connection may have a small one. A larger one needs room in the server's total.

const (
	smallReplyBytes   = smallShareBytes + record.MaxValueBytes
	errNoRoomForReply = "STALE this node has too many unread replies for one so large"
)

// bufferLimit bounds the queued commands and unread replies of all connections. The largest reply always fits.
func (s *Server) bufferLimit() int64 {
	return min(max(cmp.Or(s.cfg.Memory/4, maxBufferedBytes), maxReplyBytes*5/4), maxBufferedBytes)
}

func (s *Server) overfull() bool { return s.buffered.Load() > s.bufferLimit() }

// share is how much of one kind this connection may buffer, given its usual limit.
func (c *conn) share(usual int) int {
	if !c.authed || c.server.overfull() {
		return smallShareBytes
	}
	return usual
}

// replyRoom is the most that is worth reading for one reply now.
func (c *conn) replyRoom() int {
	free := int(c.server.bufferLimit() - c.server.buffered.Load())
	return min(max(free, smallShareBytes), maxReplyBytes) + record.MaxValueBytes
}

// account adds this connection's buffers to the server's total.
func (c *conn) account(bytes int) {
	if bytes != c.accounted {
		c.server.buffered.Add(int64(bytes - c.accounted))
		c.accounted = bytes
	}
}

// reserve makes room for a reply, if the server's total allows. It counts until the next flush.
func (c *conn) reserve(bytes int) bool {
	if c.sock == nil { // a script's replies have smaller limits of their own
		return true
	}
	before := c.accounted
	if c.account(c.unread() + c.queuedBytes + bytes); c.server.overfull() {
		c.account(before)
		return false
	}
	c.leave()
	// Fresh pages are slow to come, and the loop may be waiting for this thread.
	if buf := c.out.Buf; cap(buf)-len(buf) < bytes {
		grown := make([]byte, len(buf)+max(bytes, len(buf)/4))
		for pages := range slices.Chunk(grown, smallShareBytes) {
			clear(pages)
			runtime.Gosched()
		}
		c.out.Buf = grown[:copy(grown, buf)]
	}
	return true
}

// keepIfRoom counts the reply from start on at once, and refuses it instead if it is large and there is no room.
// Every command that changes nothing passes here. One that can build its reply beside many others must also reserve.
func (c *conn) keepIfRoom(cmd *command, start int) {
	if len(c.out.Buf)-start <= smallReplyBytes || cmd.kind != read && cmd.kind != peek && cmd.kind != plain || cmd.listens || cmd.asksInside {
		return
	}
	reserved := c.accounted
	if c.account(c.unread() + c.queuedBytes); c.accounted > reserved && c.server.overfull() {
		c.out.Buf = slices.Clone(c.out.Buf[:start])
		c.out.Error(errNoRoomForReply)
		c.account(c.unread() + c.queuedBytes)
	}
}

func (c *conn) unread() int { return len(c.out.Buf) + c.sock.unsent() }

// clogged reports whether the client has too many replies waiting to be given
// more. It waits for a client that is reading. One that is not may be sending a
// whole pipeline first, so it gets short refusals and can finish sending. When
// even those pile up, they are only counted; see late.
func (c *conn) clogged() bool {
	for c.choked = false; !c.choked && c.unread() > smallShareBytes; {
		c.leave()
		if c.flush(); c.unread() <= c.share(maxUnreadBytes) {
			break
		}
		c.choked = !c.sock.awaitProgress(clogWait)
		c.now = c.server.backend.Now()
	}
	return c.choked
}

// swamped reports that there is no room even for refusals, until a send ends and wakes the connection.
func (c *conn) swamped() bool { return c.choked && c.unread() > c.share(maxUnreadBytes)*3/2 }
