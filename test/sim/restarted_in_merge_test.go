package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

// a-0 stays behind until the merge ends, though its disk works again.
func TestAKeeperThatRestartedInAMergeServesCalmKeysWhenItsNeighbourIsBehind(t *testing.T) {
	onSeeds(t, strings.Replace(thinPair, "nodes: 3, ram_gib: [32, 16, 4]", "nodes: 2, ram_gib: [32, 30]", 1), idle(), func(b bench) {
		b.Run(3 * time.Second)
		b.tryAll("a-0", plainSet("calm", "1"), plainSet("still", "2"))
		b.splitUnder(200, plainSet("far", "1"))
		b.Do("{do: heal}")
		b.Run(5 * time.Second)
		b.Kill(b.Machine("a-1"), false)
		b.Start(b.Machine("a-1"), scenario.DiskKept)
		b.Run(5 * time.Second)
		disk := b.Machine("a-0").Disk
		disk.SetCapacity(disk.Used())
		b.try("a-1", plainSet("filler", strings.Repeat("x", 5000)))
		b.Run(5 * time.Second)
		disk.SetCapacity(0)
		b.Run(4 * time.Second)
		if got := b.together("a-1", "calm", "still"); !slices.Equal(got, []string{"1", "2"}) {
			b.t.Errorf("a-1 gives %q:%s", got, b.Describe())
		}
		b.stillMerging("a-1", "b-0")
		b.Run(40 * time.Second)
	})
}
