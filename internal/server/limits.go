package server

import (
	"errors"
	"fmt"
	"time"

	"atoll/internal/record"
	"atoll/internal/resp"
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
	backlogGap = 100 * time.Millisecond // input that takes longer to come was not already waiting
	tokenWait  = 250 * time.Millisecond // for the node to catch up with a session
	clogWait   = time.Second            // for a client at its limit of unread replies to take some

	// Past either of these, a connection is not read until its queue shrinks.
	maxQueued      = 4096
	maxQueuedBytes = 16 << 20

	maxReplyBytes  = 16 << 20 // one reply
	maxUnreadBytes = 32 << 20 // replies that one client has not taken
	maxWriteBytes  = 64 << 20 // weight of all writes in flight
	maxReadBytes   = 16 << 20 // weight of all fetches in flight
	maxAnswerBytes = 2 << 20  // the values that one fetch can bring
	maxUpdateBytes = 8 << 20  // updates that wait for all watchers and subscribers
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

func (c *conn) unread() int { return len(c.out.Buf) + c.sock.unsent() }

// clogged reports whether the client has too many replies waiting to be given
// more. It waits for a client that is reading. One that is not may be sending a
// whole pipeline first, so it gets short refusals and can finish sending; when
// even those pile up, all that is left is to wait.
func (c *conn) clogged() bool {
	for c.unread() > smallShareBytes {
		c.flush()
		limit, patience := c.share(maxUnreadBytes), clogWait
		switch unread := c.unread(); {
		case unread <= limit:
			return false
		case unread > 2*limit:
			patience = c.sock.deadWait
		}
		if !c.sock.awaitProgress(patience) {
			return true
		}
	}
	return false
}
