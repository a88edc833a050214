package server

import (
	"bytes"
	"cmp"
	"math"
	"strings"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

// memberCommands save the members of any collection, and bring them back.
var memberCommands = []*command{
	reading("atoll.membersat", 5, pickSaved, showSaved, "Returns a page of a collection of some type, as it was in a snapshot, from a name on."),
	{name: "atoll.load", arity: -7, lastKey: 1, kind: write, ops: loadOps, replyTo: loadedRows, summary: "Is ATOLL.FILL, ATOLL.REPLACE or MSET for members of a collection."},
}

// pickSaved reads: key type snapshot from.
func pickSaved(args [][]byte) (*collection.Query, string) {
	t, refusal := collectionType(args[2])
	return &collection.Query{Type: t, Keys: args[1:2], By: collection.Scan, Names: [][]byte{args[4], []byte("*")},
		Limit: math.MaxInt32, Gives: collection.Values, Snapshot: snapshotID(args[3])}, refusal
}

func showSaved(c *conn, args [][]byte, found *collection.Found) {
	t, _ := collectionType(args[2])
	c.out.Array(2)
	c.out.Value(found.Next, found.Next != nil)
	c.listPage(t, found.Members, true)
}

func collectionType(name []byte) (t record.Type, refusal string) {
	if t, _ = record.TypeNamed(string(name)); t == record.TypeString {
		refusal = "ERR the type must be hash, set, zset, list or stream"
	}
	return t, refusal
}

var loaders = map[string]func(key, value []byte) record.Op{"fill": fillOp, "replace": record.ReplaceOp, "replacegt": record.ReplaceOp, "set": setOp,
	"drop": func(key, _ []byte) record.Op { return record.Op{Kind: record.Del, Key: key} }}

// loadOps reads: key type FILL|REPLACE|REPLACEGT|SET|DROP deadline member value... The deadline is a time of ATOLL.CLOCK, or 0 for none.
// FILL gives it only to a key that had no value, and REPLACEGT also to one whose own is sooner. WHOLE or IF=version may come last; see loadWholeOps and loadOverOps.
func loadOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	if len(args)%2 == 0 && named(args[len(args)-1], "whole") {
		return loadWholeOps(ops, args[:len(args)-1])
	} else if len(args)%2 == 0 {
		version, given := bytes.CutPrefix(args[len(args)-1], []byte("IF="))
		if !given {
			return nil, errSyntax
		}
		return loadOverOps(ops, args[:len(args)-1], version)
	}
	t, bad := collectionType(args[2])
	load := loaders[strings.ToLower(string(args[3]))]
	if load == nil || t == record.TypeStream && named(args[3], "drop") { // its rows depend on each other
		return nil, errSyntax
	}
	first := len(ops)
	ops, refusal := rowOps(ops, t, args[1], args[5:], 2, func(pair [][]byte) record.Op {
		value := pair[1]
		if score, ok := record.ParseScore(value); t == record.TypeSortedSet && ok {
			value = record.AppendScore(nil, score)
		} else if t == record.TypeSortedSet {
			bad = errNotFloat
		} else if t == record.TypeSet {
			value = nil
		} else if t == record.TypeList {
			place, ok := collection.ParsePlace(pair[0])
			if !ok {
				bad = "ERR the place of a list's item must be one from an export, or a number from 0 on"
			}
			return load([]byte(place), value)
		} else if t == record.TypeStream {
			op, problem := loadIntoStream(load, pair[0], value)
			bad = cmp.Or(bad, problem)
			return op
		}
		return load(pair[0], value)
	})
	if refusal = cmp.Or(bad, refusal); refusal != "" {
		return nil, refusal
	}
	retime := record.Op{Kind: record.Expire, Key: args[1]}
	if string(args[4]) != "0" {
		refusal = atMeshMilli.give(&retime, args[4], 1, "atoll.load")
		ops[first].Until(retime.Timing, retime.Delta)
	}
	if ops[first+1].Kind == record.Fill {
		retime.Timing = record.KeepDeadline
	} else if named(args[3], "replacegt") {
		retime.Timing |= record.IfLater
	}
	ops[first].Delta++ // a key of another type keeps its deadline too
	return append(ops, retime), refusal
}

// loadWholeOps makes the members a key's whole value, in one write. With FILL it does nothing if the key has any.
func loadWholeOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	if named(args[3], "set") {
		return loadOps(append(ops, record.Op{Kind: record.Del, Key: args[1]}), args)
	} else if named(args[3], "fill") {
		return loadIf(ops, args, record.Op{Kind: record.Require, Key: args[1], Cond: record.IfAbsent})
	}
	return nil, errSyntax
}

// loadOverOps first takes the key's whole value away, which REPLACE keeps as a conflict. It does nothing unless the key is at the version.
func loadOverOps(ops []record.Op, args [][]byte, version []byte) ([]record.Op, string) {
	load, key := loaders[strings.ToLower(string(args[3]))], args[1]
	if !named(args[3], "replace", "replacegt", "set") {
		return nil, errSyntax
	}
	return loadIf(ops, args, record.Op{Kind: record.Require, Key: key, Cond: record.IfVersion, Match: version},
		load(key, version), record.Op{Kind: record.Del, Key: key, Cond: record.IfEqual, Match: version})
}

// loadIf puts some ops before a load. The first is a Require, on which all depend.
func loadIf(ops []record.Op, args [][]byte, before ...record.Op) ([]record.Op, string) {
	first := len(ops)
	ops, refusal := loadOps(append(ops, before...), args)
	if refusal == "" {
		ops[first].Delta = int64(len(ops) - first)
	}
	return ops, refusal
}

// loadedRows counts the members that were written, or gives nil if a condition on the key has failed.
func loadedRows(args [][]byte) *wording {
	members, first := (len(args)-5)/2, ":-"[1-len(args)%2]
	return &wording{first, func(c *conn, results []record.Result) {
		if end := len(results) - 1; results[0].Status == record.Outdated { // the last is for the deadline
			c.out.Null()
		} else {
			appliedRows.write(c, results[end-1-members:end])
		}
	}}
}

// onConflict appends op, which names a conflict of its key by this version. If that is a member's, it is aimed at the member's row.
func onConflict(ops []record.Op, key, version []byte, opOf func(key, version []byte) record.Op) ([]record.Op, string) {
	own, t, member := record.SplitMemberVersion(string(version))
	if t == record.TypeString {
		return append(ops, opOf(key, version)), ""
	} else if len(member) > t.MaxNameBytes() {
		return nil, errMemberTooLarge
	}
	op, head := onRow(opOf(member, []byte(own)), t, key), record.Op{Kind: record.Require, Key: key, Delta: 2}
	if op.Cond == record.IfVersion { // an app knows only the key's
		head.Cond, head.Match, op.Cond = op.Cond, op.Value, record.Derived
	}
	return append(ops, head, op), ""
}
