package server

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"atoll/internal/api/resp"
	"atoll/internal/data/record"
)

// Defaults of Config.
const (
	DefaultTimeout        = 2500 * time.Millisecond
	DefaultMaxConnections = 10000
	defaultAuthWait       = time.Minute
	defaultDeadWait       = time.Minute
)

// MaxPasswordBytes is the longest password that a client can send.
const MaxPasswordBytes = 1024

const (
	briefBurst = 10 * time.Millisecond  // input that waits no longer than this counts as read on arrival
	tokenWait  = 250 * time.Millisecond // for the node to catch up with a session
	clogWait   = time.Second            // for a client at its limit of unread replies to take some

	// Past any of these, a connection's input waits in its backlog. Its share of the allowance may bound its writes sooner.
	maxQueued       = 4096 // commands but writes
	maxQueuedWrites = 32 << 10
	maxQueuedBytes  = 16 << 20

	maxBacklogBytes  = 32 << 20 // past this, a connection is not read
	maxBacklogsBytes = 64 << 20 // of all connections

	maxReplyBytes  = 16 << 20 // one reply
	maxUnreadBytes = 32 << 20 // replies that one client has not taken
	maxWriteBytes  = 64 << 20 // weight of all writes in flight
	maxReadBytes   = 16 << 20 // weight of all fetches in flight
	maxAnswerBytes = 2 << 20  // the values that one fetch can bring
	maxUpdateBytes = 8 << 20  // updates that wait for all watchers and subscribers
	valueOverhead  = 10       // the most that frames a value in a reply
	opWeight       = 512      // what a write or a fetch in flight costs besides its bytes

	// While all connections together buffer more than maxBufferedBytes, each
	// gets only a small share for its queue, and the same for its replies.
	maxBufferedBytes = 256 << 20
	smallShareBytes  = 64 << 10

	// Writes that arrive together share a request, and reads a fetch, up to these sizes.
	requestOps   = 128
	requestBytes = 32 << 10
)

var (
	// The command limit leaves room for the encoding of a request's ops.
	clientLimits   = resp.Limits{Args: 1 + record.MaxOps, ArgBytes: record.MaxValueBytes, CommandBytes: record.MaxRequestBytes * 3 / 4}
	strangerLimits = resp.Limits{Args: 10, ArgBytes: MaxPasswordBytes, CommandBytes: 4 << 10}

	errKeyTooLarge   = fmt.Sprintf("ERR key too large: the limit is %d bytes", record.MaxKeyBytes)
	errReplyTooLarge = fmt.Sprintf("ERR reply too large: the limit is %d bytes", maxReplyBytes)
)

// limitError words the parser's refusal of a command.
func limitError(err error) string {
	switch {
	case errors.Is(err, resp.ErrTooManyArgs):
		return fmt.Sprintf("ERR too many arguments: the limit is %d", clientLimits.Args-1)
	case errors.Is(err, resp.ErrArgTooLarge):
		return fmt.Sprintf("ERR value too large: the limit is %d bytes", clientLimits.ArgBytes)
	}
	return fmt.Sprintf("ERR command too large: the limit is %d bytes", clientLimits.CommandBytes)
}

// share is how much of one kind this connection may buffer, given its usual limit.
func (c *conn) share(usual int) int {
	if !c.authed || c.server.buffered.Load() > maxBufferedBytes {
		return smallShareBytes
	}
	return usual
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
	if c.account(c.unread() + c.queuedBytes + bytes); c.server.buffered.Load() > maxBufferedBytes {
		c.account(before)
		return false
	}
	c.sock.leave()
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

func (c *conn) unread() int { return len(c.out.Buf) + c.sock.unsent() }

// clogged reports whether the client has too many replies waiting to be given
// more. It waits for a client that is reading. One that is not may be sending a
// whole pipeline first, so it gets short refusals and can finish sending. When
// even those pile up, they are only counted; see late.
func (c *conn) clogged() bool {
	for c.choked = false; !c.choked && c.unread() > smallShareBytes; {
		c.sock.leave()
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
