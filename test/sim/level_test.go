package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/level"
	"atoll/internal/data/record"
	"atoll/internal/mesh/link"
	"atoll/internal/role/member"
	"atoll/test/drill/scenario"
	"atoll/test/sim/memfs"
)

var (
	nextRelease = level.Release{OldestWire: level.This.OldestWire, NewestWire: level.This.NewestWire + 1, Needs: level.This.Needs, Reads: level.This.Reads + 1}
	nextFeature = level.Feature{Name: "the next feature", Level: nextRelease.Reads}
)

func (b bench) install(r level.Release, ids ...string) {
	for _, id := range ids {
		m := b.Machine(id)
		b.stop(m)
		m.release = r
		b.Start(m, scenario.DiskKept)
		b.Run(3 * time.Second)
	}
}

// opensWithThisRelease tries a copy of what a power cut would leave of the machine's folder.
func (b bench) opensWithThisRelease(m *Machine) bool {
	_, err := member.Recover(m.Disk.Synced(), m.ID, secret, 1, nil)
	if err != nil && !errors.Is(err, level.ErrTooOld) {
		b.t.Fatal(err)
	}
	return err == nil
}

func (b bench) expectRefusal(want string, ids ...string) {
	b.t.Helper()
	for _, id := range ids {
		if got := b.Machine(id).Node.Level().Refusal(nextFeature); !strings.HasSuffix(got, want) || (got == "") != (want == "") {
			b.t.Fatalf("%s says %q, want %q", id, got, want)
		}
	}
}

func TestANodeThatGoesBackInAnotherIslandHoldsTheLevel(t *testing.T) {
	unjudged(t, pairAndThree, idle(), func(b bench) {
		b.install(nextRelease, "a-0", "a-1", "b-0", "b-1")
		b.expectRefusal("upgrade or forget these nodes: b-2", "a-0", "b-0")
		b.Do("{do: split, sides: [[a], [rest]]}")
		b.install(level.This, "a-1")
		b.install(nextRelease, "b-2")
		b.Run(10 * time.Second)
		b.expectRefusal("once these nodes are in touch: a-0, a-1", "b-0", "b-2")
		b.Do("{do: heal}")
		b.Run(10 * time.Second)
		b.expectRefusal("upgrade or forget these nodes: a-1", "a-0", "b-2")
		b.set("a-1", "beds", "12")
		b.awaitValues("beds", "12")
		b.install(nextRelease, "a-1")
		b.expectRefusal("", "a-0", "a-1", "b-0", "b-1", "b-2")
	})
}

func TestTheLevelRisesOnlyOnceNoFolderCanGoBack(t *testing.T) {
	unjudged(t, pairAndThree, idle(), func(b bench) {
		b.install(nextRelease, "a-0", "a-1", "b-0", "b-1")
		slow := b.Machine("a-1")
		if !b.opensWithThisRelease(slow) {
			b.t.Fatal("a-1 cannot go back, though b-2 has yet to be upgraded")
		}
		slow.hungUntil = b.now + 12*time.Second
		b.install(nextRelease, "b-2")
		if !b.RunUntil(30*time.Second, func() bool {
			return slices.ContainsFunc(b.machines, func(m *Machine) bool { return m.Node.Level().Mesh == nextFeature.Level })
		}) {
			b.t.Fatal("the level did not rise")
		}
		if i := slices.IndexFunc(b.machines, b.opensWithThisRelease); i >= 0 {
			b.t.Fatalf("%s can go back after the rise", b.machines[i].ID)
		}
	})
}

func TestAForgottenOlderNodeIsRefusedAndKeepsItsData(t *testing.T) {
	unjudged(t, pairAndThree, idle(), func(b bench) {
		b.Run(time.Second)
		b.Do("{do: split, sides: [[a], [rest]]}")
		b.Run(5 * time.Second)
		b.set("a-1", "beds", "12")
		b.install(nextRelease, "b-0", "b-1", "b-2")
		b.expectRefusal("upgrade or forget these nodes: a-0, a-1", "b-0")
		b.mustForget("b-1", false, "a-0", "a-1")
		b.expectRefusal("", "b-0", "b-1", "b-2")
		b.Do("{do: heal}")
		b.Run(20 * time.Second)
		a := b.Machine("a-0")
		if s := a.Node.Describe(a.Clock(), a.wall()); s.Members != 2 || !strings.Contains(strings.Join(s.Obstacles, ""), link.ErrOutdated.Error()) {
			b.t.Fatalf("a-0 has %d members, and says %q", s.Members, s.Obstacles)
		}
		b.install(nextRelease, "a-0", "a-1")
		b.Run(10 * time.Second)
		b.awaitValues("beds", "12")
		b.expectRefusal("", "a-0", "a-1")
	})
}

func TestEmptyNodesOfALaterReleaseRaiseNoLevelAmongThemselves(t *testing.T) {
	unjudged(t, pairAndThree, idle(), func(b bench) {
		b.Do("{do: split, sides: [[a], [rest]]}")
		pair := []*Machine{b.Machine("a-0"), b.Machine("a-1")}
		b.killAll(pair...)
		pair[0].release, pair[1].release = nextRelease, nextRelease
		b.startAll(scenario.DiskEmpty, pair...)
		b.Run(10 * time.Second)
		b.Do("{do: heal}")
		b.Run(15 * time.Second)
		b.expectRefusal("upgrade or forget these nodes: b-0, b-1, b-2", "a-0", "a-1")
	})
}

func TestACarriedFileRaisesNoLevelOverOlderNodes(t *testing.T) {
	var file []byte
	unjudged(t, overASatellite, idle(), func(b bench) { // a site that was founded apart
		b.install(nextRelease, "hq-0", "hq-1", "far-0", "far-1")
		b.Run(10 * time.Second)
		file = b.fileOf("hq-0")
	})
	unjudged(t, pairAndThree, idle(), func(b bench) {
		b.install(nextRelease, "a-0", "a-1")
		c := b.Machine("a-0").carryIn(file)
		if b.Run(5 * time.Second); c.Err == nil || !strings.HasSuffix(c.Err.Error(), "these nodes: b-0, b-1, b-2") || b.Machine("a-0").Node.Status().Absent > 0 {
			b.t.Errorf("the carry is at %+v:%s", c.Carry, b.Describe())
		}
	})
}

// foundSiteAApart begins anew with site a on a later release than the rest.
func (b bench) foundSiteAApart(later level.Release) {
	site, home := b.machines[:2], b.machines[2:]
	b.Do("{do: split, sides: [[a], [rest]]}")
	b.killAll(b.machines...)
	for _, m := range b.machines {
		m.Disk = memfs.New(b.rand.Uint64())
	}
	site[0].release, site[1].release = later, later
	if err := errors.Join(home[0].found(), member.FoundAs(later, site[0].Disk, site[0].ID, secret)); err != nil {
		b.t.Fatal(err)
	}
	b.startAll(scenario.DiskKept, b.machines...)
	b.Run(10 * time.Second)
}

func (b bench) grantsOf(lock string, nodes ...string) (grants int) {
	for _, node := range nodes {
		if b.insist(node, record.Op{Kind: record.Set, Key: []byte(lock), Value: []byte(node), Cond: record.IfAbsent}).Status == record.Applied {
			grants++
		}
	}
	return grants
}

func TestALinkFromASiteFoundedApartSplitsNoMeshInItsUpgrade(t *testing.T) {
	t.Parallel()
	for _, linkedFirst := range []bool{false, true} {
		unjudged(t, pairAndThree, idle(), func(b bench) {
			if b.foundSiteAApart(nextRelease); linkedFirst {
				b.Do("{do: heal}")
			}
			b.install(nextRelease, "b-0")
			b.Do("{do: heal}")
			b.Run(20 * time.Second)
			upgraded := b.Machine("b-0")
			if grants := b.grantsOf("lock", "b-0", "b-2"); grants != 1 || !b.opensWithThisRelease(upgraded) {
				b.t.Fatalf("%d nodes of one site granted a lock, or b-0 cannot go back", grants)
			}
			if !b.RunUntil(time.Minute, func() bool {
				return strings.Contains(strings.Join(upgraded.Node.Describe(upgraded.Clock(), upgraded.wall()).Obstacles, ""), link.ErrUpgrading.Error())
			}) {
				b.t.Error("b-0 gives no cause")
			}
			b.install(nextRelease, "b-1", "b-2")
			b.Run(20 * time.Second)
			if grants := b.grantsOf("second", "a-0", "b-0", "b-2"); grants != 1 {
				b.t.Errorf("after a whole upgrade, %d nodes granted a lock", grants)
			}
		})
	}
}

func TestASiteThatWasForgottenForTheLevelTakesFilesOnceItIsUpgraded(t *testing.T) {
	unjudged(t, pairAndThree, idle(), func(b bench) {
		b.Run(time.Second)
		b.Do("{do: split, sides: [[a], [rest]]}")
		b.Run(5 * time.Second)
		b.install(nextRelease, "b-0", "b-1", "b-2")
		b.mustForget("b-1", false, "a-0", "a-1")
		b.expectRefusal("", "b-0")
		b.set("b-0", "beds", "12")
		file := b.fileOf("b-0")
		b.install(nextRelease, "a-0")
		c := b.Machine("a-0").carryIn(file)
		if b.Run(5 * time.Second); c.Err == nil || !strings.HasSuffix(c.Err.Error(), "these nodes: a-1") {
			b.t.Errorf("beside an older node, the carry is at %+v", c.Carry)
		}
		b.install(nextRelease, "a-1")
		b.bringIn("a-0", file)
		b.expectAt("a", "beds", "12")
	})
}
