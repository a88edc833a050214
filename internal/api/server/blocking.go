package server

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"time"

	"atoll/internal/api/watch"
	"atoll/internal/data/glob"
	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/stream"
)

// A pop that blocks, or a command with BLOCK, that finds nothing stays at the front of its queue, and runs again each time that one of its keys changes.
// Each try is an ordinary read or write. Between them the connection takes no time. A reader has a watcher, and a pop a place in popLines.
type blocking struct {
	watcher *watch.Watcher // or nil
	keys    []string
	heard   bool // the watcher was in force before the last try
	changed bool // since that began
	stale   bool // a notice may stand for several writes
	usedAt  time.Duration
	// grown is changed, for a change that may have brought entries. grew is that, as the present try began.
	grown, grew bool

	cmd            *command // of the call, or nil if none waits
	until, retryAt time.Duration
	refusal        string // of the last try
}

// An attempt is the reply that a connection is making.
type attempt struct {
	blocks, missed bool
	served         bool // it is that of a pop
	start          int  // in the output
	arrived        time.Duration
}

const (
	// A reader that comes straight back keeps its watcher, since the hub takes time for all of them at each new one.
	watcherKept = time.Second
	// lagRetry is for a stream whose backlog is on its way. That may come with no change of the key.
	lagRetry = 100 * time.Millisecond
)

// waitingCommand stands in a call between its tries.
var waitingCommand = &command{kind: barrier, open: true, blocks: true, run: func(c *conn, _ [][]byte) {
	if refusal := c.blocking.refusal; refusal != "" { // nil would say that there are no entries
		c.out.Error(refusal)
	} else {
		c.out.NullArray()
	}
}}

func (k *call) blocks() bool { return k.refusal == "" && k.cmd.blocks }

// replyOrBlock is reply for a call that may block, or that comes after one.
func (c *conn) replyOrBlock(k *call) bool {
	c.attempt = attempt{blocks: k.blocks(), start: len(c.out.Buf), arrived: k.arrived}
	defer func() { c.attempt = attempt{} }()
	if k.cmd == waitingCommand && !c.waitIsOver(k) || !c.checkPopper(k) || !c.reply(k) || k.unworded {
		return false
	}
	if k.inLine && k.cmd != waitingCommand {
		c.waitOutRefusal(k)
	}
	// A reader waits out a merge. It is told before its time only if the node cannot serve it, or the wait would skip entries.
	if c.attempt.blocks && !k.inLine && awaitsMerge(k, c.out.Buf[c.attempt.start:]) && c.server.backend.Serving(c.now) && c.holdsToken() {
		r, _ := stream.ParseReading(k.args)
		refusal := string(bytes.TrimSpace(c.out.Buf[c.attempt.start+1:]))
		if !slices.ContainsFunc(r.IDs, movesWithTheEnd) && !slices.ContainsFunc(toldAtOnce, func(words string) bool { return strings.Contains(refusal, words) }) {
			c.out.Buf = c.out.Buf[:c.attempt.start]
			c.foundNothing(&r, slices.Repeat([]stream.Reply{{Lagging: true}}, len(r.Keys)))
			c.blocking.refusal = refusal
		}
	}
	if c.blocking != nil && c.goesOnWaiting(k) {
		return false
	}
	if k.cmd == waitingCommand && c.hungUp || k.inLine && c.sock.deaf.Load() {
		c.dropRest()
	}
	if k.inLine {
		c.leaveLine(k, c.sock.deaf.Load())
	}
	return true
}

// dropRest is for a client that has closed while it was blocked. As in Redis, nothing runs that it has sent since.
func (c *conn) dropRest() {
	c.ended = true
	for i := c.retired + 1; i < len(c.queue); i++ {
		c.queue[i].refusal = "ERR the client closed while an earlier command was blocked"
	}
}

// toldAtOnce are the words of the refusals that may not end soon.
var toldAtOnce = []string{phrase.NoKeeper, phrase.AcrossASplit, phrase.LostPlace}

// awaitsMerge reports whether a reply is a refusal that the end of a merge may lift.
func awaitsMerge(k *call, reply []byte) bool {
	if k.is(read) {
		return bytes.HasPrefix(reply, []byte("-STALE"))
	}
	return k.cmd != waitingCommand && (bytes.HasPrefix(reply, []byte("-TRYAGAIN "+refusal.Unmerged.String())) || bytes.HasPrefix(reply, []byte("-TRYAGAIN "+refusal.OnItsWay.String())))
}

// waitsOutAnotherType reports whether a reader goes on waiting, though one of its keys holds another type now.
// As in Redis, it is told of that at its first try, and if another of its streams may have entries for it.
func (c *conn) waitsOutAnotherType() bool {
	b := c.blocking
	return c.attempt.blocks && b != nil && b.cmd != nil && (len(b.keys) == 1 || !b.grew)
}

func movesWithTheEnd(id []byte) bool { return named(id, "$", "+") }

// foundNothing replies, unless the command is one that may block. One in a transaction or a script may not.
func (c *conn) foundNothing(r *stream.Reading, replies []stream.Reply) {
	if !c.attempt.blocks {
		c.out.NullArray()
		return
	}
	until, retryAt := time.Duration(math.MaxInt64), time.Duration(math.MaxInt64)
	for i, reply := range replies {
		if reply.Resume != "" {
			r.IDs[i] = []byte(reply.Resume)
		}
		if reply.Lagging {
			retryAt = c.now + lagRetry
		}
	}
	if r.Timeout != 0 {
		until = c.attempt.arrived + r.Timeout
	}
	c.awaitChange(r.Keys, until, retryAt)
}

// awaitChange is awaitUntil for a reader, which watches its keys.
func (c *conn) awaitChange(keys [][]byte, until, retryAt time.Duration) {
	patterns := make([]string, len(keys))
	for i, key := range keys {
		patterns[i] = glob.Quote(string(key))
	}
	slices.Sort(patterns)
	c.awaitUntil(until, retryAt)
	b := c.blocking
	if b.watcher == nil {
		b.watcher = c.server.hub.Notices(c.callCourier)
	}
	if !slices.Equal(b.keys, patterns) {
		b.keys, b.heard = patterns, false
		b.watcher.Want(glob.NewSet(patterns...))
	}
}

// awaitUntil ends a try that has found nothing. Only the first says until when the command may wait.
func (c *conn) awaitUntil(until, retryAt time.Duration) {
	if c.blocking == nil {
		c.blocking = new(blocking)
	}
	b := c.blocking
	if c.attempt.missed, b.retryAt, b.refusal = true, retryAt, ""; b.cmd == nil {
		b.until = until
	}
}

// goesOnWaiting comes after each reply, and reports whether that was a try that found nothing.
func (c *conn) goesOnWaiting(k *call) bool {
	b := c.blocking
	if c.attempt.missed && len(c.out.Buf) == c.attempt.start { // it may have been refused after all
		if k.fetch != nil {
			c.release(k)
		}
		if k.cost > 0 { // one that waits takes nothing from other writers
			c.settleWrite(k)
			k.cost = 0
		}
		if b.cmd == nil {
			c.server.blockedClients.Add(1)
		}
		b.cmd, k.cmd, k.flight, k.picks = k.cmd, waitingCommand, nil, nil
		c.updateCard()
		c.unstarted = true
		return true
	}
	if b.cmd != nil { // the commands behind it have their whole time
		c.server.blockedClients.Add(-1)
		b.cmd, b.usedAt, c.arrived = nil, c.now, c.now
		for i := range c.queue {
			c.queue[i].arrived = c.now
		}
		for i := range c.pieces {
			c.pieces[i].arrived = c.now
		}
	}
	return false
}

// waitIsOver reports whether a waiting call must reply that it has found nothing. Otherwise it may have it run again.
func (c *conn) waitIsOver(k *call) bool {
	b := c.blocking
	c.noteChanges()
	k.arrived = c.now
	if inDoubt, tells := c.awaitsDoubt(); inDoubt {
		return tells
	}
	if refusal := c.refusalAsKnown(&call{cmd: b.cmd, args: k.args}); refusal != "" {
		b.refusal = refusal
		return true
	}
	if !c.owesTry() && (c.now >= b.until || c.hungUp) {
		return true
	}
	if c.stopping.Load() {
		b.refusal = b.cmd.retryCode() + "this node is stopping"
		return true
	}
	if c.blockedPop != nil {
		b.retryAt = c.nextPopTry()
	}
	if b.changed && c.blockedPop == nil || c.now >= b.retryAt {
		b.grew, b.grown = b.grown || !b.changed, false
		b.changed, k.cmd, k.queued, c.unstarted = false, b.cmd, c.now, true
	} else if c.now >= b.until { // it owes a try
		c.timer = b.retryAt
	} else if due := min(b.until, b.retryAt); due < math.MaxInt64 {
		c.timer = due
	}
	return false
}

// noteChanges empties the watcher, and closes one that is no longer in use.
func (c *conn) noteChanges() {
	b := c.blocking
	if b.cmd == nil && c.blockedPop == nil && c.now > b.usedAt+watcherKept {
		c.stopBlocking()
		return
	}
	if b.watcher != nil {
		c.hearChanges()
	}
	if b.cmd == nil {
		b.changed = b.changed && len(c.queue) > 0 // a first try may be under way
		c.wakeBy(b.usedAt + 2*watcherKept)
	}
}

func (c *conn) hearChanges() {
	b := c.blocking
	for u := b.watcher.Next(); u != nil; u = b.watcher.Next() {
		b.changed = b.changed || b.stale || u.Event != record.GroupUsed // or idle consumers would keep waking each other
		b.grown = b.grown || b.stale || u.Kind != watch.Changed || u.Event >= record.EntryAdded || u.Event == record.WasTimed || u.Event == record.WasPersisted
		if b.stale = u.Kind == watch.Stale || b.stale && u.Kind == watch.Changed; u.Kind == watch.Ended {
			b.watcher, b.keys = c.server.hub.Notices(c.callCourier), nil
		}
	}
	if !b.heard && b.watcher.InForce() {
		b.heard, b.changed, b.grown = true, true, true
	}
}

func (c *conn) stopBlocking() {
	if c.blockedPop != nil {
		c.abandonPop()
	}
	if c.blocking != nil {
		c.server.blockedClients.Add(-int64(bit(c.blocking.cmd != nil)))
		if c.blocking.watcher != nil {
			c.blocking.watcher.Close()
		}
		c.blocking = nil
	}
}
