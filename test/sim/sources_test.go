package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
)

func oneSiteOf(nodes, mbit int) string {
	return fmt.Sprintf(`
name: site
seed: 1
duration: 1s
sites:
  - {name: a, nodes: %d, ram_gib: [64, 48, 32, 24, 16, 12, 8, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: %d}}
`, nodes, mbit)
}

// servedThroughout lets d pass, and fails if one of the nodes refuses a read or a write, or holds one for over 1.5 s.
func (b bench) servedThroughout(d time.Duration, nodes ...string) {
	b.t.Helper()
	var faults []string
	for end := b.now + d; b.now < end && faults == nil; b.Run(5 * time.Millisecond) {
		for _, id := range nodes {
			began := b.now
			note := func(what, refusal string) {
				if refusal != "" || b.now-began > 1500*time.Millisecond {
					faults = append(faults, fmt.Sprintf("a %s on %s took %v: %q", what, id, b.now-began, refusal))
				}
			}
			b.Machine(id).Read(&cache.Read{Keys: [][]byte{[]byte("k")}, Done: func(a cache.Answer) { note("read", a.Refusal.String()) }})
			if (b.now/(5*time.Millisecond))%10 == 0 {
				b.Machine(id).Write(&order.Request{Ops: []record.Op{addOne}, Done: func(o order.Outcome) { note("write", o.Reason.String()+o.ID) }})
			}
		}
	}
	if b.Run(commandLimit); faults != nil {
		b.t.Fatalf("%s%s", faults[0], b.Describe())
	}
}

func TestAKeeperThatReturnsBehindCostsNoReads(t *testing.T) {
	onSeeds(t, oneSiteOf(5, 10), idle(), func(b bench) {
		b.Run(3 * time.Second)
		b.Do("{do: split, sides: [[a-2], [rest]]}")
		b.burst("a-0", 100)
		b.Run(5 * time.Second)
		b.Do("{do: heal}")
		back := b.Machine("a-2")
		b.await(5*time.Second, "a-2 has a host", func(m *Machine) bool { return m.Node.Status().Host != "" })
		if back.Node.Copy().Covers(b.Machine("a-0").Node.Copy()) {
			b.t.Fatal("a-2 has no backlog")
		}
		b.servedThroughout(8*time.Second, "a-2", "a-3", "a-4")
		b.awaitKeepers(20*time.Second, "a-0", "a-1", "a-2")
	})
}

func TestCachesAreServedWhileAKeeperComesAndGoes(t *testing.T) {
	onSeeds(t, oneSiteOf(7, 200), idle(), func(b bench) {
		b.Run(3 * time.Second)
		for i := range 8 {
			if i%2 == 0 {
				b.Do("{do: pause, node: a-2, for: 3s}")
			} else {
				b.Do("{do: split, sides: [[a-2], [rest]]}")
				b.After(3*time.Second, func() { b.Do("{do: heal}") })
			}
			b.Run(2900 * time.Millisecond)
			b.servedThroughout(time.Second, "a-3", "a-4", "a-5", "a-6")
		}
	})
}

// A dead keeper costs its caches one wait. One that is sick again and again may cost them two.
func TestCachesKeepAwayFromAKeeperThatKeepsStumbling(t *testing.T) {
	t.Parallel()
	const sick = 20 * time.Second
	for name, c := range map[string]struct {
		load  Options
		fault func(b bench)
	}{
		"its disk is slow": {idle(), func(b bench) { b.BreakDisk(b.Machine("a-2"), DiskSlow, sick) }},
		"it keeps pausing": {Defaults(), func(b bench) {
			for at := time.Duration(0); at < sick; at += 2500 * time.Millisecond {
				b.After(at, func() { b.Do("{do: pause, node: a-2, for: 1s}") })
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, oneSiteOf(6, 200), c.load, func(b bench) {
				b.Run(3 * time.Second)
				c.fault(b)
				for end := b.now + 7*time.Second; b.now < end; b.Run(50 * time.Millisecond) {
					b.Machine("a-5").Write(&order.Request{Ops: []record.Op{addOne}, Done: func(order.Outcome) {}})
				}
				b.servedThroughout(12*time.Second, "a-5")
			})
		})
	}
}

// They have no other keeper, so they go back to it at once, which may be before its own view has them.
func TestAKeeperThatReturnsDoesNotTellItsCachesThatItIsAlone(t *testing.T) {
	onSeeds(t, strings.Replace(oneSiteOf(7, 200), "loss: 0.02", "loss: 0.1", 1), idle(), func(b bench) {
		for range 8 {
			b.Run(5 * time.Second)
			b.Do("{do: split, sides: [[a-0], [a-1], [a-2], [rest]]}")
			b.Run(1500 * time.Millisecond)
			b.Do("{do: heal}")
			for end := b.now + 1500*time.Millisecond; b.now < end; b.Run(time.Millisecond) {
				for _, m := range b.machines[3:] {
					m.Read(&cache.Read{Keys: [][]byte{[]byte("k")}, Done: func(a cache.Answer) {
						if a.Refusal.Code == refusal.Alone && !m.Node.Hopeless() {
							b.t.Fatalf("%s says that it is alone:%s", m.ID, b.Describe())
						}
					}})
				}
			}
		}
	})
}

func TestAPinnedCacheTakesNoPlaceAmongTheKeepers(t *testing.T) {
	o := Defaults()
	o.Roles = []cache.Role{cache.RoleAuto, cache.RoleAuto, cache.RoleAuto, cache.RoleCache, cache.RoleAuto}
	onSeeds(t, oneSiteOf(7, 200), o, func(b bench) {
		b.Run(3 * time.Second)
		b.Do("{do: kill, node: a-2}")
		b.awaitKeepers(25*time.Second, "a-0", "a-1", "a-4")
	})
}

func TestASiteWhoseLargestNodesArePinnedAsCachesHasKeepers(t *testing.T) {
	o := Defaults()
	o.Roles = slices.Concat(slices.Repeat([]cache.Role{cache.RoleAuto}, 3), slices.Repeat([]cache.Role{cache.RoleCache}, 3), []cache.Role{cache.RoleAuto})
	onSeeds(t, strings.Replace(largeSites, "nodes: 8", "nodes: 3", 1), o, func(b bench) {
		b.Run(10 * time.Second)
		for range 20 {
			for _, id := range []string{"b-3", "b-4", "b-5"} {
				if b.Machine(id).Node.Store() == nil {
					b.t.Fatalf("%s is no keeper:%s", id, b.Describe())
				}
			}
			b.Run(time.Second)
		}
	})
}

func TestACacheFarFromAnyKeeperReadsAndWrites(t *testing.T) {
	onSeeds(t, strings.Replace(oneSiteOf(16, 200), "loss: 0.02", "loss: 0", 1), idle(), func(b bench) {
		b.Run(3 * time.Second)
		chain := slices.Clone(b.machines)
		slices.SortStableFunc(chain[7:], func(x, y *Machine) int { return strings.Compare(y.ID, x.ID) })
		for i, from := range chain {
			for j, to := range chain {
				if i > j+1 || j > i+1 {
					b.Cut(from, to, true)
				}
			}
		}
		b.Run(20 * time.Second)
		b.servedThroughout(time.Second, chain[len(chain)-1].ID)
	})
}

func TestAnIslandWithNoKeeperKnowsItsKeysAfterARestart(t *testing.T) {
	onSeeds(t, oneSiteOf(5, 200), Defaults(), func(b bench) {
		pair := b.machines[3:]
		b.set("a-0", "old", "5")
		b.Run(3 * time.Second)
		b.Do("{do: split, sides: [[a-3, a-4], [rest]]}")
		b.Run(3 * time.Second)
		b.set("a-3", "n", "12")
		for _, want := range []int64{13, 14} {
			b.Run(time.Second)
			b.killAll(pair...)
			b.startAll(scenario.DiskKept, pair...)
			b.Run(8 * time.Second)
			if o := b.try("a-4", addOne); o.Fate != order.Saved || o.Results[0].Number != want {
				b.t.Fatalf("an increment to %d gave %+v", want, o)
			}
			if b.Run(100 * time.Millisecond); !slices.Equal(b.values(pair[0], "n"), []string{fmt.Sprint(want)}) || b.values(pair[0], "old") != nil {
				b.t.Fatalf("its own key reads %v, and an older one %v", b.values(pair[0], "n"), b.values(pair[0], "old"))
			}
		}
		// Once they have been back, another node may have written the key.
		b.Do("{do: heal}")
		b.awaitValues("n", "14")
		b.set("a-0", "n", "20")
		b.Run(500 * time.Millisecond)
		b.killAll(pair...)
		b.Do("{do: split, sides: [[a-3, a-4], [rest]]}")
		b.startAll(scenario.DiskKept, pair...)
		b.servesOnly("a-3", "n", "20", 8*time.Second)
		b.Do("{do: heal}")
	})
}
