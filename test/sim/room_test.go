package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
	"atoll/internal/island/room"
	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
)

const testLimit = 1 << 20

// limitStores gives the nodes room for a store of this size.
func (b bench) limitStores(size int64, nodes ...string) {
	for _, id := range nodes {
		b.Machine(id).Node.Measured(room.Machine{Store: size})
	}
	b.Run(time.Second)
}

func photo(prefix string, i int) record.Op {
	return setOp(fmt.Sprint(prefix, i), strings.Repeat("x", 30_000))
}

// fillStore writes until the store is full, and returns how many values were saved, and the refusal.
func (b bench) fillStore(node, prefix string) (saved int, reason string) {
	b.t.Helper()
	for ; saved < 100; saved++ {
		if o := b.try(node, photo(prefix, saved)); o.Reason.Code == refusal.StoreFull {
			return saved, o.Reason.String()
		} else if o.Fate != order.Saved {
			b.t.Fatalf("%+v", o)
		}
	}
	b.t.Fatal("the store has grown to three times its limit")
	return 0, ""
}

func TestAFullStoreRefusesOnlyWhatWouldGrowIt(t *testing.T) {
	onSeeds(t, sixInASite, idle(), func(b bench) {
		b.limitStores(1<<30, "a-0", "a-1")
		b.limitStores(testLimit, "a-2")
		b.limitStores(1, "a-5") // a cache
		b.expectOnce("a-4", "before", record.Ran, 1)
		saved, refusal := b.fillStore("a-4", "photo")
		if saved < 25 || !strings.Contains(refusal, "memory of a-2") {
			b.t.Fatalf("after %d values: %s", saved, refusal)
		}
		b.expectOnce("a-4", "before", record.Repeated, 1)
		b.expectOnce("a-4", "after", record.Ran, 2)
		b.save("a-4", photo("photo", 0))
		b.save("a-4", ifAbsent("photo1", strings.Repeat("y", 60_000)))
		for _, op := range []record.Op{setOp("photo1", strings.Repeat("y", 30_001)), {Kind: record.Incr, Key: []byte("new"), Delta: 1}} {
			if o := b.try("a-1", op); o.Reason.String() != refusal {
				b.t.Errorf("%s: %+v", op.Key, o)
			}
			if o := b.tryAll("a-1", record.Once(nil, []byte("id"), []record.Op{op})...); o.Fate != order.Saved || o.Results[0].Verdict() != record.StoreFull {
				b.t.Errorf("%s under an ID: %+v", op.Key, o)
			}
		}
		b.awaitValues("new", "-")
		for i := range saved / 2 {
			b.set("a-4", fmt.Sprint("photo", 2*i), "small")
			b.save("a-4", record.Op{Kind: record.Del, Key: fmt.Append(nil, "photo", 2*i+1)})
		}
		b.save("a-4", photo("new", 0))
	})
}

func TestDeletedKeysCountTowardsTheLimit(t *testing.T) {
	onSeeds(t, fastTrio, idle(), func(b bench) {
		b.limitStores(testLimit, "a-0")
		for i := 0; ; i++ {
			key := fmt.Append(nil, i, strings.Repeat("k", 1000), i)
			if o := b.tryAll("a-1", record.Op{Key: key}, record.Op{Kind: record.Del, Key: key}); o.Reason.Code == refusal.StoreFull {
				return
			} else if i > 3000 {
				b.t.Fatal("the markers have grown to three times the limit")
			}
		}
	})
}

func TestIDsHaveALimitOfTheirOwn(t *testing.T) {
	onSeeds(t, fastTrio, idle(), func(b bench) {
		b.limitStores(testLimit, "a-2")
		swap := photo("photo", 0)
		swap.WantOld = true // so that each ID keeps a value
		for i := 0; ; i++ {
			o := b.tryAll("a-1", record.Once(nil, fmt.Append(nil, i), []record.Op{swap})...)
			if o.Fate != order.Saved || i > 70 {
				b.t.Fatalf("ID %d: fate %d, %s", i, o.Fate, o.Reason)
			} else if o.Results[0].Verdict() == record.TooMany && i > 25 {
				break
			}
		}
		if saved, _ := b.fillStore("a-1", "other"); saved < 25 {
			b.t.Errorf("only %d values fit", saved)
		}
	})
}

func TestHistoryThatHasYetToReachTheDiskDoesNotFillTheStore(t *testing.T) {
	o := idle()
	o.CheckpointBytes = 1 << 30
	unjudged(t, fastTrio, o, func(b bench) {
		for i := range 100 {
			if i%10 == 0 {
				b.limitStores(testLimit, "a-0", "a-1", "a-2") // as a node measures each second
			}
			op, _ := record.AdoptOp([]byte("photo"), record.Conflict{Value: photo("", 0).Value, Version: fmt.Sprintf("%016x-%016x-%016x-%016x", 0, 7, i+1, 0)})
			if o := b.try("a-1", op); o.Fate != order.Saved || o.Results[0].Status != record.Applied {
				b.t.Fatalf("loser %d: %+v", i, o)
			}
		}
	})
}

func TestAMergePastTheLimitLosesNothing(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.limitStores(testLimit, "a-0", "a-1", "a-2", "b-0", "b-1", "b-2")
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(5 * time.Second)
		inA, _ := b.fillStore("a-1", "a")
		inB, _ := b.fillStore("b-1", "b")
		b.Do("{do: heal}")
		for prefix, saved := range map[string]int{"a": inA, "b": inB} {
			for i := range saved {
				op := photo(prefix, i)
				b.awaitValues(string(op.Key), string(op.Value))
			}
		}
		b.save("b-1", record.Op{Kind: record.Del, Key: []byte("a0")})
	})
}

func TestOutgrownHubsLeaveTheDutiesToKeepers(t *testing.T) {
	onSeeds(t, sixInASite, idle(), func(b bench) {
		hubs := b.machines[:3]
		b.limitStores(4*testLimit, "a-3", "a-4", "a-5")
		for _, m := range hubs {
			b.Kill(m, false)
			b.Run(8 * time.Second)
		}
		b.awaitKeepers(20*time.Second, "a-3", "a-4", "a-5")
		for i := range 40 {
			b.save("a-5", photo("photo", i))
		}
		b.startAll(scenario.DiskEmpty, hubs...)
		for _, m := range hubs {
			m.Node.Measured(room.Machine{Store: testLimit / 8})
		}
		b.Run(10 * time.Second)
		for i := range 20 {
			b.save("a-0", photo("more", i))
		}
		b.expectSettled(b.Machine("a-3"))
	})
}

func TestANewHubThatIsStillCopyingFailsNoWriteOfACache(t *testing.T) {
	t.Parallel()
	unjudged(t, strings.Replace(siteOfSeven, "loss: 0.02, mbit: 200", "loss: 0, mbit: 20", 1), idle(), func(b bench) {
		b.killAll(b.machines[0])
		b.Run(25 * time.Second)
		random := rand.NewChaCha8([32]byte{})
		for i := range 400 {
			op := photo("photo", i)
			_, _ = random.Read(op.Value)
			b.save("a-1", op)
		}
		b.Run(6 * time.Second)
		b.startAll(scenario.DiskEmpty, b.machines[0])
		for end := b.now + 4*time.Second; b.now < end; {
			if o := b.try("a-6", setOp("k", "v")); o.Fate != order.Saved {
				b.t.Fatalf("%+v%s", o, b.Describe())
			}
		}
	})
}

func TestANodeThatCannotHoldTheStoreIsNoKeeper(t *testing.T) {
	onSeeds(t, sixInASite, idle(), func(b bench) {
		b.limitStores(4*testLimit, "a-0", "a-1", "a-2", "a-4", "a-5")
		b.limitStores(testLimit/4, "a-3")
		for i := range 40 {
			b.save("a-5", photo("photo", i))
		}
		b.limitStores(testLimit/4, "a-0")
		b.awaitKeepers(40*time.Second, "a-1", "a-2", "a-4")
		b.save("a-3", photo("photo", 40))
		for _, id := range []string{"a-0", "a-3"} {
			if held := b.Machine(id).Node.Status().Joined; held {
				b.t.Errorf("%s has a copy", id)
			}
		}
		b.awaitValues("photo7", string(photo("photo", 7).Value))
	})
}

// fillEveryDisk fills them in a random order, while increments go on.
func (b bench) fillEveryDisk(d time.Duration) {
	b.set("a-0", "beds", "12")
	b.Run(time.Second)
	for _, m := range b.machines {
		b.After(b.upTo(20*time.Millisecond), func() { b.BreakDisk(m, DiskFull, d) })
	}
	for end := b.now + 6*time.Second; b.now < end; b.Run(5 * time.Millisecond) {
		b.Machine("a-0").Write(&order.Request{Ops: []record.Op{{Kind: record.Incr, Key: []byte("n"), Delta: 1}}, Done: func(order.Outcome) {}})
	}
	b.Run(6 * time.Second)
}

func (b bench) expectReadsEverywhere() {
	b.t.Helper()
	for _, m := range b.machines {
		got := ""
		b.RunUntil(3*time.Second, func() bool {
			b.readNow(m, "beds", func(value string) { got = value })
			return got != ""
		})
		if got != "12" {
			b.t.Fatalf("%s reads %q:%s", m.ID, got, b.Describe())
		}
	}
}

func TestAMeshThatCanSaveNothingStillAnswersReads(t *testing.T) {
	t.Parallel()
	for name, mesh := range map[string]string{"trio": fastTrio, "sites": largeSites} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, mesh, Defaults(), func(b bench) {
				b.fillEveryDisk(20 * time.Second)
				b.expectReadsEverywhere()
				b.Run(15 * time.Second)
			})
		})
	}
}

// withFullDisksAndOthersAway leaves site b unable to save, after each of three faults.
func withFullDisksAndOthersAway(t *testing.T, check func(b bench)) {
	t.Parallel()
	for _, fault := range []string{"{do: kill, node: b-4}", "{do: kill, node: a-0}", "{do: split, sides: [[a], [b]]}"} {
		t.Run(fault, func(t *testing.T) {
			onSeeds(t, calmSites, idle(), func(b bench) {
				b.Run(6 * time.Second)
				b.Do(fault)
				b.Run(5 * time.Second)
				b.set("b-1", "n", "0")
				b.set("b-1", "cots", "3")
				b.Run(time.Second)
				for _, m := range b.machines {
					b.BreakDisk(m, DiskFull, 30*time.Second)
				}
				for range 3 {
					b.try("b-1", setOp("other", "x"))
				}
				b.Run(6 * time.Second)
				b.Kill(b.Machine("b-2"), false) // while a standby has a write that no host could save
				b.Run(5 * time.Second)
				check(b)
				b.Run(12 * time.Second)
			})
		})
	}
}

func (b bench) wantCots(nodes ...string) {
	for _, id := range nodes {
		if b.wantRead(id, "cots", "3"); b.together(id, "cots", "n") == nil {
			b.t.Error(id, "refuses two keys together")
		}
	}
}

func TestAnIslandThatCanSaveNothingAnswersReadsWhileOthersAreAway(t *testing.T) {
	withFullDisksAndOthersAway(t, func(b bench) { b.wantCots("b-0", "b-1", "b-3") })
}

func TestAStandstillServesNothingStaleWhenOneSideRecovers(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.set("a-0", "k", "old")
		b.fillEveryDisk(30 * time.Second)
		b.expectReadsEverywhere()
		b.Do("{do: split, sides: [[a], [b]]}")
		for _, id := range []string{"b-0", "b-1"} {
			b.BreakDisk(b.Machine(id), DiskSlow, 0) // which mends it
		}
		b.Run(5 * time.Second)
		b.set("b-0", "k", "new")
		b.Run(4 * time.Second) // in a real split, each side may serve what it has
		b.BreakDisk(b.Machine("b-0"), DiskFull, 15*time.Second)
		b.BreakDisk(b.Machine("b-1"), DiskFull, 15*time.Second)
		b.try("b-0", setOp("other", "x"))
		b.Do("{do: heal}")
		b.await(5*time.Second, "the sides have met", func(m *Machine) bool { return m.Node.Status().Absent == 0 })
		b.neverStale(b.now, 6*time.Second, "a-0", "a-1", "a-4")
		b.Run(15 * time.Second)
	})
}

func TestAStandstillServesNothingStaleAfterAShortBreak(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.set("a-0", "k", "old")
		b.fillEveryDisk(30 * time.Second)
		b.expectReadsEverywhere()
		b.Do("{do: split, sides: [[a], [b]]}")
		for _, id := range []string{"b-0", "b-1"} {
			b.BreakDisk(b.Machine(id), DiskSlow, 0)
		}
		b.After(1700*ms, func() { b.Do("{do: heal}") })
		b.set("b-0", "k", "new")
		b.neverStale(b.now, 8*time.Second, "a-0", "a-1", "a-4")
		b.Run(15 * time.Second)
	})
}

func TestAGatewayThatCannotHoldTheStorePassesOnAMerge(t *testing.T) {
	onSeeds(t, loneTop, idle(), func(b bench) {
		top, gateway := b.machines[0], b.machines[1]
		for _, m := range b.machines[2:] {
			b.Cut(top, m, true)
			b.Cut(m, top, true)
		}
		b.limitStores(4*testLimit, "a-0", "b-1", "b-2", "b-3")
		b.limitStores(testLimit/8, gateway.ID)
		b.Run(5 * time.Second)
		b.Kill(top, false)
		b.Kill(gateway, false)
		b.Run(5 * time.Second)
		for i := range 30 {
			b.save("b-2", photo("photo", i))
		}
		b.Run(6 * time.Second)
		b.Start(gateway, scenario.DiskKept)
		b.limitStores(testLimit/8, gateway.ID)
		b.Start(top, scenario.DiskKept)
		if !b.RunUntil(30*time.Second, func() bool { s := top.Node.Store(); return s != nil && s.Stats().Bytes > testLimit/2 }) {
			b.t.Fatalf("a-0 has not caught up:%s", b.Describe())
		}
		if held := (gateway.Node.Describe(gateway.Clock(), time.Time{})).StoreFull; held != "" {
			b.t.Errorf("the gateway has taken the store: %s", held)
		}
		b.awaitValues("photo7", string(photo("photo", 7).Value))
		b.limitStores(4*testLimit, gateway.ID) // or its copy could never be like the others
	})
}

func TestASiteThatWasOutgrownInASplitReadsAgain(t *testing.T) {
	onSeeds(t, twoSites, idle(), func(b bench) {
		var camp []string
		for _, m := range b.machines[2:] {
			camp = append(camp, m.ID)
		}
		b.limitStores(4*testLimit, "a-0", "a-1")
		b.limitStores(testLimit/8, camp...)
		b.set("a-0", "beds", "1")
		b.Run(time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(5 * time.Second)
		b.set("a-0", "beds", "2")
		for i := range 30 {
			b.save("a-0", photo("photo", i))
		}
		b.set("b-1", "tents", "1")
		b.Run(5 * time.Second)
		b.Do("{do: heal}")
		b.awaitKeepers(40*time.Second, "a-0", "a-1")
		b.Run(20 * time.Second)
		b.save("a-0", photo("new", 0))
		b.awaitValues("beds", "2")
		b.awaitValues("tents", "1")
		for _, id := range camp {
			if b.Machine(id).Node.Status().Joined {
				b.t.Errorf("%s has kept its copy", id)
			}
		}
	})
}

const loneRelay = `
name: relay
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [32, 31], lan: {rtt: 2ms, jitter: 1ms, loss: 0, mbit: 200}}
  - {name: b, nodes: 1, ram_gib: [2], lan: {rtt: 2ms, jitter: 1ms, loss: 0, mbit: 200}}
  - {name: c, nodes: 2, ram_gib: [16, 15], lan: {rtt: 2ms, jitter: 1ms, loss: 0, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 10ms, jitter: 0s, loss: 0, mbit: 30}
  - {name: bc, between: [b, c], kind: radio, rtt: 10ms, jitter: 0s, loss: 0, mbit: 30}
`

func (b bench) cutBetween(from, to []*Machine, cut bool) {
	for _, m := range from {
		for _, other := range to {
			b.Cut(m, other, cut)
			b.Cut(other, m, cut)
		}
	}
}

// linkBySmallRelay leaves b-0, which has little room, as the only way between the other sites.
func (b bench) linkBySmallRelay() (hq, camp []*Machine) {
	hq, camp = b.machines[:2], b.machines[3:]
	b.cutBetween(hq, camp, true)
	b.limitStores(4*testLimit, "a-0", "a-1", "c-0", "c-1")
	b.limitStores(testLimit/8, "b-0")
	b.Run(5 * time.Second)
	return hq, camp
}

func (b bench) expectSettled(m *Machine) {
	b.t.Helper()
	if !b.RunUntil(time.Minute, func() bool { return m.unsettled() == "" }) {
		b.t.Fatalf("%s%s", m.unsettled(), b.Describe())
	}
}

func TestAnOutgrownKeeperThatLinksTwoSitesReadsThroughAnother(t *testing.T) {
	onSeeds(t, loneRelay, idle(), func(b bench) {
		relay := b.Machine("b-0")
		others := slices.Concat(b.linkBySmallRelay())
		b.set("a-0", "beds", "1")
		b.Run(time.Second)
		b.cutBetween(others, []*Machine{relay}, true)
		b.Run(5 * time.Second)
		b.set("a-0", "beds", "2")
		for i := range 30 {
			b.save("a-0", photo("photo", i))
		}
		b.Run(6 * time.Second)
		b.cutBetween(others, []*Machine{relay}, false)
		b.Run(27 * time.Second) // past any excuse for a merge
		b.awaitValues("beds", "2")
		b.expectSettled(relay)
	})
}

func withPinnedRelay(o Options) Options {
	o.Roles = []cache.Role{cache.RoleAuto, cache.RoleAuto, cache.RoleCache, cache.RoleAuto}
	return o
}

func TestASmallCacheThatLinksTwoSitesNeverFillsTheStore(t *testing.T) {
	onSeeds(t, loneRelay, withPinnedRelay(Defaults()), func(b bench) {
		relay := b.Machine("b-0")
		b.linkBySmallRelay()
		for i := range 80 {
			if o := b.try("c-1", photo("photo", i)); o.Fate != order.Saved {
				b.t.Fatalf("value %d: %+v", i, o)
			}
			b.Run(100 * time.Millisecond)
		}
		b.expectSettled(relay)
		if relay.Node.Status().Joined {
			b.t.Error("the relay has kept its copy")
		}
		b.awaitValues("photo79", string(photo("photo", 79).Value))
	})
}

func TestASmallRelayPassesOnAWholeCopyThroughBreaks(t *testing.T) {
	t.Parallel()
	unjudged(t, loneRelay, withPinnedRelay(idle()), func(b bench) {
		hq, camp := b.linkBySmallRelay()
		b.limitStores(100*testLimit, "a-0", "a-1", "c-0", "c-1")
		random, last := rand.NewChaCha8([32]byte{}), photo("photo", 0)
		for i := range 300 {
			last = photo("photo", i)
			_, _ = random.Read(last.Value)
			b.save("c-0", last)
		}
		b.killAll(camp...)
		b.Run(6 * time.Second)
		b.startAll(scenario.DiskEmpty, camp...)
		for _, side := range [][]*Machine{hq, camp} {
			b.Run(time.Second + b.upTo(2*time.Second))
			b.cutBetween(side, b.machines[2:3], true)
			b.Run(b.upTo(3 * time.Second))
			b.cutBetween(side, b.machines[2:3], false)
		}
		b.awaitKeepers(30*time.Second, "a-0", "a-1", "c-0", "c-1")
		b.awaitValues(string(last.Key), string(last.Value))
	})
}

func TestAnEmptiedKeeperThatCannotCopyTheStoreIsNotSettled(t *testing.T) {
	onSeeds(t, fastTrio, idle(), func(b bench) {
		for i := range 30 {
			b.save("a-0", photo("photo", i))
		}
		b.limitStores(testLimit/8, "a-0", "a-1", "a-2")
		emptied := b.Machine("a-2")
		b.expectSettled(emptied)
		b.Kill(emptied, false)
		b.Start(emptied, scenario.DiskEmpty)
		b.limitStores(testLimit/8, emptied.ID)
		if b.RunUntil(20*time.Second, func() bool { return emptied.unsettled() == "" }) || !strings.Contains(emptied.unsettled(), "too large") {
			b.t.Fatalf("it says %q:%s", emptied.unsettled(), b.Describe())
		}
		b.limitStores(4*testLimit, emptied.ID)
		if b.expectSettled(emptied); !emptied.Node.Status().Joined {
			b.t.Error("it has no copy")
		}
	})
}

func TestKeepersThatAreOutgrownSaveTheLosersThatOnlyTheyList(t *testing.T) {
	unjudged(t, siteOfSeven, idle(), func(b bench) {
		b.limitStores(4*testLimit, "a-0", "a-1", "a-2")
		b.limitStores(testLimit/8, "a-3", "a-4", "a-5", "a-6")
		b.orphanOnTemporaryKeepers(func() {
			for i := range 30 {
				b.save("a-2", photo("photo", i))
			}
			b.Run(6 * time.Second)
		})
		b.awaitBothLosers()
		b.await(10*time.Second, "the small nodes have no copy", func(m *Machine) bool { return m.Node.Status().Joined == (m.ID < "a-3") })
	})
}

func TestAnOutgrownKeeperAmongCachesReadsThroughThem(t *testing.T) {
	const link = "  - {name: radio, between: [a, b], kind: radio, rtt: 30ms, jitter: 0s, loss: 0, mbit: 30}\n"
	unjudged(t, twoSitesWith(2, 4, link), idle(), func(b bench) {
		hq, camp := b.machines[:2], b.machines[2:]
		b.limitStores(100*testLimit, "a-0", "a-1")
		b.limitStores(testLimit, "b-0", "b-1", "b-2", "b-3")
		b.cutBetween(hq, camp, true)
		b.Run(6 * time.Second)
		for i := range 100 {
			b.save("a-0", photo("photo", i))
		}
		b.set("a-0", "beds", "35")
		b.BreakDisk(b.Machine("b-2"), DiskFull, time.Hour) // so it cannot give up its copy
		b.set("b-0", "tents", "1")
		b.cutBetween(hq, camp[:2], false)
		b.Run(45 * time.Second)
		b.set("b-2", "cots", "2")
		b.awaitValues("beds", "35")
	})
}

// The standby is the host's only neighbour.
func TestAnOutgrownStandbySettles(t *testing.T) {
	onSeeds(t, loneRelay, idle(), func(b bench) {
		standby := b.Machine("b-0")
		b.Kill(b.Machine("a-1"), true)
		b.cutBetween(b.machines[:2], b.machines[3:], true)
		b.Run(5 * time.Second)
		for i := range 30 {
			b.save("a-0", photo("photo", i))
		}
		b.limitStores(testLimit/8, "b-0")
		b.Run(time.Minute)
		if got, why := standby.Node.Status().Standby, standby.unsettled(); got != standby.ID || why != "" {
			b.t.Errorf("after a minute, the standby is %q, and status --wait gives %q", got, why)
		}
		b.limitStores(4*testLimit, "b-0")
		b.Mend()
	})
}

func TestASiteWhoseFullDisksKeptItBehindServesNothingOldOnceItIsCutOff(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("a-0", "k", "old")
		b.awaitValues("k", "old")
		for _, m := range b.machines[3:] {
			b.BreakDisk(m, DiskFull, 25*time.Second)
		}
		b.set("a-0", "other", "1")
		b.Run(2 * time.Second)
		b.set("a-0", "k", "new")
		savedAt := b.now
		b.Run(7 * time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.neverStale(savedAt, 10*time.Second, "b-0", "b-1", "b-4")
		b.Do("{do: heal}")
		b.Run(12 * time.Second)
	})
}
