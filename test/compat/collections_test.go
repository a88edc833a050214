package compat

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"atoll/internal/api/resp"
	"atoll/test/drill/meshtest"
)

// In these shapes h, s, z, q, l and g are keys that mostly hold a hash, a set, a sorted set, a list, a sorted set of equal scores, and positions. k is any of those.
var (
	keyShapes = []string{"DEL k", "TYPE k", "EXISTS k k", "RENAME k k", "RENAMENX k k", "COPY k k", "COPY k k REPLACE", "EXPIRE k 100000", "EXPIRE k 0", "PERSIST k", "TTL k",
		"SET k v", "SET k v NX", "SET k v GET", "SET k v IFEQ v", "SET k v KEEPTTL", "GET k", "MGET k k", "INCR k", "APPEND k v", "STRLEN k", "GETRANGE k 0 1", "GETDEL k", "GETEX k",
		"INCRBYFLOAT k 1", "SETRANGE k 0 v", "LCS k k", "DELIFEQ k v", "MSETNX k v k v", "DEL k k k"}
	hashShapes = []string{"HSET h m v", "HSET h m v m v m v", "HMSET h m v", "HSETNX h m v", "HDEL h m", "HDEL h m m m", "HGETDEL h FIELDS 2 m m", "HGETDEL h FIELDS i m",
		"HINCRBY h m v", "HINCRBY h m 2", "HINCRBYFLOAT h m f", "HGET h m", "HMGET h m m m", "HEXISTS h m", "HSTRLEN h m", "HLEN h", "HKEYS h", "HVALS h", "HGETALL h",
		"HRANDFIELD h c", "HRANDFIELD h c WITHVALUES", "HSCAN h 0 COUNT 1000", "HSCAN h 0 COUNT 1000 MATCH [a-c] NOVALUES"}
	setShapes = []string{"SADD s m", "SADD s m m m", "SREM s m", "SREM s m m m", "SMOVE s s m", "SPOP s c", "SCARD s", "SMEMBERS s", "SISMEMBER s m", "SMISMEMBER s m m",
		"SRANDMEMBER s c", "SSCAN s 0 COUNT 1000", "SUNION s s", "SINTER s s", "SINTER s", "SDIFF s s s", "SINTERCARD 2 s s", "SINTERCARD i s s LIMIT i",
		"SUNIONSTORE s s s", "SINTERSTORE s s s", "SDIFFSTORE s s s"}
	sortedShapes = []string{"ZADD z f m", "ZADD z n m n m n m", "ZADD z n m n m", "ZADD z o n m", "ZADD z o o n m", "ZADD z o n m n m", "ZINCRBY z f m", "ZINCRBY z n m", "ZREM z m m",
		"ZREMRANGEBYRANK z i i", "ZREMRANGEBYSCORE z b b", "ZPOPMIN z", "ZPOPMAX z i", "ZMPOP 2 z z MIN", "ZMPOP i z z MAX COUNT i", "ZCARD z", "ZSCORE z m", "ZMSCORE z m m",
		"ZRANK z m", "ZREVRANK z m WITHSCORE", "ZCOUNT z b b", "ZRANGE z 0 -1 WITHSCORES", "ZRANGE z i i r", "ZRANGE z b b BYSCORE r LIMIT i i", "ZREVRANGE z i i",
		"ZRANGEBYSCORE z b b WITHSCORES", "ZREVRANGEBYSCORE z b b LIMIT i i", "ZRANGESTORE z z i i r", "ZRANGESTORE z z b b BYSCORE", "ZRANDMEMBER z c WITHSCORES",
		"ZSCAN z 0 COUNT 1000 NOSCORES", "ZUNION 2 z z WITHSCORES", "ZINTER 2 z z WEIGHTS n n AGGREGATE a WITHSCORES", "ZDIFF 2 z s WITHSCORES", "ZINTERCARD 2 z z LIMIT 1",
		"ZUNIONSTORE z 2 z s WEIGHTS n n AGGREGATE a", "ZINTERSTORE z 2 z z", "ZDIFFSTORE z 2 z z",
		"ZADD l 0 m 0 m 0 m", "ZSCAN l 0 COUNT 1000", "ZRANGEBYLEX l x x", "ZREVRANGEBYLEX l x x LIMIT i i", "ZRANGE l x x BYLEX r", "ZLEXCOUNT l x x", "ZREMRANGEBYLEX l x x"}
	geoShapes = []string{"GEOADD g X Y m", "GEOADD g X Y m X Y m X Y m", "GEOADD g o X Y m", "GEOADD g 181 Y m", "GEOPOS g m m", "GEOHASH g m m", "GEODIST g m m", "GEODIST g m m u", "ZREM g m",
		"GEOSEARCH g FROMLONLAT X Y BYRADIUS d u ASC w w", "GEOSEARCH g FROMLONLAT X Y BYBOX d d u DESC w", "GEOSEARCH g FROMMEMBER ab BYRADIUS 90 km COUNT 3 w",
		"GEOSEARCH g BYPOLYGON 4 12.9 Y 13.5 37 14.1 Y 13.4 39.5 ASC w", "GEOSEARCH g BYPOLYGON i 12 38 15 38 13.5 Y COUNT i",
		"GEORADIUS g X Y d u ASC w", "GEORADIUS_RO g X Y d u COUNT 2", "GEORADIUSBYMEMBER g 1 70 km DESC w", "GEORADIUS g X Y d u STORE z", "GEOSEARCH g FROMLONLAT X Y ASC ASC",
		"GEOSEARCH g BYRADIUS d u ASC ANY", "GEOSEARCHSTORE z g FROMLONLAT X Y BYRADIUS d u COUNT 2", "ZRANGE z 0 -1 WITHSCORES", "GEOPOS h m"}
)

func shaped(r *rand.Rand, prefix, shape string) []string {
	args := strings.Fields(shape)
	for i, arg := range args {
		switch anyKey := pick(r, "h", "s", "z", "q"); arg {
		case "h", "s", "z", "q":
			args[i] = prefix + pick(r, arg, arg, arg, arg, arg, arg, arg, anyKey) + pick(r, "1", "2")
		case "k":
			args[i] = prefix + anyKey + pick(r, "1", "2")
		case "l", "g":
			args[i] = prefix + arg
		case "m":
			args[i] = pick(r, "a", "b", "c", "d", "", "1", "\x00\xff", "ab")
		case "v":
			args[i] = pick(r, pick(r, awkwardValues...), "1", "\xff\x00\x00\x00\x00")
		case "f":
			args[i] = pick(r, pick(r, "0.1", "-0.1", "10.50", "5.0e3", "1e-17", "1e30", ".5", "+2", "1_0", "1e", "inf", "-Infinity", "nan", "1e4933", "", "1e-7", "123456789e10"), fmt.Sprint(r.NormFloat64()*100))
		case "n":
			args[i] = pick(r, "1", "2", "3", "0", "-1", "2.5", pick(r, "inf", "-inf", "4"))
		case "b":
			args[i] = pick(r, "", "", "(") + pick(r, "-inf", "+inf", "0", "1", "2", "3", pick(r, "x", "5"))
		case "x":
			args[i] = pick(r, "-", "+", "[a", "(a", "[c", "(c", "[", pick(r, "a", "(d"))
		case "i":
			args[i] = pick(r, "0", "1", "2", "-1", fmt.Sprint(r.IntN(12)-6), pick(r, "x", "1000", "-1000"))
		case "c": // leaves nothing to chance
			args[i] = pick(r, "0", "100", "100", "x")
		case "o":
			args[i] = pick(r, "NX", "XX", "GT", "LT", "CH", "INCR")
		case "e":
			args[i] = pick(r, "LEFT", "RIGHT", "left", "right", pick(r, "LEFT", "UP"))
		case "j": // Valkey reads it only once it has found a list
			args[i] = pick(r, "0", "-1", fmt.Sprint(r.IntN(12)-6), "1000")
		case "r":
			args[i] = pick(r, "REV", "WITHSCORES")
		case "a":
			args[i] = pick(r, "SUM", "MIN", "max")
		case "X":
			args[i] = fmt.Sprintf("%.5f", []float64{13, 13, 179, -180}[r.IntN(4)]+r.Float64())
		case "Y":
			args[i] = fmt.Sprintf("%.5f", 38+r.Float64())
		case "d":
			args[i] = pick(r, "10", "50", "120", "400", "200000", "-1", "x")
		case "u":
			args[i] = pick(r, "km", "km", "KM", "mi", "m", "ft", pick(r, "km", "yd"))
		case "w":
			args[i] = pick(r, "WITHDIST", "WITHCOORD", "WITHHASH")
		}
	}
	return args
}

// commandOn gives commands of some shapes, among others that change their keys' types.
func commandOn(shapes ...[]string) func(*rand.Rand, string) []string {
	return func(r *rand.Rand, prefix string) []string {
		if r.IntN(5) == 0 {
			return shaped(r, prefix, pick(r, keyShapes...))
		}
		args := shaped(r, prefix, pick(r, slices.Concat(shapes...)...))
		if _, sure := groupSizes[args[0]]; sure || strings.HasPrefix(args[0], "GEO") || slices.Contains(args, "2") {
			return args // without its count or order it is left to chance; and Valkey may look at a key's type between two arguments
		}
		return sometimesMangled(r, prefix, args)
	}
}

func TestRandomHashCommandsGetValkeysReplies(t *testing.T) {
	compareRandom(t, 60, commandOn(hashShapes))
}
func TestRandomSetCommandsGetValkeysReplies(t *testing.T) { compareRandom(t, 60, commandOn(setShapes)) }
func TestRandomSortedSetCommandsGetValkeysReplies(t *testing.T) {
	compareRandom(t, 100, commandOn(sortedShapes, setShapes[:2]))
}
func TestRandomGeoCommandsGetValkeysReplies(t *testing.T) { compareRandom(t, 60, commandOn(geoShapes)) }

// groupSizes has the commands whose members come in any order, and how many replies each member takes.
var groupSizes = map[string]int{"HKEYS": 1, "HVALS": 1, "HGETALL": 2, "HRANDFIELD": 1, "HSCAN": 2, "SPOP": 1, "SMEMBERS": 1, "SRANDMEMBER": 1, "SSCAN": 1,
	"SUNION": 1, "SINTER": 1, "SDIFF": 1, "ZRANDMEMBER": 1, "ZSCAN": 2}

// cutReply splits off the first reply of some, and gives the replies inside it.
func cutReply(text string) (head string, items []string, rest string) {
	head, rest, _ = strings.Cut(text, "\r\n")
	n, _ := strconv.Atoi(head[1:])
	if head += "\r\n"; head[0] == '$' && n >= 0 {
		return head + rest[:n+2], nil, rest[n+2:]
	}
	for range n * map[byte]int{'*': 1, '~': 1, '%': 2}[head[0]] {
		_, _, after := cutReply(rest)
		items, rest = append(items, rest[:len(rest)-len(after)]), after
	}
	return head, items, rest
}

// inOrder sorts the members in the reply to a command that promises no order.
func inOrder(command []string, reply string) string {
	size := groupSizes[command[0]]
	if size == 0 {
		return reply
	}
	head, items, _ := cutReply(reply)
	if strings.HasSuffix(command[0], "SCAN") && len(items) == 2 {
		head += items[0]
		_, items, _ = cutReply(items[1])
	}
	if last := command[len(command)-1]; strings.HasPrefix(last, "NO") {
		size = 1
	} else if strings.HasPrefix(last, "WITH") && len(items) > 0 && items[0][0] == '$' {
		size = 2
	}
	return head + fmt.Sprint(slices.SortedFunc(slices.Chunk(items, size), slices.Compare))
}

// lastReply is that of a pipeline with nothing between its commands.
func (w *wire) lastReply(commands [][]string) (head string, items []string) {
	var out resp.Writer
	for _, command := range commands[:len(commands)-1] {
		encode(&out, command)
	}
	_, err := w.conn.Write(out.Buf)
	must(w.t, err)
	for rest := w.pipeline(commands[len(commands)-1])[0]; rest != ""; {
		head, items, rest = cutReply(rest)
	}
	return head, items
}

func TestRandomTransactionsOnCollectionsGetValkeysReplies(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		both, shapes := connect(), slices.Concat(keyShapes, hashShapes, setShapes, sortedShapes, geoShapes, listShapes, blockingShapes)
		for seed := range *seeds {
			r := rand.New(rand.NewPCG(seed, 0))
			for range 150 {
				commands := [][]string{shaped(r, prefix, pick(r, "WATCH k", "PING")), shaped(r, prefix, pick(r, "HINCRBY h n 1", "SREM s m", "PING")), {"MULTI"}}
				for range 1 + r.IntN(8) {
					commands = append(commands, shaped(r, prefix, pick(r, shapes...)))
				}
				commands = append(commands, []string{"EXEC"})
				var replies [2][]string
				for i, server := range []*wire{both.atoll, both.valkey} {
					head, items := server.lastReply(commands)
					for j, item := range items {
						items[j] = inOrder(commands[3+j], item)
					}
					replies[i] = append(items, head)
				}
				if !slices.EqualFunc(replies[0], replies[1], func(got, want string) bool { return got == want || len(got) > 7 && sameTime("TTL", got, want) }) {
					t.Fatalf("seed %d: %q\n Atoll: %q\nValkey: %q", seed, commands, replies[0], replies[1])
				}
			}
		}
	})
}

func TestNotificationsOfCollectionsAreValkeysBytes(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		writer, listener := connect(), connect()
		listener.agree(words("SUBSCRIBE __keyspace@0__:~k", prefix))
		for _, step := range [][2]string{{"HSET ~k a 1 b 2", "hset"}, {"HINCRBY ~k a 1", "hincrby"}, {"HDEL ~k a", "hdel"}, {"EXPIRE ~k 100", "expire"}, {"DEL ~k", "del"},
			{"SADD ~k a b", "sadd"}, {"SREM ~k a", "srem"}, {"DEL ~k", "del"}, {"ZADD ~k 1 a 2 b", "zadd"}, {"ZINCRBY ~k 1 a", "zincr"}, {"ZREM ~k a", "zrem"}, {"DEL ~k", "del"},
			{"RPUSH ~k a b c d e", "rpush"}, {"LPUSH ~k f", "lpush"}, {"LPOP ~k", "lpop"}, {"BRPOP ~k 0", "rpop"}, {"LSET ~k 0 g", "lset"}, {"LINSERT ~k AFTER g h", "linsert"}, {"LREM ~k 0 h", "lrem"}, {"LTRIM ~k 0 1", "ltrim"},
			{"LPOP ~k 2", "del"}, {"RPUSH ~k a", "rpush"}, {"BRPOP ~k 0", "del"}, {"HSET ~k a 1", "hset"}, {"HDEL ~k a", "del"}, {"SADD ~k a", "sadd"}, {"SREM ~k a", "del"}} {
			writer.agree(words(step[0], prefix))
			end := "\n" + step[1] + "\r\n"
			expect(t, step[0], listener.atoll.readThrough(end), listener.valkey.readThrough(end))
		}
	})
}

func TestAClientThatLeavesEarlyLosesNoFieldToItsRival(t *testing.T) {
	m, err := meshtest.Calm()
	must(t, err)
	waits, prefix := dial(t, m.Addr(farKeeper), 2), meshtest.Prefix(t)
	for round := range 30 {
		leaves := dial(t, m.Addr(farKeeper), 2)
		_, err := fmt.Fprintf(leaves.conn, "HINCRBY %sk count 1\r\nHSET %[1]sk shared left %d own\r\n", prefix, round)
		must(t, errors.Join(err, leaves.conn.Close()))
		waits.pipeline(words("HINCRBY ~k count 1", prefix), words("HSET ~k shared stayed", prefix))
		meshtest.Await(t, "the first client's field", func() bool { return waits.pipeline(words(fmt.Sprint("HEXISTS ~k ", round), prefix))[0] == ":1\r\n" })
		expect(t, "the shared field", waits.pipeline(words("HGET ~k shared", prefix))[0], "$6\r\nstayed\r\n")
	}
	expect(t, "the count", waits.pipeline(words("HGET ~k count", prefix))[0], "$2\r\n60\r\n")
}
