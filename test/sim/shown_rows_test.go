package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
	"atoll/internal/island/order"
)

func TestAFieldThatTheHostHasShownInAMergeDoesNotGoBack(t *testing.T) {
	ways := []struct{ key, commands string }{
		{"ward", "SET x 1;HGET ward beds"},
		{"camp", "EVAL return(redis.call('HGET',KEYS[1],'beds')) 1 camp"},
	}
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		const fill = "HSET ward beds N;HSET camp beds N;HSET unread beds N"
		b.runs("a-1", strings.ReplaceAll(fill, "N", "old")+";HSET unchanged beds old")
		b.inMidMerge(func() {
			for _, op := range b.bulk("near", 3<<20) {
				b.save("a-0", op)
			}
			b.runs("a-1", strings.ReplaceAll(fill, "N", "new"))
		})
		b.Run(2 * time.Second)
		old := b.members("b-1", field("unread", "beds"))
		for _, way := range ways {
			b.runs("b-1", way.commands)
			if got := b.members("b-1", field(way.key, "beds")); got == old {
				b.t.Errorf("%s has gone back to %s", way.key, got)
			}
		}
		b.runs("b-1", "SET x 1;HGET unchanged beds")
		b.wantMembers("b-1", field("unchanged", "beds"), old)
		b.wantMembers("b-1", field("unread", "beds"), old)

		b.await(time.Minute, "site b has site a's writes", func(*Machine) bool { return b.Machine("b-1").Node.Held().Covers(b.Machine("a-1").Node.Held()) })
		b.Run(time.Second)
		for _, way := range ways {
			b.wantMembers("b-1", field(way.key, "beds"), b.members("a-1", field(way.key, "beds")))
		}
	})
}

// Site b has three keepers and a cache.
var slowMergeWithFarCache = strings.Replace(slowMergePair, "nodes: 2, ram_gib: [8, 4]", "nodes: 4, ram_gib: [8, 6, 4, 1]", 1)

const readBeds = "EVAL return(redis.call('HGET',KEYS[1],'beds')) 1 "

func onLog(command ...string) *collection.Query {
	return &collection.Query{Type: record.TypeStream, By: collection.Stream, Keys: [][]byte{[]byte("log")}, Names: [][]byte{stream.Pack(command...)}}
}

// showInAMerge has a node's scripts read what only the host's side has.
func (b bench) showInAMerge(node string) {
	const fill = "HSET ward beds N;HSET unread beds N;HSET ended beds N;SADD crew N;XADD log * n N"
	b.Run(5 * time.Second)
	b.runs("a-1", strings.ReplaceAll(fill, "N", "1"))
	b.inMidMerge(func() {
		for _, op := range b.bulk("near", 3<<20) {
			b.save("a-0", op)
		}
		b.runs("a-1", strings.ReplaceAll(fill, "N", "2")+";SREM crew 1")
	})
	b.Run(2 * time.Second)
	for range 2 { // they go on in the merge
		if got := string(b.runs(node, "SMEMBERS crew;XLEN log;HLEN ended;"+readBeds+"ward").Old); !strings.Contains(got, "2") {
			b.t.Fatalf("the script gave %q", got)
		}
	}
	b.runs(node, "HINCRBY ward beds 0")
	b.runs(node, "HINCRBY unread beds 0")
	b.stillMerging(node, "a-1")
}

// expectNoOldRows follows showInAMerge and a split.
func (b bench) expectNoOldRows(node string) {
	b.t.Helper()
	b.wantMembers(node, field("ended", "beds"), "=2")
	b.wantMembers(node, allOf(record.TypeSet, "crew"), "2")
	for call, want := range map[string]string{"'SISMEMBER',KEYS[1],'1'": ":0\r\n", "'SCARD',KEYS[1]": ":1\r\n"} {
		if got := replyOf(b.runAll(node, "EVAL return(redis.call("+call+")) 1 crew")[0]); got != want {
			b.t.Errorf("%s gives %q on %s", call, got, node)
		}
	}
	if got := b.runs(node, "HINCRBY ended beds 1").Number; got != 3 {
		b.t.Errorf("HINCRBY gives %d on %s", got, node)
	}
	b.runs(node, "XADD log * n 3;"+readBeds+"unread")
	b.wantEntries(node, "1 2 3")
	if b.members(node, onLog("xread", "streams", "log", "0")) == "refused" {
		b.t.Errorf("a reader of the stream on %s is refused", node)
	}
}

// wantEntries checks the values in the stream's range.
func (b bench) wantEntries(node, want string) {
	b.t.Helper()
	var got []string
	b.Machine(node).readStream("log", "XRANGE KEY - +", func(entries [][]string, _ stream.Reply) {
		for _, e := range entries {
			got = append(got, e[2])
		}
	})
	if b.Run(time.Second); strings.Join(got, " ") != want {
		b.t.Errorf("%s has the entries %v, not %s", node, got, want)
	}
}

func TestNoCommandGoesBackOnAScriptAfterASplitHasCutItsMerge(t *testing.T) {
	for name, script := range map[string]func(b bench) (node string){
		"keeper": func(b bench) string {
			b.showInAMerge("b-1")
			b.wantEntries("b-1", "1 2")
			b.cutMergeShort()
			b.runs("b-1", "HSET ended other 1")
			return "b-1"
		},
		"keeper that has restarted": func(b bench) string {
			b.showInAMerge("b-1")
			b.cutMergeShort()
			b.stopFor(b.Machine("b-1"), time.Second, true)
			b.Run(8 * time.Second)
			return "b-1"
		},
		"keeper that has crashed at once": func(b bench) string {
			b.showInAMerge("b-1")
			b.stopFor(b.Machine("b-1"), time.Second, true)
			b.cutMergeShort()
			b.Run(5 * time.Second)
			return "b-1"
		},
		"cache whose keeper has restarted": func(b bench) string {
			b.showInAMerge("b-3")
			b.cutMergeShort()
			for _, keeper := range []string{"b-0", "b-1", "b-2"} {
				b.stopFor(b.Machine(keeper), time.Second, true)
				b.Run(8 * time.Second)
			}
			return "b-3"
		},
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, slowMergeWithFarCache, withFarCache(), func(b bench) {
				node := script(b)
				b.expectNoOldRows(node)
				b.runs(node, "SET ended text")
				b.Run(time.Second)
				b.runs(node, "EVAL return(redis.call('GET',KEYS[1])) 1 ended")

				b.Do("{do: heal}")
				b.await(time.Minute, "site b has site a's writes", func(*Machine) bool { return b.Machine("b-1").Node.Held().Covers(b.Machine("a-1").Node.Held()) })
				b.awaitMerge()
				b.wantMembers(node, onLog("xlen", "log"), b.members("a-1", onLog("xlen", "log")))
				b.runs(node, "SPOP crew;"+readBeds+"ward")
			})
		})
	}
}

func TestARangeLacksNoEntryThatAGroupHasDeliveredInAMerge(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.runs("a-1", "XGROUP CREATE log crew 0 MKSTREAM")
		b.inMidMerge(func() {
			for _, op := range b.bulk("near", 3<<20) {
				b.save("a-0", op)
			}
			b.runs("a-1", "XADD log * n 911")
		})
		b.Run(2 * time.Second)
		if got := b.runs("b-1", "XREADGROUP GROUP crew one STREAMS log >").Old; !strings.Contains(string(got), "911") {
			b.t.Fatalf("the group delivered %q", got)
		}
		b.wantEntries("b-1", "911")
		b.cutMergeShort()
		b.wantEntries("b-1", "911")
		b.runs("b-1", "XADD log * job later")
		if got := b.runs("b-1", "XREADGROUP GROUP crew one STREAMS log >").Old; !strings.Contains(string(got), "later") {
			b.t.Errorf("after the split, the group delivered %q", got)
		}
		b.Do("{do: heal}")
	})
}

// The host gets site c's fields by a merge, and has yet to tell site b that it has them.
func TestAScriptDoesNotGoBackOnFieldsThatTheHostHadOnlyJustGot(t *testing.T) {
	const length = "EVAL return(redis.call('HLEN',KEYS[1])) 1 ward"
	mesh := strings.Replace(slowMergePair, "links:", `  - {name: c, nodes: 2, ram_gib: [4, 3], lan: {rtt: 1ms, mbit: 100}}
links:
  - {name: ac, between: [a, c], kind: tunnel, rtt: 10ms, mbit: 30}`, 1)
	onSeeds(t, mesh, idle(), func(b bench) {
		b.runs("a-1", "HSET ward beds 1")
		b.noteBulk()
		b.Run(time.Second)
		b.Do("{do: split, sides: [[a, b], [c]]}")
		b.Run(6 * time.Second)
		for _, op := range b.bulk("backlog", 100<<10) {
			b.save("c-0", op)
		}
		b.runs("c-0", "HSET ward cots 1")
		b.Run(5 * time.Second)
		written := b.Machine("c-0").Node.Held()
		b.Do("{do: heal}")
		b.RunUntil(time.Minute, func() bool { return b.Machine("a-0").Node.Held().Covers(written) })
		first := replyOf(b.runAll("b-1", length)[0])
		b.Do("{do: split, sides: [[a, c], [b]]}")
		b.Run(6 * time.Second)
		next := replyOf(b.runAll("b-1", length)[0])
		if first != ":2\r\n" || next != first {
			b.t.Errorf("HLEN gave %q, and then %q", first, next)
		}
	})
}

// Its rows would not fit a batch, so only a read of named members goes on.
func TestAScriptWaitsForALargeCollectionThatItsKeeperLacks(t *testing.T) {
	const length = "EVAL return(redis.call('HLEN',KEYS[1])) 1 ward"
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.runs("a-1", "HSET ward beds 1")
		b.inMidMerge(func() {
			for _, op := range b.bulk("near", 3<<20) {
				b.save("a-0", op)
			}
			b.makeLarge("a-1", record.TypeHash, "ward")
			b.runs("a-1", "HSET ward beds 2")
		})
		if o := b.runAll("b-1", length)[0]; o.Fate != order.Refused {
			b.t.Errorf("HLEN gave %q", replyOf(o))
		}
		b.runs("a-1", length)
		b.runs("b-1", readBeds+"ward")
		b.cutMergeShort()
		b.wantMembers("b-1", field("ward", "beds"), "=2")
		b.Do("{do: heal}")
	})
}

// Site a has removed the first member, and site b's keepers have yet to get that.
func TestAWriteThatPicksMembersPassesOverNoneThatItsKeeperShows(t *testing.T) {
	commands := []string{"ZPOPMIN K", "ZREMRANGEBYRANK K 0 0", "ZRANGESTORE stored K 0 -1", "COPY K copied"}
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		each := func(node string, command func(i int) string) {
			for i := range commands {
				b.runs(node, strings.Replace(command(i), " K", fmt.Sprint(" jobs", i), 1))
			}
		}
		b.Run(5 * time.Second)
		each("a-1", func(int) string { return "ZADD K 1 done 2 next 3 last" })
		b.inMidMerge(func() {
			for _, op := range b.bulk("near", 3<<20) {
				b.save("a-0", op)
			}
			each("a-1", func(int) string { return "ZREM K done" })
		})
		b.Run(2 * time.Second)
		each("b-1", func(i int) string { return commands[i] })
		b.cutMergeShort()
		for i, command := range commands {
			if got := b.contents(b.Machine("b-1"), fmt.Sprint("jobs", i)); strings.Contains(got, "done") || !strings.Contains(got, "last") {
				b.t.Errorf("after %s the keeper has %q", command, got)
			}
		}
		b.Do("{do: heal}")
	})
}

func TestAStreamDoesNotGoBackOnACommandThatOnlyReadItsRows(t *testing.T) {
	t.Parallel()
	for writer, app := range map[string]string{"a-1": "b-1", "b-1": "a-1"} {
		t.Run("the app is at "+app, func(t *testing.T) {
			onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
				b.runs("a-1", "XADD log * n 1;XADD log * n 2;XADD log * n 3")
				b.inMidMerge(func() {
					for _, op := range b.bulk("near", 3<<20) {
						b.save("a-0", op)
					}
					b.runs(writer, "XGROUP CREATE log g 0;XTRIM log MAXLEN 1")
				})
				b.Run(2 * time.Second)
				b.runs(app, "XGROUP CREATE log g 0")
				b.Machine(app).readStream("log", "XPENDING KEY g", func(_ [][]string, r stream.Reply) {
					if r.Refusal != "" {
						b.t.Errorf("after BUSYGROUP, XPENDING gives %s", r.Refusal)
					}
				})
				b.runs(app, "XTRIM log MAXLEN 1")
				b.wantEntries(app, "3")
				b.stillMerging(app, writer)
			})
		})
	}
}
