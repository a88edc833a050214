package sim

import (
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

// A site's keepers end a merge at different times. A node that has shown its keys must not go over to one that lacks them.

func (b bench) slowParcels(lag time.Duration, ids ...string) {
	for _, id := range ids {
		b.Machine(id).bulkLag = lag
	}
}

func TestASpareKeeperKeepsItsCopyUntilItsSiteHasMerged(t *testing.T) {
	onSeeds(t, unevenSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.Kill(b.Machine("b-2"), false)
		b.Run(22 * time.Second) // b-9 takes its place
		b.splitWithOld("[[a], [b]]")
		b.set("a-0", "k", "new")
		b.Run(6 * time.Second)
		b.Start(b.Machine("b-2"), scenario.DiskKept)
		spare := b.Machine("b-9")
		b.RunUntil(5*time.Second, func() bool { return b.Machine("b-2").Node.Status().Ready })
		b.slowParcels(6*time.Second, "b-0", "b-1", "b-2")
		if b.heal("b-9"); !spare.Node.Status().Joined {
			b.t.Fatal("the spare copy went before the merge")
		}
		b.keepsServing(8*time.Second, time.Second, "b-9")
		b.stillMerging("b-0", "a-0")
		b.slowParcels(0, "b-0", "b-1", "b-2")
		if !b.RunUntil(20*time.Second, func() bool { return !spare.Node.Status().Joined }) {
			b.t.Error("the spare copy has stayed")
		}
	})
}

func TestCachesDoNotGoOverToAKeeperThatIsStillMerging(t *testing.T) {
	onSeeds(t, unevenSites, idle(), func(b bench) {
		b.splitWithOld("[[a], [b]]")
		b.set("a-0", "k", "new")
		b.Run(6 * time.Second)
		b.slowParcels(6*time.Second, "b-1")
		b.heal("b-5")
		b.keepsServing(2*time.Second, time.Second, "b-5")
		b.Kill(b.Machine("b-0"), false)
		b.keepsServing(6*time.Second, 2*time.Second, "b-5")
		b.stillMerging("b-1", "a-0")
		b.slowParcels(0, "b-1")
	})
}
