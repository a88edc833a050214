package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
	"atoll/test/drill/scenario"
)

// Each site has two keepers and a cache.
const twoTrios = `
name: trios
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 3, ram_gib: [32, 16, 2], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
  - {name: b, nodes: 3, ram_gib: [24, 8, 2], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 14ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 30}
`

func withTrioCaches() Options {
	o := idle()
	o.Roles = []cache.Role{cache.RoleAuto, cache.RoleAuto, cache.RoleCache, cache.RoleAuto, cache.RoleAuto, cache.RoleCache}
	return o
}

func lasting(op record.Op, life time.Duration) record.Op {
	op.Timing, op.Delta = record.After, life.Milliseconds()
	return op
}

func expireIn(key string, life time.Duration) record.Op {
	return lasting(record.Op{Kind: record.Expire, Key: []byte(key)}, life)
}

// lifeLeft is how long a node gives a key, or 0 if that has no deadline.
func (b bench) lifeLeft(node, key string) time.Duration {
	m := b.Machine(node)
	deadline := b.Inspect(m, []byte(key)).Infos[0].Deadline
	now, _, _ := m.Node.Times(m.Clock())
	return time.Duration(max(deadline-now, 0)) * time.Millisecond
}

// Each key holds 40, and is due in the middle of the split.
func TestExpiryAcrossASplit(t *testing.T) {
	t.Parallel()
	for _, through := range []string{"-1", "-2"} { // a keeper, and a cache
		t.Run(through, func(t *testing.T) {
			onSeeds(t, twoTrios, withTrioCaches(), func(b bench) {
				north, south := "a"+through, "b"+through
				keys := []string{"left alone", "set", "renewed", "persisted", "both set", "counted"}
				for _, key := range keys {
					b.save(north, lasting(plainSet(key, "40"), 12*time.Second))
				}
				b.awaitValues("counted", "40")
				b.cutOffB()
				b.set(north, "set", "b")
				b.save(north, expireIn("renewed", time.Hour))
				b.save(north, record.Op{Kind: record.Expire, Key: []byte("persisted")})
				b.set(north, "both set", "b")
				b.Run(10 * time.Second)
				for _, key := range keys {
					b.wantOn([]string{"b-0", "b-2"}, key, "-")
				}
				b.save(south, lasting(plainSet("both set", "c"), time.Second))
				b.save(north, add("counted", 5))
				b.save(south, add("counted", 3))
				b.Run(3 * time.Second)
				b.Do("{do: heal}")
				b.awaitValues("left alone", "-")
				b.awaitValues("set", "b")
				b.awaitValues("renewed", "40")
				b.awaitValues("persisted", "40")
				b.awaitValues("both set", "-", "b")
				b.awaitValues("counted", "8")
				if left := b.lifeLeft(south, "renewed"); left < 59*time.Minute || left > time.Hour || b.lifeLeft(south, "persisted") != 0 {
					b.t.Errorf("the renewed key has %v left", left)
				}
				loser := b.Inspect(b.Machine(south), []byte("both set")).Infos[0].Conflicts[0]
				b.save(south, record.Op{Kind: record.Restore, Key: []byte("both set"), Match: []byte(loser.Version)})
				b.awaitValues("both set", "b")
			})
		})
	}
}

func TestDeadlinesOutlastRestartsAndHosts(t *testing.T) {
	onSeeds(t, twoTrios, withTrioCaches(), func(b bench) {
		b.save("a-2", lasting(plainSet("k", "v"), 30*time.Second))
		due := b.now + 30*time.Second
		b.Run(time.Second)
		for _, m := range b.machines {
			b.Kill(m, false)
		}
		b.Run(5 * time.Second)
		b.startAll(scenario.DiskKept, b.machines...)
		b.awaitValues("k", "v")
		b.Do("{do: kill, node: host}")
		b.Run(due - time.Second - b.now)
		b.wantOn([]string{"b-0", "b-2"}, "k", "v")
		b.Run(1200 * time.Millisecond)
		b.wantOn([]string{"b-0", "b-2"}, "k", "-")
		b.Mend()
	})
}

func TestAWallClockThatStepsEndsNoValue(t *testing.T) {
	onSeeds(t, twoPairs, idle(), func(b bench) {
		b.save("a-1", lasting(plainSet("k", "v"), time.Minute))
		for _, m := range b.machines {
			b.Do(fmt.Sprintf("{do: clock, node: %s, offset: 24h}", m.ID))
		}
		b.Run(5 * time.Second)
		b.awaitValues("k", "v")
		m := b.Machine("b-1")
		if _, unix, _ := m.Node.Times(m.Clock()); time.UnixMilli(unix).Sub(m.wall()).Abs() > time.Second {
			b.t.Errorf("Unix times are read against %v, and the wall clock has %v", time.UnixMilli(unix), m.wall())
		}
	})
}

func TestAGuessThatCrossesADeadlineKeepsTheValueInTheHistory(t *testing.T) {
	unjudged(t, twoPairs, idle(), func(b bench) {
		b.save("a-1", lasting(plainSet("crossed", "v"), time.Hour))
		b.save("a-1", lasting(plainSet("beyond", "v"), 3*day+30*time.Second))
		b.switchOff("a")
		b.switchOff("b")
		b.switchOn("a", 3*day)
		b.switchOn("b", 3*day)
		b.awaitValues("crossed", "-", "v")
		b.awaitValues("beyond", "v")
		b.Run(30 * time.Second)
		b.awaitValues("beyond", "-")
	})
}

// The sweep is paced, so it takes seconds. Neither writes nor reads may notice.
func TestManyKeysThatShareADeadline(t *testing.T) {
	t.Parallel()
	const keys = 60_000
	unjudged(t, twoTrios, withTrioCaches(), func(b bench) {
		host := b.Machine("a-0")
		now, _, _ := host.Node.Times(host.Clock())
		due := b.now + 10*time.Second
		for first := 0; first < keys; first += 500 {
			var ops []record.Op
			for k := first; k < first+500; k++ {
				ops = append(ops, record.Op{Key: fmt.Append(nil, "session:", k), Value: []byte("v"), Timing: record.At, Delta: now + 10_000})
			}
			if o := b.tryAll("a-0", ops...); o.Fate != order.Saved {
				b.t.Fatal(o)
			}
		}
		b.Run(due + 100*time.Millisecond - b.now)
		for round := 0; round < 8; round++ {
			m, began := b.Machine([]string{"b-1", "b-2"}[round%2]), b.now
			b.set(m.ID, "live", fmt.Sprint(round))
			key, answers := fmt.Append(nil, "session:", keys-1-round), 0
			for _, read := range []cache.Read{{Keys: [][]byte{key}}, {Query: &store.Query{Listing: store.Keys, Match: glob.NewSet(fmt.Sprint("session:", 5900+round, "*")), Limit: 20}}} {
				read.Done = func(a cache.Answer) {
					if answers++; a.Refusal.Given() || a.Page == nil && a.Infos[0].Exists ||
						a.Page != nil && slices.ContainsFunc(a.Page.Entries, func(e store.Entry) bool { return !e.Event.Removes() }) {
						b.t.Errorf("%s answered %+v", m.ID, a)
					}
				}
				m.Read(&read)
			}
			if b.RunUntil(time.Second, func() bool { return answers == 2 }); b.now-began > 400*time.Millisecond {
				b.t.Errorf("a write and a read took %v", b.now-began)
			}
		}
		if left := host.Node.Store().Timed(); left == 0 || left == keys {
			b.t.Errorf("%d keys are left %v after their deadline", left, b.now-due)
		}
		b.await(10*time.Second, "all keys have ended", func(m *Machine) bool { return m.Node.Store() == nil || m.Node.Store().Timed() == 0 })
	})
}

// With no working disk there is no host to end a value.
func TestAnOverdueKeyHoldsUpNoBackupAtAStandstill(t *testing.T) {
	unjudged(t, twoTrios, withTrioCaches(), func(b bench) {
		b.save("a-2", lasting(plainSet("k", "v"), 5*time.Second))
		b.fillEveryDisk(30 * time.Second)
		b.expectReadsEverywhere()
		for _, node := range []string{"a-0", "b-2"} {
			refusalOf := func(read cache.Read) (refusal string) {
				refusal = "no answer"
				read.Done = func(a cache.Answer) { refusal = a.Refusal.String() }
				b.Machine(node).Read(&read)
				b.Run(commandLimit + 100*time.Millisecond)
				return refusal
			}
			if got := refusalOf(cache.Read{Keys: [][]byte{[]byte("k")}}); !strings.Contains(got, "past its deadline") {
				b.t.Errorf("%s refuses the key with %q", node, got)
			}
			if got := refusalOf(cache.Read{Query: &store.Query{Listing: store.Written, Match: glob.NewSet("*"), Limit: 100}}); got != "" {
				b.t.Errorf("%s refuses a backup's list with %q", node, got)
			}
		}
		b.Run(30 * time.Second)
		b.awaitValues("k", "-")
	})
}

const farStandby = `
name: far
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 1, ram_gib: [32], lan: {rtt: 1ms, mbit: 1000}}
  - {name: b, nodes: 1, ram_gib: [16], lan: {rtt: 1ms, mbit: 1000}}
links:
  - {name: ab, between: [a, b], kind: tunnel, rtt: 120ms, mbit: 200}
`

// The keys come faster than the sweep's own pace, and than one request of it for each round trip.
func TestTheSweepKeepsUpWithASteadyLoad(t *testing.T) {
	t.Parallel()
	const perSecond, each = 25_000, 250
	unjudged(t, farStandby, idle(), func(b bench) {
		host, saved := b.Machine("a-0"), 0
		for first := 0; first < 5*perSecond; first += each {
			var ops []record.Op
			for k := first; k < first+each; k++ {
				ops = append(ops, lasting(plainSet(fmt.Sprint("position:", k), "v"), 500*time.Millisecond))
			}
			host.Write(&order.Request{Ops: ops, Done: func(o order.Outcome) { saved += len(o.Results) }})
			b.Run(time.Second * each / perSecond)
		}
		if left := host.Node.Store().Timed(); saved < 4*perSecond || left > perSecond {
			b.t.Errorf("of %d keys, %d are left", saved, left)
		}
	})
}

// The guess leaves the key 20 s, so it ends on time by a clock that the merge then drops.
func TestAGuessThatEndsAValueEarlyInASplitKeepsItInTheHistory(t *testing.T) {
	unjudged(t, twoPairs, idle(), func(b bench) {
		b.save("a-1", lasting(plainSet("k", "v"), time.Hour+30*time.Second))
		b.awaitValues("k", "v")
		b.cutOffB()
		b.switchOff("b")
		b.switchOn("b", time.Hour)
		b.wantOn([]string{"b-1"}, "k", "v")
		b.Run(30 * time.Second)
		b.Do("{do: heal}")
		b.awaitValues("k", "-", "v")
	})
}

func TestASlowSweepAfterAGuessMakesNoConflicts(t *testing.T) {
	t.Parallel()
	const keys = 70_000
	unjudged(t, twoPairs, idle(), func(b bench) {
		host := b.Machine("a-0")
		now, _, _ := host.Node.Times(host.Clock())
		for first := 0; first < keys; first += 1000 {
			var ops []record.Op
			for k := first; k < first+1000; k++ {
				ops = append(ops, record.Op{Key: fmt.Append(nil, k), Timing: record.At, Delta: now + 40_000})
			}
			b.tryAll("a-0", ops...)
		}
		b.switchOff("a")
		b.switchOff("b")
		b.switchOn("a", 0)
		b.switchOn("b", 0)
		b.awaitHost(10*time.Second, "a-0")
		if left := host.Node.Store().Timed(); left != keys {
			b.t.Fatalf("only %d keys have outlasted the restart", left)
		}
		b.RunUntil(time.Minute, func() bool { return host.Node.Store().Timed() == 0 })
		if got := host.Node.Store().Stats(); got.Timed > 0 || got.History > 0 {
			b.t.Errorf("the store has %+v", got)
		}
	})
}
