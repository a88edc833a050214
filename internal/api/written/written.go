// Package written tells which keys a command may write, for a client that has lost its node and cannot ask.
package written

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
)

// Any argument of a command may be a key that it overwrites. These lists only narrow that, so that values take no room
// in a token. A command that they lack is safe, and the server's tests check each name against its table.
var (
	onlyFirst = strings.Fields(`set atoll.setif atoll.delif atoll.restore atoll.dismiss atoll.restoreif atoll.restoreloser atoll.addconflict
		setex psetex getex expire pexpire expireat pexpireat persist setnx getset getdel delifeq append setrange atoll.fillstock atoll.shares atoll.popped atoll.reclaim
		hset hmset hsetnx hdel hgetdel hincrby hincrbyfloat sadd srem spop zadd zincrby zrem zremrangebyrank zremrangebyscore zremrangebylex
		zpopmin zpopmax zunionstore zinterstore zdiffstore geoadd atoll.load xadd xdel xtrim xack xclaim xautoclaim
		lpush rpush lpushx rpushx lpop rpop linsert lset lrem ltrim`)
	increments = strings.Fields("incr decr incrby decrby incrbyfloat atoll.stock atoll.take atoll.put")
	inPairs    = strings.Fields("mset msetnx atoll.replace atoll.fill")
)

// Keys gives at least the keys that a write may change, those whose deadline it changes,
// and those to which it may do more than that or add a number.
func Keys(command [][]byte) (keys, retimed, overwritten [][]byte) {
	if len(command) < 2 {
		return nil, nil, nil
	}
	keys = command[1:]
	switch name := string(bytes.ToLower(command[0])); {
	case slices.Contains(increments, name):
		return keys[:1], nil, nil
	case renews(name, keys[1:]):
		return keys[:1], keys[:1], nil
	case slices.Contains(onlyFirst, name):
		keys = keys[:1]
	case slices.Contains(inPairs, name):
		keys = nil
		for pair := range slices.Chunk(command[1:], 2) {
			keys = append(keys, pair[0])
		}
	case name == "eval", name == "evalsha":
		if declared, _, ok := counted(command[2:]); ok {
			keys = declared
		}
	case name == "atoll.once":
		return Keys(command[2:])
	case name == "atoll.exec":
		return ofTransaction(keys)
	}
	return keys, nil, keys
}

// Creates gives at least the keys in which a write may leave a collection, or a new value with a deadline.
func Creates(command [][]byte) [][]byte {
	if len(command) < 2 {
		return nil
	}
	name := string(bytes.ToLower(command[0]))
	if name == "atoll.once" {
		return Creates(command[2:])
	} else if name == "del" || name == "set" && len(command) == 3 || slices.Contains(inPairs, name) {
		return nil
	}
	_, _, overwritten := Keys(command)
	return overwritten
}

// renews reports whether a command, with these words after its key, only gives a deadline that cannot have passed.
func renews(name string, args [][]byte) bool {
	if name == "getex" && len(args) > 0 {
		name, args = string(bytes.ToLower(args[0])), args[1:]
	}
	if len(args) > 0 && slices.Contains([]string{"expire", "pexpire", "ex", "px"}, name) {
		n, err := strconv.ParseInt(string(args[0]), 10, 64)
		return err == nil && n > 0
	}
	return name == "persist"
}

func ofTransaction(args [][]byte) (keys, retimed, overwritten [][]byte) {
	for rest := args; len(rest) > 0; {
		command, after, ok := counted(rest)
		if !ok {
			return args, nil, args
		}
		some, renewed, replaced := Keys(command)
		keys, retimed, overwritten, rest = append(keys, some...), append(retimed, renewed...), append(overwritten, replaced...), after
	}
	return keys, retimed, overwritten
}

// counted reads a number, and so many words after it.
func counted(args [][]byte) (words, rest [][]byte, ok bool) {
	if len(args) == 0 {
		return nil, nil, false
	}
	n, err := strconv.Atoi(string(args[0]))
	if err != nil || n < 0 || n >= len(args) {
		return nil, nil, false
	}
	return args[1 : 1+n], args[1+n:], true
}
