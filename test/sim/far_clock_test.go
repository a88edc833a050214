package sim

import (
	"strings"
	"testing"
	"time"
)

func TestAFarSiteKeepsTheHostsTime(t *testing.T) {
	onSeeds(t, overASatellite, idle(), func(b bench) {
		b.Run(10 * time.Second)
		host, _, _ := b.Machine("hq-0").Node.Times(b.Machine("hq-0").Clock())
		start := b.now
		expect := func(when string) {
			for _, m := range b.machines {
				own, _, _ := m.Node.Times(m.Clock())
				if ahead := time.Duration(own-host)*ms - (b.now - start); ahead.Abs() > 60*ms {
					b.t.Errorf("%s, %s is %v ahead", when, m.ID, ahead)
				}
			}
		}
		expect("at first")
		b.Do("{do: split, sides: [[far], [rest]]}")
		b.Run(8 * time.Second)
		b.Do("{do: heal}")
		b.Run(10 * time.Second)
		expect("after a merge")
		b.Do("{do: link, name: sky, rtt: 20ms}")
		for range 5 {
			b.Run(time.Second)
			expect("once the path is short")
		}
	})
}

func TestOpenANearerSiteTrailsByHalfItsRoundTrip(t *testing.T) {
	onSeeds(t, strings.Replace(overASatellite, "600ms", "80ms", 1), idle(), func(b bench) {
		b.Run(5 * time.Second)
		host, _, _ := b.Machine("hq-0").Node.Times(b.Machine("hq-0").Clock())
		far, _, _ := b.Machine("far-0").Node.Times(b.Machine("far-0").Clock())
		if host-far > 50 {
			b.t.Errorf("it trails by %d ms", host-far)
		}
		b.expectFailure(host-far > 20, "it trails by %d ms", host-far)
	})
}
