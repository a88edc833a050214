package server

import (
	"slices"
	"sync/atomic"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/island/retry"
)

const (
	errSyntax     = "ERR syntax error"
	errNotInteger = "ERR value is not an integer or out of range"
	errNotFloat   = "ERR value is not a valid float"
	errOverflow   = "ERR increment or decrement would overflow"
	mayOrMayNot   = " the write may or may not take effect"
)

// A flight is one request: writes of one connection that arrived together.
type flight struct {
	request order.Request
	weight  int
	old     int               // bytes that its keys hold here
	outcome order.Outcome     // set before landed
	seen    frontier.Frontier // the same
	landed  atomic.Bool
	givenUp bool
	shared  bool // by several commands

	sent      sending
	increment int64 // the number of its last, if it has any
	contested bool  // see overtaken
	gone      bool  // its client has
	reordered bool  // and so its ops may not be those of its commands
	shielded  bool  // see shield
	started   bool
	earlier   waves // see putInOrder

	round    uint64 // of its tickets; 0 until it has had to wait
	tickets  []*ticket
	follows  *ticket       // another's, while it waits for that
	patience time.Duration // when it stops waiting
}

// start adds a write to a request, or refuses it. It reports false if the
// write must wait.
func (c *conn) start(k *call) bool {
	ops, refusal := k.cmd.ops(c.oneOp[:0], k.args)
	if refusal == "" {
		refusal = checkKeys(ops)
	}
	deadline := k.arrived + c.server.hold
	switch {
	case !c.authed:
		k.refusal = errNoAuth
	case refusal != "":
		k.refusal = refusal
	case c.awaitsToken() || c.awaitsRead(ops) || c.awaitsFloor(k, ops) || c.awaitsUsers(k):
		return false
	case k.refusal != "":
		c.beginPop(k) // so that it waits out a floor
	case c.now >= deadline:
		k.refusal = "TRYAGAIN the write ran out of time behind earlier commands"
	case c.unread() > c.share(maxUnreadBytes) && c.clogged():
		k.refusal = "TRYAGAIN too many unread replies"
	case c.server.writeBytes.Load() > maxWriteBytes:
		k.refusal = "TRYAGAIN this node has too many writes in flight"
	default:
		if k.refusal = c.bindScripts(k, ops); k.refusal == "" {
			if c.fromUnix(ops); c.beginPop(k) {
				ops = c.joinLine(ops)
			} else if k.isTransaction() {
				markJoint(ops)
			}
			k.user = c.user
			c.board(k, ops)
		}
	}
	return true
}

// readsKeyOf reports whether an earlier read has yet to look at a key of ops.
func (c *conn) readsKeyOf(ops []record.Op) bool {
	for ; c.counted < c.passed; c.counted++ {
		c.countReads(&c.queue[c.counted], 1)
	}
	return len(c.reading) > 0 && slices.ContainsFunc(ops, func(op record.Op) bool { return c.reading[hashKey(op.Key)] > 0 })
}

// board puts k's ops in the request being filled, or in a new one.
func (c *conn) board(k *call, ops []record.Op) {
	size := 0
	for i := range ops {
		op := &ops[i]
		if !k.builds && builds(op) {
			k.builds, c.builders = true, c.builders+1
		}
		size += len(op.Key) + len(op.Value) + len(op.Match)
		if op.WantOld && size < order.MaxToldBytes { // its answer may be as large as any value
			size += record.MaxValueBytes
			k.weight += record.MaxValueBytes
			c.queuedBytes += record.MaxValueBytes
		}
	}
	deadline := k.arrived + c.server.hold
	c.prefetchWrites(k)
	old, alone := c.keysHold(ops)
	next := &c.queue[c.passed] // k, or the write that it rides ahead of
	if f := c.filling; f != nil && (alone || f.round != next.round || f.request.Deadline != deadline ||
		len(f.request.Ops)+len(ops) > requestOps || f.weight+size > c.requestLimit() || f.old+old > requestOldBytes) {
		c.launch()
	}
	if c.filling == nil {
		room := min(requestOps, len(c.queue)-c.passed) // the calls that may yet join it
		if alone {
			room = len(ops)
		}
		c.filling = &flight{request: order.Request{Ops: make([]record.Op, 0, room), Need: c.brought, Session: uint32(c.id), Deadline: deadline}, sent: c.sendingOf(k), round: next.round}
	}
	f := c.filling
	if k.ticket != nil {
		f.tickets, k.ticket = append(f.tickets, k.ticket), nil
	}
	f.shared = len(f.request.Ops) > 0
	f.increment = max(f.increment, k.increment)
	k.flight, k.first, k.end = f, len(f.request.Ops), len(f.request.Ops)+len(ops)
	f.request.Ops = append(f.request.Ops, ops...)
	if f.weight, f.old = f.weight+size, f.old+old; alone {
		c.launch()
	}
}

// launch ends the request being filled, and starts it if it can.
func (c *conn) launch() {
	if c.filling != nil {
		c.parked, c.filling = append(c.parked, c.filling), nil
		c.startParked()
	}
}

// takeOff hands a request to the backend.
func (c *conn) takeOff(f *flight, noted uint64) {
	f.started, f.request.Ops[0].Turn, f.request.Ops[0].Pace = true, c.turnOf(f), c.pace()
	f.request.Ops[0].Shared = f.shared
	weight := int64(f.weight + opWeight*len(f.request.Ops))
	c.server.writeBytes.Add(weight)
	wave := c.server.flying.join()
	asks := f.request.Ops[0].Kind == record.Ask // which can take long with no fault
	if !asks {
		c.server.resends.Saving.Start(c.server.backend.Now())
	}
	f.request.Done = func(outcome order.Outcome) {
		now := c.server.backend.Now()
		if !asks {
			c.server.resends.Saving.End(now, outcome.Fate == order.Saved)
		}
		c.server.writeBytes.Add(-weight)
		c.server.rivals.Ended(noted, f.request.Ops, outcome.Results, outcome.Fate == order.Uncertain)
		if outcome.Fate != order.Saved {
			c.server.noteUnsaved(now, f.request.Deadline)
		}
		wave.Add(-1)
		f.outcome, f.seen = outcome, c.server.backend.Seen()
		f.landed.Store(true)
		c.sock.wake()
	}
	request := f.request // the backend's own copy
	c.server.backend.Write(&request)
}

func (c *conn) answerWrite(k *call) bool {
	f := k.flight
	if !f.started {
		return false
	}
	landed, ops := f.landed.Load(), f.request.Ops[k.first:k.end]
	if c.now < k.arrived+c.server.backstop && (!landed || c.awaitsFollowers(k)) {
		return false
	} else if k.cmd.rides {
		c.answerRider(k)
		return true
	} else if !landed {
		c.doubtWrite(c.turnAt(c.now, ops), ops) // the loop may still be timing the request's own
		if !f.givenUp {
			f.givenUp = true
			c.server.backend.GiveUp(&f.request)
		}
		c.answerUncertain(k, "")
		return true
	}
	if c.askInside(k); !k.toldInside() || c.awaitsPages(k) {
		return false
	}
	if c.noteTurn(k, &f.outcome); k.inLine {
		c.noteVerdict(k)
	}
	c.noteHostLeftOut(k)
	switch outcome := &f.outcome; {
	case outcome.Fate == order.Saved && f.reordered: // nobody reads it
		c.out.Null()
	case outcome.Fate == order.Saved && ops[0].Kind == record.Ask:
		c.see(f.seen)
		c.answerOutcome(outcome.Results[0].Verdict())
	case outcome.Fate == order.Saved && c.withholds(k, ops):
		c.see(f.seen)
		c.fail(k, errWithheld)
	case outcome.Fate == order.Saved:
		c.see(f.seen)
		if ops[0].Kind != record.Guard || outcome.Results[k.first].Verdict() == record.Ran {
			c.receipt = receipt{outcome.Epoch, outcome.Host, outcome.Standby}
		}
		c.inside = ofSavedWrite(k.inside)
		c.answerSaved(k, ops, outcome.Results[k.first:k.end])
	case outcome.Fate == order.Refused && ops[0].Kind != record.Ask:
		alone := len(ops) == len(f.request.Ops)
		if outcome.Reason.Final() && !alone {
			c.server.suspects.add(ops, c.now)
		}
		c.fail(k, outcome.Reason.OfWrite(alone))
	default:
		c.doubtWrite(f.request.Ops[0].Turn, ops)
		c.answerUncertain(k, outcome.ID)
	}
	return true
}

// answerSaved words the results of one command.
func (c *conn) answerSaved(k *call, ops []record.Op, results []record.Result) {
	switch op, result := &ops[0], results[0]; {
	case op.Kind == record.Guard:
		c.answerOnce(k, ops, results)
	case results[len(results)-1].Status == record.WrongType && !k.isTransaction():
		c.out.Error(wrongTypeFor(op.Kind))
	case metOtherType(ops, results) && !k.isTransaction():
		c.out.Error(errOtherType)
	case k.wording() != nil:
		k.wording().write(c, results)
	case result.Status == record.Unreadable:
		c.refuse(k, "TRYAGAIN the host cannot read the key's history from its disk")
	case result.Status == record.Outdated:
		c.out.Null()
	case op.Kind == record.Require: // see onConflict
		c.answerSaved(k, ops[1:], results[1:])
	case op.Kind == record.Del, op.Kind == record.Restore, op.Kind == record.Dismiss, op.Kind == record.Adopt, op.Kind == record.Fill,
		op.Kind == record.Expire && !op.WantOld:
		var applied int64
		for i, r := range results {
			if r.Status == record.Applied && ops[i].Kind == op.Kind {
				applied++
			}
		}
		c.out.Int(applied)
	case result.Status == record.NotInteger:
		c.out.Error(errNotInteger)
	case result.Status == record.Overflow:
		c.out.Error(errOverflow)
	case op.Kind == record.Incr:
		c.out.Int(result.Number)
	case op.WantOld:
		c.out.Value(result.Old, result.Existed)
	case result.Status == record.Applied:
		c.out.Status("OK")
	default:
		c.out.Null()
	}
}

// metOtherType leaves out a Read or a Declare, which only finds a key for the op after it.
func metOtherType(ops []record.Op, results []record.Result) bool {
	for i := range results {
		if results[i].Status == record.OtherType && ops[i].Kind != record.Read && ops[i].Kind != record.Declare {
			return true
		}
	}
	return false
}

// answerUncertain gives the ID under which ATOLL.OUTCOME knows k.
func (c *conn) answerUncertain(k *call, outcomeID string) {
	switch ops := k.flight.request.Ops; ops[k.first].Kind {
	case record.Ask:
		c.answerOutcome(record.Unknown)
	case record.Guard:
		c.fail(k, "UNCERTAIN "+string(k.args[1])+mayOrMayNot)
	default:
		c.fail(k, "UNCERTAIN "+retry.ID(ops[0].Name, outcomeID)+mayOrMayNot)
	}
}
