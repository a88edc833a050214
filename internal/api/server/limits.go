package server

import (
	"errors"
	"fmt"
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

	// While all connections together buffer more than their bufferLimit, each
	// gets only a small share for its queue, and the same for its replies.
	maxBufferedBytes = 256 << 20
	smallShareBytes  = 64 << 10

	// Writes that arrive together share a request, and reads a fetch, up to these sizes.
	requestOps   = 128
	requestBytes = 32 << 10
)

var (
	// The command limit leaves room for the encoding of a request's ops.
	clientLimits   = resp.Limits{Args: 1 + record.MaxOps, ArgBytes: record.MaxValueBytes, CommandBytes: record.MaxRequestBytes * 3 / 4, Longer: longestSpelling}
	strangerLimits = resp.Limits{Args: 10, ArgBytes: MaxPasswordBytes, CommandBytes: 4 << 10}

	errKeyTooLarge   = fmt.Sprintf("ERR key too large: the limit is %d bytes", record.MaxKeyBytes)
	errReplyTooLarge = fmt.Sprintf("ERR reply too large: the limit is %d bytes", maxReplyBytes)
)

// longestSpelling is the limit for an argument of the commands that take a version or a cursor, which may spell out a member.
func longestSpelling(before [][]byte) int {
	if len(before) > 2 && named(before[0], "atoll.once") {
		before = before[2:]
	}
	if len(before) > 1 && named(before[0], "zscan", "atoll.membersat", "atoll.dump", "atoll.dumpat",
		"atoll.dismiss", "atoll.restore", "atoll.restoreif", "atoll.restoreloser", "atoll.addconflict") {
		return record.MaxVersionBytes
	}
	return 0
}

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
