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

// swapBehindAFirewall ends a short break on a dish. All nodes have an address on its network, but only one pair is let through.
// It returns the host that the camp then has.
func (b bench) swapBehindAFirewall() string {
	b.runIn()
	b.Do("{do: swap, from: radio, to: spare, gap: 1950ms}")
	side := len(b.machines) / 2
	for _, hq := range b.machines[:side] {
		for _, camp := range b.machines[side:] {
			shut := hq.ID != "hq-17" || camp.ID != "camp-17"
			b.network.cuts[[2]int{hq.index, camp.index}], b.network.cuts[[2]int{camp.index, hq.index}] = shut, shut
		}
	}
	m := b.Machine("camp-1")
	b.RunUntil(9*time.Second, func() bool { return strings.HasPrefix(m.follows.Host, "camp") })
	return m.follows.Host
}

func TestANewPathThatOnlyAFirewallSetsApartIsFoundInTime(t *testing.T) {
	t.Parallel()
	unjudged(t, hqAndCamp(20, 20, 40)+spare("hq", "camp", 700), idle(), func(b bench) {
		if host := b.swapBehindAFirewall(); host != "hq-0" {
			b.t.Errorf("after a break of under 2 s, the camp's host is %s", host)
		}
	})
}

// There are more pairs than a side may probe at one moment.
func TestOpenANewPathThatOnlyAFirewallSetsApartIsFoundLate(t *testing.T) {
	t.Parallel()
	unjudged(t, hqAndCamp(36, 36, 40)+spare("hq", "camp", 700), idle(), func(b bench) {
		host := b.swapBehindAFirewall()
		b.expectFailure(strings.HasPrefix(host, "camp"), "after a break of under 2 s, the camp's host is %s", host)
	})
}
