package server

import (
	"fmt"
	"math"
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

var listCommands = []*command{
	writing("lpush", -3, pushing(collection.Left, false), listLength, "Adds items at the left end of a list, and returns its length.").unrepeatable(),
	writing("rpush", -3, pushing(collection.Right, false), listLength, "Is LPUSH for the right end.").unrepeatable(),
	writing("lpushx", -3, pushing(collection.Left, true), listLength, "Is LPUSH, if the list exists.").unrepeatable(),
	writing("rpushx", -3, pushing(collection.Right, true), listLength, "Is RPUSH, if the list exists.").unrepeatable(),
	writing("linsert", 5, insertOps, insertedLength, "Puts an item BEFORE or AFTER another.").unrepeatable(),
	writing("lset", 4, setItemOps, itemWasSet, "Replaces the item at an index."),
	writing("lrem", 4, removing(pickEqual, false), movedRows, "Removes so many items that equal a value: from the right if that is negative, and all for 0.").unrepeatable(),
	writing("ltrim", 4, removing(pickItems(collection.Outside, collection.Names), false), trimmed, "Keeps only a range of a list.").unrepeatable(),
	wordedBy(poppedItems, writing("lpop", -2, popItemOps(false), nil, "Removes and returns the leftmost item, or a count of them.")).unrepeatable(),
	wordedBy(poppedItems, writing("rpop", -2, popItemOps(true), nil, "Is LPOP for the right end.")).unrepeatable(),
	popping("lmpop", -4, counted(listEnds), "Pops from the first of a count of lists that has items. Options: LEFT or RIGHT, COUNT.").withCountedKeys(),
	popping("lmove", 5, moving, "Moves an item from the LEFT or RIGHT of a list to the LEFT or RIGHT of another.").withKeysTo(2),
	popping("rpoplpush", 3, rotating, "Is LMOVE with RIGHT and LEFT.").withKeysTo(2),
	blockingPop("blpop", -3, -1, fromAny(listEnds, false), "Waits for an item in any of some lists, and pops it from the left."),
	blockingPop("brpop", -3, -1, fromAny(listEnds, true), "Is BLPOP for the right end."),
	blockingPop("blmpop", -5, 1, counted(listEnds), "Is LMPOP, and waits for an item."),
	blockingPop("blmove", 6, -1, moving, "Is LMOVE, and waits for an item."),
	blockingPop("brpoplpush", 4, -1, rotating, "Is RPOPLPUSH, and waits for an item."),
	{name: "atoll.popped", arity: 2, lastKey: 1, kind: write, ops: heldOps, reply: heldList, summary: "Lists what blocked pops have taken from a key, and may have given to no client."},
	reading("llen", 2, pickAll(record.TypeList, collection.OnlyCount), showCount, "Counts the items of a list."),
	reading("lrange", 4, pickItems(collection.Rank, collection.Values), showEach((*conn).memberValue), "Returns a range of a list."),
	reading("lindex", 3, pickIndex, showItem, "Returns the item at an index."),
	reading("lpos", -3, pickPositions, showPositions, "Finds the index of an item. Options: RANK, COUNT, MAXLEN."),
}

var listEnds = ends{record.TypeList, "left", "right"}

func pushOp(key []byte, where collection.Where, items ...[]byte) record.Op {
	return record.Op{Kind: record.Push, Key: key, Value: collection.Push{Where: where, Items: items}.Append(nil)}
}

func pushing(where collection.Where, ifPresent bool) opsMaker {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		if ops = append(ops, pushOp(args[1], where, args[2:]...)); ifPresent {
			ops = record.Group(slices.Insert(ops, 0, requireValue(args[1])))
		}
		return ops, ""
	}
}

var listLength = &wording{':', func(c *conn, results []record.Result) { c.out.Int(results[len(results)-1].Number) }}

// byFound appends a Select of one item, and a Push that goes by it, with so many ops to follow. None runs unless there is such an item.
func byFound(ops []record.Op, q *collection.Query, push record.Op, following int64) []record.Op {
	ops = queryOps(ops, record.Select, q.Keys[0], q)
	ops[len(ops)-1].Delta, push.Delta, push.Cond = 1+following, following, record.Derived
	return append(ops, push)
}

func insertOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	where := collection.Before
	if named(args[2], "after") {
		where = collection.After
	} else if !named(args[2], "before") {
		return nil, errSyntax
	}
	return byFound(ops, equalTo(args[1], args[3]), pushOp(args[1], where, args[4]), 0), ""
}

var insertedLength = &wording{':', func(c *conn, results []record.Result) {
	if results[0].Existed && results[1].Status != record.Applied {
		c.out.Int(-1)
	} else {
		c.out.Int(results[1].Number)
	}
}}

func setItemOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	q, refusal := pickIndex(args)
	q.Gives = collection.Names
	return byFound(ops, q, pushOp(args[1], collection.Over, args[3]), 0), refusal
}

var itemWasSet = &wording{'-', func(c *conn, results []record.Result) {
	switch {
	case !results[0].Existed:
		c.out.Error("ERR no such key")
	case results[1].Status != record.Applied:
		c.out.Error("ERR index out of range")
	default:
		c.out.Status("OK")
	}
}}

var trimmed = &wording{'+', func(c *conn, _ []record.Result) { c.out.Status("OK") }}

// pickItems reads: key start stop.
func pickItems(by collection.Way, gives collection.Detail) picker {
	return func(args [][]byte) (*collection.Query, string) {
		q := collection.All(record.TypeList, args[1])
		refusal := takeRange(q, args[2], args[3])
		q.By, q.Gives = by, gives
		return q, refusal
	}
}

func pickIndex(args [][]byte) (*collection.Query, string) {
	return pickItems(collection.Rank, collection.Values)([][]byte{nil, args[1], args[2], args[2]})
}

func showItem(c *conn, _ [][]byte, found *collection.Found) {
	if len(found.Members) == 0 {
		c.out.Null()
	} else {
		c.memberValue(&found.Members[0])
	}
}

// equalTo finds the first item with a value.
func equalTo(key, value []byte) *collection.Query {
	return &collection.Query{Type: record.TypeList, Keys: [][]byte{key}, By: collection.Equal, Names: [][]byte{value}, Stop: -1, Limit: 1}
}

var errMinInt = fmt.Sprintf("ERR value is out of range, value must between %d and %d", -math.MaxInt64, math.MaxInt64)

// signed reads a number whose sign says from which end of a list to look.
func signed(text []byte) (n int64, fromRight bool, refusal string) {
	n, ok := record.ParseInt(text)
	if !ok {
		return 0, false, errNotInteger
	} else if n == math.MinInt64 {
		return 0, false, errMinInt
	}
	return max(n, -n), n < 0, ""
}

// pickEqual reads: key count value.
func pickEqual(args [][]byte) (q *collection.Query, refusal string) {
	q = equalTo(args[1], args[3])
	if q.Limit, q.Reverse, refusal = signed(args[2]); q.Limit == 0 {
		q.Limit = -1
	}
	return q, refusal
}

// pickPositions reads: key value [option number]...
func pickPositions(args [][]byte) (q *collection.Query, refusal string) {
	q = equalTo(args[1], args[2])
	bound := func(text []byte, option string) int64 {
		var b collection.Query
		if takeLimit(&b, text) != "" {
			refusal = "ERR " + option + " can't be negative"
		}
		return b.Limit
	}
	for rest := args[3:]; len(rest) > 0 && refusal == ""; rest = rest[2:] {
		switch {
		case len(rest) < 2:
			return nil, errSyntax
		case named(rest[0], "count"):
			q.Limit = bound(rest[1], "COUNT")
		case named(rest[0], "maxlen"):
			q.Stop = bound(rest[1], "MAXLEN")
		case named(rest[0], "rank"):
			if q.Offset, q.Reverse, refusal = signed(rest[1]); q.Offset == 0 && refusal == "" {
				refusal = "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list"
			}
			q.Offset--
		default:
			return nil, errSyntax
		}
	}
	return q, refusal
}

func showPositions(c *conn, args [][]byte, found *collection.Found) {
	if hasOption(args[3:], "count") {
		c.out.Array(len(found.Members))
	} else if len(found.Members) == 0 {
		c.out.Null()
	}
	for _, m := range found.Members {
		c.out.Int(int64(m.Score))
	}
}

// popItemOps reads: key [count].
func popItemOps(right bool) opsMaker {
	pop := removing(pickPopped(listEnds.query(right)), true)
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		if len(args) > 3 {
			return nil, arityError([]string{"lpop", "rpop"}[bit(right)])
		}
		return pop(ops, args)
	}
}

func poppedItems(args [][]byte) *wording {
	return &wording{'-', func(c *conn, results []record.Result) {
		switch found := foundIn(results[0]); {
		case len(args) == 2:
			showItem(c, nil, found)
		case !found.Exists:
			c.out.NullArray()
		default:
			showEach((*conn).memberValue)(c, nil, found)
		}
	}}
}

// moving reads: from to LEFT|RIGHT LEFT|RIGHT.
func moving(args [][]byte) (p pop, refusal string) {
	if !named(args[2], "left", "right") || !named(args[3], "left", "right") {
		refusal = errSyntax
	}
	p = pop{keys: args[:1], query: listEnds.query(named(args[2], "right")), form: movedItem, to: args[1]}
	if named(args[3], "left") {
		p.toEnd = collection.Left
	}
	return p, refusal
}

// rotating reads: from to.
func rotating(args [][]byte) (pop, string) {
	return pop{keys: args[:1], query: listEnds.query(true), form: movedItem, to: args[1], toEnd: collection.Left}, ""
}
