package server

import (
	"bytes"
	"cmp"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

var setCommands = []*command{
	writing("sadd", -3, eachMember(record.TypeSet, 1, record.Op{Kind: record.Set}), addedRows, "Adds members to a set, and counts the new ones."),
	writing("srem", -3, eachMember(record.TypeSet, 1, record.Op{Kind: record.Del}), appliedRows, "Removes members."),
	writing("smove", 4, moveOps, tookEffect, "Moves a member to another set.").withKeysTo(2),
	wordedBy(popped, writing("spop", -2, removing(pickPopped(collection.Query{Type: record.TypeSet, By: collection.Random}), true), nil, "Removes and returns any member, or a count of them.")).unrepeatable(),
	reading("scard", 2, pickAll(record.TypeSet, collection.OnlyCount), showCount, "Counts the members of a set."),
	reading("smembers", 2, pickAll(record.TypeSet, collection.Names), showSet, "Lists the members, in byte order."),
	reading("sismember", 3, pickNamed(record.TypeSet, collection.Names), showFirst((*conn).presence), "Says whether a set has a member."),
	reading("smismember", -3, pickNamed(record.TypeSet, collection.Names), showEach((*conn).presence), "Is SISMEMBER for several members."),
	reading("srandmember", -2, pickRandom(record.TypeSet, ""), showRandom(record.TypeSet), "Returns any member, or a count of them."),
	scanning("sscan", record.TypeSet, "", "Lists the members of a set in pages. Options: MATCH, COUNT."),
	reading("sunion", -2, pickSets(collection.Union), showSet, "Lists the members that any of some sets has.").withKeysTo(-1),
	reading("sinter", -2, pickSets(collection.Intersection), showSet, "Lists the members that all of some sets have.").withKeysTo(-1),
	reading("sdiff", -2, pickSets(collection.Difference), showSet, "Lists the members that only the first of some sets has.").withKeysTo(-1),
	reading("sintercard", -3, pickShared, showCount, "Counts what SINTER would list, for a count of keys. Option: LIMIT.").withCountedKeys(),
	writing("sunionstore", -3, storing(pickSets(collection.Union)), movedRows, "Puts what SUNION would list in a key.").withKeysTo(-1),
	writing("sinterstore", -3, storing(pickSets(collection.Intersection)), movedRows, "Puts what SINTER would list in a key.").withKeysTo(-1),
	writing("sdiffstore", -3, storing(pickSets(collection.Difference)), movedRows, "Puts what SDIFF would list in a key.").withKeysTo(-1).unrepeatable(),
}

const (
	errNoKeys        = "ERR numkeys should be greater than 0"
	errNegativeLimit = "ERR LIMIT can't be negative"
)

// wordedBy is for a write whose arguments decide the form of its reply.
func wordedBy(reply func(args [][]byte) *wording, cmd *command) *command {
	cmd.replyTo = reply
	return cmd
}

func showSet(c *conn, _ [][]byte, found *collection.Found) {
	c.out.Set(len(found.Members))
	c.each(found, (*conn).memberName)
}

func popped(args [][]byte) *wording {
	return &wording{'-', func(c *conn, results []record.Result) {
		if len(args) == 2 {
			c.firstName(foundIn(results[0]))
		} else {
			showSet(c, nil, foundIn(results[0]))
		}
	}}
}

func pickSets(how collection.Combination) picker {
	return func(args [][]byte) (*collection.Query, string) {
		return &collection.Query{Type: record.TypeSet, Keys: args[1:], Combine: how, Limit: -1}, ""
	}
}

func pickShared(args [][]byte) (q *collection.Query, refusal string) {
	keys, rest := countedKeys(args[1:])
	if n, _ := record.ParseInt(args[1]); n < 1 {
		return nil, errNoKeys
	} else if keys == nil {
		return nil, "ERR Number of keys can't be greater than number of args"
	}
	q = &collection.Query{Type: record.TypeSet, Keys: keys, Combine: collection.Intersection, Limit: -1, Gives: collection.OnlyCount}
	for ; len(rest) > 0 && refusal == ""; rest = rest[2:] {
		if len(rest) < 2 || !named(rest[0], "limit") {
			return nil, errSyntax
		}
		refusal = takeLimit(q, rest[1])
	}
	return q, refusal
}

// takeLimit reads one for which 0 means none.
func takeLimit(q *collection.Query, text []byte) (refusal string) {
	n, ok := record.ParseInt(text)
	if q.Limit = cmp.Or(n, -1); !ok || n < 0 {
		return errNegativeLimit
	}
	return ""
}

// moveOps checks both keys' types before it removes the member. Each step stands for all after it.
func moveOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	from, to := args[1], args[2]
	if len(args[3]) > record.MaxMemberBytes {
		return nil, errMemberTooLarge
	}
	member := func(kind record.Kind, key []byte) record.Op {
		return onRow(record.Op{Kind: kind, Key: args[3]}, record.TypeSet, key)
	}
	present := onRow(requireValue(args[3]), record.TypeSet, from)
	ops = append(ops, requireValue(from), record.OpenOp(record.TypeSet, to, 5), record.OpenOp(record.TypeSet, from, 4), present,
		member(record.Del, from), record.OpenOp(record.TypeSet, to, 1), member(record.Set, to))
	if bytes.Equal(from, to) { // or its only member would leave, and take its deadline along
		ops[len(ops)-3] = present
	}
	return record.Group(ops), ""
}
