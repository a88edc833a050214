package server

import (
	"math"
	"slices"
	"sync/atomic"

	"atoll/internal/frontier"
	"atoll/internal/order"
	"atoll/internal/record"
)

var writeCommands = []*command{
	{name: "set", arity: -3, lastKey: 1, kind: write, ops: setOps, summary: "Sets a key. Options: NX, XX, IFEQ value, GET."},
	{name: "del", arity: -2, lastKey: -1, kind: write, ops: delOps, summary: "Deletes keys."},
	{name: "mset", arity: -3, kind: write, ops: msetOps, summary: "Sets several keys at once."},
	{name: "atoll.setif", arity: 4, lastKey: 1, kind: write, ops: ifVersionOps(record.Set), summary: "Sets a key if it is still at a version."},
	{name: "atoll.delif", arity: 3, lastKey: 1, kind: write, ops: ifVersionOps(record.Del), summary: "Deletes a key if it is still at a version."},
	{name: "atoll.restore", arity: 3, lastKey: 1, kind: write, ops: conflictOps(record.Restore), summary: "Gives a key the value of one of its conflicts, and dismisses that."},
	{name: "atoll.dismiss", arity: 3, lastKey: 1, kind: write, ops: conflictOps(record.Dismiss), summary: "Takes a conflict off a key's list."},
	{name: "atoll.once", arity: -4, kind: write, ops: onceOps, summary: "Runs a write once for an ID, and repeats its first answer."},
	{name: "atoll.outcome", arity: 2, kind: write, ops: outcomeOps, summary: "Says whether an uncertain write was saved."},
	{name: "incr", arity: 2, lastKey: 1, kind: write, ops: incrOps(1), summary: "Adds one to a counter."},
	{name: "decr", arity: 2, lastKey: 1, kind: write, ops: incrOps(-1), summary: "Takes one from a counter."},
	{name: "incrby", arity: 3, lastKey: 1, kind: write, ops: incrOps(1), summary: "Adds to a counter."},
	{name: "decrby", arity: 3, lastKey: 1, kind: write, ops: incrOps(-1), summary: "Takes from a counter."},
}

const (
	errSyntax     = "ERR syntax error"
	errNotInteger = "ERR value is not an integer or out of range"
	mayOrMayNot   = " the write may or may not take effect"
	errNoExpiry   = "ERR keys do not expire in Atoll: EX, PX, EXAT, PXAT and KEEPTTL are not supported"
)

// A flight is one request: writes of one connection that arrived together.
type flight struct {
	request order.Request
	weight  int
	outcome order.Outcome     // set before landed
	seen    frontier.Frontier // the same
	landed  atomic.Bool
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
	case c.inMulti:
		k.refusal = "ERR not applied: transactions are not supported, and DISCARD ends this one"
	case c.awaitsToken() || c.readsKeyOf(ops):
		return false
	case c.now >= deadline:
		k.refusal = "TRYAGAIN the write ran out of time behind earlier commands"
	case c.unread() > c.share(maxUnreadBytes) && c.clogged():
		k.refusal = "TRYAGAIN too many unread replies"
	case c.server.writeBytes.Load() > maxWriteBytes:
		k.refusal = "TRYAGAIN this node has too many writes in flight"
	default:
		c.board(k, ops)
	}
	return true
}

func checkKeys(ops []record.Op) (refusal string) {
	for i := range ops {
		if op := &ops[i]; len(op.Key) > record.MaxKeyBytes {
			return errKeyTooLarge
		} else if op.Kind < record.Expire && record.TopicOf(op.Key) != record.NoTopic {
			return "ERR keys that start with the bytes ff 00 fe a7 01 are reserved"
		}
	}
	return ""
}

// readsKeyOf reports whether an earlier read has yet to look at a key of ops.
func (c *conn) readsKeyOf(ops []record.Op) bool {
	return len(c.reading) > 0 && slices.ContainsFunc(ops, func(op record.Op) bool { return c.reading[hashKey(op.Key)] > 0 })
}

// board puts k's ops in the request being filled, or in a new one.
func (c *conn) board(k *call, ops []record.Op) {
	size := 0
	for _, op := range ops {
		size += len(op.Key) + len(op.Value) + len(op.Match)
		if op.WantOld { // its answer may be as large as any value
			size += record.MaxValueBytes
			k.weight += record.MaxValueBytes
			c.queuedBytes += record.MaxValueBytes
		}
	}
	deadline := k.arrived + c.server.hold
	// With no keeper, one write that needs its key's past refuses its whole request.
	// A question may be put to the host more than once.
	alone := c.server.backend.Store() == nil || ops[0].Kind == record.Ask
	if f := c.filling; f != nil && (alone || f.request.Deadline != deadline ||
		len(f.request.Ops)+len(ops) > requestOps || f.weight+size > requestBytes) {
		c.launch()
	}
	if c.filling == nil {
		room := min(requestOps, len(c.queue)-c.passed) // the calls that may yet join it
		if alone {
			room = len(ops)
		}
		c.filling = &flight{request: order.Request{Ops: make([]record.Op, 0, room), Need: c.brought, Deadline: deadline}}
	}
	f := c.filling
	k.flight, k.first, k.end = f, len(f.request.Ops), len(f.request.Ops)+len(ops)
	f.request.Ops = append(f.request.Ops, ops...)
	if f.weight += size; alone {
		c.launch()
	}
}

// launch hands the request being filled to the backend.
func (c *conn) launch() {
	f := c.filling
	if f == nil {
		return
	}
	c.filling = nil
	weight := int64(f.weight + opWeight*len(f.request.Ops))
	c.server.writeBytes.Add(weight)
	f.request.Done = func(outcome order.Outcome) {
		c.server.writeBytes.Add(-weight)
		f.outcome, f.seen = outcome, c.server.backend.Seen()
		f.landed.Store(true)
		c.sock.wake()
	}
	request := f.request // the backend's own copy
	c.server.backend.Write(&request)
}

func (c *conn) answerWrite(k *call) bool {
	f := k.flight
	if !f.landed.Load() {
		due := k.arrived + c.server.backstop
		if c.now < due {
			c.wakeBy(due)
			return false
		}
		c.answerUncertain(k, "")
		return true
	}
	ops := f.request.Ops[k.first:k.end]
	switch outcome := &f.outcome; {
	case outcome.Fate == order.Saved && ops[0].Kind == record.Ask:
		c.see(f.seen)
		c.answerOutcome(outcome.Results[0].Verdict())
	case outcome.Fate == order.Saved:
		c.see(f.seen)
		c.receipt = receipt{outcome.Epoch, outcome.Host, outcome.Standby}
		c.answerSaved(k, ops, outcome.Results[k.first:k.end])
	case outcome.Fate == order.Refused && ops[0].Kind != record.Ask:
		c.fail(k, "TRYAGAIN "+outcome.Reason)
	default:
		c.answerUncertain(k, outcome.ID)
	}
	return true
}

// answerSaved words the results of one command.
func (c *conn) answerSaved(k *call, ops []record.Op, results []record.Result) {
	switch op, result := &ops[0], results[0]; {
	case op.Kind == record.Guard:
		c.answerOnce(k, ops, results)
	case result.Status == record.Unreadable:
		c.out.Error("TRYAGAIN the host cannot read the key's history from its disk")
	case result.Status == record.Outdated:
		c.out.Null()
	case op.Kind == record.Del, op.Kind == record.Restore, op.Kind == record.Dismiss, op.Kind == record.Adopt, op.Kind == record.Fill:
		var applied int64
		for _, r := range results {
			if r.Status == record.Applied {
				applied++
			}
		}
		c.out.Int(applied)
	case result.Status == record.NotInteger:
		c.out.Error(errNotInteger)
	case result.Status == record.Overflow:
		c.out.Error("ERR increment or decrement would overflow")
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

func setOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	op := record.Op{Kind: record.Set, Key: args[1], Value: args[2], Cond: record.Always}
	for rest := args[3:]; len(rest) > 0; rest = rest[1:] {
		cond := op.Cond
		switch option := rest[0]; {
		case named(option, "get"):
			op.WantOld = true
		case named(option, "nx"):
			cond = record.IfAbsent
		case named(option, "xx"):
			cond = record.IfPresent
		case named(option, "ifeq") && len(rest) > 1 && op.Cond == record.Always:
			cond, op.Match, rest = record.IfEqual, rest[1], rest[1:]
		case named(option, "ex", "px", "exat", "pxat", "keepttl"):
			return nil, errNoExpiry
		default:
			return nil, errSyntax
		}
		if op.Cond != record.Always && op.Cond != cond {
			return nil, errSyntax
		}
		op.Cond = cond
	}
	return append(ops, op), ""
}

func msetOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	if len(args)%2 == 0 {
		return nil, arityError("mset")
	}
	for pair := range slices.Chunk(args[1:], 2) {
		ops = append(ops, record.Op{Kind: record.Set, Key: pair[0], Value: pair[1]})
	}
	return ops, ""
}

func ifVersionOps(kind record.Kind) func([]record.Op, [][]byte) ([]record.Op, string) {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		op := record.Op{Kind: kind, Key: args[1], Cond: record.IfVersion, Match: args[2]}
		if kind == record.Set {
			op.Value = args[3]
		}
		return append(ops, op), ""
	}
}

func conflictOps(kind record.Kind) func([]record.Op, [][]byte) ([]record.Op, string) {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		return append(ops, record.Op{Kind: kind, Key: args[1], Match: args[2]}), ""
	}
}

func delOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	for _, key := range args[1:] {
		ops = append(ops, record.Op{Kind: record.Del, Key: key})
	}
	return ops, ""
}

// incrOps serves INCR and INCRBY with sign 1, and DECR and DECRBY with -1.
func incrOps(sign int64) func([]record.Op, [][]byte) ([]record.Op, string) {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		amount, ok := int64(1), true
		if len(args) > 2 {
			amount, ok = record.ParseInt(args[2])
		}
		if !ok {
			return nil, errNotInteger
		}
		if sign < 0 && amount == math.MinInt64 {
			return nil, "ERR decrement would overflow"
		}
		return append(ops, record.Op{Kind: record.Incr, Key: args[1], Delta: sign * amount}), ""
	}
}
