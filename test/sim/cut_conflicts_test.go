package sim

import (
	"slices"
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

// The far site's value comes ahead of its record, and no node of the next run hears of that record.
func TestKeepersThatRestartInACutMergeListTheConflictsThatCameAhead(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.inMidMerge(func() {
			b.set("b-1", "k", "far")
			b.set("a-1", "k", "near")
		})
		b.runs("a-1", "SET k other NX")
		b.cutMergeShort()
		for range 2 {
			b.await(10*time.Second, "site a lists it", func(m *Machine) bool {
				return m.ID[0] == 'b' || slices.Equal(b.values(m, "k"), []string{"near", "far"})
			})
			b.killAll(b.machines[:3]...)
			b.startAll(scenario.DiskKept, b.machines[:3]...)
			b.Run(5 * time.Second)
		}
		b.Do("{do: heal}")
	})
}
