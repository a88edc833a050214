package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
)

const thinPair = `
name: thin
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 3, ram_gib: [32, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
  - {name: b, nodes: 5, ram_gib: [24, 8, 6, 2], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 20ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 3}
`

// farReaders are a keeper and a cache on the far side of thinPair.
var farReaders = []string{"b-1", "b-4"}

// burst saves n values through a node. Six of them take a second of thinPair's link.
func (b bench) burst(node string, n int) {
	b.overdraw(n * 60 << 10)
	for i := range n {
		b.untilSaved(node, func(done func(bool)) {
			b.setAtSite(node, fmt.Append(nil, "big", i), check.AppendValue(nil, uint32(i), check.FirstID, 60<<10), done)
		})
	}
}

// renewBehind changes "k" from "old" to "new" behind a burst, and returns when that was saved.
func (b bench) renewBehind(burst int) (savedAt time.Duration) {
	b.Run(6 * time.Second)
	b.set("a-0", "k", "old")
	b.awaitValues("k", "old")
	b.burst("a-0", burst)
	b.set("a-0", "k", "new")
	return b.now
}

// readNow begins a read as an app would, and calls served if it is not refused.
func (b bench) readNow(m *Machine, key string, served func(value string)) {
	if store := m.Node.Store(); store == nil || m.Fresh() && !m.Serves([]byte(key)) {
		m.Read(&cache.Read{Keys: [][]byte{[]byte(key)}, Done: func(a cache.Answer) {
			if !a.Refusal.Given() {
				served(string(a.Infos[0].Value))
			}
		}})
	} else if m.Serves([]byte(key)) {
		value, _ := store.Get(nil, []byte(key))
		served(string(value))
	}
}

// neverStale lets d pass, and fails if a reader gives "old" once the write that replaced it is due.
func (b bench) neverStale(savedAt, d time.Duration, readers ...string) {
	b.t.Helper()
	if stale := b.firstStale(savedAt, d, readers...); stale != "" {
		b.t.Fatal(stale, b.Describe())
	}
}

func (b bench) firstStale(savedAt, d time.Duration, readers ...string) (stale string) {
	for end := b.now + d; b.now < end && stale == ""; b.Run(10 * time.Millisecond) {
		for _, id := range readers {
			m, age := b.Machine(id), b.now-savedAt
			if age > fresh.MaxAge && m.Running() {
				b.readNow(m, "k", func(value string) {
					if value == "old" {
						stale = fmt.Sprintf("%s served the old value %v after the new one was saved", id, age)
					}
				})
			}
		}
	}
	return stale
}

// waivesOnlyInARealSplit follows a split that takes every holder of a value from a node.
// No read gives another until the split is real. Then the node must serve again.
func (b bench) waivesOnlyInARealSplit(node, key, value string) {
	b.t.Helper()
	m := b.Machine(node)
	for realAt := b.now + fresh.MaxAge; b.now < realAt; b.Run(10 * time.Millisecond) {
		b.readNow(m, key, func(got string) {
			if got != value && b.now < realAt {
				b.t.Errorf("%s serves %q %v before the split is real", node, got, realAt-b.now)
			}
		})
	}
	if b.Run(3 * time.Second); b.values(m, key) == nil {
		b.t.Errorf("%s still refuses reads:%s", node, b.Describe())
	}
}

// repays follows a heal. From when the node has the whole mesh's epoch, no read gives another value.
func (b bench) repays(node, key, value string) {
	b.t.Helper()
	b.await(5*time.Second, "one epoch", func(m *Machine) bool {
		s := m.Node.Status()
		return s.Epoch != "" && s.Epoch == b.Machine(node).Node.Status().Epoch
	})
	b.servesOnly(node, key, value, 3*time.Second)
}

func (b bench) pauseAll(d time.Duration, ids ...string) {
	for _, id := range ids {
		b.Do(fmt.Sprintf("{do: pause, node: %s, for: %v}", id, d))
	}
}

func TestAStallDoesNotLaunderALaggingSite(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{700 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(stall.String(), func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				saved := b.renewBehind(60)
				b.Run(3 * time.Second)
				b.pauseAll(stall, "a-0", "a-1", "a-2")
				b.neverStale(saved, 15*time.Second, farReaders...)
				b.awaitValues("k", "new")
			})
		})
	}
}

func TestALaggingSiteActsOnNoOldValueInAShortBreak(t *testing.T) {
	t.Parallel()
	// The site has lost its host by the later time. Before that the write may go to the paused one.
	for _, after := range []time.Duration{900 * time.Millisecond, 1100 * time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) { writeInAShortBreak(t, after) })
	}
}

func writeInAShortBreak(t *testing.T, after time.Duration) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.renewBehind(60)
		b.Run(3 * time.Second)
		b.pauseAll(1700*time.Millisecond, "a-0", "a-1", "a-2")
		b.Run(after)
		o := b.try("b-1", record.Op{Kind: record.Set, Key: []byte("k"), Value: []byte("wrong"), Cond: record.IfEqual, Match: []byte("old")})
		if o.Fate == order.Saved && o.Results[0].Status == record.Applied {
			b.t.Errorf("a condition held on a value that was replaced 5 s before, in epoch %s", o.Epoch)
		}
		b.Run(12 * time.Second)
	})
}

func TestANodeThatWasAloneHasNoOtherSide(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.renewBehind(0)
		b.set("a-0", "k", "old")
		b.Do("{do: split, sides: [[a-0], [rest]]}")
		b.burst("b-0", 20)
		b.set("b-0", "k", "new")
		saved := b.now
		b.Run(3 * time.Second)
		b.Do("{do: split, sides: [[a-1, a-2], [rest]]}") // so that the backlog must cross the thin link
		b.neverStale(saved, 6*time.Second, "a-0")
		b.Mend()
	})
}

func TestALaggingSiteServesInARealSplitAndOwesAgainAtTheMerge(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		saved := b.renewBehind(80)
		b.Run(3 * time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.neverStale(saved, fresh.MaxAge, farReaders...)
		b.Run(2 * time.Second)
		for _, id := range farReaders {
			if m := b.Machine(id); !m.Fresh() || strings.Join(b.values(m, "k"), ",") != "old" {
				b.t.Fatalf("%s does not serve in a real split:%s", id, b.Describe())
			}
		}
		b.Do("{do: heal}")
		b.RunUntil(2*time.Second, func() bool { return b.Machine("b-4").Node.Status().Host == "a-0" })
		b.neverStale(saved, 12*time.Second, farReaders...)
		b.awaitValues("k", "new")
	})
}

func TestADebtReturnsAtTheMergeAfterARestart(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		saved := b.renewBehind(80)
		b.Run(3 * time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(4 * time.Second)
		site := b.machines[3:]
		b.killAll(site...)
		b.Run(200 * time.Millisecond)
		b.startAll(scenario.DiskKept, site...)
		b.Run(6 * time.Second)
		b.Do("{do: heal}")
		b.RunUntil(2*time.Second, func() bool { return b.Machine("b-4").Node.Status().Host == "a-0" })
		b.neverStale(saved, 12*time.Second, farReaders...)
		b.awaitValues("k", "new")
	})
}

// The site with the debt has the best node, which must not hold up the island's writes while it pays.
func TestADebtThatReturnsDoesNotStopWrites(t *testing.T) {
	onSeeds(t, strings.Replace(thinPair, "[24, 8", "[64, 8", 1), idle(), func(b bench) {
		b.Run(3 * time.Second)
		b.Do("{do: kill, node: b-0}")
		b.awaitHost(2*time.Second, "a-0")
		b.burst("a-0", 80)
		b.Run(3 * time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Do("{do: start, node: b-0, disk: kept}")
		b.Run(8 * time.Second)
		b.Do("{do: heal}")
		for end := b.now + 4*time.Second; b.now < end; {
			began := b.now
			if b.set("a-2", "k", "v"); b.now-began > time.Second {
				b.t.Fatalf("a write waited %v:%s", b.now-began, b.Describe())
			}
		}
		b.Run(10 * time.Second)
	})
}

func TestHungDisksExcuseNoStaleReadAndNoLostIncrement(t *testing.T) {
	t.Parallel()
	for _, hung := range [][]string{{"a-0"}, {"a-0", "a-1"}} {
		t.Run(fmt.Sprint(hung), func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				saved := b.renewBehind(22)
				b.save("a-0", addOne)
				b.Run(100 * time.Millisecond)
				for _, id := range hung {
					b.BreakDisk(b.Machine(id), DiskHangs, 8*time.Second)
					b.increment("a-0") // so that each has a sync under way, as under load
					b.Run(15 * time.Millisecond)
				}
				var later []*order.Outcome
				for range 12 {
					later = append(later, b.increment("b-1"))
					b.neverStale(saved, time.Second, farReaders...)
				}
				for _, o := range later {
					if o.Fate == order.Saved && o.Results[0].Number == 1 {
						b.t.Error("an increment did not build on one that was saved before it")
					}
				}
			})
		})
	}
}

func TestAnyKeeperInViewStandsInForPausedLeaders(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(b bench){
		"both paused": func(b bench) { b.pauseAll(8*time.Second, "a-0", "a-1") },
		"the host dies, and the standby is paused after its report": func(b bench) {
			b.Do("{do: kill, node: a-0}")
			b.awaitEpochOf("b-0", "b-0")
			b.pauseAll(8*time.Second, "a-1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				saved := b.renewBehind(30)
				b.Run(100 * time.Millisecond)
				fault(b)
				b.neverStale(saved, 15*time.Second, farReaders...)
				b.awaitValues("k", "new")
			})
		})
	}
}

// On a busy core the two hear each other well before they hear anybody else.
func TestLeadersThatWakeTogetherServeNothingOld(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		const freeze = 6 * time.Second
		leaders := []string{"a-0", "a-1"}
		b.renewBehind(0)
		b.set("a-0", "k", "old")
		b.pauseAll(freeze, "a-0")
		b.pauseAll(freeze-10*time.Millisecond, "a-1")
		wake := b.now + freeze
		b.Run(2 * time.Second)
		b.set("b-0", "k", "new")
		saved := b.now
		b.Run(wake - b.now - 20*time.Millisecond)
		b.pauseAll(250*time.Millisecond, "a-2", "b-0", "b-1", "b-2", "b-3", "b-4")
		b.neverStale(saved, 4*time.Second, leaders...)
		b.awaitValues("k", "new")
	})
}

// Each side saves more in the break than the link carries in two seconds.
func TestAShortBreakExemptsNothing(t *testing.T) {
	t.Parallel()
	for writer, readers := range map[string][]string{"a-0": farReaders, "b-0": {"a-0", "a-2"}} {
		t.Run(writer, func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				b.renewBehind(0)
				b.set("a-0", "k", "old")
				b.awaitValues("k", "old")
				b.Do("{do: split, sides: [[a], [b]]}")
				b.After(1800*time.Millisecond, func() { b.Do("{do: heal}") })
				b.burst(writer, 20)
				b.set(writer, "k", "new")
				b.neverStale(b.now, 8*time.Second, readers...)
				b.awaitValues("k", "new")
			})
		})
	}
}

const chainOfThree = `
name: chain
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 3, ram_gib: [64, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
  - {name: b, nodes: 7, ram_gib: [12, 8, 6, 2], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
  - {name: c, nodes: 5, ram_gib: [32, 8, 6, 2], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 20ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 4}
  - {name: bc, between: [b, c], kind: radio, rtt: 20ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 4}
`

// The relays that take over have no copy, and need over ten seconds to get one.
func TestASmallGapDoesNotWaitForItsRelaysCopy(t *testing.T) {
	onSeeds(t, chainOfThree, idle(), func(b bench) {
		b.burst("a-0", 100)
		b.Run(20 * time.Second)
		b.set("a-0", "k", "old")
		b.awaitValues("k", "old")
		b.killAll(b.Machine("b-0"), b.Machine("b-1"), b.Machine("b-2"))
		b.set("a-0", "k", "new")
		b.neverStale(b.now, 4*time.Second, "c-1", "c-4")
		for _, id := range []string{"c-1", "c-4"} {
			if m := b.Machine(id); !m.Fresh() || strings.Join(b.values(m, "k"), ",") != "new" {
				b.t.Errorf("%s still lacks the write:%s", id, b.Describe())
			}
		}
		b.Run(20 * time.Second)
	})
}
