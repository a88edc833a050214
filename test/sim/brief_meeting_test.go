package sim

import (
	"fmt"
	"testing"
	"time"
)

// A meeting that brings a proof renews the wait for an election, so it must also answer the writes that have waited.
// Each camp node hears of the meeting on a link of its own, some before the node that relays their writes.
func TestABriefMeetingBeforeARealSplitAnswersEveryNodesWrites(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ rtt, down, up int }{{200, 1300, 1000}, {200, 1600, 700}, {200, 1600, 1000}, {300, 1600, 1000}, {300, 1900, 1000}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			onSeeds(t, hqAndCamp(3, 6, c.rtt), light(), func(b bench) {
				b.runIn()
				var probes []*prober
				for i := range 6 {
					probes = append(probes, b.probe(b.Machine(fmt.Sprint("camp-", i))))
				}
				for i, d := range []int{c.down, c.up, 7000} {
					b.Do(fmt.Sprintf("{do: link, name: radio, up: %v}", i%2 == 1))
					b.Run(time.Duration(d) * ms)
				}
				for _, p := range probes {
					b.expectServed(p)
				}
			})
		})
	}
}
