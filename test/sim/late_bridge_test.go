package sim

import (
	"fmt"
	"testing"
	"time"
)

// Node 3 is the lowest of its site, and the dish has never been up.
func TestABreakThatEndsLateOnANewPathBetweenLeavesMakesNoSecondHost(t *testing.T) {
	t.Parallel()
	for _, rtt := range []int{40, 300, 700} {
		for _, gap := range []int{1500, 1950} {
			t.Run(fmt.Sprintf("rtt=%d,gap=%d", rtt, gap), func(t *testing.T) {
				onSeeds(t, hqAndCamp(6, 6, 40)+dish(rtt, "hq-3", "camp-3"), light(), func(b bench) {
					b.runIn()
					b.Do(fmt.Sprintf("{do: swap, from: radio, to: spare, gap: %dms}", gap))
					b.expectTheCampToWait(rtt >= 600)
				})
			})
		}
	}
}

// No sweep of so many nodes comes to the one pair in time. The dish has carried the island through an earlier break.
func TestLargeSidesFindAPathBetweenLeavesThatTheyHaveUsed(t *testing.T) {
	onSeeds(t, hqAndCamp(30, 30, 40)+dish(700, "hq-3", "camp-3"), idle(), func(b bench) {
		b.Do("{do: swap, from: radio, to: spare, gap: 0ms}")
		b.Run(3 * time.Second)
		b.awaitHost(30*time.Second, "hq-0")
		b.Do("{do: link, name: radio, up: true}")
		b.Run(2 * time.Second)
		b.Do("{do: link, name: spare, up: false}")
		b.Run(4 * time.Second)
		b.runIn()
		b.Do("{do: swap, from: radio, to: spare, gap: 1950ms}")
		b.expectTheCampToWait(true)
	})
}
