package server

import (
	"hash/maphash"
	"strings"
	"time"

	"atoll/internal/api/meter"
	"atoll/internal/data/record"
	"atoll/internal/data/users"
	"atoll/internal/storage/store"
)

// A pipeline holds a connection's commands that cannot be answered yet.
//
// Commands are answered in order, and all but writes also run in order, when
// they reach the front. So a read sees every earlier write. A write starts
// ahead of its turn, in order with other writes, unless a command before it
// could tell: a read of one of its keys, or a change to the session. Making it
// wait for every earlier read would cost a mixed pipeline a round trip a write.
//
// Reads too can start ahead of their turn; see fetcher and earlyReads.
type pipeline struct {
	queue        []call
	queuedWrites int
	queuedBytes  int
	builders     int            // started writes in the queue that have an op which builds
	lateBytes    int            // the part of that which was taken in past the limits; see shed
	lag          time.Duration  // how long the last write was in the queue
	retired      int            // calls that advance has yet to take off the front; the counts below leave them out
	passed       int            // calls at the front that later writes need not wait for
	listed       int            // calls at the front with no write that is in no round; see waitlist
	questioned   int            // those of them that askAhead has looked at
	counted      int            // those of them that a write has come behind
	reading      map[uint64]int // how many of those read a key, by its hash
	filling      *flight        // the request being put together
	unstarted    bool           // the front call can start, and has not
	hurriedAt    time.Duration
	firstRead    arrival
	unanswered   unanswered
	inside       []message    // of the call being answered
	oneOp        [1]record.Op // scratch
	argBytes     []byte       // room for the arguments of short reads
	argLists     [][]byte     // the args of queued calls, used again once the queue is empty
}

// A call is one command on its way to an answer.
type call struct {
	cmd      *command
	args     [][]byte
	arrived  time.Duration
	queued   time.Duration
	refusal  string // if set, the answer
	weight   int
	cost     int          // of a write that has been admitted
	query    *store.Query // of a listing, once its arguments are read
	picks    *picks       // of a read of members, likewise
	found    *foundKeys
	question *question    // once it is put to the broker
	inside   []message    // of a transaction, once they are put to the broker
	tx       *transaction // of MULTI, EXEC, and a call between them, whose place is then in first
	user     *users.User  // as it was when a listing or a write began
	window   *window      // of a scan, if its user may not see all

	increment int64 // its number in the trail, or that of a run's last

	round  uint64  // of a write that has had to wait; see waitlist
	ticket *ticket // until its request has that

	run        *lateRun // if set, this is many commands
	flight     *flight  // a started write is ops first to end of this request
	fetch      *fetch   // a started read is keys first to end of this
	first, end int
	alone      bool // a read that shares no fetch
	wanted     bool // a subscription that has been asked for; see want
	replayable bool // it may be the first of a pipeline; see refuse
	unworded   bool // refuse has put off its answer
	inLine     bool // it is the connection's blockedPop
	builds     bool // it counts in builders
	prefetched bool // see prefetchWrites
	late       bool // its weight is in lateBytes
}

func (k *call) is(kind kind) bool { return k.refusal == "" && k.cmd.kind == kind }

// fences reports whether later commands must not start before k is answered.
// A listing reads keys that it does not name, and what is read after a WATCH must be no older.
func (k *call) fences() bool {
	return k.is(barrier) || k.is(resume) && len(k.args) > 1 || k.is(read) && (k.cmd.query != nil || k.cmd.frames) || k.blocks() ||
		k.inLine || // even if this try is refused, since the next must start from here
		k.refusal == "" && k.cmd.holdsBack
}

var keySeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

func (c *conn) full() bool {
	if len(c.queue)-c.queuedWrites >= maxQueued || c.queuedWrites >= maxQueuedWrites || c.awaitsShare() {
		return true
	}
	return c.queuedBytes > smallShareBytes && c.queuedBytes > c.share(maxQueuedBytes)
}

// enqueue copies the call out of the parser's buffer, to the end of the queue.
func (c *conn) enqueue(k call) {
	args := c.argList(len(k.args))
	var room *[]byte // a write's arguments may be kept for long, and so share no memory
	if k.is(read) {
		room = &c.argBytes
	}
	size := copyArgs(args, k.args, room)
	if k.picks != nil && k.cmd.pick != nil { // they point into the parser's buffer
		k.picks = nil
	}
	k.args, k.weight = args, size+len(k.refusal)+64*(1+len(args))
	k.queued, k.replayable = c.now, len(c.queue) == 0 && len(c.out.Buf) == 0
	c.queue = append(c.queue, k)
	c.queuedBytes += k.weight
}

// copyArgs makes one allocation at most, and gives the size. It takes short arguments from room, unless that is nil.
func copyArgs(to, from [][]byte, room *[]byte) (size int) {
	for _, arg := range from {
		size += len(arg)
	}
	const roomBytes = 1 << 10
	var buf []byte
	if room == nil || size > roomBytes/4 {
		buf = make([]byte, 0, size)
	} else {
		if len(*room) < size {
			*room = make([]byte, roomBytes)
		}
		buf, *room = (*room)[:0], (*room)[size:]
	}
	for i, arg := range from {
		buf = append(buf, arg...)
		to[i] = buf[len(buf)-len(arg) : len(buf) : len(buf)]
	}
	return size
}

// argList is room for a call's n arguments.
func (c *conn) argList(n int) [][]byte {
	if len(c.queue) == 0 {
		c.argLists = c.argLists[:0]
	}
	used := len(c.argLists)
	if used+n > 3*requestOps {
		return make([][]byte, n)
	}
	if used+n > cap(c.argLists) {
		c.argLists, used = make([][]byte, 0, 2*(used+n)), 0
	}
	c.argLists = c.argLists[:used+n]
	return c.argLists[used : used+n : used+n]
}

// advance answers and starts all that it can.
func (c *conn) advance() {
	c.timer = 0
	c.startParked()
	c.judgeResend(false)
	for len(c.queue) > 0 {
		for c.passed < len(c.queue) && c.pass(&c.queue[c.passed]) {
			c.giveUpPlace(&c.queue[c.passed])
			c.passed++
		}
		c.launch()
		c.collect()
		c.ask()
		c.askAhead()
		c.unstarted = false
		for c.retired < len(c.queue) && c.answer(&c.queue[c.retired]) {
			c.retire(&c.queue[c.retired])
			c.retired++
		}
		answered := c.retired
		if c.retired = 0; answered == 0 && !c.unstarted {
			return
		}
		if answered == len(c.queue) && cap(c.queue) <= requestOps {
			c.queue = c.queue[:0]
		} else if c.queue = c.queue[answered:]; len(c.queue) == 0 {
			c.queue = nil
		}
	}
}

// permit refuses k if the connection's state does not allow it. The commands
// that change that state are barriers, so none is left before k.
func (c *conn) permit(k *call) {
	switch c.followRoster(); {
	case k.refusal != "" || k.flight != nil || k.question != nil || k.inside != nil:
	case k.tx != nil:
		c.permitQueued(k)
	default:
		if c.checkRights(k); k.refusal == "" && c.watcher != nil {
			c.permitInStream(k)
		}
	}
}

// pass reports whether later writes may start, and starts k if it is a write.
func (c *conn) pass(k *call) bool {
	c.permit(k)
	switch {
	case k.is(write):
		return k.flight == nil && !c.awaitsJudgement(k) && len(c.parked) == 0 && c.start(k) && !k.fences()
	case k.fences():
		return false
	case k.is(read):
		c.hurry(k)
	}
	return true
}

func (c *conn) retire(k *call) {
	if c.counted > 0 {
		c.counted--
		c.countReads(k, -1)
	}
	c.passed, c.asked = max(0, c.passed-1), max(0, c.asked-1)
	c.questioned, c.listed = max(0, c.questioned-1), max(0, c.listed-1)
	c.giveUpPlace(k)
	c.retireScouted(k)
	if k.increment != 0 {
		c.trail.Answered(k.increment)
	}
	if k.fetch != nil {
		c.release(k)
	}
	if k.flight != nil {
		c.lag = c.now - k.queued
	} else if k.late {
		c.lateBytes -= k.weight
	}
	if k.cost > 0 {
		c.settleWrite(k)
	}
	c.queuedBytes, c.builders = c.queuedBytes-k.weight, c.builders-bit(k.builds)
	clear(k.args)
	*k = call{}
}

func (c *conn) countReads(k *call, delta int) {
	if k.cmd == nil || k.cmd.kind == write {
		return
	}
	for _, key := range k.cmd.keysOf(k.args) {
		if c.reading == nil {
			c.reading = map[uint64]int{}
		}
		hash := hashKey(key)
		if c.reading[hash] += delta; c.reading[hash] == 0 {
			delete(c.reading, hash)
		}
	}
}

func (c *conn) replyUnlessHeld(k *call) bool {
	if k.flight != nil {
		return c.answerWrite(k)
	}
	if k.run != nil {
		return c.answerLate(k)
	}
	c.permit(k)
	clogged := c.clogged()
	switch {
	case c.swamped():
		return false
	case k.cmd != nil && strings.HasPrefix(k.refusal, "TRYAGAIN") && k.cmd.name == neverSettled.name: // a question is not refused
		c.answerOutcome(record.Unknown)
	case k.refusal != "":
		c.refuse(k, k.refusal)
	case k.cmd.asks != nil:
		return c.answerQuestion(k)
	case k.cmd.asksInside && k.cmd.kind != write:
		return c.answerMessages(k)
	case !c.authed && !k.cmd.open:
		c.out.Error(errNoAuth)
	case k.cmd.kind == write && c.now < c.floorAt:
		c.wakeBy(c.floorAt)
		return false
	case k.cmd.kind == write && (c.awaitsJudgement(k) || len(c.parked) > 0), c.awaitsUsers(k):
		return false
	case k.cmd.kind == write:
		c.unstarted = !c.awaitsToken()
		return !c.unstarted && c.refuseOrHold(k, "TRYAGAIN ")
	case clogged && k.cmd.kind != barrier && k.cmd.kind != resume && !k.cmd.frames && k.cmd != queuedReply:
		c.out.Error("ERR too many unread replies")
	default:
		start := len(c.out.Buf)
		done := c.run(k)
		if c.hurried && done && k.is(read) {
			c.replied.note(len(c.out.Buf)-start, true)
		}
		c.keepIfRoom(k.cmd, start)
		return done
	}
	return true
}

// run is reply for a call that may run, and is no write.
func (c *conn) run(k *call) bool {
	switch {
	case k.fetch != nil:
		return c.answerFetched(k)
	case k.cmd.query != nil && !c.readQuery(k):
		c.out.Error(k.refusal)
	case (k.cmd.kind == read || k.cmd.name == "atoll.watch") && c.awaitsProof(k):
		return false
	case k.cmd.kind == read || k.cmd.kind == peek:
		return c.answerFromStore(k)
	case k.cmd.listens && !c.subscribed(k):
		return false
	default:
		k.cmd.run(c, k.args)
	}
	return true
}

// fail answers a call that may have been held with an error.
func (c *conn) fail(k *call, message string) {
	message = c.finalIfLost(message)
	c.tally.Fail(message)
	c.refuse(k, message)
}

// answer is reply, and counts the reads and writes that it answers.
func (c *conn) answer(k *call) bool {
	if k.unworded = false; k.blocks() || k.inLine || c.blocking != nil {
		if !c.replyOrBlock(k) {
			return false
		}
	} else if !c.reply(k) || k.unworded {
		return false
	}
	if k.refusal != "" {
		c.tally.Fail(k.refusal)
	}
	if k.wanted {
		c.endWanted(k)
	}
	c.noteIfSlow(k)
	switch {
	case k.cmd == nil:
	case k.cmd.kind == write && !k.cmd.rides:
		c.tally.Count(meter.Write, c.now-k.arrived)
	case k.cmd.kind == read || k.cmd.kind == peek || k.cmd.rides:
		c.tally.Count(meter.Read, c.now-k.arrived)
	}
	return true
}
