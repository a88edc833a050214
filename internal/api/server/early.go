package server

import (
	"bytes"
	"slices"

	"atoll/internal/api/meter"
	"atoll/internal/data/record"
)

// A write waits for earlier reads of its keys. If those waited for their turn, behind
// every earlier write, a pipeline that reads and then sets each key would take a round trip a key.
// So from the first such wait until the queue is empty, reads run early: in order, but ahead
// of earlier writes to other keys. Their replies wait in the queue.
type earlyReads struct {
	hurried bool
	replied replySizes
	// Calls at the front among which no read follows a write to one of its keys, and those among which none is left to run.
	scouted, readThrough int
	writing              map[uint64]int // how many scouted writes may have a key, by its hash
}

// earlyReply stands in the queue for a read that has run, and so passed its check of rights. Its one argument is the reply.
var earlyReply = &command{open: true, run: func(c *conn, args [][]byte) { c.out.Buf = append(c.out.Buf, args[0]...) }}

// awaitsRead reports whether a write must wait for an earlier read, after running those that can run.
func (c *conn) awaitsRead(ops []record.Op) bool {
	if !c.readsKeyOf(ops) {
		return false
	}
	c.hurried = true
	for {
		c.scout()
		c.collect()
		for c.readThrough < min(c.scouted, c.passed) && c.readEarly(&c.queue[c.readThrough]) {
			c.readThrough++
		}
		if waits := c.readsKeyOf(ops); !waits || !c.ride() {
			return waits
		}
	}
}

func (c *conn) scout() {
	for ; c.hurried && c.scouted < len(c.queue); c.scouted++ {
		switch k := &c.queue[c.scouted]; {
		case k.cmd == nil:
		case k.fences(), k.cmd.name == "atoll.outcome": // which tells of writes to any key
			return
		case k.cmd.kind == write:
			c.countWrites(k, 1)
		case slices.ContainsFunc(k.cmd.keysOf(k.args), func(key []byte) bool { return c.writing[hashKey(key)] > 0 }):
			return
		}
	}
}

// countWrites takes every argument for a key, which at worst makes a read wait for its turn.
func (c *conn) countWrites(k *call, delta int) {
	if c.writing == nil {
		c.writing = map[uint64]int{}
	}
	for _, arg := range k.args[1:] {
		if len(arg) <= record.MaxKeyBytes {
			hash := hashKey(arg)
			if c.writing[hash] += delta; c.writing[hash] == 0 {
				delete(c.writing, hash)
			}
		}
	}
}

// readEarly reports whether k is no read that has yet to run, after running it if it can.
func (c *conn) readEarly(k *call) bool {
	if c.permit(k); !k.is(read) && !k.is(peek) {
		return true
	}
	start := len(c.out.Buf)
	switch f := k.fetch; {
	case !c.authed || c.queuedBytes > c.share(maxQueuedBytes) || c.awaitsUsers(k):
		return false
	case f == nil && (k.is(read) && c.awaitsProof(k) || !c.answerFromStore(k)):
		return false
	case f != nil && !c.answerFetched(k):
		return false
	case f != nil:
		c.release(k)
		c.replied.note(len(c.out.Buf)-start, k == &c.queue[0]) // a fetched read comes here even in its turn
	}
	c.keepIfRoom(k.cmd, start)
	reply := bytes.Clone(c.out.Buf[start:])
	c.out.Buf = c.out.Buf[:start]
	c.tally.Count(meter.Read, c.now-k.arrived)
	c.countReads(k, -1)
	k.cmd, k.args = earlyReply, [][]byte{reply}
	k.weight, c.queuedBytes = k.weight+len(reply), c.queuedBytes+len(reply)
	return true
}

// retireScouted is told of the call that leaves the front of the queue.
func (c *conn) retireScouted(k *call) {
	if c.scouted > 0 && k.cmd != nil && k.cmd.kind == write {
		c.countWrites(k, -1)
	}
	c.scouted, c.readThrough = max(0, c.scouted-1), max(0, c.readThrough-1)
	if c.hurried && k == &c.queue[len(c.queue)-1] {
		c.hurried, c.replied = false, replySizes{}
		c.awaited.Store(false)
	}
}
