package sim

import (
	"testing"
	"time"

	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
)

// Only one island writes the key after the split, and its nodes were running when the older value was saved.
func TestABlindSetOutranksWhatWasSavedBeforeItsIslandStopped(t *testing.T) {
	o := Defaults()
	o.Roles = []cache.Role{cache.RoleKeeper, cache.RoleKeeper, cache.RoleCache}
	onSeeds(t, twoPairs, o, func(b bench) {
		b.Run(25 * time.Second)
		b.set("b-1", "k", "old")
		b.Do("{do: split, sides: [[a], [b]]}")
		b.switchOff("b")
		for _, m := range b.pair("b") {
			m.wallOffset = in1970
			b.Start(m, scenario.DiskKept)
		}
		b.set("b-1", "k", "new")
		b.Do("{do: heal}")
		b.Run(5 * time.Second)
		if got := b.values(b.Machine("b-1"), "k"); len(got) == 0 || got[0] != "new" {
			b.t.Errorf("b-1 has gone back to %v", got)
		}
	})
}
