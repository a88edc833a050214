package sim

import (
	"slices"
	"testing"
	"time"
)

func (b bench) healWithSlowSpare() (spare *Machine) {
	b.splitOver(40)
	spare = b.Machine("b-2")
	spare.bulkLag = 4 * time.Second
	b.heal(spare.ID)
	return spare
}

// spareBehind ends a merge under load on every keeper but a spare of site b, whose apps then read the other side's write.
func (b bench) spareBehind() (spare *Machine) {
	b.t.Helper()
	rate := 100.0
	(&setter{b: b, node: "b-3", size: 10}).offer(&rate)
	spare = b.healWithSlowSpare()
	if !b.RunUntil(10*time.Second, func() bool { return slices.Equal(b.values(spare, "k"), []string{"new"}) }) || !spare.Node.Detouring() {
		b.t.Fatalf("the spare's apps have waited for its own import:%s", b.Describe())
	}
	if role := spare.Node.Status().Role; role != "keeper" {
		b.t.Errorf("the spare calls itself a %s", role)
	}
	return spare
}

func TestASparesAppsReadAMergeOnceTheHotKeeperHasIt(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		spare := b.spareBehind()
		b.set(spare.ID, "own", "write")
		if !b.RunUntil(mergeLimit, func() bool { return !spare.Node.Detouring() }) {
			b.t.Fatalf("the spare has not gone back to its copy:%s", b.Describe())
		}
		b.awaitValues("own", "write")
	})
}

func TestASpareThatLosesTheHotKeeperShowsNoOlderValue(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		spare := b.spareBehind()
		b.killAll(b.Machine("b-0"), b.Machine("b-1"))
		b.servesOnly(spare.ID, "k", "new", 15*time.Second)
		b.set(spare.ID, "own", "write")
	})
}

func TestASpareInAQuietMeshKeepsToItsOwnCopy(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		spare := b.healWithSlowSpare()
		detours := spare.Node.Status().Detours
		if b.Run(15 * time.Second); spare.Node.Status().Detours != detours {
			b.t.Errorf("the spare has served through another:%s", b.Describe())
		}
	})
}
