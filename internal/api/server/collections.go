package server

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"atoll/internal/data/collection"
	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

// What hashes, sets, sorted sets and lists share. A read is a collection.Query, which a keeper runs.
// A write is ops on rows, or else a query that the host runs.

const errOtherType = "WRONGTYPE Operation against a key holding the wrong kind of value"

var (
	errMemberTooLarge = fmt.Sprintf("ERR field or member too large: the limit is %d bytes, or %d in a sorted set", record.MaxMemberBytes, record.TypeSortedSet.MaxNameBytes())
	errTooManyMembers = fmt.Sprintf("ERR %s: one command may look at %d members, and give %d bytes, or %d on a cache; HSCAN, SSCAN and ZSCAN give them in pages",
		phrase.ReplyTooLarge, collection.MaxWork, maxReplyBytes, cache.MaxAnswerBytes)
)

type (
	// A picker reads a command's arguments as a query.
	picker func(args [][]byte) (_ *collection.Query, refusal string)
	// A shower words what a query has found.
	shower   func(c *conn, args [][]byte, found *collection.Found)
	opsMaker = func(ops []record.Op, args [][]byte) (_ []record.Op, refusal string)
)

// reading is a command that reads one key's members.
func reading(name string, arity int, pick picker, show shower, summary string) *command {
	return &command{name: name, arity: arity, lastKey: 1, kind: read, pick: func(_ *conn, args [][]byte) (*collection.Query, string) { return pick(args) }, summary: summary,
		run: func(c *conn, args [][]byte) {
			if found := c.source.Inspect(nil).Found; c.sound(found) {
				show(c, args, found)
			}
		}}
}

// writing is a command that writes one key's members.
func writing(name string, arity int, ops opsMaker, reply *wording, summary string) *command {
	return &command{name: name, arity: arity, lastKey: 1, kind: write, ops: ops, reply: reply, summary: summary}
}

func (cmd *command) withKeysTo(last int) *command { cmd.lastKey = last; return cmd }

// withCountedKeys is for a command whose keys follow their number.
func (cmd *command) withCountedKeys() *command {
	cmd.lastKey, cmd.variant = 0, func(args [][]byte) *command {
		keys, _ := countedKeys(args[1:])
		own := *cmd
		own.beforeKeys, own.lastKey = 1, 1+len(keys)
		return &own
	}
	return cmd
}

// unrepeatable is for a write that would do more if it ran twice.
func (cmd *command) unrepeatable() *command { cmd.adds = true; return cmd }

// countedKeys splits off the keys that follow their number. There are none if that is wrong.
func countedKeys(args [][]byte) (keys, rest [][]byte) {
	if n, _ := record.ParseInt(args[0]); n > 0 && n < int64(len(args)) {
		return args[1 : 1+n], args[1+n:]
	}
	return nil, nil
}

// picked finds the queries of a read once, and reports whether its arguments are good.
func (c *conn) picked(k *call) bool {
	if k.picks == nil {
		var q *collection.Query
		q, k.refusal = k.cmd.pick(c, k.args)
		k.picks = &picks{one: [1]*collection.Query{q}}
		k.picks.queries = k.picks.one[:]
	}
	return k.refusal == ""
}

// picks has a query, or nil, for each of the first keys of a read.
type picks struct {
	queries []*collection.Query
	one     [1]*collection.Query
}

// own gives queries that outlast the call's list of arguments, which is used again.
func (p *picks) own() []*collection.Query {
	if q := p.one[0]; q != nil {
		own := *q
		own.Keys, own.Names = slices.Clone(q.Keys), slices.Clone(q.Names)
		p.one[0] = &own
	}
	return p.queries
}

// A read of more members than shortWork, or with a large reply, takes its turn with the other long ones, away from the node's loop.
const shortWork = 2048

// selectFrom replies from the node's own copy, or reports false if a collection is in the middle of a change.
func (c *conn) selectFrom(s *store.Store, k *call, gate *fresh.Gate, tear *fresh.Tear) (settled bool) {
	var budget collection.Budget
	within := func(work, bytes int) bool {
		budget = collection.Budget{Work: work, Bytes: bytes, Seed: rand.Uint64(), Parted: gate.Parts(c.server.backend.Seen()), Coming: gate.Coming(), Here: gate.Here}
		c.fetched.infos = s.Select(k.cmd.keysOf(k.args), k.picks.queries, &budget, tear.Witness())
		return budget.Work >= 0 && budget.Bytes >= 0 && !budget.Cramped
	}
	reply := func() bool { return !store.Unsettled(c.fetched.infos) && c.readFrom(&c.fetched, k) }
	defer func() { c.fetched.infos = nil }()
	if within(shortWork, smallReplyBytes) {
		return reply()
	}
	c.fetched.infos, settled = nil, true
	if c.leave(); !(paced{c: c, deadline: k.arrived + c.server.hold}).through(c.server.gates.members, func() bool {
		room := c.replyRoom()
		switch within(collection.MaxWork, room); {
		case budget.Bytes < 0 && room >= maxReplyBytes+record.MaxValueBytes:
			c.out.Error(errTooManyMembers)
		case budget.Bytes < 0, room-budget.Bytes > smallReplyBytes && !c.reserve(room-budget.Bytes):
			c.out.Error(errNoRoomForReply)
		default:
			settled = reply()
		}
		return true
	}) {
		c.refuseRead(errBusy)
	}
	return settled
}

// sound reports whether a query has been answered, and else replies with the reason.
func (c *conn) sound(found *collection.Found) bool {
	switch found.Status {
	case collection.OK:
		return true
	case collection.WrongType:
		c.out.Error(errOtherType)
	case collection.NoCentre:
		c.out.Error("ERR member " + excerpt(found.Next) + " does not exist")
	case collection.NoSnapshot:
		c.refuseRead(store.ErrNoSnapshot)
	default:
		c.out.Error(errTooManyMembers)
	}
	return false
}

func pickAll(t record.Type, gives collection.Detail) picker {
	return func(args [][]byte) (*collection.Query, string) {
		q := collection.All(t, args[1])
		q.Gives = gives
		return q, ""
	}
}

func pickNamed(t record.Type, gives collection.Detail) picker {
	return func(args [][]byte) (*collection.Query, string) {
		return &collection.Query{Type: t, Keys: args[1:2], By: collection.Name, Names: args[2:], Gives: gives}, ""
	}
}

// pickRandom reads: key [count [option]].
func pickRandom(t record.Type, option string) picker {
	return func(args [][]byte) (*collection.Query, string) {
		q, ok := &collection.Query{Type: t, Keys: args[1:2], By: collection.Random, Limit: 1}, true
		if len(args) > 2 {
			q.Limit, ok = record.ParseInt(args[2])
		}
		switch {
		case len(args) > 3 && option == "":
			return nil, errSyntax
		case !ok:
			return nil, errNotInteger
		case q.Limit == math.MinInt64:
			return nil, errMinInt
		case len(args) < 4:
			return q, ""
		case len(args) > 4 || !named(args[3], option):
			return nil, errSyntax
		case max(q.Limit, -q.Limit) > math.MaxInt64/2:
			return nil, "ERR value is out of range"
		}
		q.Gives = collection.Values
		return q, ""
	}
}

func showRandom(t record.Type) shower {
	return func(c *conn, args [][]byte, found *collection.Found) {
		if len(args) == 2 {
			c.firstName(found)
		} else {
			c.listMembers(t, found.Members, len(args) > 3, c.out.RESP3)
		}
	}
}

func (c *conn) firstName(found *collection.Found) {
	if len(found.Members) == 0 {
		c.out.Null()
	} else {
		c.out.Text(found.Members[0].Name)
	}
}

// scanning is HSCAN or one of its kin. bare is the option that leaves out the values.
func scanning(name string, t record.Type, bare, summary string) *command {
	cmd := reading(name, -3, nil, func(c *conn, args [][]byte, found *collection.Found) {
		q, _ := scanMembers(t, bare, args)
		c.out.Array(2)
		c.out.Text(c.cursorFor(found.Next, found.Next != nil, bytes.HasPrefix(args[2], portableMark)))
		c.listPage(t, found.Members, q.Gives == collection.Values)
	}, summary)
	cmd.pick = func(c *conn, args [][]byte) (*collection.Query, string) {
		q, refusal := scanMembers(t, bare, args)
		q.Names[0], refusal = c.readCursor(args[2], t.MaxNameBytes(), refusal)
		return q, refusal
	}
	return cmd
}

func scanMembers(t record.Type, bare string, args [][]byte) (q *collection.Query, refusal string) {
	q = &collection.Query{Type: t, Keys: args[1:2], By: collection.Scan, Names: [][]byte{nil, []byte("*")}, Limit: defaultScanCount}
	if bare != "" {
		q.Gives = collection.Values
	}
	for rest := args[3:]; len(rest) > 0 && refusal == ""; rest = rest[1:] {
		switch {
		case named(rest[0], "match") && len(rest) > 1:
			if q.Names[1], rest = rest[1], rest[1:]; len(rest[0]) > maxPatternBytes {
				refusal = errPatternTooLarge
			}
		case named(rest[0], "count") && len(rest) > 1:
			rest = rest[1:]
			q.Limit, refusal = scanCount(rest[0])
		case bare != "" && named(rest[0], bare):
			q.Gives = collection.Names
		case named(rest[0], "novalues"):
			refusal = "ERR NOVALUES option can only be used in HSCAN"
		case named(rest[0], "noscores"):
			refusal = "ERR NOSCORES option can only be used in ZSCAN"
		default:
			refusal = errSyntax
		}
	}
	return q, refusal
}

func showCount(c *conn, _ [][]byte, found *collection.Found) { c.out.Int(found.Count) }

// showFirst and showEach word the members of a query by name.
func showFirst(word func(*conn, *collection.Member)) shower {
	return func(c *conn, _ [][]byte, found *collection.Found) { word(c, &found.Members[0]) }
}

func showEach(word func(*conn, *collection.Member)) shower {
	return func(c *conn, _ [][]byte, found *collection.Found) {
		c.out.Array(len(found.Members))
		c.each(found, word)
	}
}

func (c *conn) each(found *collection.Found, words ...func(*conn, *collection.Member)) {
	for i := range found.Members {
		for _, word := range words {
			word(c, &found.Members[i])
		}
	}
}

func (c *conn) memberName(m *collection.Member)  { c.out.Text(m.Name) }
func (c *conn) memberValue(m *collection.Member) { c.out.Value(m.Value, !m.Missing) }
func (c *conn) presence(m *collection.Member)    { c.out.Int(int64(bit(!m.Missing))) }

// listMembers gives names, and perhaps each one's value or score: in a pair with it, or after it.
func (c *conn) listMembers(t record.Type, members []collection.Member, withValues, inPairs bool) {
	c.out.Array(len(members) << bit(withValues && !inPairs))
	for i := range members {
		if withValues && inPairs {
			c.out.Array(2)
		}
		if c.memberName(&members[i]); withValues && t == record.TypeSortedSet {
			c.memberScore(&members[i])
		} else if withValues {
			c.memberValue(&members[i])
		}
	}
}

// listPage is listMembers for a scan, whose scores are strings in RESP3 too.
func (c *conn) listPage(t record.Type, members []collection.Member, withValues bool) {
	for i := 0; i < len(members) && t == record.TypeSortedSet; i++ {
		members[i].Value = []byte(scoreText(members[i].Score))
	}
	c.listMembers(record.TypeHash, members, withValues, false)
}

// rowOps gives an op on a row for each group of arguments. model makes it, with the member in the place of its key.
func rowOps(ops []record.Op, t record.Type, key []byte, args [][]byte, group int, model func(args [][]byte) record.Op) ([]record.Op, string) {
	rows := len(args) / group
	ops = append(slices.Grow(ops, 1+rows), record.OpenOp(t, key, rows))
	for some := range slices.Chunk(args, group) {
		op := model(some)
		if len(op.Key) > t.MaxNameBytes() {
			return nil, errMemberTooLarge
		}
		ops = append(ops, onRow(op, t, key))
	}
	return ops, ""
}

// onRow aims an op, which has a member in the place of its key, at that member's row.
func onRow(op record.Op, t record.Type, key []byte) record.Op {
	op.Key, op.Row = record.AppendRowKey(nil, t, key, op.Key), true
	return op
}

// eachMember serves a command that takes a key and then members, each with a value if group is 2.
func eachMember(t record.Type, group int, model record.Op) opsMaker {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		if len(args)%group != 0 {
			return nil, arityError(strings.ToLower(string(args[0])))
		}
		return rowOps(ops, t, args[1], args[2:], group, func(args [][]byte) record.Op {
			op := model
			if op.Key = args[0]; group == 2 {
				op.Value = args[1]
			}
			return op
		})
	}
}

// countRows words how many of a command's rows had a result that counts.
func countRows(counts func(record.Result) bool) *wording {
	return &wording{':', func(c *conn, results []record.Result) {
		n := 0
		for _, r := range results[1:] {
			n += bit(counts(r))
		}
		c.out.Int(int64(n))
	}}
}

var (
	addedRows   = countRows(func(r record.Result) bool { return r.Status == record.Applied && !r.Existed })
	appliedRows = countRows(func(r record.Result) bool { return r.Status == record.Applied })
	// movedRows words a last op that is a Remove or a Gather.
	movedRows = &wording{':', func(c *conn, results []record.Result) {
		if last := results[len(results)-1]; last.Old == nil || c.sound(foundIn(last)) {
			c.out.Int(last.Number)
		}
	}}
)

// foundIn is what the query of an op has found, if it has run.
func foundIn(r record.Result) *collection.Found {
	if r.Status == record.OtherType {
		return &collection.Found{Status: collection.WrongType}
	}
	return cmp.Or(collection.ReadFound(wire.NewReader(r.Old)), &collection.Found{})
}

// queryOps appends an op that runs a query, after those that find the query's keys.
func queryOps(ops []record.Op, kind record.Kind, key []byte, q *collection.Query) []record.Op {
	for _, source := range q.Keys[bit(kind == record.Select):] { // a Select finds the first itself
		ops = append(ops, record.Op{Kind: record.Read, Key: source})
	}
	return append(ops, record.Op{Kind: kind, Key: key, Value: q.Append(nil), Cond: record.Derived})
}

// storing serves a command that takes a key, and then what a read would. It puts the members there.
func storing(pick picker) opsMaker {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		q, refusal := pick(slices.Concat(args[:1], args[2:]))
		if refusal != "" {
			return nil, refusal
		}
		return queryOps(ops, record.Gather, args[1], q), ""
	}
}

// removing serves a command that removes what a query picks, and perhaps tells what that was.
func removing(pick picker, tells bool) opsMaker {
	return func(ops []record.Op, args [][]byte) ([]record.Op, string) {
		q, refusal := pick(args)
		if refusal != "" {
			return nil, refusal
		}
		return append(ops, record.Op{Kind: record.Remove, Key: q.Keys[0], Value: q.Append(nil), WantOld: tells}), ""
	}
}

// pickPopped reads: key [count].
func pickPopped(model collection.Query) picker {
	return func(args [][]byte) (*collection.Query, string) {
		q, ok := model, true
		if q.Keys, q.Stop, q.Limit = args[1:2], -1, 1; len(args) > 3 {
			return nil, errSyntax
		} else if len(args) > 2 {
			q.Limit, ok = record.ParseInt(args[2])
		}
		if !ok || q.Limit < 0 {
			return nil, "ERR value is out of range, must be positive"
		}
		return &q, ""
	}
}
