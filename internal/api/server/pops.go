package server

import (
	"math"
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

// A pop takes members from one end of the first of some lists or sorted sets that has any. Each such command has a form that blocks.
type pop struct {
	keys  [][]byte
	query collection.Query // for any of them
	form  popForm
	to    []byte // the list that a move pushes to
	toEnd collection.Where

	timeout time.Duration // 0 for none
}

// A popForm is that of a reply.
type popForm uint8

const (
	keyAndMember popForm = iota
	keyAndMembers
	movedItem
)

// A popParser takes a command's arguments, without its name and its timeout. It gives the keys that it can find even if it refuses.
type popParser func(args [][]byte) (_ pop, refusal string)

// ends names those of a type.
type ends struct {
	of          record.Type
	first, last string
}

func (e ends) query(last bool) collection.Query {
	return collection.Query{Type: e.of, Stop: -1, Limit: 1, Reverse: last, Gives: collection.Values}
}

// fromAny reads: key...
func fromAny(e ends, last bool) popParser {
	return func(args [][]byte) (pop, string) { return pop{keys: args, query: e.query(last)}, "" }
}

// counted reads: count key... end [COUNT count].
func counted(e ends) popParser {
	return func(args [][]byte) (pop, string) {
		keys, rest := countedKeys(args)
		p := pop{keys: keys, form: keyAndMembers}
		if n, _ := record.ParseInt(args[0]); n < 1 {
			return p, errNoKeys
		} else if len(rest) == 0 || !named(rest[0], e.first, e.last) {
			return p, errSyntax
		}
		if p.query = e.query(named(rest[0], e.last)); len(rest) > 2 && named(rest[1], "count") {
			p.query.Limit, _ = record.ParseInt(rest[2])
			rest = rest[2:]
		}
		if p.query.Limit < 1 {
			return p, "ERR count should be greater than 0"
		} else if len(rest) > 1 {
			return p, errSyntax
		}
		return p, ""
	}
}

// popping is a pop that does not block.
func popping(name string, arity int, parse popParser, summary string) *command {
	return popCommand(name, arity, func(args [][]byte) (pop, string) { return parse(args[1:]) }, summary).unrepeatable()
}

// blockingPop is a command that blocks. Its timeout is the first argument if timeoutAt is 1, and else the last.
// It is nearly always unanswered, so it cannot be taken for a resend by that.
func blockingPop(name string, arity, timeoutAt int, parse popParser, summary string) *command {
	cmd := popCommand(name, arity, func(args [][]byte) (p pop, refusal string) {
		timeout, rest := args[len(args)-1], args[1:len(args)-1]
		if timeoutAt == 1 {
			timeout, rest = args[1], args[2:]
		}
		if p, refusal = parse(rest); refusal == "" {
			p.timeout, refusal = parseTimeout(timeout)
		}
		return p, refusal
	}, summary)
	cmd.blocks, cmd.variant = true, func(args [][]byte) *command {
		own := *cmd
		p, _ := cmd.pops(args)
		own.beforeKeys = 2 * bit(timeoutAt == 1)
		own.lastKey = own.beforeKeys + len(p.keys) + bit(p.form == movedItem)
		return &own
	}
	return cmd
}

func popCommand(name string, arity int, parse func(args [][]byte) (pop, string), summary string) *command {
	cmd := writing(name, arity, func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		p, refusal := parse(args)
		if refusal != "" {
			return nil, refusal
		}
		return p.appendOps(ops), ""
	}, nil, summary)
	cmd.pops, cmd.replyTo = parse, func(args [][]byte) *wording {
		p, _ := parse(args)
		return &wording{"*-"[bit(p.form == movedItem)], p.word}
	}
	return cmd
}

func parseTimeout(text []byte) (_ time.Duration, refusal string) {
	const longest = 100 * 365 * 24 * time.Hour
	seconds, ok := record.ParseScore(text)
	switch ms := math.Ceil(seconds * 1000); {
	case !ok:
		return 0, "ERR timeout is not a float or out of range"
	case ms < 0:
		return 0, "ERR timeout is negative"
	case ms >= math.MaxInt64:
		return 0, "ERR timeout is out of range"
	default:
		return time.Duration(min(ms, float64(longest.Milliseconds()))) * time.Millisecond, ""
	}
}

// appendOps gives one op for each key, and the first that finds members stands for all after it.
// A move removes its item last. So it takes none if the other key has another type, and a list that it turns never ends.
func (p pop) appendOps(ops []record.Op) []record.Op {
	if q := p.query; p.form == movedItem {
		q.Keys = p.keys
		ops = byFound(ops, &q, pushOp(p.to, p.toEnd), 1)
		q.Gives = collection.Names
		return record.Group(append(ops, record.Op{Kind: record.Remove, Key: q.Keys[0], Value: q.Append(nil)}))
	}
	for i, key := range p.keys {
		p.query.Keys = p.keys[i : i+1]
		ops = append(ops, record.Op{Kind: record.Remove, Key: key, Value: p.query.Append(nil), WantOld: true, Delta: int64(len(p.keys) - 1 - i)})
	}
	return record.Group(ops)
}

// taken gives the members that a pop has removed, and the place of their key. That is -1 if it has found none.
func (p *pop) taken(results []record.Result) (at int, members []collection.Member) {
	at = slices.IndexFunc(results, func(r record.Result) bool { return r.Status == record.Applied })
	if at < 0 {
		return -1, nil
	} else if p.form == movedItem {
		at = 0
	}
	return at, foundIn(results[at]).Members
}

func (p pop) word(c *conn, results []record.Result) {
	at, members := p.taken(results)
	if c.attempt.blocks && c.noteTry(results, at) {
		return
	}
	isList := p.query.Type == record.TypeList
	switch {
	case at < 0 && p.form == movedItem && !c.attempt.blocks:
		c.out.Null()
	case at < 0:
		c.out.NullArray()
	case p.form == movedItem:
		c.memberValue(&members[0])
	case p.form == keyAndMember && isList:
		c.out.Array(2)
		c.out.Bulk(p.keys[at])
		c.memberValue(&members[0])
	case p.form == keyAndMember:
		c.out.Array(3)
		c.out.Bulk(p.keys[at])
		c.memberName(&members[0])
		c.memberScore(&members[0])
	default:
		c.out.Array(2)
		if c.out.Bulk(p.keys[at]); isList {
			showEach((*conn).memberValue)(c, nil, &collection.Found{Members: members})
		} else {
			c.listMembers(record.TypeSortedSet, members, true, true)
		}
	}
}
