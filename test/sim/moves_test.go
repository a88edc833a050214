package sim

import (
	"testing"
	"time"
)

// expectSiteB cuts site b off, and checks whether the simulator counts its two nodes as an island.
func (b bench) expectSiteB(joined bool) {
	b.t.Helper()
	b.Do("{do: split, sides: [[a], [b]]}")
	if islands := b.network.islands(); (islands[2] == islands[3]) != joined {
		b.t.Fatalf("the islands are %v", islands)
	}
}

// No peer sees either one's new LAN address, so only its own look can give it.
func TestNodesThatMovedWhileCutApartFindEachOther(t *testing.T) {
	onSeeds(t, twoSites, Defaults(), func(b bench) {
		first, second := b.Machine("b-1"), b.Machine("b-0")
		b.Cut(first, second, true)
		b.Move(first)
		b.Run(lookEvery + advertTime)
		b.Move(second)
		b.Cut(first, second, false)
		b.expectSiteB(true)
		b.set("b-1", "k", "saved by the two")
		b.Do("{do: heal}")
		b.awaitValues("k", "saved by the two")
	})
}

func TestStrayedNodesAreApartOnlyUntilTheirAdvertsMeet(t *testing.T) {
	onSeeds(t, twoSites, Defaults(), func(b bench) {
		b.Move(b.Machine("b-0"))
		b.Move(b.Machine("b-1"))
		b.expectSiteB(false)
		if b.Run(lookEvery + advertTime); b.Machine("b-0").Fresh() {
			b.t.Fatal("they never lost each other")
		}
		b.Do("{do: heal}")
		b.Run(5 * time.Second)
		b.expectSiteB(true)
		b.set("b-1", "k", "saved by the two")
		b.Do("{do: heal}")
		b.awaitValues("k", "saved by the two")
	})
}
