package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
)

// getsOnlyInOrder requires that a reader which takes no detour stops after E1, and gets all three once something has mended the mesh.
func (b bench) getsOnlyInOrder(mend func()) {
	b.t.Helper()
	if got := fmt.Sprint(b.followed("a-1")); got != "[E1]" {
		b.t.Errorf("without E2, the reader got %s", got)
	}
	mend()
	b.awaitMerge()
	if got := fmt.Sprint(b.followed("a-1")); got != "[E1 E2 E3]" {
		b.t.Errorf("in the end, the reader got %s", got)
	}
}

func TestACutMergeSwapsNoEntriesOfAnAppThatHasChangedNodes(t *testing.T) {
	for name, third := range map[string]string{"plain": "XADD log * n E3", "in a script": "EVAL return(redis.call('XADD',KEYS[1],'*','n','E3')) 1 log"} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
				b.Run(5 * time.Second)
				b.runs("b-1", "XADD log * n E1")
				b.inMidMerge(func() {
					b.runs("b-1", "XADD log * n E2")
					b.makeLarge("b-1", record.TypeStream, "log")
				})
				b.Run(time.Second)
				b.runs("a-1", third)
				b.stillMerging("a-1", "b-1")
				b.cutMergeShort()
				b.getsOnlyInOrder(func() { b.Do("{do: heal}") })
			})
		})
	}
}

// The far cache adds E3 through the other side's keeper, while only its dead keepers have E2.
func TestNoEntryOfACacheGetsAheadOfOneOnItsDeadKeepers(t *testing.T) {
	withFarCache := idle()
	withFarCache.Roles = []cache.Role{cache.RoleAuto, cache.RoleAuto, cache.RoleAuto, cache.RoleAuto, cache.RoleAuto, cache.RoleCache}
	onSeeds(t, strings.Replace(slowMergePair, "nodes: 2, ram_gib: [8, 4]", "nodes: 3, ram_gib: [8, 4, 1]", 1), withFarCache, func(b bench) {
		keepers := []*Machine{b.Machine("b-0"), b.Machine("b-1")}
		b.Run(5 * time.Second)
		b.runs("b-2", "XADD log * n E1")
		b.Run(time.Second)
		b.doAndSettle("{do: split, sides: [[a], [b]]}")
		b.runs("b-2", "XADD log * n E2")
		for _, m := range keepers {
			b.Kill(m, false)
		}
		b.doAndSettle("{do: heal}")
		b.runs("b-2", "XADD log * n E3")
		b.getsOnlyInOrder(func() {
			for _, m := range keepers {
				b.Start(m, scenario.DiskKept)
			}
			b.Run(5 * time.Second)
		})
	})
}
