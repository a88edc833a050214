package server

import (
	"math"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

var expiryCommands = []*command{
	{name: "setex", arity: 4, lastKey: 1, kind: write, ops: setExOps("setex", inSeconds), summary: "Sets a key for some seconds."},
	{name: "psetex", arity: 4, lastKey: 1, kind: write, ops: setExOps("psetex", inMillis), summary: "Sets a key for some milliseconds."},
	{name: "getex", arity: -2, lastKey: 1, kind: write, ops: getExOps, summary: "Returns a key's value, and changes its deadline. Options: EX, PX, EXAT, PXAT, PERSIST."},
	{name: "expire", arity: -3, lastKey: 1, kind: write, ops: expireOps("expire", inSeconds), summary: "Has a key expire in some seconds. Options: NX, XX, GT, LT."},
	{name: "pexpire", arity: -3, lastKey: 1, kind: write, ops: expireOps("pexpire", inMillis), summary: "Is EXPIRE in milliseconds."},
	{name: "expireat", arity: -3, lastKey: 1, kind: write, ops: expireOps("expireat", atSecond), summary: "Is EXPIRE with a Unix time."},
	{name: "pexpireat", arity: -3, lastKey: 1, kind: write, ops: expireOps("pexpireat", atMilli), summary: "Is EXPIRE with a Unix time in milliseconds."},
	{name: "persist", arity: 2, lastKey: 1, kind: write, ops: persistOps, summary: "Takes a key's deadline away."},
	{name: "atoll.clock", arity: 1, run: (*conn).tellMeshTime, summary: "Returns the mesh clock's time, in milliseconds."},
	{name: "ttl", arity: 2, lastKey: 1, kind: read, run: tellDeadline(inSeconds), summary: "Returns the seconds until a key expires."},
	{name: "pttl", arity: 2, lastKey: 1, kind: read, run: tellDeadline(inMillis), summary: "Is TTL in milliseconds."},
	{name: "expiretime", arity: 2, lastKey: 1, kind: read, run: tellDeadline(atSecond), summary: "Returns the Unix time at which a key expires."},
	{name: "pexpiretime", arity: 2, lastKey: 1, kind: read, run: tellDeadline(atMilli), summary: "Is EXPIRETIME in milliseconds."},
}

// A timeForm is how a command gives a time.
type timeForm struct {
	option string // of SET and GETEX
	rule   record.Timing
	millis int64 // in its unit
}

var (
	inSeconds = timeForm{"ex", record.After, 1000}
	inMillis  = timeForm{"px", record.After, 1}
	atSecond  = timeForm{"exat", record.At, 1000}
	atMilli   = timeForm{"pxat", record.At, 1}
	// Files have the mesh's time, so that no node's wall clock decides what a backup is worth.
	atMeshMilli = timeForm{"", record.AtMeshTime, 1}
	timeForms   = []*timeForm{&inSeconds, &inMillis, &atSecond, &atMilli}
)

// give puts a time in op, unless it is below least or past the end of Unix time.
func (f timeForm) give(op *record.Op, text []byte, least int64, command string) (refusal string) {
	n, ok := record.ParseInt(text)
	if !ok {
		return errNotInteger
	}
	if n < max(least, math.MinInt64/f.millis) || n > math.MaxInt64/f.millis || f.rule == record.After && n*f.millis > math.MaxInt64-time.Now().UnixMilli() {
		return "ERR invalid expire time in '" + command + "' command"
	}
	op.Timing, op.Delta = op.Timing|f.rule, max(n*f.millis, 0)
	return ""
}

// timeOptions gathers those of SET or GETEX. One may be repeated, but no two may be mixed.
type timeOptions struct {
	form    *timeForm
	time    []byte
	flagged bool // with KEEPTTL or PERSIST
}

// take reports how many of args are such an option, which is 0 if they do not start with one that is allowed.
func (o *timeOptions) take(args [][]byte, kind record.Kind) int {
	if o.form == nil && (kind == record.Set && named(args[0], "keepttl") || kind == record.Expire && named(args[0], "persist")) {
		o.flagged = true
		return 1
	}
	for _, form := range timeForms {
		if named(args[0], form.option) && len(args) > 1 && !o.flagged && (o.form == nil || o.form == form) {
			o.form, o.time = form, args[1]
			return 2
		}
	}
	return 0
}

// give puts the options in op. With none, a SET takes a deadline away and a GETEX keeps it.
func (o *timeOptions) give(op *record.Op, command string) (refusal string) {
	if o.form != nil {
		return o.form.give(op, o.time, 1, command)
	}
	if o.flagged == (op.Kind == record.Set) {
		op.Timing = record.KeepDeadline
	}
	return ""
}

// takeTimeOptions is for a command that has no others.
func takeTimeOptions(op *record.Op, args [][]byte, command string) (refusal string) {
	var options timeOptions
	for len(args) > 0 {
		n := options.take(args, op.Kind)
		if n == 0 {
			return errSyntax
		}
		args = args[n:]
	}
	return options.give(op, command)
}

func setExOps(name string, form timeForm) func([]record.Op, [][]byte) ([]record.Op, string) {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		op := record.Op{Kind: record.Set, Key: args[1], Value: args[3]}
		refusal := form.give(&op, args[2], 1, name)
		return append(ops, op), refusal
	}
}

func getExOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	op := record.Op{Kind: record.Expire, Key: args[1], WantOld: true}
	refusal := takeTimeOptions(&op, args[2:], "getex")
	return append(ops, op), refusal
}

func expireOps(name string, form timeForm) func([]record.Op, [][]byte) ([]record.Op, string) {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		op := record.Op{Kind: record.Expire, Key: args[1]}
		for _, option := range args[3:] {
			switch {
			case named(option, "nx"):
				op.Timing |= record.IfUntimed
			case named(option, "xx"):
				op.Timing |= record.IfTimed
			case named(option, "gt"):
				op.Timing |= record.IfLater
			case named(option, "lt"):
				op.Timing |= record.IfSooner
			default:
				return nil, "ERR Unsupported option " + excerpt(option)
			}
		}
		switch t := op.Timing; {
		case t&record.IfUntimed != 0 && t != record.IfUntimed:
			return nil, "ERR NX and XX, GT or LT options at the same time are not compatible"
		case t&record.IfLater != 0 && t&record.IfSooner != 0:
			return nil, "ERR GT and LT options at the same time are not compatible"
		}
		refusal := form.give(&op, args[2], math.MinInt64, name)
		return append(ops, op), refusal
	}
}

func persistOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	return append(ops, record.Op{Kind: record.Expire, Key: args[1]}), ""
}

// deadlineNow is the present, as a deadline has it.
func (c *conn) deadlineNow() int64 {
	now, _, _ := c.server.backend.Times(c.now)
	return now
}

// moved is a time on the clock that reads to when its own reads from.
func moved(time, from, to int64) int64 { return time + min(to-from, math.MaxInt64-time) }

// fromUnix turns the Unix times in ops into deadlines. That comes after an ID's digest, which must be the same on every node.
func (c *conn) fromUnix(ops []record.Op) {
	for i := range ops {
		op := &ops[i]
		if op.Timing.Rule() != record.At {
			continue
		}
		if now, unix, guessed := c.server.backend.Times(c.now); guessed {
			op.Timing, op.Delta = op.Timing&^record.At|record.After, op.Delta-unix
		} else {
			op.Delta = moved(op.Delta, unix, now)
		}
	}
}

func tellDeadline(form timeForm) func(*conn, [][]byte) {
	return func(c *conn, args [][]byte) {
		deadline, exists := c.source.Deadline(args[1])
		if !exists {
			c.out.Int(-2)
		} else {
			c.writeDeadline(deadline, form)
		}
	}
}

func (c *conn) tellMeshTime([][]byte) {
	if now := c.server.backend.MeshTime(c.now); now != 0 {
		c.out.Int(c.server.backend.TimeOf(now))
	} else {
		c.out.Null()
	}
}

// writeDeadline gives -1 for none.
func (c *conn) writeDeadline(deadline int64, form timeForm) {
	if deadline == 0 {
		c.out.Int(-1)
		return
	}
	now, unix, _ := c.server.backend.Times(c.now)
	switch form.rule {
	case record.After:
		unix = 0
	case record.AtMeshTime:
		unix = now + c.server.backend.Corrected()
	}
	millis, unit := uint64(max(moved(deadline, now, unix), 0)), uint64(form.millis)
	c.out.Int(int64((millis + unit/2) / unit))
}

// readsOverdue reports whether k would read a value from s whose deadline has come. It is then fetched,
// as on a cache, since the node's loop has the host end such a value first.
func (c *conn) readsOverdue(k *call, s *store.Store) bool {
	return s.MayHaveOverdue() && k.is(read) && k.part().Snapshot == 0 && !k.cmd.whole && len(s.Overdue(k.cmd.keysOf(k.args), c.deadlineNow())) > 0
}
