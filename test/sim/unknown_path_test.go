package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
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

// All nodes have an address on the dish's network, but a firewall lets only one pair through. Nothing tells that pair from the other 399.
func TestOpenANewPathThatOnlyAFirewallSetsApartIsFoundLate(t *testing.T) {
	t.Parallel()
	unjudged(t, hqAndCamp(20, 20, 40)+spare("hq", "camp", 700), idle(), func(b bench) {
		b.runIn()
		b.Do("{do: swap, from: radio, to: spare, gap: 1950ms}")
		for _, hq := range b.machines[:20] {
			for _, camp := range b.machines[20:] {
				shut := hq.ID != "hq-17" || camp.ID != "camp-17"
				b.network.cuts[[2]int{hq.index, camp.index}], b.network.cuts[[2]int{camp.index, hq.index}] = shut, shut
			}
		}
		m := b.Machine("camp-1")
		b.RunUntil(9*time.Second, func() bool { return strings.HasPrefix(m.follows.Host, "camp") })
		b.expectFailure(strings.HasPrefix(m.follows.Host, "camp"), "after a break of under 2 s, the camp's host is %s", m.follows.Host)
	})
}
