package sim

import (
	"fmt"
	"slices"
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

// Site b has two keepers and a cache, and its link carries half of what overfill writes.
const thinSite = `
name: far-site
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 4, ram_gib: [64, 63, 62, 61], lan: {rtt: 2ms, jitter: 1ms, loss: 0, mbit: 100}}
  - {name: b, nodes: 3, ram_gib: [8, 4, 2], lan: {rtt: 2ms, jitter: 1ms, loss: 0, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 20ms, jitter: 4ms, loss: 0, mbit: 0.5}
`

var farNodes = []string{"b-0", "b-1", "b-2"}

func withFarCache() Options {
	o := idle()
	o.Roles = append(slices.Repeat([]cache.Role{cache.RoleAuto}, 6), cache.RoleCache)
	return o
}

// overfill has site a write 1 Mbit/s, at each node too little to be slowed, until it is stopped.
func (b bench) overfill() (stop func()) {
	b.noteBulk()
	stopped, count := false, 0
	var write func()
	write = func() {
		op := b.bulk("noise", 1)[0]
		op.Key, op.Value, count = fmt.Append(nil, "noise:", count%200), op.Value[:1200], count+1
		if b.machines[count%4].Write(&order.Request{Ops: []record.Op{op}, Done: func(order.Outcome) {}}); !stopped {
			b.After(10*ms, write)
		}
	}
	write()
	return func() { stopped = true }
}

// cutFarSite has site b serve over its thin link, and lose it.
func (b bench) cutFarSite(overLink func()) {
	stop := b.overfill()
	b.Run(8 * time.Second)
	b.expectOwnCopy("b-0", false)
	overLink()
	b.Run(100 * ms)
	b.Do("{do: split, sides: [[a], [b]]}")
	stop()
}

func (b bench) restartFarSite() {
	b.killAll(b.machines[4:]...)
	b.startAll(scenario.DiskKept, b.machines[4:]...)
	b.Run(electionLimit)
}

func (b bench) healFarSite() {
	b.Do("{do: link, name: ab, mbit: 50}")
	b.Do("{do: heal}")
	b.Run(5 * time.Second)
	b.awaitMerge()
}

// inTens is run for a link that cannot carry them all at once. One whose rows have come too late is sent again.
func (s *samples) inTens(b bench, node string, part func(sampleSet) string) (outcomes []order.Outcome) {
	for ten := range slices.Chunk(s.transactions(part), 10) {
		outcomes = append(outcomes, b.runAll(node, ten...)...)
	}
	for i, commands := range s.transactions(part) {
		if outcomes[i].Reason.Code == refusal.OnItsWay {
			outcomes[i] = b.runAll(node, commands)[0]
		}
	}
	return outcomes
}

// mustRun is that for a part of each sample that must be saved. It gives the stream's samples the ID of their first entry.
func (s *samples) mustRun(b bench, node string, part func(sampleSet) string) {
	for i, o := range s.inTens(b, node, part) {
		if command := part(s.all[i]); o.Fate != order.Saved {
			b.t.Fatalf("%s: %s", command, o.Reason)
		} else if command == s.all[i].inSplit && strings.HasPrefix(command, "XADD") {
			s.ids[i] = entriesIn(o.Results[0].Old)[0][1]
		}
	}
}

// compare reports the commands that differ from their twins', and gives those that were refused.
func (s *samples) compare(b bench, got []order.Outcome, twins *samples, want []order.Outcome) (refused []string) {
	for i, sample := range s.all {
		if got[i].Fate != order.Saved {
			refused = append(refused, sample.commands)
		} else if got, want := s.effect(b, i, got[i]), twins.effect(b, i, want[i]); got != want {
			b.t.Errorf("%s gives\n%sand with no fault\n%s", sample.commands, got, want)
		}
	}
	return refused
}

// These may be out of step.
var readsOfTwoKeys = []string{"MGET K D", "LCS K D", "SUNION K D", "SDIFF K D"}

func TestASiteThatLosesAThinLinkRunsEveryCommandOnItsOwnCollections(t *testing.T) {
	runAfterAThinLink(t, sampleSets)
}

func TestASiteThatLosesAThinLinkRunsEveryCommandOnItsOwnQueues(t *testing.T) {
	runAfterAThinLink(t, queueSamples)
}

func runAfterAThinLink(t *testing.T, sets []sampleSet) {
	t.Parallel()
	for _, c := range []struct {
		node     string
		restarts bool
	}{{"b-0", false}, {"b-2", false}, {"b-1", true}, {"b-2", true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			onSeeds(t, thinSite, withFarCache(), func(b bench) {
				cut, twins := newSamples("cut:", sets), newSamples("end:", sets)
				b.Run(5 * time.Second)
				cut.mustRun(b, "a-1", func(s sampleSet) string { return s.before })
				b.Run(time.Second)
				b.cutFarSite(func() {
					cut.mustRun(b, c.node, func(s sampleSet) string { return s.inSplit })
					cut.mustRun(b, c.node, func(s sampleSet) string { return s.inMerge })
				})
				if b.Run(9 * time.Second); c.restarts {
					b.restartFarSite()
				}
				got := cut.run(b, c.node, func(s sampleSet) string { return s.commands })
				b.healFarSite()
				twins.mustRun(b, "a-1", func(s sampleSet) string { return s.before })
				twins.mustRun(b, "a-1", func(s sampleSet) string { return s.inSplit })
				twins.mustRun(b, "a-1", func(s sampleSet) string { return s.inMerge })
				want := twins.run(b, "a-1", func(s sampleSet) string { return s.commands })
				b.Run(time.Second)
				for _, command := range cut.compare(b, got, twins, want) {
					if !slices.Contains(readsOfTwoKeys, command) {
						b.t.Errorf("%s was refused", command)
					}
				}
			})
		})
	}
}

func TestASiteThatRejoinsOverAThinLinkRunsEveryCommandOnItsOwnCollections(t *testing.T) {
	onSeeds(t, thinSite, withFarCache(), func(b bench) {
		early, twins := newSamples("mid:", sampleSets), newSamples("end:", sampleSets)
		b.Run(5 * time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(6 * time.Second)
		stop := b.overfill()
		for _, op := range b.bulk("backlog", 4<<20) {
			b.save("b-0", op)
		}
		for _, s := range []*samples{early, twins} {
			s.mustRun(b, "b-1", func(s sampleSet) string { return s.before })
			s.mustRun(b, "b-1", func(s sampleSet) string { return s.inSplit })
		}
		b.expectOnce("b-1", "before", record.Ran, 1)
		b.Do("{do: heal}")
		b.Run(6 * time.Second)
		b.expectOwnCopy("b-0", false)
		b.expectOnce("b-2", "new", record.Ran, 2)
		if s := b.answerTo(b.sendOnce("b-1", "before")); s.Fate == order.Saved && s.Results[0].Verdict() == record.Ran {
			b.t.Error("an ID has run twice")
		}
		early.mustRun(b, "b-2", func(s sampleSet) string { return s.inMerge })
		got := early.inTens(b, "b-2", func(s sampleSet) string { return s.commands })
		if b.Machine("a-0").Node.Held().Covers(b.Machine("b-0").Node.Copy()) {
			b.t.Fatal("the merge has ended too soon")
		}
		stop()
		b.healFarSite()
		twins.mustRun(b, "a-1", func(s sampleSet) string { return s.inMerge })
		want := twins.run(b, "a-1", func(s sampleSet) string { return s.commands })
		b.Run(time.Second)
		for _, command := range early.compare(b, got, twins, want) {
			if !slices.Contains(readsOfTwoKeys, command) {
				b.t.Errorf("%s was refused", command)
			}
		}
		b.expectOnce("b-1", "last", record.Ran, 3)
	})
}

func TestASiteThatRejoinsOverAThinLinkReadsItsOwnCollections(t *testing.T) {
	onSeeds(t, thinSite, withFarCache(), func(b bench) {
		b.Run(5 * time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(6 * time.Second)
		stop := b.overfill()
		for _, op := range b.bulk("backlog", 2<<20) {
			b.save("b-0", op)
		}
		b.runs("b-1", "HSET ward beds 1 cots 2; SET text 1")
		b.runs("a-1", "HSET ward far 3")
		b.Do("{do: heal}")
		b.Run(6 * time.Second)
		b.expectOwnCopy("b-0", false)
		for i, node := range farNodes {
			b.runs(node, "HINCRBY ward beds 1")
			b.wantMembers(node, allOf(record.TypeHash, "ward"), fmt.Sprintf("beds=%d cots=2 far=3", 2+i))
			b.wantMembers(node, field("ward", "cots"), "=2")
		}
		b.stillMerging("a-0", "b-0")
		b.Do("{do: split, sides: [[a], [b]]}")
		stop()
		b.Run(9 * time.Second)
		for _, node := range farNodes {
			b.wantMembers(node, allOf(record.TypeHash, "ward"), "beds=4 cots=2 far=3")
		}
		b.healFarSite()
	})
}

// members is what a node gives for a query, or "refused".
func (b bench) members(node string, q *collection.Query) string {
	text := "refused"
	b.Machine(node).query(q, func(found *collection.Found) { text = describeMembers(found) })
	b.RunUntil(commandLimit, func() bool { return text != "refused" })
	return text
}

func (b bench) wantMembers(node string, q *collection.Query, want string) {
	b.t.Helper()
	if got := b.members(node, q); got != want {
		b.t.Errorf("%s gives %.60q for %s, not %.60q", node, got, q.Keys[0], want)
	}
}

func field(key, name string) *collection.Query {
	return &collection.Query{Type: record.TypeHash, By: collection.Name, Gives: collection.Values, Keys: [][]byte{[]byte(key)}, Names: [][]byte{[]byte(name)}}
}

// The other site writes more of "seen" and "unseen" than an answer may bring.
func TestASiteThatLosesAThinLinkRefusesOnlyTheRowsThatItHasShownAndLacks(t *testing.T) {
	onSeeds(t, thinSite, withFarCache(), func(b bench) {
		b.Run(5 * time.Second)
		b.set("a-1", "quiet", "1")
		b.cutFarSite(func() {
			for _, node := range farNodes {
				b.runs("a-1", "HSET seen ours 1;"+numbered(100, "HSET seen # "+node+"; HSET unseen # "+node, ";"))
				b.runs(node, "HINCRBY unseen ours 1; HSET own a 1 b "+node)
				b.members(node, &collection.Query{Type: record.TypeHash, Keys: [][]byte{[]byte("seen")}, Limit: -1})
				b.runs("a-1", "HSET own c 3; HDEL own a")
				b.Run(100 * ms)
				b.wantMembers(node, allOf(record.TypeHash, "own"), "b="+node+" c=3")
			}
		})
		for range 3 {
			b.Run(9 * time.Second)
			for _, node := range farNodes {
				b.wantRead(node, "quiet", "1")
				b.wantMembers(node, allOf(record.TypeHash, "own"), "b=b-2 c=3")
				b.wantMembers(node, field("unseen", "ours"), "=3")
				b.wantMembers(node, field("seen", "1"), "refused")
				if b.runAll(node, "HINCRBY seen ours 1")[0].Fate != order.Refused {
					b.t.Error(node, "has built on a row that it may have shown")
				}
			}
			b.restartFarSite()
		}
		b.healFarSite()
		for _, node := range farNodes {
			b.wantMembers(node, field("seen", "1"), "=b-2")
		}
	})
}

// The app goes on as soon as its site has a host, which has yet to be given the other rows.
func TestACollectionThatIsEmptiedJustAfterAThinLinkFailsIsGone(t *testing.T) {
	onSeeds(t, thinSite, withFarCache(), func(b bench) {
		b.Run(5 * time.Second)
		b.cutFarSite(func() { b.command("b-2", "crew", "SADD ana") })
		b.command("b-2", "crew", "SREM ana")
		if b.runs("b-2", "EXISTS crew").Existed {
			b.t.Error("the emptied set exists")
		}
		b.healFarSite()
	})
}

// Each command follows a write to named members, and is sent until it is no longer refused.
func (b bench) expectNoOldMembers(node string, lose func(named func())) {
	b.runs("a-1", "ZADD leases 1 ana 9 bo; ZADD jobs 1 cancelled 2 wanted; HSET ward meals 1; SADD crew ana; SADD all ana")
	b.Run(time.Second)
	lose(func() {
		b.runs(node, numbered(300, "SET position# 1", ";")) // so that its gifts take some rounds
		b.runs(node, "ZADD leases 9 ana; ZREM jobs cancelled; HSET ward meals 50; SADD crew bo; SADD all bo")
	})
	open := []string{"ZREMRANGEBYSCORE leases 0 5", "ZPOPMIN jobs", "EVAL return(redis.call('HINCRBY',KEYS[1],'meals',1)) 1 ward", "SREM crew ana; EXISTS crew", "COPY all copied"}
	for end := b.now + 10*time.Second; len(open) > 0; b.Run(20 * ms) {
		if b.now > end {
			b.t.Fatalf("%q are still refused", open)
		}
		var left []string
		for i, o := range b.runAll(node, open...) {
			if o.Fate == order.Refused {
				left = append(left, open[i])
			} else if strings.HasPrefix(open[i], "SREM") && o.Fate == order.Saved && !o.Results[len(o.Results)-1].Existed {
				b.t.Error("the set is gone, though its app had added another member")
			}
		}
		open = left
	}
	b.healFarSite()
	for key, want := range map[string]string{"leases": "ana=9 bo=9", "jobs": "missing", "ward": "meals=51", "crew": "bo", "copied": "ana bo"} {
		if got := b.contents(b.Machine("a-1"), key); got != want {
			b.t.Errorf("%s is %q, not %q", key, got, want)
		}
	}
}

func TestNoCommandPicksItsMembersBeforeItsNodeHasGivenItsOwn(t *testing.T) {
	t.Parallel()
	for _, node := range farNodes {
		t.Run(node, func(t *testing.T) {
			onSeeds(t, thinSite, withFarCache(), func(b bench) {
				b.Run(5 * time.Second)
				b.expectNoOldMembers(node, func(named func()) {
					b.cutFarSite(named)
					b.RunUntil(electionLimit, func() bool { return b.Machine(node).Node.Status().Host == "b-0" })
				})
			})
		})
	}
	t.Run("a cache that changes sides", func(t *testing.T) {
		onSeeds(t, thinSite, withFarCache(), func(b bench) {
			b.Run(5 * time.Second)
			b.expectNoOldMembers("b-2", func(named func()) {
				b.Do("{do: split, sides: [[a], [b]]}")
				b.Run(5 * time.Second)
				named()
				b.Do("{do: split, sides: [[a, b-2], [rest]]}")
				b.RunUntil(electionLimit, func() bool { return b.Machine("b-2").Node.Status().Host == "a-0" })
			})
		})
	})
}
