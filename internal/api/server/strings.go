package server

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

var stringCommands = []*command{
	{name: "setnx", arity: 3, lastKey: 1, kind: write, ops: oneOp(record.Op{Kind: record.Set, Cond: record.IfAbsent}), reply: tookEffect, summary: "Sets a key that has no value."},
	{name: "getset", arity: 3, lastKey: 1, kind: write, ops: oneOp(record.Op{Kind: record.Set, WantOld: true}), summary: "Sets a key, and returns its previous value."},
	{name: "getdel", arity: 2, lastKey: 1, kind: write, ops: oneOp(record.Op{Kind: record.Del, WantOld: true}), reply: oldValue, summary: "Deletes a key, and returns its value."},
	{name: "delifeq", arity: 3, lastKey: 1, kind: write, ops: delIfEqualOps, summary: "Deletes a key if it has a given value."},
	{name: "msetnx", arity: -3, kind: write, ops: msetNXOps, reply: tookEffect, summary: "Sets several keys if none of them has a value."},
	{name: "msetex", arity: -4, kind: write, ops: msetExOps, reply: tookEffect, summary: "Sets a count of keys at once. Options: NX, XX, EX, PX, EXAT, PXAT, KEEPTTL."},
	{name: "append", arity: 3, lastKey: 1, kind: write, adds: true, ops: oneOp(record.Op{Kind: record.Append}), reply: newLength, summary: "Adds to the end of a value."},
	{name: "setrange", arity: 4, lastKey: 1, kind: write, ops: setRangeOps, reply: newLength, summary: "Overwrites part of a value."},
	{name: "incrbyfloat", arity: 3, lastKey: 1, kind: write, adds: true, ops: oneOp(record.Op{Kind: record.AddFloat}), reply: newFloat, summary: "Adds to a number that need not be whole."},
	{name: "strlen", arity: 2, lastKey: 1, kind: read, run: (*conn).strlen, summary: "Returns the length of a value."},
	{name: "getrange", arity: 4, lastKey: 1, kind: read, run: (*conn).getRange, summary: "Returns part of a value."},
	{name: "lcs", arity: -3, lastKey: 2, kind: read, run: (*conn).lcs, summary: "Returns the longest common subsequence of two values. Options: LEN, IDX, MINMATCHLEN, WITHMATCHLEN."},
	{name: "substr", arity: 4, lastKey: 1, kind: read, run: (*conn).getRange, summary: "Is GETRANGE."},
}

var errValueTooLarge = fmt.Sprintf("ERR string exceeds maximum allowed size: the limit is %d bytes", record.MaxValueBytes)

// A wording turns a write's results into its reply, where the kind of its first op does not say how.
type wording struct {
	first byte // see firstByte
	write func(c *conn, results []record.Result)
}

var (
	tookEffect = &wording{':', func(c *conn, results []record.Result) {
		c.out.Int(int64(bit(results[len(results)-1].Status == record.Applied)))
	}}
	oldValue  = &wording{'-', func(c *conn, results []record.Result) { c.out.Value(results[0].Old, results[0].Existed) }}
	newLength = &wording{':', func(c *conn, results []record.Result) {
		if results[0].Status == record.TooLong {
			c.out.Error(errValueTooLarge)
		} else {
			c.out.Int(results[0].Number)
		}
	}}
	newFloat = &wording{'$', func(c *conn, results []record.Result) {
		switch results[0].Status {
		case record.NotFloat:
			c.out.Error(errNotFloat)
		case record.NotFinite:
			c.out.Error("ERR increment would produce NaN or Infinity")
		default:
			c.out.Bulk(results[0].Old)
		}
	}}
)

// oneOp serves a command that takes a key, and perhaps a value.
func oneOp(model record.Op) func([]record.Op, [][]byte) ([]record.Op, string) {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		op := model
		if op.Key = args[1]; len(args) > 2 {
			op.Value = args[2]
		}
		return append(ops, op), ""
	}
}

func delIfEqualOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	return append(ops, record.Op{Kind: record.Del, Key: args[1], Cond: record.IfEqual, Match: args[2]}), ""
}

func msetNXOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	if len(args)%2 == 0 {
		return nil, arityError("msetnx")
	}
	return setAllIf(ops, record.IfAbsent, record.Op{Kind: record.Set}, args[1:]), ""
}

func msetExOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	n, ok := record.ParseInt(args[1])
	if !ok || n < 1 || n > math.MaxInt32 {
		return nil, "ERR invalid numkeys value or out of range"
	} else if 2+2*n > int64(len(args)) {
		return nil, errSyntax
	}
	options := args[2+2*n:]
	if slices.ContainsFunc(options, func(option []byte) bool { return named(option, "get", "ifeq") }) {
		return nil, errSyntax
	}
	set, refusal := setOps(nil, append(args[:3:3], options...))
	if refusal != "" {
		return nil, strings.Replace(refusal, "'set'", "'msetex'", 1)
	}
	return setAllIf(ops, set[0].Cond, set[0], args[2:2+2*n]), ""
}

// setAllIf runs set for each key and value, if all of the keys meet a condition.
func setAllIf(ops []record.Op, cond record.Cond, set record.Op, pairs [][]byte) []record.Op {
	for i := 0; cond != record.Always && i < len(pairs); i += 2 {
		ops = append(ops, record.Op{Kind: record.Require, Key: pairs[i], Cond: cond})
	}
	for pair := range slices.Chunk(pairs, 2) {
		set.Key, set.Value, set.Cond = pair[0], pair[1], record.Always
		ops = append(ops, set)
	}
	return record.Group(ops)
}

func setRangeOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	switch offset, ok := record.ParseInt(args[2]); {
	case !ok:
		return nil, errNotInteger
	case offset < 0:
		return nil, "ERR offset is out of range"
	case len(args[3]) > 0 && offset > int64(record.MaxValueBytes-len(args[3])):
		return nil, errValueTooLarge
	default:
		return append(ops, record.Op{Kind: record.SetRange, Key: args[1], Value: args[3], Delta: offset}), ""
	}
}

// peekAt lends reply the value of a command's key, which may be large, or answers that the key is a collection.
func (c *conn) peekAt(args [][]byte, reply func(value []byte)) {
	c.source.GetInfos(args[1:2], func(info store.Info) {
		if info.Type == record.TypeString {
			reply(info.Value)
		} else {
			c.out.Error(errOtherType)
		}
	})
}

func (c *conn) strlen(args [][]byte) {
	c.peekAt(args, func(value []byte) { c.out.Int(int64(len(value))) })
}

func (c *conn) getRange(args [][]byte) {
	first, okFirst := record.ParseInt(args[2])
	last, okLast := record.ParseInt(args[3])
	if !okFirst || !okLast {
		c.out.Error(errNotInteger)
		return
	}
	c.peekAt(args, func(value []byte) { c.answerRange(value, first, last) })
}

func (c *conn) answerRange(value []byte, first, last int64) {
	length := int64(len(value))
	index := func(i int64) int64 {
		if i < 0 {
			return max(0, length+i)
		}
		return i
	}
	if from, to := index(first), min(index(last), length-1); from > to || last < first && first < 0 {
		c.out.Text("")
	} else {
		c.out.Bulk(value[from : to+1])
	}
}
