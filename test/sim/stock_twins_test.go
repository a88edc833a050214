package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
	"atoll/test/sim/memfs"
)

func putOp(units int64) record.Op { return record.PutOp(stockKey, units, record.IfPresent) }

// runAtEach runs ops under one ID at nodes of different islands.
func (b bench) runAtEach(ops []record.Op, nodes ...string) {
	b.t.Helper()
	for _, node := range nodes {
		o := b.send(node, record.Once(nil, []byte("id"), ops)...)
		if b.Run(time.Second); o.Fate != order.Saved || o.Results[0].Verdict() != record.Ran || o.Results[1].Status != record.Applied {
			b.t.Fatalf("at %s: %+v", node, o)
		}
	}
}

// expectShares also checks the total and the conflicts on every keeper.
func (b bench) expectShares(want string, conflicts ...string) {
	b.t.Helper()
	ledger, bySite := record.ReadLedger(b.insist("c-2", record.Op{Kind: record.ListShares, Key: stockKey}).Old), map[string]int64{}
	for _, share := range ledger {
		if share.Left() < 0 {
			b.t.Errorf("a share is %+v", share)
		}
		bySite[share.Site] += share.Left()
	}
	if got := fmt.Sprint(ledger.Total()); got != want && fmt.Sprint(bySite) != want {
		b.t.Fatalf("the stock has %s, as %v; want %s", got, bySite, want)
	}
	b.awaitValues(string(stockKey), append([]string{fmt.Sprint(ledger.Total())}, conflicts...)...)
}

func TestAStockCommandThatRunsInSeveralIslandsCountsOnce(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		ops  []record.Op
		want string
	}{
		"a take":         {[]record.Op{takeOp(2)}, "11"},
		"a put":          {[]record.Op{putOp(5)}, "18"},
		"a put and take": {[]record.Op{putOp(5), takeOp(1)}, "17"},
		"a supply of two sites": {[]record.Op{record.SupplyOp(stockKey, record.Delivery{Site: "a", Units: 1}, record.Delivery{Site: "b", Units: 20})},
			"map[a:7 b:24 c:3]"},
	} {
		t.Run(name, func(t *testing.T) {
			withStock(t, func(b bench) {
				b.save("c-1", putOp(3))
				b.Run(time.Second)
				b.doAndSettle("{do: split, sides: [[a], [b], [c]]}")
				b.runAtEach(c.ops, "a-2", "b-2", "c-1")
				b.Do("{do: heal}")
				b.doAndSettle("{do: split, sides: [[a], [b, c]]}")
				b.doAndSettle("{do: heal}")
				b.expectShares(c.want)
			})
		})
	}
}

// The app's node is cut off with its site, and the app carries its token to another.
func TestAPutThatIsResentWithItsTokenWaitsForTheOtherIsland(t *testing.T) {
	withStock(t, func(b bench) {
		a, put := b.roamingApp(), record.Once(nil, []byte("id"), []record.Op{putOp(5)})
		b.Do(splitOffB)
		if s := a.answerTo(a.write("b-2", put...)); s.Fate != order.Uncertain {
			b.t.Fatalf("the first attempt is %+v", s.Outcome)
		}
		a.token = a.token.UsedAt(uint32(record.WriterOf("b-2")), 0, 1).UsedAt(uint32(record.WriterOf("a-2")), 0, 2)
		verdict := func(ops []record.Op) record.Verdict {
			b.Run(5 * time.Second)
			s := a.answerTo(a.write("a-2", ops...))
			if s.Fate != order.Saved {
				b.t.Fatalf("it is %+v", s.Outcome)
			}
			return s.Results[0].Verdict()
		}
		if resent, next := verdict(put), verdict(record.Once(nil, []byte("next"), []record.Op{putOp(1)})); resent != record.Unknown || next != record.Ran {
			b.t.Fatalf("in the split the resend gets verdict %d, and the next put %d", resent, next)
		}
		b.doAndSettle("{do: heal}")
		last := verdict(put)
		if last == record.Unknown { // that attempt has had the roll called
			last = verdict(put)
		}
		if last != record.Ran {
			b.t.Fatal("it is still in doubt after the heal")
		}
		b.Run(time.Second)
		b.expectShares("16")
	})
}

func TestAPutThatRanTwiceIsUndoneAsFarAsItsStockAllows(t *testing.T) {
	withStock(t, func(b bench) {
		b.doAndSettle(splitOffB)
		b.runAtEach([]record.Op{putOp(5)}, "a-2", "b-2")
		b.expectTake("a-1", 10, record.Applied)
		b.expectTake("b-1", 8, record.Applied)
		b.doAndSettle("{do: heal}")
		b.expectShares("0", "-3")
		b.save("c-1", putOp(10))
		b.Run(3 * time.Second)
		b.expectShares("7", "-3")
	})
}

// spendAPutTwice has two islands take 18 units of 15.
func (b bench) spendAPutTwice() {
	b.doAndSettle(splitOffB)
	b.runAtEach([]record.Op{putOp(5)}, "a-2", "b-2")
	b.expectTake("a-1", 10, record.Applied)
	b.expectTake("b-1", 8, record.Applied)
	b.doAndSettle("{do: heal}")
}

func TestAnOverdraftIsAConflictAndTheNextPutPaysIt(t *testing.T) {
	withStock(t, func(b bench) {
		b.spendAPutTwice()
		b.awaitValues(string(stockKey), "0", "-3")
		if r := b.insist("c-1", putOp(10)); r.Number != 7 {
			b.t.Errorf("a put of 10 gave %+v", r)
		}
	})
}

func TestADebtThatTwoIslandsPayIsPaidOnce(t *testing.T) {
	withStock(t, func(b bench) {
		b.spendAPutTwice()
		b.doAndSettle(splitOffB)
		for _, node := range []string{"a-1", "b-1"} {
			b.answerTo(b.send(node, record.Once(nil, []byte("next"), []record.Op{putOp(2)})...))
			b.save(node, putOp(10))
		}
		b.doAndSettle("{do: heal}")
		b.awaitValues(string(stockKey), "19", "-3")
		b.expectTake("c-1", 19, record.Applied)
	})
}

func TestOtherSharesMakeUpForAPutThatRanTwice(t *testing.T) {
	withStock(t, func(b bench) {
		b.doAndSettle(splitOffB)
		b.runAtEach([]record.Op{putOp(5)}, "a-2", "b-2")
		b.expectTake("a-1", 10, record.Applied)
		b.doAndSettle("{do: heal}")
		b.expectShares("5")
	})
}

func TestAStockTakesBackThousandsOfResentTakes(t *testing.T) {
	t.Parallel()
	unjudged(t, twoPairs, idle(), func(b bench) {
		const takes, atOnce = 6000, 200
		b.Run(5 * time.Second)
		b.save("a-0", record.SupplyOp(stockKey, record.Delivery{Site: "a", Units: takes}, record.Delivery{Site: "b", Units: takes}))
		b.Run(time.Second)
		b.doAndSettle(splitOffB)
		for first := 0; first < takes; first += atOnce {
			for _, node := range []string{"a-0", "b-0"} {
				var ops []record.Op
				for i := range atOnce {
					ops = record.Once(ops, fmt.Append(nil, first+i), []record.Op{takeOp(1)})
				}
				b.answerTo(b.send(node, ops...))
			}
		}
		b.doAndSettle("{do: heal}")
		b.awaitValues(string(stockKey), fmt.Sprint(takes))
	})
}

// putBackTheOnlyCopy leaves the standby with the only copy of a take, and starts it on another folder.
// Its own is put back once apps have taken all that they can.
func (b bench) putBackTheOnlyCopy(old *memfs.FS, other scenario.Disk) {
	host, standby := b.Machine("a-0"), b.Machine("a-1")
	standby.oldDisk = cmp.Or(old, standby.Disk.Clone())
	b.send("a-0", takeOp(8))
	b.awaitTail(standby.ID)
	b.Kill(host, true)
	b.Run(50 * ms)
	b.Kill(standby, true)
	replaced := standby.Disk
	b.Run(6 * time.Second)
	b.Start(host, scenario.DiskKept)
	b.Start(standby, other)
	b.Run(15 * time.Second)
	for range 10 {
		b.insist("c-1", takeOp(1))
	}
	b.Run(time.Second)
	b.Kill(standby, false)
	standby.oldDisk = replaced
	b.Start(standby, scenario.DiskOld)
	b.Run(15 * time.Second)
}

func TestAFolderThatAnOldSnapshotHadReplacedTakesNoStockBelowZero(t *testing.T) {
	withStock(t, func(b bench) {
		standby := b.Machine("a-1")
		snapshot := standby.Disk.Clone()
		b.Run(11 * time.Minute)
		b.putBackTheOnlyCopy(snapshot, scenario.DiskOld)
		b.expectShares("0")
	})
}

func TestAReplacedFolderThatIsPutBackTakesNoStockBelowZero(t *testing.T) {
	withStock(t, func(b bench) {
		b.putBackTheOnlyCopy(nil, scenario.DiskEmpty)
		b.expectShares("0")
	})
}

func TestAFolderThatAnOldCopyHadReplacedTakesNoStockBelowZero(t *testing.T) {
	withStock(t, func(b bench) {
		b.showBirths(b.Machine("a-1"))
		b.putBackTheOnlyCopy(nil, scenario.DiskOld)
		b.expectShares("0")
	})
}

// A snapshot of a folder is the folder itself, after a crash that came before the take.
func TestOpenAFolderThatASnapshotHadReplacedTakesAStockBelowZero(t *testing.T) {
	withStock(t, func(b bench) {
		b.putBackTheOnlyCopy(nil, scenario.DiskOld)
		total := b.Machine("a-0").Node.Store().State(stockKey).Ledger().Total()
		b.expectFailure(total < 0, "the total is %d", total)
	})
}

// hideASavedTake starts a whole site on old disks, takes all that it can, and puts one real folder back. It gives the total.
func (b bench) hideASavedTake(then record.Status) int64 {
	b.save("a-0", record.SupplyOp(stockKey, record.Delivery{Site: "a", Units: 10}))
	b.Run(time.Second)
	site, standby := b.machines[:3], b.Machine("a-1")
	for _, m := range site {
		m.oldDisk = m.Disk.Clone()
	}
	b.Do("{do: split, sides: [[a], [rest]]}")
	b.expectTake("a-0", 8, record.Applied)
	saved := site[0].Node.Held()
	b.killAll(site...)
	replaced := standby.Disk
	b.doAndSettle("{do: heal}")
	b.startAll(scenario.DiskOld, site...)
	b.Run(15 * time.Second)
	b.expectTake("c-1", 10, then)
	b.Kill(standby, false)
	standby.oldDisk = replaced
	b.Start(standby, scenario.DiskOld)
	b.await(10*time.Second, "the saved take is back", func(m *Machine) bool { return m.Node.Held().Covers(saved) })
	return b.Machine("a-0").Node.Store().State(stockKey).Ledger().Total()
}

func TestASavedTakeThatOldCopiesHadHiddenTakesNoStockBelowZero(t *testing.T) {
	t.Parallel()
	unjudged(t, threeSites, idle(), func(b bench) {
		b.showBirths(b.machines[:3]...)
		if total := b.hideASavedTake(record.NoShare); total != 2 {
			t.Errorf("the total is %d", total)
		}
	})
}

// With snapshots that is a power cut, so the stock must open again.
func TestOpenASavedTakeThatSnapshotsHadHiddenTakesAStockBelowZero(t *testing.T) {
	t.Parallel()
	unjudged(t, threeSites, idle(), func(b bench) {
		b.Run(5 * time.Second)
		total := b.hideASavedTake(record.Applied)
		b.expectFailure(total < 0, "the total is %d", total)
	})
}

func TestACopyOfAStoppedFolderLeavesNoDoubtUnlessTheOriginalHasRunSince(t *testing.T) {
	withStock(t, func(b bench) {
		holder, host := b.Machine("b-0"), b.Machine("a-0")
		b.showBirths(holder)
		for runs := range 2 {
			b.stop(holder)
			if holder.oldDisk = holder.Disk.Clone(); runs > 0 {
				b.Start(holder, scenario.DiskKept)
				b.Run(3 * time.Second)
				b.stop(holder)
			}
			b.Start(holder, scenario.DiskOld)
			b.Run(6 * time.Second)
			if got := host.Node.Describe(host.Clock(), host.wall()).Unaccounted; len(got) != runs {
				b.t.Errorf("after %d more runs, %v are unaccounted for", runs, got)
			}
		}
		b.expectTake("b-1", 10, record.Applied) // it has never stood by
	})
}

func TestWritingOffAStandbysFolderThatACopyHasReplacedOpensItsShares(t *testing.T) {
	withStock(t, func(b bench) {
		holder, standby := b.Machine("b-0"), b.Machine("a-1")
		b.showBirths(standby)
		b.stop(standby)
		standby.oldDisk = standby.Disk.Clone()
		b.Start(standby, scenario.DiskKept)
		b.Run(15 * time.Second)
		b.expectTake("a-0", 6, record.Applied)
		b.stop(standby)
		b.Start(standby, scenario.DiskOld)
		b.Run(6 * time.Second)
		b.stop(holder)
		b.Start(holder, scenario.DiskKept)
		b.Run(6 * time.Second)
		b.expectTake("b-1", 1, record.NoShare)
		b.mustForget("a-0", true, standby.ID)
		b.Run(2 * time.Second)
		b.expectTake("b-1", 4, record.Applied)
	})
}

func TestAStockIsWholeAfterEveryNodeIsStoppedAndMoved(t *testing.T) {
	withStock(t, func(b bench) {
		b.showBirths(b.machines...)
		b.expectTake("a-0", 1, record.Applied)
		b.Run(2 * time.Second)
		for _, m := range b.machines {
			m.filesLag = 50 * ms
			began := b.now
			if b.stop(m); b.now-began > 3*time.Second {
				b.t.Errorf("%s took %v to stop", m.ID, b.now-began)
			}
		}
		for _, m := range b.machines {
			m.oldDisk = m.Disk.Clone()
		}
		b.startAll(scenario.DiskOld, b.machines...)
		b.Run(15 * time.Second)
		b.expectTake("a-0", 9, record.Applied)
		b.expectShares("0")
	})
}

func TestARetryGetsTheAnswerOfTheIslandInWhichItsTakeRan(t *testing.T) {
	withStock(t, func(b bench) {
		take := []record.Op{takeOp(5)}
		b.doAndSettle(splitOffB)
		b.answerTo(b.send("b-1", record.Once(nil, []byte("id"), take)...)) // its share has only 4
		b.runAtEach(take, "a-2")
		b.doAndSettle("{do: heal}")
		for _, node := range []string{"a-2", "b-1"} {
			retry := b.send(node, record.Once(nil, []byte("id"), take)...)
			if b.Run(time.Second); retry.Fate != order.Saved || retry.Results[1].Status != record.Applied {
				b.t.Errorf("at %s: %+v", node, retry)
			}
		}
		b.expectShares("5")
	})
}

// The repeat is given the last units, and does not use them.
func TestATakeBehindARepeatIsNotRefused(t *testing.T) {
	withStock(t, func(b bench) {
		take := []record.Op{takeOp(5)}
		b.runAtEach(take, "a-2")
		b.save("a-2", takeOp(1))
		b.save("c-2", putOp(3))
		b.Run(time.Second)
		b.send("a-1", record.Once(nil, []byte("id"), take)...)
		b.Run(3 * ms)
		next := b.send("a-0", takeOp(7))
		if b.Run(500 * ms); next.Fate != order.Saved || next.Results[0].Status != record.Applied {
			b.t.Errorf("it ended as %+v", next)
		}
	})
}
