package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/api/server"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

// Site a keeps the host. A merge brings it site b's backlog first, so it has the heads of collections long before their rows.
const slowMergePair = `
name: pair
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 3, ram_gib: [32, 16, 2], lan: {rtt: 2ms, jitter: 1ms, loss: 0, mbit: 100}}
  - {name: b, nodes: 2, ram_gib: [8, 4], lan: {rtt: 2ms, jitter: 1ms, loss: 0, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 20ms, jitter: 4ms, loss: 0, mbit: 3}
`

func withCacheAtA() Options {
	o := idle()
	o.Roles = []cache.Role{cache.RoleAuto, cache.RoleAuto, cache.RoleCache, cache.RoleAuto, cache.RoleAuto}
	return o
}

// inMidMerge returns once the sites share a host again, seconds before that has what site b wrote in the split.
func (b bench) inMidMerge(inSplit func()) {
	b.noteBulk()
	b.Run(time.Second)
	b.Do("{do: split, sides: [[a], [b]]}")
	b.Run(6 * time.Second)
	for _, op := range b.bulk("backlog", 3<<20) {
		b.save("b-0", op)
	}
	inSplit()
	b.Run(5 * time.Second)
	b.Do("{do: heal}")
	b.awaitHost(5*time.Second, "a-0")
}

func (b bench) awaitMerge() {
	b.await(time.Minute, "the merge has ended", func(*Machine) bool { return b.Machine("a-1").Node.Held().Covers(b.Machine("b-1").Node.Held()) })
	b.Run(2 * time.Second)
}

// makeLarge gives a collection too many rows for a host to fetch.
func (b bench) makeLarge(node string, t record.Type, key string) {
	for i := range store.SmallCollectionBytes/record.MaxMemberBytes + 1 {
		if long := fmt.Sprintf("%0*d", record.MaxMemberBytes, i); t == record.TypeStream {
			b.runs(node, "XADD "+key+" * long "+long)
		} else {
			b.save(node, memberOps(t, key, record.Op{}, long, "1")...)
		}
	}
}

// runAll sends transactions side by side. The commands of each are parted by semicolons.
func (b bench) runAll(node string, transactions ...string) []order.Outcome {
	outcomes, open := make([]order.Outcome, len(transactions)), len(transactions)
	for i, commands := range transactions {
		var ops []record.Op
		for command := range strings.SplitSeq(commands, ";") {
			own, refusal := server.QueuedOps(command)
			if words := strings.Fields(command); words[0] == "EVAL" {
				own = evalOps(words[1], 1, words[3])
			} else if refusal != "" {
				b.t.Fatalf("%s: %s", command, refusal)
			}
			ops = append(ops, own...)
		}
		b.Machine(node).Write(&order.Request{Ops: ops, Session: uint32(1 + i), Done: func(o order.Outcome) { outcomes[i], open = o, open-1 }})
	}
	b.RunUntil(2*commandLimit, func() bool { return open == 0 })
	return outcomes
}

// runs saves one transaction at the first try, and gives its last result.
func (b bench) runs(node, commands string) record.Result {
	b.t.Helper()
	o := b.runAll(node, commands)[0]
	if o.Fate != order.Saved {
		b.t.Fatalf("%.80s: %s", commands, o.Reason)
	}
	return o.Results[len(o.Results)-1]
}

// A sampleSet is commands on a key K, after some writes before a split, at site b in it, and at the start of the merge.
// D is a key that is not in use, and ID names site b's first entry.
type sampleSet struct{ before, inSplit, inMerge, commands string }

var sampleSets = []sampleSet{
	{"SADD K a b", "SREM K a", "SREM K b", // which leaves nothing
		`GET K, MGET K D, EXISTS K, SET K v NX, MSET K v, DEL K, UNLINK K, INCR K, DECR K, INCRBY K 2, DECRBY K 2, SETEX K 900 v, PSETEX K 900000 v,
		GETEX K PERSIST, EXPIRE K 900, PEXPIRE K 900000, EXPIREAT K 1, PEXPIREAT K 1, PERSIST K, TTL K, PTTL K, EXPIRETIME K, PEXPIRETIME K, SETNX K v,
		GETSET K v, GETDEL K, DELIFEQ K v, MSETNX K v D v, MSETEX 1 K v NX, APPEND K v, SETRANGE K 0 v, INCRBYFLOAT K 1.5, STRLEN K, GETRANGE K 0 1,
		SUBSTR K 0 1, LCS K D, TOUCH K, TYPE K, HSET K f v, XADD K * n 1, RENAME K D, ATOLL.SETIF K 1 v, ATOLL.DELIF K 1, ATOLL.SETUNTIL K v 1`},
	{"HSET K a 1 gone 2 b 3", "HDEL K gone; HSET K far 4; HINCRBY K a 5", "HSET K near 6",
		`HSET K far 7, HMSET K gone 7, HSETNX K far 7, HDEL K a b far near, HDEL K a b near, HGETDEL K FIELDS 1 far, HINCRBY K gone 1, HINCRBYFLOAT K far 1.5,
		HGET K far, HMGET K a gone, HEXISTS K gone, HSTRLEN K far, HLEN K, HKEYS K, HVALS K, HGETALL K, HRANDFIELD K 9, HSCAN K 0, MEMORY USAGE K,
		RENAME K D, RENAMENX K D, COPY K D, DEL K, ATOLL.LOAD K hash SET 0 far 7, ATOLL.EXEC 2 HLEN K 3 HDEL K a,
		EVAL return(redis.call('HLEN',KEYS[1])) 1 K, EVAL return(redis.call('HINCRBY',KEYS[1],'gone',100)) 1 K`},
	{"SADD K a gone b", "SREM K gone; SADD K far; SADD K further", "SADD K near",
		`SADD K far, SREM K a b far further near, SMOVE K D far, SPOP K 9, SCARD K, SMEMBERS K, SISMEMBER K far, SMISMEMBER K far gone, SRANDMEMBER K 9,
		SSCAN K 0, SUNION K D, SINTER K K, SDIFF K D, SINTERCARD 1 K, SUNIONSTORE D K, SINTERSTORE D K, SDIFFSTORE D K`},
	{"ZADD K 2 a 1 gone 3 b", "ZREM K gone; ZADD K 4 far; ZADD K 5 further", "ZADD K 9 near",
		`ZADD K GT 3 far, ZINCRBY K 1 far, ZREM K far, ZREMRANGEBYRANK K 0 2, ZREMRANGEBYSCORE K 0 4, ZREMRANGEBYLEX K - +, ZPOPMIN K, ZPOPMAX K 2, ZMPOP 2 D K MIN,
		ZCARD K, ZSCORE K far, ZMSCORE K far gone, ZRANK K near, ZREVRANK K a, ZCOUNT K 0 9, ZLEXCOUNT K - +, ZRANGE K 0 -1, ZREVRANGE K 0 -1, ZRANGEBYSCORE K 0 9,
		ZREVRANGEBYSCORE K 9 0, ZRANGEBYLEX K - +, ZREVRANGEBYLEX K + -, ZRANGESTORE D K 0 -1, ZRANDMEMBER K 9, ZSCAN K 0, ZUNION 1 K, ZINTER 1 K, ZDIFF 1 K,
		ZINTERCARD 1 K, ZUNIONSTORE D 1 K, ZINTERSTORE D 1 K, ZDIFFSTORE D 1 K`},
	{"GEOADD K 1 1 a 1 1 gone", "ZREM K gone; GEOADD K 1 1.1 far", "GEOADD K 1 1.2 near",
		`GEOADD K NX 2 2 far, GEOPOS K far, GEOHASH K far, GEODIST K a far, GEOSEARCH K FROMMEMBER a BYRADIUS 99 km, GEORADIUS K 1 1 99 km STORE D, GEORADIUS_RO K 1 1 99 km,
		GEORADIUSBYMEMBER K far 99 km, GEORADIUSBYMEMBER_RO K far 99 km, GEOSEARCHSTORE D K FROMMEMBER a BYRADIUS 99 km`},
	{"XADD K * n 0", "XADD K * n 1; XADD K * n 2; XGROUP CREATE K g 0; XREADGROUP GROUP g ann STREAMS K >; XADD K * n 3", "XADD K * n 4",
		`XADD K * n 5, XADD K MAXLEN 2 * n 5, XADD K 4000000000000-* n 5, XDEL K ID, XTRIM K MAXLEN 1, XACK K g ID, XCLAIM K g bob 0 ID, XAUTOCLAIM K g bob 0 0,
		XGROUP CREATE K g 0, XGROUP DESTROY K g, XGROUP SETID K g 0, XGROUP CREATECONSUMER K g ann, XGROUP DELCONSUMER K g ann, XLEN K, XRANGE K - +,
		XREVRANGE K + -, XPENDING K g, XINFO GROUPS K, XREAD STREAMS K +, XREADGROUP GROUP g ann STREAMS K 0`},
}

// queueSamples are played apart from those.
var queueSamples = []sampleSet{
	{"ZADD K 2 a 1 gone 3 b", "ZREM K gone; ZADD K 4 far; ZADD K 5 further", "ZADD K 9 near", `BZPOPMIN K 0, BZPOPMAX D K 0, BZMPOP 0 1 K MIN COUNT 2`},
	{"RPUSH K gone a b", "LPOP K; RPUSH K far; RPUSH K further", "RPUSH K near",
		`LPUSH K x, RPUSH K x, LPUSHX K x, RPUSHX K x, LINSERT K AFTER far x, LSET K 2 x, LREM K 0 far, LTRIM K 1 2, LPOP K, RPOP K 2, LMPOP 2 D K LEFT,
		LMOVE K D LEFT RIGHT, RPOPLPUSH K K, BLPOP K 0, BRPOP D K 0, BLMPOP 0 1 K RIGHT COUNT 2, BLMOVE K K LEFT RIGHT 0, BRPOPLPUSH K D 0,
		LLEN K, LRANGE K 0 -1, LINDEX K 2, LPOS K far`},
}

// unsampled are the commands that cannot be in a transaction, are for stocks, read no member, or only stand for one that is sampled.
const unsampled = `atoll.restore atoll.dismiss atoll.restoreif atoll.restoreloser atoll.replace atoll.fill atoll.replaceuntil atoll.filluntil atoll.addconflict
	atoll.membersat atoll.popped atoll.outcome atoll.once atoll.stock atoll.take atoll.put atoll.fillstock atoll.shares atoll.reclaim evalsha eval_ro evalsha_ro`

var betweenSamples, placeholder = regexp.MustCompile(`,\s+`), regexp.MustCompile(`\b(K|D|ID)\b`)

// samples has a sampleSet of one command for each key.
type samples struct {
	all    []sampleSet
	prefix string
	ids    []string
}

func newSamples(prefix string, sets []sampleSet) *samples {
	s := &samples{prefix: prefix}
	for _, set := range sets {
		for _, set.commands = range betweenSamples.Split(set.commands, -1) {
			s.all, s.ids = append(s.all, set), append(s.ids, "")
		}
	}
	return s
}

func (s *samples) key(name string, i int) string { return fmt.Sprint(s.prefix, name, i) }

func (s *samples) run(b bench, node string, part func(sampleSet) string) []order.Outcome {
	return b.runAll(node, s.transactions(part)...)
}

func (s *samples) transactions(part func(sampleSet) string) (transactions []string) {
	for i, sample := range s.all {
		words := map[string]string{"K": s.key("K", i), "D": s.key("D", i), "ID": s.ids[i]}
		transactions = append(transactions, placeholder.ReplaceAllStringFunc(part(sample), func(word string) string { return words[word] }))
	}
	return transactions
}

// effect describes an answer and what its keys hold, but for the IDs and the order of random members.
func (s *samples) effect(b bench, i int, o order.Outcome) (text string) {
	for _, r := range o.Results {
		text += fmt.Sprintln(r.Status, r.Existed, r.Number, len(r.Old))
	}
	for _, key := range []string{s.key("K", i), s.key("D", i)} {
		m := b.Machine("a-1")
		if index, head, _ := m.Node.Store().Members([]byte(key)); head.Type == record.TypeStream {
			text += fmt.Sprintln(index.Scored(), "entries, and rows of groups:", index.CountBefore("of!")-index.CountBefore("of"))
		} else {
			text += b.contents(m, key) + "\n"
		}
	}
	return text
}

func TestEveryCommandOfAHostHasASample(t *testing.T) {
	sampled := strings.Fields(unsampled)
	for _, sample := range newSamples("", slices.Concat(sampleSets, queueSamples)).all {
		sampled = append(sampled, strings.ToLower(strings.Fields(sample.commands)[0]))
	}
	for _, name := range server.HostCommands() {
		if !slices.Contains(sampled, name) {
			t.Errorf("sampleSets has no %s", name)
		}
	}
}

// sameInAMerge runs each sample in the middle of a merge, and on a twin key after it. It gives those that were refused.
func (b bench) sameInAMerge(node string, sets []sampleSet) (refused []string) {
	early, late := newSamples("mid:", sets), newSamples("end:", sets)
	both := func(node string, part func(sampleSet) string) {
		for _, s := range []*samples{early, late} {
			for i, o := range s.run(b, node, part) {
				if o.Fate != order.Saved {
					b.t.Fatalf("%s: %s", part(s.all[i]), o.Reason)
				} else if node == "b-0" && strings.HasPrefix(s.all[i].inSplit, "XADD") {
					s.ids[i] = entriesIn(o.Results[0].Old)[0][1]
				}
			}
		}
	}
	both("a-1", func(s sampleSet) string { return s.before })
	b.inMidMerge(func() { both("b-0", func(s sampleSet) string { return s.inSplit }) })
	both(node, func(s sampleSet) string { return s.inMerge })
	got := early.run(b, node, func(s sampleSet) string { return s.commands })
	if b.Machine("a-0").Node.Held().Covers(b.Machine("b-0").Node.Held()) {
		b.t.Fatal("the merge has ended too soon")
	}
	b.awaitMerge()
	want := late.run(b, node, func(s sampleSet) string { return s.commands })
	b.Run(time.Second)
	for i, sample := range early.all {
		if got[i].Fate != order.Saved {
			refused = append(refused, sample.commands)
		} else if got, want := early.effect(b, i, got[i]), late.effect(b, i, want[i]); got != want {
			b.t.Errorf("in a merge, %s gives\n%sand after it\n%s", sample.commands, got, want)
		}
	}
	return refused
}

func TestEveryCommandOnASmallCollectionRunsInAMergeAsAfterIt(t *testing.T) {
	runInAMerge(t, sampleSets)
}

func TestEveryCommandOnASmallQueueRunsInAMergeAsAfterIt(t *testing.T) { runInAMerge(t, queueSamples) }

func runInAMerge(t *testing.T, sets []sampleSet) {
	t.Parallel()
	for _, node := range []string{"a-2", "b-1"} {
		t.Run(node, func(t *testing.T) {
			onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
				b.Run(5 * time.Second)
				for _, command := range b.sameInAMerge(node, sets) {
					if !slices.Contains(readsOfTwoKeys, command) {
						b.t.Errorf("%s was refused", command)
					}
				}
			})
		})
	}
}

func TestWritesToNamedMembersOfALargeCollectionGoOnInAMerge(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		var id string
		b.Run(5 * time.Second)
		b.inMidMerge(func() {
			b.makeLarge("b-1", record.TypeHash, "beds")
			b.runs("b-1", "HSET beds a 1 b 2 c 3; HDEL beds c; EXPIRE beds 900")
			id = entriesIn(b.runs("b-1", "XADD jobs * n 1").Old)[0][1]
			b.makeLarge("b-1", record.TypeStream, "jobs")
			b.runs("b-1", "XGROUP CREATE jobs g 0; XREADGROUP GROUP g ann COUNT 1 STREAMS jobs >; XGROUP CREATE jobs abreast $")
		})
		for _, command := range []string{"HDEL beds a", "HINCRBY beds b 1", "XADD jobs * n 2", "XADD jobs MAXLEN ~ 1000 * n 3", "XREADGROUP GROUP abreast bob STREAMS jobs >", "XACK jobs g " + id} {
			if result := b.runs("b-1", command); result.Status != record.Applied {
				b.t.Errorf("%s has done nothing: %q", command, result.Old)
			}
		}
		// A group with a backlog goes on only where no app can have seen that, and gets no entry ahead of its writer's earlier ones.
		const behind = "XREADGROUP GROUP g bob STREAMS jobs >"
		b.runs("a-1", "XADD jobs * n 9")
		if got := entriesIn(b.runs("a-1", behind).Old); len(got) != 1 || got[0][2] != "9" {
			b.t.Errorf("at the host's site, the group gives %v", got)
		}
		others := []string{behind, "HLEN beds; SET n 1", "RENAME beds old", "XTRIM jobs MAXLEN 1", "XADD jobs MAXLEN 1 * n 4", "XREADGROUP GROUP g ann STREAMS jobs 0"}
		for i, o := range b.runAll("b-1", others...) {
			if o.Fate != order.Refused {
				b.t.Errorf("%s has run without its rows", others[i])
			}
		}
		b.awaitMerge()
		for _, command := range others {
			b.runs("b-1", command)
		}
	})
}

func TestPushesToALargeListGoOnInAMergeAndKeepTheirOrder(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.inMidMerge(func() { b.runs("b-1", "RPUSH jobs"+strings.Repeat(" "+strings.Repeat("x", 4000), 40)) })
		for _, push := range []string{"RPUSH jobs last", "LPUSH jobs first"} {
			b.runs("b-1", push)
		}
		b.awaitMerge()
		if got := b.contents(b.Machine("a-1"), "jobs"); !strings.HasPrefix(got, "0=first 1=x") || !strings.HasSuffix(got, "x 41=last") {
			b.t.Errorf("the list is %.20s…%s", got, got[max(len(got)-20, 0):])
		}
	})
}

// Each side has 10 items from before the split. Both have popped the first, and site b has pushed 40.
func TestAPushInAMergeCountsAllThatItsSiteHas(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.runs("a-1", "RPUSH jobs"+strings.Repeat(" old", 10))
		b.inMidMerge(func() {
			b.runs("a-1", "LPOP jobs")
			b.runs("b-1", "LPOP jobs; RPUSH jobs"+strings.Repeat(" "+strings.Repeat("x", 4000), 40))
		})
		var lengths []int64
		for _, o := range b.runAll("b-1", "RPUSH jobs a b; LPUSH jobs c", "LPUSH jobs d", "RPUSHX jobs e") {
			for _, result := range o.Results {
				lengths = append(lengths, result.Number)
			}
		}
		lengths = append(lengths, b.runs("a-1", "RPUSH jobs f").Number, b.runs("b-1", "RPUSH jobs g").Number)
		if lengths = slices.DeleteFunc(lengths, func(n int64) bool { return n == 0 }); fmt.Sprint(lengths) != "[51 52 53 54 15 56]" {
			b.t.Errorf("in the merge the lengths are %v", lengths)
		}
		if got := b.runs("b-1", "EVAL return(redis.call('LPUSH',KEYS[1],'h')) 1 jobs").Old; !strings.Contains(string(got), "57") {
			b.t.Errorf("a script's push gives %q", got)
		}
		b.awaitMerge()
		if got := b.runs("b-1", "RPUSH jobs i").Number; got != 58 {
			b.t.Errorf("after the merge the length is %d", got)
		}
	})
}

func TestAHashThatIsEmptiedInAMergeLosesItsDeadline(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.runs("a-1", "HSET shared a 1 b 2; EXPIRE shared 900")
		b.inMidMerge(func() {
			b.runs("b-1", "HSET own a 1; EXPIRE own 900; HDEL shared b")
			b.runs("a-1", "HDEL shared a")
		})
		b.runs("b-1", "HDEL own a")
		for _, key := range []string{"own", "shared"} {
			if b.runs("b-1", "HSET "+key+" new 1; TTL "+key).Number != 0 {
				b.t.Errorf("the new hash %s has the old one's deadline", key)
			}
		}
	})
}

func TestAVersionStandsOnlyForMembersThatItsNodeShows(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.runs("a-1", "SADD requests old")
		b.inMidMerge(func() { b.runs("b-1", "SADD requests far") })
		b.runs("a-2", "SADD requests near")
		watch := func() string {
			refusal := "no answer"
			b.Machine("a-2").Read(&cache.Read{Keys: [][]byte{[]byte("requests")}, Conflicts: true, Part: store.Part{Count: true, Guards: true}, Done: func(a cache.Answer) { refusal = a.Refusal.String() }})
			b.Run(100 * ms)
			return refusal
		}
		if got := watch(); got != refusal.OnItsWay.String() {
			b.t.Errorf("with the members %q, a read of the version got %q", b.contents(b.Machine("a-2"), "requests"), got)
		}
		if b.awaitMerge(); watch() != "" {
			b.t.Error("the refusal has not ended with the merge")
		}
	})
}

// Site c has removed what site b added, and neither has all the rows.
func TestASmallCollectionIsFetchedFromTwoOtherIslands(t *testing.T) {
	onSeeds(t, thinTriangle, idle(), func(b bench) {
		b.Run(5 * time.Second)
		b.noteBulk()
		b.runs("a-1", "SADD crew old gone")
		b.Run(time.Second)
		b.Do("{do: split, sides: [[a], [b, c]]}")
		b.Run(6 * time.Second)
		for _, op := range b.bulk("backlog", 3<<20) {
			b.save("b-0", op)
		}
		b.runs("b-1", "SADD crew brief")
		b.Run(5 * time.Second)
		b.Do("{do: split, sides: [[a], [b], [c]]}")
		b.Run(6 * time.Second)
		b.runs("b-1", "SADD crew bo; SREM crew gone")
		b.runs("c-1", "SADD crew cy; SREM crew brief")
		b.Run(5 * time.Second)
		b.Do("{do: heal}")
		b.awaitHost(5*time.Second, "a-0")
		if b.runs("a-1", "RENAME crew all"); b.contents(b.Machine("a-1"), "all") != "bo cy old" {
			b.t.Errorf("the set has become %q", b.contents(b.Machine("a-1"), "all"))
		}
	})
}

func TestACollectionThatWasLargeBeforeItsDelIsFetchedInAMerge(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.makeLarge("a-1", record.TypeHash, "beds")
		b.inMidMerge(func() { b.runs("b-1", "DEL beds; HSET beds a 1") })
		b.runs("b-1", "HDEL beds a")
		if b.runs("b-1", "EXISTS beds").Existed {
			b.t.Error("the emptied hash exists")
		}
	})
}
