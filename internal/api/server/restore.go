package server

import (
	"fmt"
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// restoreCommands save values, and bring them back from the past. Each is harmless to repeat.
var restoreCommands = []*command{
	{name: "atoll.written", arity: -2, kind: read, query: scanQuery(store.Written), summary: "Lists every key that was ever written, deleted ones too, as SCAN does."},
	{name: "atoll.dump", arity: -2, lastKey: 1, kind: read, history: onePage, run: (*conn).dump, summary: "Returns a key's value and a page of its conflicts, as they were at one moment."},
	{name: "atoll.snapshot", arity: 1, kind: read, whole: true, history: takeSnapshot, run: (*conn).snapshot, summary: "Has a keeper remember all keys as they are now, and names that snapshot."},
	{name: "atoll.dumpat", arity: -3, lastKey: 1, kind: read, history: pageOfSnapshot, run: (*conn).dumpAt, summary: "Is ATOLL.DUMP for a key as it was in a snapshot."},
	{name: "atoll.release", arity: 2, lastKey: 1, kind: read, history: releaseSnapshot, run: (*conn).dropSnapshot, summary: "Drops a snapshot that is no longer needed."},
	{name: "atoll.hides", arity: 2, run: (*conn).hidesAny, summary: "Says whether a key with a prefix could be hidden from this user."},
	{name: "atoll.restoreif", arity: 4, lastKey: 1, kind: write, ops: restoreIfOps, summary: "Restores a conflict if the key is still at a version, and drops that version's value."},
	{name: "atoll.restoreloser", arity: 3, lastKey: 1, kind: write, ops: restoreLoserOps, summary: "Restores a conflict, unless that would undo the restore of another."},
	{name: "atoll.replace", arity: -3, kind: write, ops: replaceOps, summary: "Sets several keys, and keeps the values that it replaces as conflicts."},
	{name: "atoll.fill", arity: -3, kind: write, ops: fillOps, summary: "Sets those of several keys that have no value, and counts them."},
	{name: "atoll.setuntil", arity: -4, kind: write, ops: untilOps("atoll.setuntil", setOp), summary: "Is MSET with a time of ATOLL.CLOCK after each value, at which it expires."},
	{name: "atoll.replaceuntil", arity: -4, kind: write, ops: untilOps("atoll.replaceuntil", record.ReplaceOp), summary: "Is ATOLL.REPLACE with such times."},
	{name: "atoll.filluntil", arity: -4, kind: write, ops: untilOps("atoll.filluntil", fillOp), summary: "Is ATOLL.FILL with such times."},
	{name: "atoll.addconflict", arity: -5, lastKey: 1, kind: write, ops: adoptOps, summary: "Puts an entry from ATOLL.CONFLICTS back in a key's history."},
}

func restoreIfOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	return onConflict(ops, args[1], args[3], func(key, version []byte) record.Op { return record.RestoreIfOp(key, args[2], version) })
}

func restoreLoserOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	return onConflict(ops, args[1], args[2], record.RestoreLoserOp)
}

var (
	replaceOps = pairOps("atoll.replace", record.ReplaceOp)
	fillOps    = pairOps("atoll.fill", fillOp)
)

func fillOp(key, value []byte) record.Op { return record.Op{Kind: record.Fill, Key: key, Value: value} }

// untilOps serves a command that takes keys, values and deadlines in turn.
func untilOps(name string, opOf func(key, value []byte) record.Op) func([]record.Op, [][]byte) ([]record.Op, string) {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		if len(args)%3 != 1 {
			return nil, arityError(name)
		}
		for three := range slices.Chunk(args[1:], 3) {
			op := opOf(three[0], three[1])
			if op.Several = len(args) > 4; op.Kind == record.Restore { // which has no room for a time
				ops, op = append(ops, op), record.Op{Kind: record.Expire, Key: op.Key}
			}
			if refusal := atMeshMilli.give(&op, three[2], 1, name); refusal != "" {
				return nil, refusal
			}
			ops = append(ops, op)
		}
		return ops, ""
	}
}

const maxNodeNameBytes = 255

// adoptOps reads: key version time node [value].
func adoptOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	if len(args) > 6 {
		return nil, arityError("atoll.addconflict")
	}
	at, err := time.Parse(time.RFC3339, string(args[3]))
	loser := record.Conflict{Stamp: at.UnixMilli(), Writer: writerNamed(string(args[4])), Deleted: len(args) == 5}
	if node := string(args[4]); loser.Writer == record.WriterOf(node) && len(node) <= maxNodeNameBytes {
		loser.Node = node
	}
	if !loser.Deleted {
		loser.Value = args[5]
	}
	var ok bool
	ops, _ = onConflict(ops, args[1], args[2], func(key, version []byte) (op record.Op) {
		loser.Version = string(version)
		op, ok = record.AdoptOp(key, loser)
		return op
	})
	if _, t, _ := record.SplitMemberVersion(string(args[2])); ok && t == record.TypeSortedSet && !loser.Deleted {
		_, ok = record.ParseScore(loser.Value)
	}
	if err != nil || !ok {
		return nil, "ERR the version, time and value are not those of an entry from ATOLL.CONFLICTS"
	}
	return ops, ""
}

// writerNamed is the reverse of Backend.WriterName.
func writerNamed(name string) (w record.Writer) {
	if _, err := fmt.Sscanf(name, "unknown-%8x", &w); err != nil || name != fmt.Sprintf("unknown-%08x", w) {
		return record.WriterOf(name)
	}
	return w
}
