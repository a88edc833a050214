package sim

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/role/cache"
	"atoll/internal/role/member"
	"atoll/test/drill/scenario"
)

// recovered runs a script that loses saved writes on purpose, so the checker does not judge it.
func recovered(t *testing.T, mesh string, script func(b bench), roles ...cache.Role) {
	sc, err := scenario.Parse([]byte(mesh))
	if err != nil {
		t.Fatal(err)
	}
	o := withoutCheckpoints()
	o.Log, o.Roles = logWriter(), roles
	for seed := range scriptSeeds() {
		w, err := New(sc, *firstSeed+seed, o)
		if err != nil {
			t.Fatal(err)
		}
		script(bench{w, t})
	}
}

func (b bench) recover(m *Machine) {
	b.t.Helper()
	b.Kill(m, true)
	if _, err := member.Recover(m.Disk, m.ID, secret, b.rand.Uint32(), slog.New(logHandler{m})); err != nil {
		b.t.Fatal(err)
	}
	m.Disk = m.Disk.Crash()
	b.Start(m, scenario.DiskKept)
}

func TestAMeshGoesOnWithItsCachesOnceAWipedKeeperIsRecovered(t *testing.T) {
	recovered(t, largeSites, func(b bench) {
		b.set("a-7", "beds", "12")
		b.awaitValues("beds", "12") // which every cache now remembers
		for _, m := range b.machines {
			if m.Node.Status().Joined {
				b.Kill(m, true)
				b.After(time.Second, func() { b.Start(m, scenario.DiskEmpty) })
			}
		}
		b.Run(6 * time.Second)
		b.set("a-7", "cots", "3")
		b.staysPartial(10 * time.Second)

		b.recover(b.Machine("a-0"))
		b.awaitValues("cots", "3")
		b.awaitValues("beds", "-")
		b.save("a-7", record.Op{Kind: record.Set, Cond: record.IfAbsent, Key: []byte("beds"), Value: []byte("11")})
		b.awaitValues("beds", "11")
	})
}

func TestRecoveringOneDamagedCopyKeepsWhatAnyOfThemHas(t *testing.T) {
	recovered(t, fastTrio, func(b bench) {
		b.rotAndRestart(8, 8, 8)
		b.Run(3 * time.Second)
		m := b.Machine("a-2")
		b.Kill(m, true)
		b.LoseFile(m, "meta")
		b.LoseFile(m, "meta.spare")
		b.recover(m)
		b.awaitValues("beds7", "12")
		b.awaitValues("beds8", "-")
	})
}

func TestAnOldRecoveryDoesNotMakeARestartedCacheForget(t *testing.T) {
	recovered(t, calmSites, func(b bench) {
		b.Run(3 * time.Second)
		b.recover(b.Machine("a-0"))
		b.moveRestarted()
	})
}

// loseKeepers has a cache show a value, and then kills every whole copy.
func (b bench) loseKeepers(through string) (keepers []*Machine) {
	b.Run(6 * time.Second)
	b.set(through, "beds", "12")
	b.awaitValues("beds", "12")
	for _, m := range b.machines {
		if m.Node.Status().Joined {
			keepers = append(keepers, m)
		}
	}
	b.killAll(keepers...)
	return keepers
}

func TestOnlyATokenFromBeforeARecoveryCountsAsLost(t *testing.T) {
	recovered(t, largeSites, func(b bench) {
		keepers := b.loseKeepers("b-4")
		old, unheardOf := b.Machine("b-4").Node.Seen(), frontier.Range{Origin: 7, First: 1, Last: 1}
		b.Run(100 * time.Millisecond)
		b.startAll(scenario.DiskEmpty, keepers...)
		b.Run(6 * time.Second)
		b.await(0, "no token is lost yet", func(m *Machine) bool { return !m.Node.Lost(old) })
		b.recover(b.Machine("a-0"))
		b.awaitValues("beds", "-")
		b.await(time.Second, "the old token is lost", func(m *Machine) bool { return m.Node.Lost(old) })
		b.await(0, "one from another island is not", func(m *Machine) bool { return !m.Node.Lost(b.Machine("a-0").Node.Seen().Add(unheardOf)) })
	})
}

func TestARecoveredKeeperServesWhileANodeIsAway(t *testing.T) {
	recovered(t, largeSites, func(b bench) {
		keepers := b.loseKeepers("b-4")
		b.Kill(b.Machine("b-5"), true)
		b.Run(100 * time.Millisecond)
		b.startAll(scenario.DiskEmpty, keepers...)
		b.Run(6 * time.Second)
		b.set("a-7", "cots", "3")
		b.recover(b.Machine("a-0"))
		b.awaitValues("cots", "3")
		b.awaitValues("beds", "-")
	})
}

// A proof may overtake its epoch's opening. That takes a lost packet, so this tries many times.
func TestALoneCacheNoticesEveryRecovery(t *testing.T) {
	const lossy = `
name: lossy
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 4, ram_gib: [64, 32, 16, 2], lan: {rtt: 3ms, jitter: 2ms, loss: 0.1, mbit: 200}}
`
	recovered(t, lossy, func(b bench) {
		for range 20 {
			keepers := b.loseKeepers("a-3")
			b.Run(3 * time.Second)
			b.startAll(scenario.DiskEmpty, keepers...)
			b.recover(keepers[0])
			b.awaitValues("beds", "-")
		}
	}, cache.RoleKeeper, cache.RoleKeeper, cache.RoleKeeper, cache.RoleCache)
}

// recoverAll wipes every keeper, and recovers the mesh.
func (b bench) recoverAll() {
	keepers := b.loseKeepers("b-4")
	b.Run(100 * time.Millisecond)
	b.startAll(scenario.DiskEmpty, keepers...)
	b.Run(6 * time.Second)
	b.recover(b.Machine("a-0"))
	b.awaitValues("beds", "-")
	b.Run(10 * time.Second)
}

// Three caches are cut off, and one of them gets a new disk. So what it then shows names no recovery.
func (b bench) strayWithANewDisk() {
	b.set("a-0", "beds", "12")
	b.Run(3 * time.Second)
	b.Do("{do: split, sides: [[b-3, b-4, b-5], [rest]]}")
	b.Run(4 * time.Second)
	b.Kill(b.Machine("b-5"), true)
	b.Start(b.Machine("b-5"), scenario.DiskEmpty)
	b.Run(4 * time.Second)
	b.set("b-5", "beds", "9")
	b.Run(3 * time.Second)
}

func TestARecoveryWritesOffNothingThatAnIslandWithNoKeeperSaved(t *testing.T) {
	t.Parallel()
	recovered(t, largeSites, func(b bench) {
		b.recoverAll()
		b.strayWithANewDisk()
		b.Do("{do: split, sides: [[b-3, b-4], [rest]]}")
		var shown []string
		for range 80 {
			b.readNow(b.Machine("b-5"), "beds", func(value string) { shown = append(shown, value) })
			b.Run(100 * time.Millisecond)
		}
		if slices.Contains(shown, "12") || !slices.Contains(shown, "9") {
			b.t.Errorf("after saving 9 it shows %v", slices.Compact(shown))
		}
		b.Do("{do: heal}")
		b.awaitValues("beds", "9", "12")
	}, append(make([]cache.Role, 11), cache.RoleCache, cache.RoleCache, cache.RoleCache)...)
}

func TestATokenOfAnIslandWithNoKeeperIsNotLost(t *testing.T) {
	t.Parallel()
	recovered(t, largeSites, func(b bench) {
		b.recoverAll()
		b.strayWithANewDisk()
		if token := b.Machine("b-5").Node.Seen(); b.Machine("a-7").Node.Lost(token) {
			b.t.Errorf("%v counts as lost", token)
		}
	})
}

func TestATokenFromAfterASecondRecoveryIsNotLost(t *testing.T) {
	t.Parallel()
	recovered(t, largeSites, func(b bench) {
		b.recoverAll()
		first := b.Machine("a-0").Node.Seen().Add(frontier.Range{Origin: 7, First: 1, Last: 1})
		b.recoverAll()
		second := b.Machine("a-0").Node.Seen().Add(frontier.Range{Origin: 7, First: 1, Last: 1})
		b.await(0, "only the first is lost", func(m *Machine) bool { return m.Node.Lost(first) && !m.Node.Lost(second) })
	})
}

func TestARecoveredMeshTakesNoneOfAReturningKeepersKeysForFreedOnes(t *testing.T) {
	t.Parallel()
	unjudged(t, pairAndThree, freeing(), func(b bench) {
		b.save("a-0", manyOps(record.Set, "bed")...)
		b.Run(2 * time.Second)
		for _, m := range b.machines {
			b.Kill(m, true)
		}
		for _, id := range siteB {
			b.Start(b.Machine(id), scenario.DiskEmpty)
		}
		b.recover(b.Machine("b-0"))
		b.Run(10 * time.Second)
		b.churnKeys("b-1")
		b.Start(b.Machine("a-0"), scenario.DiskKept)
		b.Run(15 * time.Second)
		if missing := b.countMissing("b-1", "bed"); missing > 0 {
			b.t.Error(missing, "keys that nobody deleted have no value")
		}
	})
}
