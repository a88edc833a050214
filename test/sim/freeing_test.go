package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"atoll/internal/data/record"
	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
)

func freeing(roles ...cache.Role) Options {
	o := idle()
	o.FreesEagerly, o.Roles = true, roles
	return o
}

func (b bench) del(node, key string) { b.save(node, record.Op{Kind: record.Del, Key: []byte(key)}) }

func (b bench) add(node, key string, n int64) {
	b.save(node, record.Op{Kind: record.Incr, Key: []byte(key), Delta: n})
}

// awaitDropped waits until the keepers among some nodes have no trace of a key.
func (b bench) awaitDropped(key string, ids ...string) {
	b.t.Helper()
	if !b.RunUntil(30*time.Second, func() bool {
		return !slices.ContainsFunc(ids, func(id string) bool {
			s := b.Machine(id).Node.Store()
			return s != nil && !s.State([]byte(key)).IsZero()
		})
	}) {
		b.t.Fatalf("%s was not dropped", key)
	}
}

func (b bench) expectMarker(node, key string) {
	b.t.Helper()
	if b.Run(20 * time.Second); !b.Machine(node).Node.Store().State([]byte(key)).Written() {
		b.t.Fatalf("%s has freed %s", node, key)
	}
}

// expectMissing also requires that every node shows the same.
func (b bench) expectMissing(key string, conflicts int) {
	b.t.Helper()
	b.Run(10 * time.Second)
	var fingerprints [][16]byte
	for _, m := range b.machines {
		if a := b.Inspect(m, []byte(key)); a.Refusal.Given() || a.Infos[0].Exists || a.Infos[0].Err != nil || len(a.Infos[0].Conflicts) != conflicts {
			b.t.Fatalf("%s shows %+v", m.ID, a)
		}
		if s := m.Node.Store(); s != nil {
			fingerprints = append(fingerprints, s.Stats().Fingerprint)
		}
	}
	if len(slices.Compact(fingerprints)) != 1 {
		b.t.Fatal("the keepers differ")
	}
}

var siteB = []string{"b-0", "b-1", "b-2"}

func (b bench) cutOffA() {
	b.Run(time.Second)
	b.Do("{do: split, sides: [[a], [rest]]}")
	b.Run(5 * time.Second)
}

func TestAMarkerWaitsForAnAbsentSitesEarlierWrite(t *testing.T) {
	t.Parallel()
	for name, roles := range map[string][]cache.Role{"keepers": nil, "caches": {cache.RoleAuto, cache.RoleAuto, cache.RoleCache}} {
		t.Run(name, func(t *testing.T) {
			unjudged(t, pairAndThree, freeing(roles...), func(b bench) {
				b.set("a-0", "beds", "12")
				b.cutOffA()
				b.set("b-1", "beds", "11")
				b.Run(time.Second)
				b.del("a-0", "beds")
				b.expectMarker("a-0", "beds")
				b.Do("{do: heal}")
				b.Run(20 * time.Second)
				b.expectMissing("beds", 1)
			})
		})
	}
}

func TestAnOldDiskBringsNoFreedKeyBack(t *testing.T) {
	unjudged(t, pairAndThree, freeing(), func(b bench) {
		old := b.Machine("a-0")
		for _, key := range []string{"gone", "again", "counted", "kept"} {
			b.set("a-0", key, "40")
		}
		b.Run(2 * time.Second)
		old.oldDisk = old.Disk.Synced()
		for _, key := range []string{"gone", "again", "counted"} {
			b.del("b-1", key)
		}
		b.awaitDropped("counted", "a-0", "a-1", "b-0", "b-1", "b-2")
		b.set("b-1", "again", "new")
		b.add("b-1", "counted", 2)
		b.Kill(old, true)
		b.Start(old, scenario.DiskOld)
		b.expectMissing("gone", 0)
		b.awaitValues("again", "new")
		b.awaitValues("counted", "2")
		b.awaitValues("kept", "40")
		b.killAll(b.machines...)
		b.startAll(scenario.DiskKept, b.machines...)
		b.expectMissing("gone", 0)
	})
}

func TestAForgottenSiteBringsNoFreedKeyBackAndKeepsItsOwnWrites(t *testing.T) {
	unjudged(t, pairAndThree, freeing(), func(b bench) {
		for _, key := range []string{"gone", "counted", "kept"} {
			b.set("a-0", key, "40")
		}
		b.cutOffA()
		b.set("a-1", "own", "1")
		b.add("a-1", "counted", -3)
		b.add("a-1", "kept", 1)
		b.del("b-1", "counted")
		b.del("b-1", "gone")
		b.expectMarker("b-1", "gone")
		b.mustForget("b-1", true, "a-0", "a-1")
		b.awaitDropped("gone", siteB...)
		b.Do("{do: heal}")
		b.expectMissing("gone", 0)
		b.awaitValues("own", "1")
		b.awaitValues("kept", "41")
		b.expectMissing("counted", 1)
	})
}

func TestACacheShowsNoFreedKeyFromItsMemory(t *testing.T) {
	unjudged(t, pairAndThree, freeing(cache.RoleAuto, cache.RoleAuto, cache.RoleAuto, cache.RoleAuto, cache.RoleCache), func(b bench) {
		b.set("b-2", "gone", "40")
		b.set("b-2", "counted", "40")
		b.set("b-2", "joined", "40")
		b.del("a-1", "joined")
		before := b.Inspect(b.Machine("b-2"), []byte("gone")).Infos[0].Version
		b.del("a-1", "counted")
		b.del("a-1", "gone")
		b.awaitDropped("gone", "a-0", "a-1", "b-0", "b-1")
		var answer cache.Answer
		b.Machine("b-2").Read(&cache.Read{Keys: [][]byte{[]byte("gone")}, Done: func(a cache.Answer) { answer = a }})
		if b.Run(time.Second); len(answer.Infos) != 1 || answer.Infos[0].Exists {
			b.t.Fatalf("the cache shows %+v", answer)
		}
		// A plain answer from a keeper that has it all replaces what the cache remembers. One with a history is joined to that.
		b.Inspect(b.Machine("b-2"), []byte("joined"))
		if state, ok := b.Machine("b-2").Node.Shown([]byte("joined")); !ok || state.Written() {
			b.t.Fatalf("the cache remembers %v, %v", state, ok)
		}
		b.add("b-2", "counted", 2)
		b.awaitValues("counted", "2")
		b.expectMissing("gone", 0)
		after := b.Inspect(b.Machine("b-2"), []byte("gone")).Infos[0].Version
		if after <= before {
			b.t.Fatalf("the version fell from %q to %q", before, after)
		}
		b.save("b-2", record.Op{Kind: record.Set, Key: []byte("gone"), Value: []byte("1"), Cond: record.IfVersion, Match: []byte(after)})
		b.save("b-2", record.Op{Kind: record.Set, Key: []byte("unused"), Value: []byte("1"), Cond: record.IfVersion})
		b.awaitValues("gone", "1")
		b.awaitValues("unused", "1")
	})
}

func TestIncrementsAddUpWhereverASplitFallsInFreeing(t *testing.T) {
	t.Parallel()
	for wait := 4900 * time.Millisecond; wait < 6200*time.Millisecond; wait += 130 * time.Millisecond {
		unjudged(t, pairAndThree, freeing(), func(b bench) {
			b.set("a-0", "beds", "40")
			b.del("a-0", "beds")
			b.Run(wait)
			b.Do("{do: split, sides: [[a], [rest]]}")
			b.Run(5 * time.Second)
			for _, key := range []string{"beds", "never set"} {
				b.add("a-1", key, 5)
				b.add("b-1", key, 3)
			}
			b.Do("{do: heal}")
			b.awaitValues("beds", "8")
			b.awaitValues("never set", "8")
		})
	}
}

func TestTheBacklogOfAnAbsenceIsFreedAsFastAsTheLinksAllow(t *testing.T) {
	t.Parallel()
	const keys = 150 * record.MaxOps
	for mbit, limit := range map[int]time.Duration{100: 25 * time.Second, 2: 100 * time.Second} {
		unjudged(t, pairAndThree, idle(), func(b bench) {
			away := b.Machine("b-2")
			b.Kill(away, false)
			for first := 0; first < keys; first += record.MaxOps {
				for _, kind := range []record.Kind{record.Set, record.Del} {
					ops := make([]record.Op, record.MaxOps)
					for i := range ops {
						ops[i] = record.Op{Kind: kind, Key: fmt.Appendf(nil, "session:%x", xxhash.Sum64(fmt.Append(nil, first+i)))}
					}
					b.tryAll("a-0", ops...)
				}
			}
			b.Run(40 * time.Second)
			markers := func() int { return b.Machine("b-0").Node.Store().Stats().Tombstones }
			if markers() != keys {
				b.t.Fatalf("%d markers are left, though a node is away", markers())
			}
			b.Start(away, scenario.DiskKept)
			b.Do(fmt.Sprintf("{do: link, name: %s, mbit: %d}", b.scenario.Links[0].Name, mbit))
			if !b.RunUntil(limit, func() bool { return markers() == 0 || !b.Machine("b-0").Fresh() }) || markers() > 0 {
				b.t.Fatalf("on %d Mbit/s %d markers are left, and b-0 is fresh: %v", mbit, markers(), b.Machine("b-0").Fresh())
			}
		})
	}
}

func TestAFullStoreNamesTheNodeThatItsMarkersWaitFor(t *testing.T) {
	unjudged(t, pairAndThree, idle(), func(b bench) {
		b.Kill(b.Machine("b-2"), false)
		for i := range 400 {
			key := fmt.Sprintf("%01000d", i)
			b.set("a-0", key, "1")
			b.del("a-0", key)
		}
		b.limitStores(256<<10, "a-0", "a-1", "b-0", "b-1")
		for _, lost := range []bool{false, true} {
			if _, refusal := b.fillStore("a-0", "more"); !strings.HasSuffix(refusal, "400 deleted keys keep their room until these nodes are back, or forgotten with --lost: b-2") {
				b.t.Fatalf("the refusal is %q", refusal)
			}
			b.mustForget("a-1", lost, "b-2")
		}
		if _, refusal := b.fillStore("a-0", "more"); strings.Contains(refusal, "b-2") {
			b.t.Fatalf("once it is written off, the refusal is %q", refusal)
		}
	})
}

func TestANewHostRaisesNoFloorForMarkersThatHaveHistory(t *testing.T) {
	unjudged(t, pairAndThree, freeing(), func(b bench) {
		b.cutOffA()
		b.set("b-1", "beds", "11")
		b.Run(time.Second)
		b.del("b-1", "beds")
		b.set("a-0", "beds", "12")
		b.Do("{do: heal}")
		b.Run(10 * time.Second)
		b.del("a-0", "beds")
		b.Run(20 * time.Second)
		keeper := b.Machine("b-2")
		before := keeper.Node.Floor()
		b.stop(b.Machine(keeper.Node.Status().Standby))
		b.Mend()
		if b.Run(30 * time.Second); keeper.Node.Floor() != before {
			b.t.Fatal("the floor has risen, and with it the version of every missing key")
		}
	})
}
