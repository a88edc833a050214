package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The dish has never been up, and comes up at the last moment of a short break. In the control it joins the sites' best nodes.
func TestOpenANewPathBetweenLeavesOfLargeSitesIsFoundLate(t *testing.T) {
	t.Parallel()
	for name, node := range map[string]int{"trigger": 17, "control": 0} {
		t.Run(name, func(t *testing.T) {
			mesh := hqAndCamp(20, 20, 40) + dish(700, fmt.Sprint("hq-", node), fmt.Sprint("camp-", node))
			onSeeds(t, mesh, idle(), func(b bench) {
				b.runIn()
				b.Do("{do: swap, from: radio, to: spare, gap: 1950ms}")
				if name == "control" {
					b.expectTheCampToWait(true)
					return
				}
				second := b.RunUntil(9*time.Second, func() bool {
					return slices.ContainsFunc(b.machines, func(m *Machine) bool { return m.follows.Host == "camp-0" })
				})
				b.expectFailure(second, "the camp got a host of its own: %v", second)
				b.Mend()
			})
		})
	}
}
