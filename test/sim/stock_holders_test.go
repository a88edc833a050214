package sim

import (
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

func TestAPutInATransactionServesOnlyTheTakesAfterIt(t *testing.T) {
	withStock(t, func(b bench) {
		o := b.answerTo(b.send("a-2", record.Group([]record.Op{takeOp(12), putOp(4), takeOp(14)})...))
		if o.Fate != order.Saved || o.Results[0].Status != record.NoStock || o.Results[2].Status != record.Applied {
			b.t.Errorf("it ended as %+v", o.Outcome)
		}
	})
}

func (b bench) crashAndStart(node string) {
	b.Kill(b.Machine(node), true)
	b.Start(b.Machine(node), scenario.DiskKept)
	b.Run(8 * time.Second)
}

func TestARestartedHolderDoesNotWaitForCaches(t *testing.T) {
	withStock(t, func(b bench) {
		b.Run(2 * time.Second)
		b.killAll(b.Machine("c-2"))
		b.crashAndStart("b-0")
		b.crashAndStart("a-0")
		b.expectTake("c-1", 10, record.Applied)
	})
}

// Its own site's cache is the witness that it would need in a split.
func TestARestartedHolderWaitsForTwoNodesOfItsSiteUntilTheyAreWrittenOff(t *testing.T) {
	withStock(t, func(b bench) {
		b.Run(2 * time.Second)
		b.killAll(b.Machine("a-2"), b.Machine("c-2"))
		b.crashAndStart("a-0")
		b.expectTake("c-1", 10, record.NoShare)
		b.mustForget("a-0", true, "a-2")
		b.Run(4 * time.Second)
		b.expectTake("c-1", 10, record.Applied)
	})
}

// leaveATakeWithACache has the idle cache c-2 stand by for b-0, which crashes as c-2 gets a take. The witness b-2 has gone by then.
func (b bench) leaveATakeWithACache() {
	b.doAndSettle("{do: split, sides: [[b-0, c-2], [rest]]}")
	if o := b.try("b-0", takeOp(4)); o.Fate == order.Saved && o.Results[0].Status == record.Applied {
		b.t.Fatal("a take ran with no witness")
	}
	b.Do("{do: split, sides: [[b-0, c-2, b-2], [rest]]}")
	b.Run(2 * time.Second)
	b.Kill(b.Machine("b-2"), true)
	b.Run(6 * time.Second)
	b.send("b-0", takeOp(4))
	b.awaitTail("c-2")
	b.Kill(b.Machine("b-0"), true)
}

// The holder's snapshot lists c-2 as idle.
func TestAHoldersSnapshotExcusesNoCacheThatHasStoodBySince(t *testing.T) {
	withStock(t, func(b bench) {
		b.Run(2 * time.Second)
		holder, cache := b.Machine("b-0"), b.Machine("c-2")
		holder.oldDisk = holder.Disk.Clone()
		b.leaveATakeWithACache()
		b.Run(50 * ms)
		b.Kill(cache, true)
		b.Do("{do: heal}")
		b.Start(b.Machine("b-2"), scenario.DiskKept)
		b.Start(holder, scenario.DiskOld)
		b.Run(8 * time.Second)
		_ = b.forget("a-0", holder.ID, true) // in case the witness has noticed the snapshot
		b.Run(4 * time.Second)
		b.expectTake("a-0", 10, record.NoShare)
		b.Start(cache, scenario.DiskKept)
		b.Run(15 * time.Second)
		b.expectTake("a-0", 6, record.Applied)
		b.expectShares("0")
	})
}

func TestARestartedHolderWaitsForACacheThatHasStoodBy(t *testing.T) {
	withStock(t, func(b bench) {
		b.Run(2 * time.Second)
		b.doAndSettle("{do: split, sides: [[b-0, b-2], [rest]]}")
		b.send("b-0", takeOp(4))
		b.awaitTail("b-2")
		b.Kill(b.Machine("b-0"), true)
		b.Run(50 * ms)
		b.Kill(b.Machine("b-2"), true)
		b.Do("{do: heal}")
		b.crashAndStart("b-0")
		b.expectTake("a-0", 7, record.NoShare)
		b.Start(b.Machine("b-2"), scenario.DiskKept)
		b.awaitValues(string(stockKey), "6")
	})
}

// The nodes in reach have the disks that a power cut before the take would have left. Site c has never led.
func TestARestartedHolderWaitsForAKeeperThatHasNeverLed(t *testing.T) {
	t.Parallel()
	unjudged(t, threeSites, idle(), func(b bench) {
		b.Run(5 * time.Second)
		b.save("a-0", record.SupplyOp(stockKey, record.Delivery{Site: "b", Units: 4}))
		b.Run(3 * time.Second)
		rolledBack := b.machines[:6]
		for _, m := range rolledBack {
			m.oldDisk = m.Disk.Clone()
		}
		b.expectTake("c-0", 4, record.Applied)
		b.killAll(rolledBack...)
		b.Do("{do: split, sides: [[c], [rest]]}")
		b.startAll(scenario.DiskOld, rolledBack...)
		b.Run(15 * time.Second)
		b.expectTake("a-0", 4, record.NoShare)
		b.Do("{do: heal}")
		b.awaitValues(string(stockKey), "0")
	})
}

func TestAHoldersSnapshotMissesNoTakeThatOnlyACacheHas(t *testing.T) {
	withStock(t, func(b bench) {
		b.Run(2 * time.Second)
		holder, cache := b.Machine("b-0"), b.Machine("b-2")
		holder.oldDisk = holder.Disk.Clone()
		b.doAndSettle("{do: split, sides: [[b-0, b-2], [rest]]}")
		b.send(holder.ID, takeOp(4))
		b.awaitTail(cache.ID)
		b.Kill(holder, true)
		b.Run(50 * ms)
		b.Kill(cache, true)
		b.Do("{do: heal}")
		b.Start(holder, scenario.DiskOld)
		b.Run(15 * time.Second)
		b.expectTake("a-0", 10, record.NoShare)
		b.Start(cache, scenario.DiskKept)
		b.Run(15 * time.Second)
		b.expectTake("a-0", 6, record.Applied)
		b.expectShares("0")
	})
}

func TestTheSharesOfAKeeperPassOnIfItWasRetiredAndNotIfItWasLost(t *testing.T) {
	for name, want := range map[string]record.Status{"retired": record.Applied, "lost": record.NoShare} {
		t.Run(name, func(t *testing.T) {
			withStock(t, func(b bench) {
				if want == record.Applied {
					b.stop(b.Machine("b-0"))
				}
				b.Kill(b.Machine("b-0"), true)
				b.Run(4 * time.Second)
				b.mustForget("a-0", false, "b-0")
				b.expectTake("a-0", 7, record.NoShare)
				b.mustForget("a-0", true, "b-0")
				b.expectTake("a-0", 7, want)
				b.doAndSettle(splitOffB)
				b.expectTake("b-1", 3, want)
			})
		})
	}
}

// The only node with a take gives its copy to two caches that the holder does not wait for, and returns without them.
func TestARestartedHolderWaitsForATakeThatWasHandedOn(t *testing.T) {
	withStockIn(t, strings.Replace(threeSites, "nodes: 3, ram_gib: [12", "nodes: 4, ram_gib: [12", 1), func(b bench) {
		b.Run(2 * time.Second)
		b.leaveATakeWithACache()
		b.doAndSettle("{do: split, sides: [[a-2, c-3, c-2], [rest]]}")
		b.Kill(b.Machine("c-2"), false) // so that c-3 stands by
		b.Run(8 * time.Second)
		b.Start(b.Machine("c-2"), scenario.DiskKept)
		if m := b.Machine("c-2"); !b.RunUntil(time.Minute, func() bool { return !m.Node.Status().Joined }) {
			b.t.Fatalf("c-2 has kept its copy:%s", b.Describe())
		}
		b.Run(time.Second)
		b.Kill(b.Machine("c-2"), false) // or its adverts would show the others that those two lead
		b.Do("{do: split, sides: [[a-2, c-3], [rest]]}")
		b.startAll(scenario.DiskKept, b.Machine("b-2"), b.Machine("c-2"))
		b.Run(6 * time.Second)
		b.crashAndStart("b-0")
		if o := b.try("a-0", takeOp(7)); o.Fate == order.Saved && o.Results[0].Status == record.Applied {
			b.t.Fatal("units that were taken have been given out again")
		}
		b.Do("{do: heal}")
		b.awaitValues(string(stockKey), "6")
	})
}
