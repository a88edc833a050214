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
	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
)

const largeSites = `
name: large
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 8, ram_gib: [64, 32, 16, 8, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
  - {name: b, nodes: 6, ram_gib: [24, 12, 8, 6, 2], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 14ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 30}
`

func (b bench) awaitKeepers(limit time.Duration, keepers ...string) {
	b.t.Helper()
	b.await(limit, fmt.Sprint("the keepers are ", keepers), func(m *Machine) bool {
		s := m.Node.Status()
		return s.Settled && (s.Role == "keeper") == slices.Contains(keepers, m.ID)
	})
}

func (b bench) try(node string, op record.Op) (outcome order.Outcome) {
	done := false
	b.Machine(node).Write(&order.Request{Ops: []record.Op{op}, Done: func(o order.Outcome) { outcome, done = o, true }})
	b.RunUntil(2*commandLimit, func() bool { return done })
	return outcome
}

func TestALostKeeperIsReplacedAndItsReplacementStepsDown(t *testing.T) {
	onSeeds(t, largeSites, Defaults(), func(b bench) {
		b.awaitKeepers(0, "a-0", "a-1", "a-2", "b-0", "b-1", "b-2")
		b.Run(3 * time.Second)
		b.Do("{do: kill, node: b-0}")
		b.awaitKeepers(25*time.Second, "a-0", "a-1", "a-2", "b-1", "b-2", "b-3")
		const marker = "a value that only keepers have on disk"
		b.set("b-3", "k", marker)
		if !b.Machine("b-3").Disk.Durable([]byte(marker)) {
			b.t.Error("the new keeper answered before it had the value on disk")
		}
		b.Do("{do: start, node: b-0, disk: empty}")
		b.awaitKeepers(10*time.Second, "a-0", "a-1", "a-2", "b-0", "b-1", "b-2")
		b.Run(time.Second)
		disk := b.Machine("b-3").Disk
		names, _ := disk.List()
		// A checkpoint or a parcel is compressed, and would hide the marker.
		packed := slices.ContainsFunc(names, func(name string) bool { return !strings.Contains(name, "meta") && !strings.Contains(name, "log") })
		if len(names) > 3 || packed || disk.Durable([]byte(marker)) {
			b.t.Errorf("the former keeper has more than its meta files and an empty log: %v", names)
		}
	})
}

func TestAHostChangeSendsItNoReads(t *testing.T) {
	o := Defaults()
	o.Think = 10 * time.Millisecond
	onSeeds(t, largeSites, o, func(b bench) {
		before := b.Machine("a-1").Node.HostReads()
		b.Do("{do: kill, node: host}")
		b.Run(5 * time.Second)
		b.awaitHost(0, "a-1")
		if reads := b.Machine("a-1").Node.HostReads() - before; reads > 0 {
			b.t.Errorf("the new host read %d keys for others", reads)
		}
		if n := b.uncertainWrites(); n > 0 {
			b.t.Errorf("%d uncertain answers", n)
		}
	})
}

func TestThreeCachesCutOffKnowOnlyWhatTheyWrite(t *testing.T) {
	onSeeds(t, largeSites, Defaults(), func(b bench) {
		b.set("a-0", "old", "5")
		b.set("a-0", "both", "before")
		b.Run(time.Second)
		b.Do("{do: split, sides: [[a-5, a-6, a-7], [rest]]}")
		b.Run(time.Second)
		b.set("a-5", "both", "astray")
		b.set("a-5", "new", "1")
		b.save("a-6", record.Op{Kind: record.Incr, Key: []byte("new"), Delta: 2})
		b.Run(100 * time.Millisecond)
		if got := b.values(b.Machine("a-7"), "new"); !slices.Equal(got, []string{"3"}) {
			b.t.Errorf("a key written in the island reads %v", got)
		}
		for _, id := range []string{"a-5", "a-6", "a-7"} {
			if a := b.Inspect(b.Machine(id), []byte("both")); a.Refusal.Given() || a.Infos[0].Err != cache.ErrHistoryUnknown {
				b.t.Errorf("%s has no history, and gives %+v", id, a)
			}
		}
		for _, key := range []string{"old", "never written"} {
			if a := b.Inspect(b.Machine("a-6"), []byte(key)); !strings.HasPrefix(a.Refusal.String(), "no keeper") {
				b.t.Errorf("a read of %q gave %+v", key, a)
			}
			for _, op := range []record.Op{{Kind: record.Incr, Delta: 1}, {Kind: record.Del}, {Kind: record.Set, Cond: record.IfAbsent}} {
				op.Key = []byte(key)
				if o := b.try("a-6", op); o.Fate != order.Refused || !strings.HasPrefix(o.Reason.String(), "no keeper") {
					b.t.Errorf("%+v gave %+v", op, o)
				}
			}
		}
		b.Run(2 * time.Second)
		b.set("a-5", "unread", "saved")
		b.Run(2 * time.Second)
		b.Do("{do: heal}")
		b.servesOnly("a-7", "unread", "saved", 2*time.Second) // its new keeper has yet to get it
		b.awaitValues("new", "3")
		b.awaitValues("old", "5")
		b.awaitValues("both", "astray", "before")
		b.awaitKeepers(10*time.Second, "a-0", "a-1", "a-2", "b-0", "b-1", "b-2")
	})
}

func TestACacheThatHasForgottenAKeyStillDoesNotShowItOlder(t *testing.T) {
	o := Defaults()
	o.CacheBytes, o.Think = 1<<10, 20*time.Millisecond
	onSeeds(t, largeSites, o, func(b bench) {
		b.set("a-0", "k", "older")
		b.awaitValues("k", "older")
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(time.Second)
		b.set("a-7", "k", "newer")
		b.Run(3 * time.Second) // its small memory turns over many times
		b.Do("{do: split, sides: [[b, a-7], [rest]]}")
		b.servesOnly("a-7", "k", "newer", 2*time.Second)
		b.set("a-7", "plain", "still saved")
		// A plain set must not overtake a delete that waits for the merge.
		for _, op := range []record.Op{{Kind: record.Del}, {Kind: record.Set, Value: []byte("last")}} {
			op.Key = []byte("plain")
			b.Machine("a-7").Write(&order.Request{Ops: []record.Op{op}, Done: func(order.Outcome) {}})
		}
		b.Do("{do: heal}")
		b.awaitValues("plain", "last")
		b.awaitValues("k", "newer")
	})
}

func TestACacheDoesNotListAConflictThatItHasDismissed(t *testing.T) {
	onSeeds(t, largeSites, Defaults(), func(b bench) {
		b.Do("{do: split, sides: [[a], [b]]}")
		b.set("a-0", "k", "loser")
		b.Run(time.Second)
		b.set("b-0", "k", "winner")
		b.Do("{do: heal}")
		b.awaitValues("k", "winner", "loser")
		b.Run(3 * time.Second)
		cache, key := b.Machine("b-4"), []byte("k")
		version := b.Inspect(cache, key).Infos[0].Conflicts[0].Version
		b.Do("{do: split, sides: [[b-1, b-2], [rest]]}")
		b.save("b-4", record.Op{Kind: record.Dismiss, Key: key, Match: []byte(version)})
		b.Do("{do: split, sides: [[b-1, b-2, b-4], [rest]]}")
		if a := b.Inspect(cache, key); !a.Refusal.Given() && len(a.Infos[0].Conflicts) > 0 {
			b.t.Errorf("after its keeper changed, the cache lists %+v", a.Infos[0].Conflicts)
		}
		b.Do("{do: heal}")
		b.awaitValues("k", "winner")
	})
}

// What it has forgotten is newer than that island's first epoch, but a later SET wins over all of it.
func TestAForgetfulCacheCanSetAfterItJoinsOlderStrays(t *testing.T) {
	o := Defaults()
	o.CacheBytes, o.Think = 1<<10, 20*time.Millisecond
	onSeeds(t, largeSites, o, func(b bench) {
		b.Do("{do: split, sides: [[a-5, a-6], [rest]]}")
		b.set("a-5", "early", "astray")
		b.set("a-7", "k", "older")
		b.Run(3 * time.Second) // its small memory turns over many times
		b.Do("{do: split, sides: [[a-5, a-6, a-7], [rest]]}")
		b.Run(3 * time.Second)
		if o := b.try("a-7", record.Op{Kind: record.Set, Key: []byte("k"), Value: []byte("newer")}); o.Fate != order.Saved {
			b.t.Fatalf("a plain set gave %+v", o)
		}
		b.Do("{do: heal}")
		b.await(10*time.Second, "the later value wins", func(m *Machine) bool { return slices.Index(b.values(m, "k"), "newer") == 0 })
	})
}

// The cache has never shown the key, so only its hosts' proofs tell it what it owes.
func TestACacheThatChangesSidesOwesWhatItsHostsSaved(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(b bench){
		"the epoch goes on": func(bench) {},
		"the standby dies":  func(b bench) { b.Do("{do: kill, node: a-1}") },
		"the host dies":     func(b bench) { b.Do("{do: kill, node: a-0}") },
		"it will reach only caches": func(b bench) {
			for _, keeper := range []string{"b-0", "b-1", "b-2"} {
				b.Cut(b.Machine("a-7"), b.Machine(keeper), true)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, largeSites, idle(), func(b bench) {
				b.set("a-0", "k", "older")
				b.Run(time.Second)
				b.Do("{do: split, sides: [[a], [b]]}")
				b.Run(3 * time.Second)
				b.set("a-0", "k", "newer") // the island's last write
				meanwhile(b)
				b.Run(5 * time.Second)
				b.Do("{do: split, sides: [[b, a-7], [rest]]}")
				for end := b.now + 6*time.Second; b.now < end; b.Run(10 * ms) {
					b.readNow(b.Machine("a-7"), "k", func(got string) {
						if got != "newer" {
							b.t.Errorf("a-7 serves %q", got)
						}
					})
				}
				if b.set("a-7", "since", "v"); b.values(b.Machine("a-7"), "since") == nil {
					b.t.Errorf("a-7 refuses a key that it has set:%s", b.Describe())
				}
				b.Mend()
				b.repays("a-7", "k", "newer")
				b.awaitValues("k", "newer")
			})
		})
	}
}

// Openings follow each other fast when several islands meet, and some nodes miss one.
func TestReadsGoOnWhileThreeIslandsMergeOverThinLinks(t *testing.T) {
	onSeeds(t, strings.ReplaceAll(threeSites, "burst: 2, mbit: ", "burst: 2, mbit: 3."), Defaults(), func(b bench) {
		b.Do("{do: split, sides: [[a], [b], [c]]}")
		b.Run(2 * time.Second)
		for i := range 90 {
			b.set([]string{"a-0", "b-0", "c-0"}[i%3], fmt.Sprint("big", i), string(check.AppendValue(nil, uint32(i), check.FirstID, 60<<10)))
		}
		b.Run(5 * time.Second)
		uncertain := b.uncertainWrites()
		b.Do("{do: split, sides: [[a, b], [c]]}")
		b.Run(b.upTo(250 * time.Millisecond))
		b.Do("{do: heal}")
		if b.RunUntil(4*time.Second, func() bool { return slices.ContainsFunc(b.machines, func(m *Machine) bool { return !m.Fresh() }) }) {
			b.t.Errorf("a node refuses reads:%s", b.Describe())
		}
		if n := b.uncertainWrites() - uncertain; n > 0 {
			b.t.Errorf("%d uncertain answers", n)
		}
		b.Run(10 * time.Second)
	})
}

// Its writes go on, as on either side of any split.
func TestAKeeperThatServedThroughAnotherDoesNotFallBackOnItsOldCopy(t *testing.T) {
	onSeeds(t, twoSites, Defaults(), func(b bench) {
		b.set("a-0", "k", "old")
		b.awaitValues("k", "old")
		site := b.machines[2:]
		b.killAll(site...)
		b.set("a-0", "k", "new")
		for i := range 10 { // more than its link carries before the cut
			b.set("a-0", fmt.Sprint("big", i), string(check.AppendValue(nil, uint32(i), check.FirstID, 60<<10)))
		}
		b.Run(6 * time.Second)
		b.startAll(scenario.DiskKept, site...)
		if !b.RunUntil(time.Second, func() bool { return b.Machine("b-0").Node.Detouring() && b.values(b.Machine("b-0"), "other") != nil }) {
			b.t.Fatalf("b-0 serves nothing:%s", b.Describe())
		}
		during := b.Machine("b-0").Node.Status().Detours
		b.Run(200 * time.Millisecond)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.waivesOnlyInARealSplit("b-0", "k", "new")
		if after := b.Machine("b-0").Node.Status().Detours; during%2 != 1 || after <= during {
			b.t.Errorf("its count of detours was %d in one, and %d after it", during, after)
		}
		b.save("b-0", addOne)
		b.Do("{do: heal}")
		b.repays("b-0", "k", "new")
		b.awaitValues("k", "new")
	})
}

func TestAnIncrementBuildsOnWhatAKeeperShowedThroughAnother(t *testing.T) {
	onSeeds(t, twoSites, Defaults(), func(b bench) {
		site := b.machines[2:]
		b.killAll(site...)
		for i := range 10 { // more than its link carries before the cut
			b.set("a-0", fmt.Sprint("big", i), string(check.AppendValue(nil, uint32(i), check.FirstID, 60<<10)))
		}
		b.save("a-0", addOne)
		b.Run(6 * time.Second)
		b.startAll(scenario.DiskKept, site...)
		m := b.Machine("b-0")
		if !b.RunUntil(time.Second, func() bool { return m.Node.Detouring() && slices.Equal(b.values(m, "n"), []string{"1"}) }) {
			b.t.Fatalf("b-0 serves nothing:%s", b.Describe())
		}
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(5 * time.Second)
		if o := b.try("b-0", addOne); o.Fate != order.Saved || o.Results[0].Number != 2 {
			b.t.Errorf("an increment of 1 gave %+v", o)
		}
		b.Do("{do: heal}")
		b.awaitValues("n", "2")
	})
}

func TestANewKeeperUsesItsCopyThoughItsWritesNeverPause(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		const sessions = 4
		b.Run(3 * time.Second)
		b.Do("{do: kill, node: b-0}")
		m, totals := b.Machine("b-3"), []int64{} // in the order of sending; 0 unless saved
		for end := b.now + 30*time.Second; m.Node.Store() == nil; b.Run(time.Millisecond) {
			if b.now > end {
				b.t.Fatalf("b-3 still serves as a cache:%s", b.Describe())
			}
			i := len(totals)
			totals = append(totals, 0)
			m.Write(&order.Request{Ops: []record.Op{addOne}, Session: uint32(i % sessions), Done: func(o order.Outcome) {
				if o.Fate == order.Saved {
					totals[i] = o.Results[0].Number
				}
			}})
		}
		b.Run(commandLimit)
		for i := sessions; i < len(totals); i++ {
			if totals[i] != 0 && totals[i] < totals[i-sessions] {
				b.t.Fatalf("a session's write got %d, and its next one %d", totals[i-sessions], totals[i])
			}
		}
	})
}

func TestASiteThatRestartsServesThroughItsNeighboursWhileItCatchesUp(t *testing.T) {
	onSeeds(t, strings.Replace(largeSites, "mbit: 30}", "mbit: 4}", 1), Defaults(), func(b bench) {
		site := b.machines[8:]
		for _, m := range site {
			b.Kill(m, true)
		}
		for i := range 80 { // 10 s of the link
			b.set("a-0", fmt.Sprint("big", i), string(check.AppendValue(nil, uint32(i), check.FirstID, 60<<10)))
		}
		b.set("a-0", "k", "new")
		b.Run(5 * time.Second)
		for _, m := range site {
			b.Start(m, scenario.DiskKept)
		}
		b.Run(3 * time.Second)
		for _, m := range site {
			if got := b.values(m, "k"); !slices.Equal(got, []string{"new"}) {
				b.t.Errorf("%s gives %v", m.ID, got)
			}
		}
		b.awaitKeepers(30*time.Second, "a-0", "a-1", "a-2", "b-0", "b-1", "b-2")
	})
}

func TestASessionThatMovedToACacheCanStillSetOnceItsKeepersAreGone(t *testing.T) {
	onSeeds(t, largeSites, Defaults(), func(b bench) {
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(time.Second)
		b.set("a-0", "k", "older")
		token := b.Machine("a-0").Node.Seen()
		try := func(op record.Op) (outcome order.Outcome) {
			done := false
			b.Machine("a-7").Write(&order.Request{Ops: []record.Op{op}, Need: token, Done: func(o order.Outcome) { outcome, done = o, true }})
			b.RunUntil(2*commandLimit, func() bool { return done })
			return outcome
		}
		if o := try(record.Op{Kind: record.Set, Key: []byte("other"), Value: []byte("moved")}); o.Fate != order.Saved {
			b.t.Fatalf("the session could not move: %+v", o)
		}
		b.Do("{do: split, sides: [[b, a-7], [rest]]}")
		b.Run(3 * time.Second)
		if o := try(record.Op{Kind: record.Del, Key: []byte("k")}); o.Fate != order.Refused {
			b.t.Errorf("a delete that cannot see the session's write gave %+v", o)
		}
		if o := try(record.Op{Kind: record.Set, Key: []byte("k"), Value: []byte("newer")}); o.Fate != order.Saved {
			b.t.Fatalf("a plain set gave %+v", o)
		}
		b.Do("{do: heal}")
		b.awaitValues("k", "newer", "older")
	})
}

func TestACacheRefusesAnAnswerThatIsTooLarge(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.set("a-0", "k", strings.Repeat("v", record.MaxValueBytes))
		b.Run(time.Second)
		read := func(copies int) string {
			return b.Inspect(b.Machine("a-7"), slices.Repeat([][]byte{[]byte("k")}, copies)...).Refusal.String()
		}
		if over, under := read(33), read(30); !strings.Contains(over, "over 2 MiB") || under != "" {
			b.t.Errorf("33 values of 64 KiB gave %q, and 30 gave %q", over, under)
		}
	})
}
