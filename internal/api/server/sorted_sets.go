package server

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

var sortedSetCommands = []*command{
	mayCount(wordedBy(addedScores, writing("zadd", -4, addScoreOps, nil, "Gives members of a sorted set their scores. Options: NX, XX, GT, LT, CH, INCR."))),
	writing("zincrby", 4, countScoreOps, newScore, "Adds to a member's score.").unrepeatable(),
	writing("zrem", -3, eachMember(record.TypeSortedSet, 1, record.Op{Kind: record.Del}), appliedRows, "Removes members of a sorted set."),
	writing("zremrangebyrank", 4, removing(ranged{by: collection.Rank}.pick, false), movedRows, "Removes the members in a range of ranks.").unrepeatable(),
	writing("zremrangebyscore", 4, removing(ranged{by: collection.Score}.pick, false), movedRows, "Removes the members in a range of scores."),
	writing("zremrangebylex", 4, removing(ranged{by: collection.Text}.pick, false), movedRows, "Removes the members in a range of names."),
	wordedBy(poppedScores, writing("zpopmin", -2, removing(pickEnd(false), true), nil, "Removes and returns the members with the least scores.")).unrepeatable(),
	wordedBy(poppedScores, writing("zpopmax", -2, removing(pickEnd(true), true), nil, "Removes and returns the members with the greatest scores.")).unrepeatable(),
	popping("zmpop", -4, counted(scoreEnds), "Pops from the first of a count of keys that has members. Options: MIN or MAX, COUNT.").withCountedKeys(),
	blockingPop("bzpopmin", -3, -1, fromAny(scoreEnds, false), "Waits for a member in any of some sorted sets, and pops the one with the least score."),
	blockingPop("bzpopmax", -3, -1, fromAny(scoreEnds, true), "Is BZPOPMIN for the greatest score."),
	blockingPop("bzmpop", -5, 1, counted(scoreEnds), "Is ZMPOP, and waits for a member."),
	reading("zcard", 2, pickAll(record.TypeSortedSet, collection.OnlyCount), showCount, "Counts the members of a sorted set."),
	reading("zscore", 3, pickNamed(record.TypeSortedSet, collection.Values), showFirst((*conn).memberScore), "Returns a member's score."),
	reading("zmscore", -3, pickNamed(record.TypeSortedSet, collection.Values), showEach((*conn).memberScore), "Returns the scores of several members."),
	reading("zrank", -3, pickRank(false), showRank, "Returns a member's rank. Option: WITHSCORE."),
	reading("zrevrank", -3, pickRank(true), showRank, "Is ZRANK from the greatest score down."),
	reading("zcount", 4, ranged{by: collection.Score, gives: collection.OnlyCount}.pick, showCount, "Counts the members in a range of scores."),
	reading("zlexcount", 4, ranged{by: collection.Text, gives: collection.OnlyCount}.pick, showCount, "Counts the members in a range of names."),
	reading("zrange", -4, ranged{free: true}.pick, showScored(4), "Lists the members in a range. Options: BYSCORE, BYLEX, REV, LIMIT, WITHSCORES."),
	reading("zrevrange", -4, ranged{reverse: true}.pick, showScored(4), "Is ZRANGE with REV."),
	reading("zrangebyscore", -4, ranged{by: collection.Score}.pick, showScored(4), "Is ZRANGE with BYSCORE."),
	reading("zrevrangebyscore", -4, ranged{by: collection.Score, reverse: true}.pick, showScored(4), "Is ZRANGE with BYSCORE and REV."),
	reading("zrangebylex", -4, ranged{by: collection.Text}.pick, showScored(4), "Is ZRANGE with BYLEX."),
	reading("zrevrangebylex", -4, ranged{by: collection.Text, reverse: true}.pick, showScored(4), "Is ZRANGE with BYLEX and REV."),
	writing("zrangestore", -5, storing(ranged{free: true, stores: true}.pick), movedRows, "Puts what ZRANGE would list in a key.").withKeysTo(2),
	reading("zrandmember", -2, pickRandom(record.TypeSortedSet, "withscores"), showRandom(record.TypeSortedSet), "Returns any member of a sorted set, or a count of them. Option: WITHSCORES."),
	scanning("zscan", record.TypeSortedSet, "noscores", "Lists members and scores in pages. Options: MATCH, COUNT, NOSCORES."),
	reading("zunion", -3, combined{how: collection.Union}.pick, showCombined, "Is SUNION for a count of sorted sets. Options: WEIGHTS, AGGREGATE, WITHSCORES.").withCountedKeys(),
	reading("zinter", -3, combined{how: collection.Intersection}.pick, showCombined, "Is SINTER for a count of sorted sets. Options: WEIGHTS, AGGREGATE, WITHSCORES.").withCountedKeys(),
	reading("zdiff", -3, combined{how: collection.Difference}.pick, showCombined, "Is SDIFF for a count of sorted sets. Option: WITHSCORES.").withCountedKeys(),
	reading("zintercard", -3, combined{how: collection.Intersection, gives: collection.OnlyCount}.pick, showCount, "Counts what ZINTER would list. Option: LIMIT.").withCountedKeys(),
	writing("zunionstore", -4, storing(combined{how: collection.Union, stores: true}.pick), movedRows, "Puts what ZUNION would list in a key.").unrepeatable(),
	writing("zinterstore", -4, storing(combined{how: collection.Intersection, stores: true}.pick), movedRows, "Puts what ZINTER would list in a key.").unrepeatable(),
	writing("zdiffstore", -4, storing(combined{how: collection.Difference, stores: true}.pick), movedRows, "Puts what ZDIFF would list in a key.").unrepeatable(),
}

// scoreText is the shortest text that reads as a score, with an exponent where Redis has one.
func scoreText(score float64) string {
	if math.IsInf(score, 0) {
		return strings.TrimPrefix(strings.ToLower(fmt.Sprint(score)), "+")
	} else if score != 0 && math.Abs(score) <= 1<<62 && score == math.Trunc(score) {
		return strconv.FormatInt(int64(score), 10)
	}
	mantissa, power, _ := strings.Cut(strconv.FormatFloat(score, 'e', -1, 64), "e")
	exponent, _ := strconv.Atoi(power)
	_, decimals, _ := strings.Cut(mantissa, ".")
	if last := exponent - len(decimals); last > -7 && last < 8 || last < 0 && max(exponent, -exponent) < 4 {
		return strconv.FormatFloat(score, 'f', -1, 64)
	}
	return fmt.Sprintf("%se%+d", mantissa, exponent)
}

func (c *conn) memberScore(m *collection.Member) {
	if m.Missing {
		c.out.Null()
	} else {
		c.out.Double(scoreText(m.Score))
	}
}

// scoreOptions are those of ZADD.
type scoreOptions struct{ nx, xx, gt, lt, ch, incr bool }

// cut takes the options off the front of some arguments, as far as they are allowed.
func (o *scoreOptions) cut(args [][]byte, allowed int) (rest [][]byte) {
	names, flags := []string{"nx", "xx", "ch", "gt", "lt", "incr"}, []*bool{&o.nx, &o.xx, &o.ch, &o.gt, &o.lt, &o.incr}
	for ; len(args) > 0; args = args[1:] {
		i := slices.IndexFunc(names[:allowed], func(name string) bool { return named(args[0], name) })
		if i < 0 {
			break
		}
		*flags[i] = true
	}
	return args
}

// How many of the options each command has.
const geoOptions, allOptions = 3, 6

func (o scoreOptions) op(member, score []byte) record.Op {
	op := record.Op{Kind: record.SetScore, Key: member, Value: score, Delta: int64(record.OnlyUp*bit(o.gt) + record.OnlyDown*bit(o.lt))}
	if o.incr {
		op.Kind = record.AddScore
	}
	if o.nx {
		op.Cond = record.IfAbsent
	} else if o.xx {
		op.Cond = record.IfPresent
	}
	return op
}

func addScoreOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	return scoreOps(ops, args, scoreOptions{})
}

func countScoreOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	return scoreOps(ops, args, scoreOptions{incr: true})
}

func scoreOps(ops []record.Op, args [][]byte, o scoreOptions) ([]record.Op, string) {
	pairs := o.cut(args[2:], allOptions)
	switch {
	case len(pairs) == 0 || len(pairs)%2 != 0:
		return nil, errSyntax
	case o.nx && o.xx:
		return nil, "ERR XX and NX options at the same time are not compatible"
	case bit(o.gt)+bit(o.lt)+bit(o.nx) > 1:
		return nil, "ERR GT, LT, and/or NX options at the same time are not compatible"
	case o.incr && len(pairs) > 2:
		return nil, "ERR INCR option supports a single increment-element pair"
	}
	for pair := range slices.Chunk(pairs, 2) {
		if _, ok := record.ParseScore(pair[0]); !ok {
			return nil, errNotFloat
		}
	}
	return rowOps(ops, record.TypeSortedSet, args[1], pairs, 2, func(pair [][]byte) record.Op { return o.op(pair[1], pair[0]) })
}

var (
	changedRows = countRows(func(r record.Result) bool { return r.Status == record.Applied && r.Number != 0 })
	newScore    = &wording{'-', func(c *conn, results []record.Result) {
		r := results[len(results)-1]
		if score, _ := record.ParseScore(r.Old); r.Status == record.NotFinite {
			c.out.Error("ERR resulting score is not a number (NaN)")
		} else {
			c.memberScore(&collection.Member{Score: score, Missing: r.Status != record.Applied})
		}
	}}
)

func addedScores(args [][]byte) *wording {
	var o scoreOptions
	switch o.cut(args[2:], allOptions); {
	case o.incr:
		return newScore
	case o.ch:
		return changedRows
	}
	return addedRows
}

// mayCount makes an increment of ZADD with INCR.
func mayCount(cmd *command) *command {
	counting := new(*cmd).unrepeatable()
	cmd.variant = func(args [][]byte) *command {
		if addedScores(args) == newScore {
			return counting
		}
		return cmd
	}
	return cmd
}

func pickRank(reverse bool) picker {
	return func(args [][]byte) (*collection.Query, string) {
		if len(args) > 4 {
			return nil, arityError(strings.ToLower(string(args[0])))
		} else if len(args) == 4 && !named(args[3], "withscore") {
			return nil, errSyntax
		}
		return &collection.Query{Type: record.TypeSortedSet, Keys: args[1:2], By: collection.RankOf, Names: args[2:3], Reverse: reverse}, ""
	}
}

func showRank(c *conn, args [][]byte, found *collection.Found) {
	switch withScore := len(args) > 3; {
	case len(found.Members) == 0 && withScore:
		c.out.NullArray()
	case len(found.Members) == 0:
		c.out.Null()
	case withScore:
		c.out.Array(2)
		c.out.Int(found.Count)
		c.memberScore(&found.Members[0])
	default:
		c.out.Int(found.Count)
	}
}

// ranged is a command that takes: key from to [option...].
type ranged struct {
	by              collection.Way
	gives           collection.Detail
	reverse, stores bool
	free            bool // its options choose the way and the direction
}

func (r ranged) pick(args [][]byte) (*collection.Query, string) {
	q := &collection.Query{Type: record.TypeSortedSet, Keys: args[1:2], By: r.by, Reverse: r.reverse, Gives: r.gives, Limit: -1}
	withScores := false
	for rest := args[4:]; len(rest) > 0; rest = rest[1:] {
		switch option := rest[0]; {
		case named(option, "withscores") && !r.stores:
			withScores = true
		case named(option, "limit") && len(rest) > 2:
			var ok bool
			if q.Offset, q.Limit, ok = both(record.ParseInt, rest[1], rest[2]); !ok {
				return nil, errNotInteger
			}
			rest = rest[2:]
		case named(option, "rev") && r.free && !q.Reverse:
			q.Reverse = true
		case named(option, "byscore") && r.free && q.By == collection.Rank:
			q.By = collection.Score
		case named(option, "bylex") && r.free && q.By == collection.Rank:
			q.By = collection.Text
		default:
			return nil, errSyntax
		}
	}
	switch {
	case q.By == collection.Rank && q.Limit != -1:
		return nil, errSyntax + ", LIMIT is only supported in combination with either BYSCORE or BYLEX"
	case q.By == collection.Text && withScores:
		return nil, errSyntax + ", WITHSCORES not supported in combination with BYLEX"
	}
	return q, takeRange(q, args[2], args[3])
}

func takeRange(q *collection.Query, from, to []byte) (refusal string) {
	var ok bool
	switch q.By {
	case collection.Rank:
		q.Start, q.Stop, ok = both(record.ParseInt, from, to)
		q.Offset, refusal = 0, errNotInteger
	case collection.Score:
		q.Min, q.Max, ok = both(scoreBound, from, to)
		refusal = "ERR min or max is not a float"
	default:
		q.Min, q.Max, ok = both(nameBound, from, to)
		refusal = "ERR min or max not valid string range item"
	}
	if q.Reverse {
		q.Min, q.Max = q.Max, q.Min
	}
	if ok {
		return ""
	}
	return refusal
}

func both[T any](parse func([]byte) (T, bool), first, second []byte) (a, b T, ok bool) {
	if a, ok = parse(first); ok {
		b, ok = parse(second)
	}
	return a, b, ok
}

func scoreBound(text []byte) (b collection.Bound, ok bool) {
	text, b.Open = bytes.CutPrefix(text, []byte("("))
	b.Score, ok = record.ParseScore(text)
	return b, ok || len(text) == 0
}

func nameBound(text []byte) (_ collection.Bound, ok bool) {
	switch {
	case string(text) == "-":
		return collection.Bound{Score: math.Inf(-1)}, true
	case string(text) == "+":
		return collection.Bound{Score: math.Inf(1)}, true
	case len(text) == 0:
		return collection.Bound{}, false
	}
	return collection.Bound{Name: string(text[1:]), Open: text[0] == '('}, text[0] == '(' || text[0] == '['
}

func hasOption(args [][]byte, name string) bool {
	return slices.ContainsFunc(args, func(arg []byte) bool { return named(arg, name) })
}

// showScored is for a command whose options start at some argument.
func showScored(options int) shower {
	return func(c *conn, args [][]byte, found *collection.Found) {
		c.listMembers(record.TypeSortedSet, found.Members, hasOption(args[options:], "withscores"), c.out.RESP3)
	}
}

func showCombined(c *conn, args [][]byte, found *collection.Found) {
	_, options := countedKeys(args[1:])
	showScored(0)(c, options, found)
}

// combined is a command that takes: count key... [option...].
type combined struct {
	how    collection.Combination
	gives  collection.Detail
	stores bool
}

var aggregates = []string{collection.Sum: "sum", collection.Least: "min", collection.Greatest: "max"}

func (m combined) pick(args [][]byte) (q *collection.Query, refusal string) {
	keys, rest := countedKeys(args[1:])
	if n, ok := record.ParseInt(args[1]); !ok {
		return nil, errNotInteger
	} else if n < 1 {
		return nil, "ERR at least 1 input key is needed for '" + strings.ToLower(string(args[0])) + "' command"
	} else if keys == nil {
		return nil, errSyntax
	}
	q = &collection.Query{Type: record.TypeSortedSet, Keys: keys, Combine: m.how, Limit: -1, Gives: m.gives}
	counts := m.gives == collection.OnlyCount
	for weighs := !counts && m.how != collection.Difference; len(rest) > 0 && refusal == ""; rest = rest[1:] {
		switch option := rest[0]; {
		case named(option, "weights") && weighs && len(rest) > len(keys):
			for q.Weights = nil; len(q.Weights) < len(keys); rest = rest[1:] {
				weight, ok := record.ParseScore(rest[1])
				if q.Weights = append(q.Weights, weight); !ok {
					refusal = "ERR weight value is not a float"
				}
			}
		case named(option, "aggregate") && weighs && len(rest) > 1 && named(rest[1], aggregates...):
			rest = rest[1:]
			q.Aggregate = collection.Aggregate(slices.Index(aggregates, strings.ToLower(string(rest[0]))))
		case named(option, "limit") && counts && len(rest) > 1:
			rest = rest[1:]
			refusal = takeLimit(q, rest[0])
		case !named(option, "withscores") || counts || m.stores:
			refusal = errSyntax
		}
	}
	return q, refusal
}

var scoreEnds = ends{record.TypeSortedSet, "min", "max"}

func pickEnd(greatest bool) picker {
	return pickPopped(collection.Query{Type: record.TypeSortedSet, Reverse: greatest})
}

func poppedScores(args [][]byte) *wording {
	return &wording{'*', func(c *conn, results []record.Result) {
		c.listMembers(record.TypeSortedSet, foundIn(results[0]).Members, true, c.out.RESP3 && len(args) > 2)
	}}
}
