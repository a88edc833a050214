package sim

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/data/level"
	"atoll/test/drill/scenario"
)

// lastRelease has the terms of 0.6.0. The cases in test/cases/upgrades run that program itself.
var lastRelease = level.Release{OldestWire: 8, NewestWire: 8, Needs: 3, Reads: 3}

func onTheLastRelease() Options {
	o := idle()
	o.Release = lastRelease
	return o
}

// upgrade restarts some machines together on this release.
func (b bench) upgrade(ids ...string) {
	var site []*Machine
	for _, id := range ids {
		b.Machine(id).release = level.This
		site = append(site, b.Machine(id))
	}
	b.killAll(site...)
	b.startAll(scenario.DiskKept, site...)
	b.Run(15 * time.Second)
}

func (b bench) expectIsland(ids ...string) {
	b.t.Helper()
	for _, id := range ids {
		if got := b.Machine(id).Node.Status().Members; got != len(ids) {
			b.t.Fatalf("%s has %d members, want %v:%s", id, got, ids, b.Describe())
		}
	}
}

func (b bench) expectLeft(at string, ids ...string) {
	b.t.Helper()
	if got := b.Machine(at).Node.Level().Older; !slices.Equal(got, ids) {
		b.t.Fatalf("%s says that %v are left, want %v", at, got, ids)
	}
}

// So no two nodes of an island list conflicts by different rules, and no message passes a node that cannot stamp it.
func TestAnUpgradeIsASplitAndAMerge(t *testing.T) {
	t.Parallel()
	unjudged(t, pairAndThree, onTheLastRelease(), func(b bench) {
		b.Run(3 * time.Second)
		b.set("b-0", "before", "1")
		b.awaitValues("before", "1")
		b.upgrade("a-0", "a-1")
		b.expectIsland("a-0", "a-1")
		b.expectIsland("b-0", "b-1", "b-2")
		b.expectLeft("a-1", "b-0", "b-1", "b-2")
		b.set("a-1", "new", "2")
		b.set("b-1", "old", "3")

		b.upgrade("b-0", "b-1", "b-2")
		b.expectIsland("a-0", "a-1", "b-0", "b-1", "b-2")
		b.expectLeft("a-1")
		b.awaitValues("before", "1")
		b.awaitValues("new", "2")
		b.awaitValues("old", "3")
	})
}

func TestASiteFoundedApartJoinsTheUpgradedNodesAtOnce(t *testing.T) {
	t.Parallel()
	unjudged(t, pairAndThree, onTheLastRelease(), func(b bench) {
		b.foundSiteAApart(level.This)
		b.upgrade("b-0", "b-1")
		b.Do("{do: heal}")
		b.Run(20 * time.Second)
		b.expectIsland("a-0", "a-1", "b-0", "b-1")
		if grants := b.grantsOf("lock", "a-0", "b-0"); grants != 1 {
			b.t.Errorf("%d linked sites granted a lock", grants)
		}
	})
}
