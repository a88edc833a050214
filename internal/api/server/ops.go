package server

import (
	"fmt"
	"math"
	"slices"

	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
)

var writeCommands = []*command{
	{name: "set", arity: -3, lastKey: 1, kind: write, ops: setOps, summary: "Sets a key. Options: NX, XX, IFEQ value, GET, EX, PX, EXAT, PXAT, KEEPTTL."},
	{name: "del", arity: -2, lastKey: -1, kind: write, ops: delOps, summary: "Deletes keys."},
	{name: "mset", arity: -3, kind: write, ops: msetOps, summary: "Sets several keys at once."},
	{name: "atoll.setif", arity: -4, lastKey: 1, kind: write, ops: ifVersionOps(record.Set), summary: "Sets a key if it is still at a version. Options: EX, PX, EXAT, PXAT, KEEPTTL."},
	{name: "atoll.delif", arity: 3, lastKey: 1, kind: write, ops: ifVersionOps(record.Del), summary: "Deletes a key if it is still at a version."},
	{name: "atoll.restore", arity: 3, lastKey: 1, kind: write, ops: conflictOps(record.Restore), summary: "Gives a key the value of one of its conflicts, and dismisses that."},
	{name: "atoll.dismiss", arity: 3, lastKey: 1, kind: write, ops: conflictOps(record.Dismiss), summary: "Takes a conflict off a key's list."},
	{name: "atoll.once", arity: -4, kind: write, ops: onceOps, variant: onceBlocking, summary: "Runs a write once for an ID, and repeats its first answer."},
	{name: "atoll.outcome", arity: -2, kind: write, ops: outcomeOps, summary: "Says whether an uncertain write was saved."},
	{name: "incr", arity: 2, lastKey: 1, kind: write, adds: true, ops: incrOps(1), summary: "Adds one to a counter."},
	{name: "decr", arity: 2, lastKey: 1, kind: write, adds: true, ops: incrOps(-1), summary: "Takes one from a counter."},
	{name: "incrby", arity: 3, lastKey: 1, kind: write, adds: true, ops: incrOps(1), summary: "Adds to a counter."},
	{name: "decrby", arity: 3, lastKey: 1, kind: write, adds: true, ops: incrOps(-1), summary: "Takes from a counter."},
}

func setOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	op := record.Op{Kind: record.Set, Key: args[1], Value: args[2], Cond: record.Always}
	var times timeOptions
	for rest := args[3:]; len(rest) > 0; rest = rest[1:] {
		if n := times.take(rest, record.Set); n > 0 {
			rest = rest[n-1:]
			continue
		}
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
		default:
			return nil, errSyntax
		}
		if op.Cond != record.Always && op.Cond != cond {
			return nil, errSyntax
		}
		op.Cond = cond
	}
	refusal := times.give(&op, "set")
	return append(ops, op), refusal
}

var msetOps = pairOps("mset", setOp)

func setOp(key, value []byte) record.Op { return record.Op{Kind: record.Set, Key: key, Value: value} }

// pairOps serves a command that takes keys and values in turn.
func pairOps(name string, opOf func(key, value []byte) record.Op) func([]record.Op, [][]byte) ([]record.Op, string) {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		if len(args)%2 == 0 {
			return nil, arityError(name)
		}
		for pair := range slices.Chunk(args[1:], 2) {
			op := opOf(pair[0], pair[1])
			op.Several = len(args) > 3
			ops = append(ops, op)
		}
		return ops, ""
	}
}

func ifVersionOps(kind record.Kind) func([]record.Op, [][]byte) ([]record.Op, string) {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		op := record.Op{Kind: kind, Key: args[1], Cond: record.IfVersion, Match: args[2]}
		var refusal string
		if kind == record.Set {
			op.Value = args[3]
			refusal = takeTimeOptions(&op, args[4:], "atoll.setif")
		}
		return append(ops, op), refusal
	}
}

func conflictOps(kind record.Kind) func([]record.Op, [][]byte) ([]record.Op, string) {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		return onConflict(ops, args[1], args[2], func(key, version []byte) record.Op { return record.Op{Kind: kind, Key: key, Match: version} })
	}
}

func delOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	for _, key := range args[1:] {
		ops = append(ops, record.Op{Kind: record.Del, Key: key, Several: len(args) > 2})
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

const errReservedKey = "ERR " + phrase.ReservedKeys

func checkKeys(ops []record.Op) (refusal string) {
	for i := range ops {
		if op := &ops[i]; op.Row {
			continue // an op before it has its collection's key
		} else if op.Kind > record.Open && op.Kind != record.Script && op.Kind != record.Push && len(op.Value) > record.MaxValueBytes {
			return fmt.Sprintf("ERR command too large: the limit for one that the host runs on many members is %d bytes", record.MaxValueBytes)
		} else if len(op.Key) > record.MaxKeyBytes {
			return errKeyTooLarge
		} else if (op.Kind < record.Prune || op.Kind.Plain()) && record.TopicOf(op.Key) != record.NoTopic {
			return errReservedKey
		}
	}
	if err := record.CheckRequest(ops); err != nil {
		return "ERR command too large: " + err.Error()
	}
	return ""
}
