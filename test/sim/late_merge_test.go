package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
)

// A read may miss the other side's writes only while its merge is running and can finish.

// splitWithOld makes a real split once every node has "k" as "old".
func (b bench) splitWithOld(sides string) {
	b.Run(6 * time.Second)
	b.set("a-0", "k", "old")
	b.awaitValues("k", "old")
	b.Do("{do: split, sides: " + sides + "}")
	b.Run(5 * time.Second)
}

// splitOver parts the sites of thinPair, and has site a change "k" behind a burst.
func (b bench) splitOver(burst int) {
	b.splitWithOld("[[a], [b]]")
	b.noteBulk()
	b.burst("a-0", burst)
	b.set("a-0", "k", "new")
	b.Run(6 * time.Second)
}

// heal mends the split, and waits until a node is in the merged epoch.
func (b bench) heal(node string) {
	b.t.Helper()
	b.Do("{do: heal}")
	if !b.RunUntil(5*time.Second, func() bool { return b.Machine(node).Node.Status().Host == "a-0" }) {
		b.t.Fatalf("%s has not met the other side:%s", node, b.Describe())
	}
}

func TestAnOverdueMergeExcusesNothingAndStopsNoPlainSet(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitOver(240)
		b.set("a-0", "lock", "taken")
		b.save("a-0", addOne)
		healed := b.now
		b.heal("b-4")
		b.keepsServing(20*time.Second, 500*ms, farReaders...)
		b.Run(healed + mergeLimit - b.now)
		for i, id := range farReaders {
			if r := b.insist(id, ifAbsent("lock", id)); r.Status != record.Skipped {
				b.t.Errorf("%s took a condition without the other side's writes: %+v", id, r)
			}
			if sum := b.insist(id, addOne).Number; sum != int64(2+i) {
				b.t.Errorf("an increment at %s gave %d", id, sum)
			}
			b.set(id, "plain", "v")
		}
		b.stillMerging("b-0", "a-0")
		b.neverStale(healed, 3*time.Second, farReaders...)
		b.save("a-2", addOne)
		if b.hostChanges("b-1", 15*time.Second) > 0 {
			b.t.Error("the host changed")
		}
		b.awaitValues("k", "new")
		b.save("b-4", addOne)
	})
}

func TestATimeAloneRenewsNoExcuse(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitUnder(240, setOp("k", "new"))
		healed := b.now
		b.heal("b-4")
		b.Run(12 * time.Second)
		b.Do("{do: split, sides: [[a-2], [rest]]}")
		b.Run(4 * time.Second)
		b.Do("{do: heal}")
		b.Run(healed + mergeLimit - b.now)
		b.neverStale(healed, 3*time.Second, "a-2")
		b.stillMerging("a-2", "b-0")
		b.Run(30 * time.Second)
	})
}

func TestASiteServesAgainWhenASplitCutsAnOverdueMerge(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitOver(240)
		b.heal("b-4")
		b.Run(mergeLimit)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(4 * time.Second)
		b.keepsServing(2*time.Second, 500*ms, farReaders...)
		b.save("b-4", addOne)
		b.heal("b-4")
		b.neverStale(0, 5*time.Second, farReaders...)
		b.Run(40 * time.Second)
	})
}

func TestAKeeperWithNoRoomForAMergeServesThroughAnother(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitOver(20)
		disk := b.Machine("b-1").Disk
		disk.SetCapacity(disk.Used() + 300<<10)
		b.heal("b-1")
		b.Run(8 * time.Second)
		b.neverStale(0, 3*time.Second, "b-1", "b-3", "b-4")
		b.keepsServing(3*time.Second, 500*ms, "b-1", "b-3", "b-4")
		disk.SetCapacity(0)
		b.Run(15 * time.Second)
	})
}

func TestAMergePassesThroughAGatewayWithAFullDisk(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitOver(10)
		for _, far := range b.machines[:3] {
			for _, near := range b.machines[4:] {
				b.Cut(far, near, true)
				b.Cut(near, far, true)
			}
		}
		b.set("b-2", "before", "v")
		b.BreakDisk(b.Machine("b-0"), DiskFull, 30*time.Second)
		b.set("b-2", "after", "v")
		b.Run(6 * time.Second)
		b.Do("{do: heal}")
		b.await(15*time.Second, "every sound node has both sides' writes", func(m *Machine) bool {
			has := func(key, want string) bool { return strings.Join(b.values(m, key), ",") == want }
			return m.ID == "b-0" || has("k", "new") && has("before", "v") && has("after", "v")
		})
		b.Run(25 * time.Second)
	})
}

func TestAKeeperThatIsPromotedAfterAMergeIsNotWholeWithoutIt(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitOver(20)
		b.heal("b-3")
		b.killAll(b.Machine("b-0"), b.Machine("b-1"))
		m := b.Machine("b-3")
		if !b.RunUntil(20*time.Second, func() bool { return m.Node.Status().Joined }) {
			b.t.Fatalf("b-3 got no copy:%s", b.Describe())
		}
		if !m.Node.Copy().Covers(b.Machine("a-0").Node.Copy()) {
			b.t.Errorf("b-3 calls %v a whole copy of %v", m.Node.Copy(), b.Machine("a-0").Node.Copy())
		}
		b.Mend()
	})
}

// The node is with site a until the write is due there, and restarts with site b.
func TestARestartOnTheOtherSideClearsNoDebt(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"b-2", "b-4"} {
		t.Run(id, func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				m := b.Machine(id)
				b.splitWithOld("[[a, " + id + "], [rest]]")
				b.BreakDisk(m, DiskFull, 5*time.Second)
				b.set("a-0", "k", "new")
				saved := b.now
				b.Run(4 * time.Second)
				b.killAll(m)
				b.Do("{do: split, sides: [[a], [b]]}")
				b.Run(time.Second)
				b.Start(m, scenario.DiskKept)
				b.burst("a-0", 30)
				b.Run(6 * time.Second)
				b.heal(id)
				b.keepsServing(time.Second, 500*ms, "b-1")
				b.neverStale(saved, 8*time.Second, id)
				b.awaitValues("k", "new")
			})
		})
	}
}

// No node has a side of its own, so each owes the other side's records, and so would any host.
func TestAMeshThatStartsUnmergedSavesPlainSetsAndGuessesNothing(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{0, 1500 * ms} {
		t.Run(gap.String(), func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				b.set("a-0", "same", "v")
				b.splitOver(140)
				b.burst("b-0", 140)
				b.save("a-0", addOne)
				b.save("b-0", addOne)
				b.set("b-0", "lock", "b")
				b.Run(time.Second)
				b.killAll(b.machines...)
				b.Do("{do: heal}")
				b.startAll(scenario.DiskKept, b.machines[:3]...)
				b.Run(gap)
				b.startAll(scenario.DiskKept, b.machines[3:]...)
				started := b.now
				for b.now < started+8*time.Second {
					for _, id := range []string{"a-2", "b-1", "b-4"} {
						b.set(id, "plain", "v")
					}
					if o := b.try("a-2", record.Op{Kind: record.Set, Key: []byte("lock"), Cond: record.IfAbsent}); o.Fate == order.Saved && o.Results[0].Status == record.Applied {
						b.t.Fatalf("a lock was granted twice:%s", b.Describe())
					}
					b.neverStale(0, 200*ms, farReaders...)
				}
				for i, id := range []string{"a-2", "b-1", "b-4"} {
					if r := b.insist(id, ifAbsent("lock", id)); r.Status != record.Skipped {
						b.t.Errorf("%s was granted a lock that was taken", id)
					}
					if r := b.insist(id, ifAbsent(id, "v")); r.Status != record.Applied {
						b.t.Errorf("%s was not granted a free lock", id)
					}
					if sum := b.insist(id, addOne).Number; sum != int64(3+i) {
						b.t.Errorf("an increment at %s gave %d", id, sum)
					}
					if got := b.together(id, "same"); !slices.Equal(got, []string{"v"}) {
						b.t.Errorf("%s gives %q for a key that neither side has changed", id, got)
					}
				}
				b.stillMerging("a-0", "b-0")
				b.Run(20 * time.Second)
				b.awaitValues("k", "new")
				b.save("b-4", addOne)
			})
		})
	}
}

func TestAKeeperThatServedMuchThroughAnotherStillServesFromItsCopy(t *testing.T) {
	o := idle()
	o.CacheBytes = 1 << 10
	onSeeds(t, twoSites, o, func(b bench) {
		for i := range 30 {
			b.set("a-0", fmt.Sprint("same", i), "v")
		}
		b.awaitValues("same29", "v")
		site, m := b.machines[2:], b.Machine("b-0")
		b.killAll(site...)
		b.set("a-0", "k", "new")
		b.burst("a-0", 60)
		b.Run(6 * time.Second)
		b.startAll(scenario.DiskKept, site...)
		if !b.RunUntil(3*time.Second, func() bool { return m.Node.Detouring() && b.values(m, "k") != nil }) {
			b.t.Fatalf("b-0 does not serve through another:%s", b.Describe())
		}
		for i := range 29 {
			b.values(m, fmt.Sprint("same", i))
		}
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(5 * time.Second)
		for key, want := range map[string]string{"same0": "v", "k": "new"} {
			if got := b.values(m, key); len(got) == 0 || got[0] != want {
				b.t.Errorf("in the split %s reads %v", key, got)
			}
		}
		b.Do("{do: split, sides: [[b-0], [rest]]}")
		b.Run(3 * time.Second)
		var peeked cache.Answer
		m.Read(&cache.Read{Keys: [][]byte{[]byte("same29")}, Peek: true, Done: func(a cache.Answer) { peeked = a }})
		if b.Run(100 * ms); len(peeked.Infos) == 0 || string(peeked.Infos[0].Value) != "v" {
			b.t.Errorf("alone, it gives %+v for a key of its copy", peeked)
		}
		b.Mend()
	})
}
