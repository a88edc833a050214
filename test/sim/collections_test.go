package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
)

func withCollections(_ *rand.Rand, _ *scenario.Scenario, o *Options) { o.Collections = true }

func TestCollectionsUnderChaos(t *testing.T) {
	sweep(t, max(1, *seedCount/4), (*storm).strains, withCollections)
}

func TestCollectionsWhileKeysAreFreed(t *testing.T) {
	sweep(t, max(1, *seedCount/8), (*storm).freeingFaults, restingKeys, withCollections)
}

// throughCutMerges starts a workload, cuts its merges short for 45 s, and judges it once all is mended.
func throughCutMerges(t *testing.T, start, judge func(bench)) {
	o := idle()
	o.FreesEagerly, o.Roles = true, slices.Repeat([]cache.Role{cache.RoleAuto, cache.RoleAuto, cache.RoleCache}, 3)
	onSeeds(t, thinTriangle, o, func(b bench) {
		s := &cutMerges{bench: b}
		b.Run(5 * time.Second)
		b.noteBulk()
		start(b)
		for end := b.now + 45*time.Second; b.now < end; {
			s.splitAndMeet()
		}
		s.over, b.collections.stopped = true, true
		b.Mend()
		judge(b)
	})
}

func TestCollectionsShowNoHalfOfAWriteThroughCutMerges(t *testing.T) {
	throughCutMerges(t, bench.startCollections, func(b bench) {
		if err := b.judgeCollections(); err != nil {
			b.t.Error(err)
		}
		if c := &b.collections; min(c.saved, c.reads) < 50 {
			b.t.Errorf("only %d transfers and %d reads were served", c.saved, c.reads)
		}
	})
}

// commandOps reads a command whose key is left out.
func commandOps(key, command string) []record.Op {
	args := strings.Fields(command)
	t := map[byte]record.Type{'H': record.TypeHash, 'S': record.TypeSet, 'Z': record.TypeSortedSet}[command[0]]
	switch n, _ := strconv.Atoi(args[len(args)-1]); args[0] {
	case "DEL":
		return []record.Op{{Kind: record.Del, Key: []byte(key)}}
	case "SET":
		return []record.Op{plainSet(key, args[1])}
	case "EXPIRE":
		return []record.Op{expireIn(key, time.Duration(n)*time.Second)}
	case "HSET":
		return memberOps(t, key, record.Op{}, args[1:]...)
	case "SADD":
		return memberOps(t, key, record.Op{}, args[1], "")
	case "HINCRBY":
		return memberOps(t, key, record.Op{Kind: record.Incr, Delta: int64(n)}, args[1])
	case "ZADD":
		return memberOps(t, key, record.Op{Kind: record.SetScore}, args[2], args[1])
	case "ZINCRBY":
		return memberOps(t, key, record.Op{Kind: record.AddScore}, args[2], args[1])
	}
	return memberOps(t, key, record.Op{Kind: record.Del}, args[1:]...)
}

// command runs commands that are parted by semicolons.
func (b bench) command(node, key, commands string) {
	for command := range strings.FieldsFuncSeq(commands, func(r rune) bool { return r == ';' }) {
		b.save(node, commandOps(key, strings.TrimSpace(command))...)
	}
}

// contents is a key's members or value on a node, and then its conflicts.
func (b bench) contents(m *Machine, key string) (text string) {
	answer := b.Inspect(m, []byte(key))
	if answer.Refusal.Given() {
		return answer.Refusal.String()
	}
	info := answer.Infos[0]
	if text = "missing"; info.Type != record.TypeString {
		m.query(allOf(info.Type, key), func(found *collection.Found) { text = describeMembers(withScores(info.Type, found)) })
		b.RunUntil(time.Second, func() bool { return text != "missing" })
	} else if info.Exists {
		text = string(info.Value)
	}
	var losers []string
	for _, c := range info.Conflicts {
		_, _, name := record.SplitMemberVersion(c.Version)
		if c.Deleted {
			c.Value = []byte("-")
		}
		losers = append(losers, strings.Trim(string(name)+"="+string(c.Value), "="))
	}
	slices.Sort(losers)
	return strings.TrimSuffix(text+" | "+strings.Join(losers, " "), " | ")
}

// North writes first. South writes once a deadline of 20 s from before the split has passed.
var splitExamples = []struct{ before, north, south, want string }{
	{"", "HSET lead Ana", "HSET radio 7", "lead=Ana radio=7"},
	{"", "HSET lead Ana", "HSET lead Bo", "lead=Bo | lead=Ana"},
	{"HSET lead Ana", "DEL", "HSET radio 7", "missing | radio=7"},
	{"HSET lead Ana", "DEL; HSET radio 1", "HSET radio 7", "radio=1 | radio=7"},
	{"HSET lead Ana", "HSET radio 7", "DEL", "missing | radio=7"},
	{"HSET lead Ana", "HDEL lead", "HSET radio 7", "radio=7"},
	{"HSET a 1 b 2", "HDEL a", "HDEL b", "missing"},
	{"HSET beds 10", "HINCRBY beds 2", "HINCRBY beds -5", "beds=7"},
	{"", "HINCRBY beds 2", "HINCRBY beds 3", "beds=5"},
	{"HSET beds 10; DEL", "HINCRBY beds 2", "HINCRBY beds 3", "beds=5"},
	{"HSET beds 10; EXPIRE 4", "HINCRBY beds 2", "HINCRBY beds 3", "beds=5"},
	{"SADD x; SADD k", "SADD x", "SREM x", "k | x"},
	{"SADD x", "DEL", "SADD y", "y"},
	{"SADD x", "SADD y", "DEL", "y"},
	{"SADD x; SADD k", "SADD y; SREM x", "SADD y; SREM x", "k y"},
	{"ZADD 4.1 t", "ZREM t", "ZINCRBY 2 t", "missing | t=6.1"},
	{"ZADD 4.1 t", "ZINCRBY 0.5 t", "ZINCRBY 2 t", "t=6.6"},
	{"", "ZADD 1 team", "ZADD 2 team", "team=2 | team=1"},
	{"", "HSET a 1 b 2", "SADD x", "x | a=1 b=2"},
	{"", "SET text", "HSET a 1", "a=1 | text"},
	{"HSET a 1", "SET text", "HSET b 2", "text | b=2"},
	{"HSET a 1", "SET text; DEL; HSET c 3", "HSET b 2", "c=3 | b=2"},
	{"SADD x", "SET text; DEL; SADD z", "SADD y", "y z"},
	{"HSET a 1", "SET text", "", "text"},
	{"HSET a 1; EXPIRE 20", "", "", "missing"},
	{"HSET a 1; EXPIRE 20", "EXPIRE 7200", "", "a=1"},
	{"HSET a 1; EXPIRE 20", "EXPIRE 7200", "HDEL a", "a=1"},
	{"HSET a 1; EXPIRE 20", "EXPIRE 7200", "HSET b 2", "a=1 b=2"},
	{"HSET a 1; EXPIRE 20", "HSET c 3", "HSET b 2", "b=2"},
}

func TestCollectionsAcrossASplit(t *testing.T) {
	t.Parallel()
	for _, through := range []string{"-1", "-2"} { // a keeper, and a cache
		t.Run(through, func(t *testing.T) {
			o := withTrioCaches()
			o.FreesEagerly, o.CheckpointBytes = true, 2<<10
			onSeeds(t, twoTrios, o, func(b bench) {
				b.Run(6 * time.Second)
				for i, e := range splitExamples {
					b.command("a"+through, fmt.Sprint("example ", i), e.before)
				}
				b.Run(time.Second)
				b.cutOffB()
				for i, e := range splitExamples {
					b.command("a"+through, fmt.Sprint("example ", i), e.north)
				}
				b.Run(16 * time.Second)
				for i, e := range splitExamples {
					b.command("b"+through, fmt.Sprint("example ", i), e.south)
				}
				b.Do("{do: heal}")
				for _, when := range []string{"merged", "freed", "restarted"} {
					if when == "restarted" {
						b.Do("{do: kill, node: b}")
						b.Do("{do: start, node: b, disk: kept}")
					}
					b.Run(12 * time.Second)
					for i, e := range splitExamples {
						for _, m := range b.machines {
							if got := b.contents(m, fmt.Sprint("example ", i)); got != e.want {
								b.t.Errorf("once %s, %s has %q for %q", when, m.ID, got, e)
								break
							}
						}
					}
				}
			})
		})
	}
}

func TestCollectionsThatComeAndGoLeaveNothing(t *testing.T) {
	onSeeds(t, twoTrios, withTrioCaches(), func(b bench) {
		b.Run(6 * time.Second)
		keys, fields := b.Machine("a-0").Node.Store().Stats().Keys, "HSET"
		for i := range 400 {
			fields += fmt.Sprint(" ", i, " x")
		}
		for i, end := range []string{"DEL", "EXPIRE 1", "SET text; DEL", "EXPIRE 1"} {
			b.command("b-2", fmt.Sprint("gone ", i), fields+";"+end)
		}
		b.await(time.Minute, "all rows are freed", func(m *Machine) bool {
			s := m.Node.Store()
			return s == nil || s.Stats().Keys+s.Stats().Tombstones+s.Stats().History == keys && !s.Untidy()
		})
	})
}

// Each write moves one member, so there is no half of a command to wait for.
func TestPositionsAreReadAndWrittenWhileAMergeRuns(t *testing.T) {
	o := idle()
	o.Roles = slices.Repeat([]cache.Role{cache.RoleAuto, cache.RoleAuto, cache.RoleCache}, 3)
	onSeeds(t, thinTriangle, o, func(b bench) {
		b.Run(5 * time.Second)
		b.noteBulk()
		b.command("a-2", "crews", "ZADD 1 ana; ZADD 1 bo; ZADD 1 cy")
		b.makeLarge("a-2", record.TypeSortedSet, "all crews")
		b.Run(time.Second)
		b.Do("{do: split, sides: [[a], [rest]]}")
		b.Run(6 * time.Second)
		for _, op := range b.bulk("backlog", 3<<20) {
			b.save("b-0", op)
		}
		b.command("b-2", "crews", "ZINCRBY 100 bo; ZADD 500 cy")
		b.command("b-2", "all crews", "ZADD 500 cy")
		b.Do("{do: heal}")
		b.awaitHost(5*time.Second, "a-0")
		b.Run(time.Second)
		for n := 1; n <= 5; n++ {
			b.command("a-2", "crews", "ZINCRBY 1 bo")
			if got, want := b.contents(b.Machine("a-2"), "crews"), fmt.Sprint("ana=1 cy=1 bo=", 101+n); got != want {
				b.t.Fatalf("in the merge a cache has %q, want %q", got, want)
			}
		}
		b.command("a-2", "all crews", "ZINCRBY 1 bo")
		// The host has heard of cy's move, and cannot fetch so large a set ahead of the merge. That still holds once a split has cut the merge short.
		for _, next := range []string{"{do: split, sides: [[a], [rest]]}", "{do: heal}"} {
			b.Machine("a-2").Write(&order.Request{Ops: renameOps("all crews", "old"), Done: func(o order.Outcome) {
				if o.Fate != order.Refused {
					b.t.Errorf("a rename before %s ended as %+v", next, o)
				}
			}})
			b.Run(500 * ms)
			b.Do(next)
			b.Run(8 * time.Second)
		}
		b.await(time.Minute, "the merge has ended", func(m *Machine) bool { return b.contents(m, "crews") == "ana=1 bo=106 cy=500" })
	})
}

// The cache gives its new island the head, and has no row to give.
func TestACacheShowsNoMemberGoingBackOnAKeeperThatHasOnlyItsHead(t *testing.T) {
	onSeeds(t, twoTrios, withTrioCaches(), func(b bench) {
		b.Run(6 * time.Second)
		b.command("a-1", rosterKey, "SADD 1")
		b.Run(time.Second)
		b.Do("{do: split, sides: [[b], [rest]]}")
		b.command("a-1", rosterKey, "SADD 2")
		b.collections.shown = map[uint64][]string{}
		leaf := b.Machine("a-2")
		b.readRoster(leaf)
		if b.Run(100 * ms); len(b.collections.shown[leaf.id]) != 2 {
			b.t.Fatal("the cache has not shown both members")
		}
		b.Do("{do: split, sides: [[b, a-2], [rest]]}")
		for range 100 {
			b.readRoster(leaf)
			b.Run(200 * ms)
		}
		b.Do("{do: heal}")
		b.await(20*time.Second, "all have both", func(m *Machine) bool { return b.contents(m, rosterKey) == "1 2" })
	})
}

func TestLargeQueriesGetOnlyAShareOfTheHost(t *testing.T) {
	onSeeds(t, sixInASite, idle(), func(b bench) {
		for first := 0; first < 20_000; first += 1000 {
			var members []string
			for i := range 1000 {
				members = append(members, strconv.Itoa(first+i), "")
			}
			b.save("a-3", memberOps(record.TypeSet, "all", record.Op{}, members...)...)
		}
		q := &collection.Query{Type: record.TypeSet, Keys: [][]byte{[]byte("all"), []byte("all")}, Combine: collection.Difference, Limit: -1}
		reasons := map[refusal.Code]int{}
		for i := range 200 {
			b.Machine("a-3").Write(&order.Request{Ops: []record.Op{{Kind: record.Gather, Key: fmt.Append(nil, "none", i), Value: q.Append(nil), Cond: record.Derived}},
				Session: uint32(i + 1), Done: func(o order.Outcome) { reasons[o.Reason.Code]++ }})
		}
		b.Run(100 * ms)
		if b.set("a-3", "plain", "1"); reasons[refusal.None] > 20 || reasons[refusal.HostBusy] > 0 {
			b.t.Errorf("a plain write waited for these queries: %v", reasons)
		}
		if b.Run(3 * time.Second); reasons[refusal.None] < 30 || reasons[refusal.None]+reasons[refusal.HostBusy] != 200 {
			b.t.Errorf("they got %v", reasons)
		}
	})
}

// triosLedByA has both host and standby at that site.
var triosLedByA = strings.Replace(twoTrios, "[24, 8, 2]", "[8, 4, 2]", 1)

// afterADoubtedAdd is a key's contents once a node has had no answer to an add, and has then deleted the key and made it again.
func (b bench) afterADoubtedAdd(add, again string) string {
	b.Run(6 * time.Second)
	sent := b.send("b-1", commandOps("k", add)...)
	b.Run(5 * ms)
	b.Do("{do: split, sides: [[a], [b]]}")
	b.expectUncertain(sent)
	b.Run(6 * time.Second)
	if !b.Machine("a-0").Node.Store().HasCollections() {
		b.t.Skip("the link lost the add")
	}
	b.command("b-1", "k", "DEL;"+again)
	b.Run(5 * time.Second) // so that both come in one parcel
	b.Do("{do: heal}")
	b.Run(10 * time.Second)
	return b.contents(b.Machine("b-1"), "k")
}

func TestADelOfAHashBeatsItsNodesUncertainWrite(t *testing.T) {
	onSeeds(t, triosLedByA, idle(), func(b bench) {
		if got := b.afterADoubtedAdd("HSET x 1", "HSET y 2"); got != "y=2 | x=1" {
			b.t.Errorf("the hash has %q", got)
		}
	})
}

func TestADelOfASetBeatsItsNodesUncertainAdd(t *testing.T) {
	onSeeds(t, triosLedByA, idle(), func(b bench) {
		if got := b.afterADoubtedAdd("SADD x", "SADD y"); got != "y | x" {
			b.t.Errorf("the set has %q", got)
		}
	})
}
