package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// A short break keeps proofs from the camp. Before the next one comes, the camp loses the node that has its dish,
// which its view shows much sooner than it would the loss of the satellite. A write is due by then.
func TestAWriteThatNoProofHadNamedIsDueAfterASplitNearby(t *testing.T) {
	t.Parallel()
	mesh := strings.Replace(hqAndCamp(3, 4, 700), "kind", "ends: [hq-0, camp-3], kind", 1)
	for _, gap := range []time.Duration{1750 * ms, 1900 * ms} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			onSeeds(t, mesh, idle(), func(b bench) {
				b.Run(6 * time.Second)
				b.set("hq-0", "k", "old")
				b.awaitValues("k", "old")
				b.runIn()
				b.noteBulk()
				b.Do("{do: link, name: radio, up: false}")
				b.After(gap, func() { b.Do("{do: link, name: radio, up: true}") })
				b.burst("hq-0", 8)
				b.set("hq-0", "k", "new")
				saved := b.now
				b.Run(2050 * ms)
				b.Do("{do: split, sides: [[hq], [camp-3], [rest]]}")
				b.Run(8 * time.Second)
				b.Do("{do: link, name: radio, mbit: 1}")
				b.Do("{do: heal}")
				b.await(10*time.Second, "the merge begins", func(m *Machine) bool { return m.ID != "camp-1" || m.follows.Host == "hq-0" })
				b.neverStale(saved, 4*time.Second, "camp-0", "camp-1", "camp-2")
				b.awaitValues("k", "new")
			})
		})
	}
}

// The view is slow to show this break, and nothing was due at it.
func TestTheLossOfASatelliteKeepsTheExcuseOfItsMerge(t *testing.T) {
	onSeeds(t, hqAndCamp(3, 4, 700), idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("hq-0", "k", "old")
		b.awaitValues("k", "old")
		b.runIn()
		b.noteBulk()
		b.Do("{do: link, name: radio, up: false}")
		b.Run(8 * time.Second)
		b.burst("hq-0", 30)
		b.set("hq-0", "k", "new")
		b.Do("{do: link, name: radio, up: true, mbit: 1}")
		b.await(10*time.Second, "the merge begins", func(m *Machine) bool { return m.follows.Host == "hq-0" })
		b.Run(2 * time.Second)
		b.wantOn([]string{"camp-0", "camp-1"}, "k", "old")
		b.Do("{do: link, name: radio, mbit: 8}")
	})
}
