package sim

import (
	"fmt"
	"testing"
	"time"
)

// Each meeting is too short for a loss to be noticed and resent, so only a link that waits for no ack can use it.
func TestALongPathThatKeepsBreakingServesUnderOneHost(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ rtt, down, up int }{{200, 800, 400}, {200, 400, 200}, {300, 400, 200}, {300, 1500, 1500}, {500, 800, 400}, {700, 1000, 500}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			onSeeds(t, hqAndCamp(3, 3, c.rtt), light(), func(b bench) {
				b.runIn()
				hq, camp := b.probe(b.Machine("hq-0")), b.probe(b.Machine("camp-1"))
				for end := b.now + 12*time.Second; b.now < end; {
					b.Do("{do: link, name: radio, up: false}")
					b.expectNoEpochOf(time.Duration(c.down)*ms, "camp-0", "camp-1", "camp-2")
					b.Do("{do: link, name: radio, up: true}")
					b.expectNoEpochOf(time.Duration(c.up)*ms, "camp-0", "camp-1", "camp-2")
				}
				b.expectNoEpochOf(3*time.Second, "camp-0", "camp-1", "camp-2")
				b.expectServed(hq)
				b.expectServed(camp)
			})
		})
	}
}

// The first break is long enough to drop every link. The meeting brings a proof, and ends before any write is answered.
func TestAMeetingThatAnswersNoWriteDoesNotRenewTheWaitAfterALongBreak(t *testing.T) {
	t.Parallel()
	for up := 900; up <= 1200; up += 60 {
		t.Run(fmt.Sprint(up), func(t *testing.T) {
			onSeeds(t, hqAndCamp(3, 2, 300), light(), func(b bench) {
				b.runIn()
				camp := b.probe(b.Machine("camp-1"))
				for i, d := range []int{2300, up, 1800, 5000} {
					b.Do(fmt.Sprintf("{do: link, name: radio, up: %v}", i%2 == 1))
					b.Run(time.Duration(d) * ms)
				}
				b.expectServed(camp)
			})
		})
	}
}
