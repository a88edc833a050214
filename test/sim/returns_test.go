package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
	"atoll/test/drill/scenario"
)

func TestAKeeperWithAnOldDiskShowsNothingOlderThanItDid(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		m := b.Machine("b-2")
		b.set("b-2", "k", "older")
		m.oldDisk = m.Disk.Clone()
		b.set("b-2", "k", "newer")
		b.Kill(m, false)
		b.Run(3 * time.Second)
		b.Do("{do: split, sides: [[b-2, b-4], [rest]]}")
		b.Start(m, scenario.DiskOld)
		b.servesOnly("b-2", "k", "newer", 8*time.Second)
		b.set("b-2", "plain", "still saved")
		b.Do("{do: heal}")
		b.awaitValues("k", "newer")
	})
}

// The witness comes straight from the main island, so its view still has that island's host.
func TestAKeeperWithAnOldDiskThatStartsAloneHeedsItsFirstWitness(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		m := b.Machine("b-2")
		b.set("b-2", "k", "older")
		m.oldDisk = m.Disk.Clone()
		b.set("b-2", "k", "newer")
		b.Run(3 * time.Second)
		b.Kill(m, false)
		b.Run(3 * time.Second)
		b.Do("{do: split, sides: [[b-2], [rest]]}")
		b.Start(m, scenario.DiskOld)
		b.Run(4 * time.Second)
		b.Do("{do: split, sides: [[b-2, b-4], [rest]]}")
		b.servesOnly("b-2", "k", "newer", 8*time.Second)
		b.Do("{do: heal}")
		b.awaitValues("k", "newer")
	})
}

// The cache b-3 has restarted too, so it makes an island with the keeper and cannot tell it anything.
func TestAKeeperWithAnOldDiskHeedsAWitnessThatComesLate(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		m, other := b.Machine("b-2"), b.Machine("b-3")
		b.set("b-2", "k", "older")
		b.Run(time.Second)
		m.oldDisk = m.Disk.Clone()
		b.Kill(other, false)
		b.set("b-2", "k", "newer")
		b.Run(3 * time.Second)
		b.Kill(m, false)
		b.Run(3 * time.Second)
		b.Do("{do: split, sides: [[b-2, b-3], [rest]]}")
		b.Start(m, scenario.DiskOld)
		b.Start(other, scenario.DiskKept)
		b.Run(12 * time.Second)
		b.Do("{do: split, sides: [[b-2, b-3, b-4], [rest]]}")
		b.await(10*time.Second, "the witness has come", func(n *Machine) bool { return n != m || m.Node.Status().Members == 3 })
		b.Run(time.Second)
		b.servesOnly("b-2", "k", "newer", 8*time.Second)
		b.Do("{do: heal}")
		b.awaitValues("k", "newer")
	})
}

// moveRestarted has the cache b-4 save a value, and then start among keepers that lack it.
func (b bench) moveRestarted() {
	b.Run(6 * time.Second)
	b.set("a-0", "k", "older")
	b.awaitValues("k", "older")
	b.Do("{do: split, sides: [[a], [b]]}")
	b.Run(5 * time.Second)
	b.set("b-4", "k", "newer")
	b.Run(3 * time.Second)
	b.Kill(b.Machine("b-4"), true)
	b.Do("{do: split, sides: [[a, b-4], [rest]]}")
	b.Start(b.Machine("b-4"), scenario.DiskKept)
	b.servesOnly("b-4", "k", "newer", 8*time.Second)
}

func TestACacheThatRestartsInAnotherIslandShowsNothingOlderThanItDid(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.moveRestarted()
		b.set("b-4", "plain", "still saved")
		b.Do("{do: heal}")
		b.awaitValues("k", "newer")
	})
}

func TestARestartedCacheServesOnceWhatItShowedIsGoneForGood(t *testing.T) {
	unjudged(t, calmSites, idle(), func(b bench) {
		b.moveRestarted()
		b.killAll(b.machines[3:7]...)
		b.startAll(scenario.DiskEmpty, b.machines[3:7]...)
		b.Do("{do: heal}")
		b.Run(10 * time.Second)
		b.awaitValues("k", "older")
	})
}

func TestANodeBelowItsFloorServesAKeyThatHasBeenSetSince(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.moveRestarted()
		b.set("a-1", "theirs", "1")
		b.set("b-4", "n", "41")
		b.Run(100 * ms)
		b.wantRead("b-4", "theirs", "1")
		if sum := b.insist("b-4", addOne).Number; sum != 42 {
			b.t.Errorf("the increment gave %d", sum)
		}
		var version cache.Answer
		b.Machine("b-4").Read(&cache.Read{Keys: [][]byte{[]byte("n")}, Conflicts: true, Part: store.Part{Count: true, Guards: true}, Done: func(a cache.Answer) { version = a }})
		if b.Run(100 * ms); len(version.Infos) == 0 || version.Infos[0].Version == "" || version.Infos[0].Err != cache.ErrHistoryUnknown {
			b.t.Errorf("a read of its version gave %+v", version)
		}
		b.servesOnly("b-4", "k", "newer", 2*time.Second)
		b.Do("{do: heal}")
	})
}

func TestACrashedCacheCountsOnAValueThatItHasSetSince(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("b-4", "n", "1")
		b.startWithoutTheLender()
		b.Run(8 * time.Second)
		b.set("b-4", "n", "41")
		if sum := b.insist("b-4", addOne).Number; sum != 42 {
			b.t.Errorf("the increment gave %d", sum)
		}
		b.bringTheLenderBack()
	})
}

func TestAWitnessThatRestartsStillTellsAKeeperWithAnOldDisk(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		m, witness := b.Machine("b-2"), b.Machine("b-4")
		b.set("b-2", "k", "older")
		m.oldDisk = m.Disk.Clone()
		b.set("b-2", "k", "newer")
		b.Kill(m, false)
		b.Run(5 * time.Second)
		b.Kill(witness, true)
		b.Do("{do: split, sides: [[b-2, b-4], [rest]]}")
		b.Start(m, scenario.DiskOld)
		b.Start(witness, scenario.DiskKept)
		b.servesOnly("b-2", "k", "newer", 8*time.Second)
		b.set("b-2", "plain", "still saved")
		b.Do("{do: heal}")
		b.awaitValues("k", "newer")
	})
}

// The first to restart owes all of the merge, and is then the witness of the second.
func TestRestartsInAMergeBindNoKeeperToTheOtherSidesWrites(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]string{"a keeper first": "b-1", "a cache first": "b-4"} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				b.Run(3 * time.Second)
				b.set("a-0", "calm", "1")
				b.splitOver(150)
				b.heal("b-0")
				b.Run(2 * time.Second)
				for _, id := range []string{first, "b-2"} {
					b.Kill(b.Machine(id), false)
					b.Start(b.Machine(id), scenario.DiskKept)
					b.Run(5 * time.Second)
				}
				b.stillMerging("b-0", "a-0")
				b.Do("{do: split, sides: [[a], [b]]}")
				b.Run(10 * time.Second)
				b.wantOn([]string{"b-0", "b-1", "b-2"}, "calm", "1")
				b.wantOn([]string{"b-0", "b-1", "b-2"}, "k", "old") // nobody at site b has shown the new one
				b.save("b-2", addOne)
				b.Do("{do: heal}")
				b.Run(30 * time.Second)
			})
		})
	}
}

func TestACacheThatCrashesAsItShowsAValueDoesNotGoBackInAnotherIsland(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.splitWithOld("[[a], [b]]")
		b.set("b-4", "calm", "1")
		b.set("b-4", "k", "new")
		b.Kill(b.Machine("b-4"), true)
		b.Do("{do: split, sides: [[a, b-4], [rest]]}")
		b.Start(b.Machine("b-4"), scenario.DiskKept)
		b.servesOnly("b-4", "k", "new", 8*time.Second)
		b.set("b-4", "plain", "still saved")
		b.Do("{do: heal}")
		b.awaitValues("k", "new")
	})
}

func TestASiteThatLosesItsPowerAndItsLinkTogetherServesOnItsCaches(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("b-4", "k", "new")
		b.killAll(b.machines[3:]...)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.startAll(scenario.DiskKept, b.machines[3:]...)
		b.Run(6 * time.Second)
		b.wantOn([]string{"b-4"}, "k", "new")
		b.Do("{do: heal}")
	})
}

// crashAtTheHostsSite has the cache a-4 show a value after its site's link has failed, and then start at the other site.
func (b bench) crashAtTheHostsSite(show func()) {
	b.Run(6 * time.Second)
	b.set("a-4", "k", "old")
	b.Run(3 * time.Second)
	b.Do("{do: split, sides: [[a], [b]]}")
	show()
	b.Kill(b.Machine("a-4"), true)
	b.Do("{do: split, sides: [[b, a-4], [rest]]}")
	b.Run(5 * time.Second)
	b.Start(b.Machine("a-4"), scenario.DiskKept)
}

func TestACacheOfTheHostsSiteThatCrashesInASplitDoesNotGoBackAtAnother(t *testing.T) {
	onSeeds(t, poweredSites, idle(), func(b bench) {
		b.crashAtTheHostsSite(func() {
			b.Run(4 * time.Second)
			b.set("a-4", "k", "new")
		})
		b.servesOnly("a-4", "k", "new", 6*time.Second)
		b.Do("{do: heal}")
	})
}

// The cache crashes at each time after a read of a write that has not left its site.
func TestACacheOfTheHostsSiteThatCrashesAsItsLinkFailsDoesNotGoBack(t *testing.T) {
	for _, after := range []time.Duration{20 * ms, 500 * ms, 1200 * ms} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			t.Parallel()
			unjudged(t, poweredSites, idle(), func(b bench) {
				shown := ""
				b.crashAtTheHostsSite(func() {
					b.send("a-0", setOp("k", "new"))
					b.Run(100 * ms)
					b.readNow(b.Machine("a-4"), "k", func(value string) { shown = value })
					b.Run(after)
				})
				if shown == "new" {
					b.servesOnly("a-4", "k", "new", 6*time.Second)
				} else if after > time.Second {
					b.t.Errorf("after %v the read has given %q", after, shown)
				}
			})
		})
	}
}

// The outposts lose their power at the instant at which the cache shows a value.
func TestACacheOfTheHostsSiteDoesNotGoBackIfTheOutpostsCrashWithIt(t *testing.T) {
	t.Parallel()
	unjudged(t, poweredSites, idle(), func(b bench) {
		m, shown := b.Machine("a-4"), ""
		b.Run(6 * time.Second)
		b.set(m.ID, "k", "old")
		b.Run(time.Second)
		b.send("a-0", setOp("k", "new"))
		b.awaitInstant("the cache shows the value", func() bool {
			b.readNow(m, "k", func(value string) { shown = value })
			return shown == "new"
		})
		crashed := append([]*Machine{m}, b.machines[12:]...)
		b.killAll(crashed...)
		b.Do("{do: split, sides: [[b, a-4], [rest]]}")
		b.startAll(scenario.DiskKept, crashed...)
		b.servesOnly(m.ID, "k", "new", 8*time.Second)
		b.wantRead(m.ID, "k", "new")
	})
}

func TestOnlyReadsOfUnsentWritesWaitAtTheHostsSite(t *testing.T) {
	onSeeds(t, poweredSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("a-4", "calm", "1")
		b.keepWriting(3*time.Second, "a-5")
		b.Run(time.Second)
		b.Do("{do: link, name: ab, up: false}")
		b.send("a-0", setOp("k", "new"))
		b.Run(100 * ms)
		shown := map[string]string{}
		for _, key := range []string{"k", "calm"} {
			b.readNow(b.Machine("a-4"), key, func(value string) { shown[key] = value })
		}
		if b.Run(100 * ms); fmt.Sprint(shown) != "map[calm:1]" {
			b.t.Errorf("with the link down, the cache has shown %v", shown)
		}
		b.Do("{do: link, name: ab, up: true}")
		if b.Run(time.Second); shown["k"] != "new" {
			b.t.Errorf("with the link up, it has shown %v", shown)
		}
	})
}

// The disk fails at each time around a split. The node shows what it may, crashes, and starts on the other side.
func TestACacheWhoseDiskHadFailedDoesNotGoBackAfterACrash(t *testing.T) {
	for _, fault := range []DiskFault{DiskHangs, DiskFailsSync} {
		for _, before := range []time.Duration{0, 1200 * ms, 5 * time.Second} {
			for _, after := range []time.Duration{0, 6 * time.Second} {
				t.Run(fmt.Sprint(fault, " ", before, " ", after), func(t *testing.T) {
					t.Parallel()
					unjudged(t, calmSites, idle(), func(b bench) { b.showWithAFailedDisk(fault, before, after) })
				})
			}
		}
	}
}

func (b bench) showWithAFailedDisk(fault DiskFault, before, after time.Duration) {
	m := b.Machine("b-4")
	b.Run(6 * time.Second)
	b.set(m.ID, "k", "old")
	b.Run(6 * time.Second)
	b.BreakDisk(m, fault, before+after+3*time.Second)
	for end := b.now + before; b.now < end; b.Run(200 * ms) {
		b.send(m.ID, setOp("busy", "1"))
	}
	b.Do("{do: split, sides: [[a, b-0, b-4], [rest]]}")
	b.Run(after)
	b.send("a-0", setOp("k", "new"))
	b.Run(100 * ms)
	shown := b.values(m, "k")
	if before == 5*time.Second && after == 0 && shown == nil {
		b.t.Fatal("the node refused, though every keeper knew of its disk")
	}
	b.Kill(m, true)
	b.Do("{do: split, sides: [[a, b-0], [rest]]}")
	b.Run(5 * time.Second)
	if b.Start(m, scenario.DiskKept); slices.Contains(shown, "new") {
		b.servesOnly(m.ID, "k", "new", 8*time.Second)
	}
	b.Do("{do: heal}")
	b.awaitValues("k", "new")
}

// The cache goes on through a split that comes before or after its disk fails. It crashes, and starts on the other side.
func TestACacheWithAFailedDiskServesWhileOthersAreAwayAndDoesNotGoBack(t *testing.T) {
	for _, fault := range []DiskFault{DiskFull, DiskHangs, DiskFailsSync} {
		for _, splitsFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(fault, " ", splitsFirst), func(t *testing.T) {
				t.Parallel()
				unjudged(t, calmSites, idle(), func(b bench) { b.serveWithAFailedDisk(fault, splitsFirst) })
			})
		}
	}
}

func (b bench) serveWithAFailedDisk(fault DiskFault, splitsFirst bool) {
	m := b.Machine("b-4")
	split := func() { b.doAndSettle("{do: split, sides: [[a], [b]]}") }
	b.Run(6 * time.Second)
	b.set(m.ID, "k", "old")
	if b.Run(6 * time.Second); splitsFirst {
		split()
	}
	b.BreakDisk(m, fault, time.Minute)
	for end := b.now + 8*time.Second; b.now < end; b.Run(200 * ms) {
		b.send(m.ID, setOp("busy", "1"))
	}
	if !splitsFirst {
		split()
	}
	b.set(m.ID, "k", "new")
	b.wantRead(m.ID, "k", "new")

	b.Kill(m, true)
	b.BreakDisk(m, DiskHangs, 0) // which mends it
	b.doAndSettle("{do: split, sides: [[a, b-4], [rest]]}")
	for range 2 {
		b.Start(m, scenario.DiskKept)
		b.servesOnly(m.ID, "k", "new", 6*time.Second)
		b.Kill(m, true)
	}
	b.Kill(b.Machine("b-3"), true)
	b.doAndSettle("{do: heal}")
	b.Start(m, scenario.DiskKept)
	b.Run(4 * time.Second)
	b.wantRead(m.ID, "k", "new")
}
