package sim

import (
	"fmt"
	"testing"
)

// The dish has never been up, and comes up at the last moment of a short break. No sweep of so many nodes comes to its ends in time.
// Without seeds, only their addresses tell them from the rest.
func TestANewPathBetweenLeavesOfLargeSitesIsFoundInTime(t *testing.T) {
	t.Parallel()
	for _, ends := range [][2]string{{"hq-17", "camp-17"}, {"hq-0", "camp-17"}, {"hq-0", "camp-0"}} {
		for _, seeded := range []bool{true, false} {
			t.Run(fmt.Sprint(ends, ",seeded=", seeded), func(t *testing.T) {
				onSeeds(t, hqAndCamp(20, 20, 40)+dish(700, ends[0], ends[1]), idle(), func(b bench) {
					for _, id := range ends {
						if !seeded {
							b.Machine(id).Node.SetSeeds(nil)
						}
					}
					b.runIn()
					b.Do("{do: swap, from: radio, to: spare, gap: 1950ms}")
					b.expectTheCampToWait(true)
				})
			})
		}
	}
}
