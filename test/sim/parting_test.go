package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/mesh/view"
)

// To leave a path that keeps failing must cost no link that works.

// flapRadio cuts one node off from another site and mends that, for the given times in turn. It lets them pass with wait.
func (b bench) flapRadio(node, site string, wait func(time.Duration), times ...time.Duration) {
	m := b.Machine(node)
	for i, d := range times {
		for _, other := range b.machines {
			if strings.HasPrefix(other.ID, site) {
				b.Cut(m, other, i%2 == 0)
				b.Cut(other, m, i%2 == 0)
			}
		}
		wait(d)
	}
}

func (b bench) expectServed(p *prober) {
	b.t.Helper()
	if reads, writes := p.stop(); max(reads, writes) > electionLimit {
		b.t.Errorf("%s went %v with no read, and %v with no write", p.at.ID, reads, writes)
	}
}

func TestOneGatewaysFlappingRadioMakesNoSecondHost(t *testing.T) {
	onSeeds(t, hqAndCamp(2, 3, 200), light(), func(b bench) {
		b.runIn()
		p := b.probe(b.Machine("camp-1"))
		b.flapRadio("camp-0", "hq", func(d time.Duration) { b.expectNoEpochOf(d, "camp-0", "camp-1", "camp-2") },
			700*ms, 100*ms, 1000*ms, 100*ms, 1200*ms, 100*ms, 1200*ms, 100*ms, 1200*ms, 6*time.Second)
		b.expectServed(p)
	})
}

func TestAFlappingRadioIsLeftForTheSoundPathsBesideIt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		node, site string
		down       time.Duration
	}{{"hq-0", "camp", 600 * ms}, {"hq-0", "camp", 300 * ms}, {"camp-0", "hq", 600 * ms}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			onSeeds(t, hqAndCamp(3, 2, 200), light(), func(b bench) {
				b.runIn()
				p := b.probe(b.Machine("camp-1"))
				for range 15 {
					b.flapRadio(c.node, c.site, func(d time.Duration) { b.expectNoEpochOf(d, "camp-0", "camp-1") }, c.down, 200*ms)
				}
				b.expectServed(p)
			})
		})
	}
}

func TestNodesThatReturnFromAPartingLeaveTheirSiteItsHost(t *testing.T) {
	onSeeds(t, hqAndCamp(2, 4, 40), light(), func(b bench) {
		b.runIn()
		for _, d := range [][2]time.Duration{{1500 * ms, 300 * ms}, {1800 * ms, 0}} {
			b.Do("{do: split, sides: [[camp-0, camp-1], [rest]]}")
			b.Run(d[0])
			b.Do("{do: heal}")
			b.Run(d[1])
		}
		sound := b.Machine("camp-2")
		if b.RunUntil(8*time.Second, func() bool { return sound.Node.Sees("hq-0") == nil }) {
			b.t.Error("camp-2 has lost its host, over a path that never failed")
		}
	})
}

// The detour may be far too thin for the feed.
func TestDropOutsThatCostNoServiceChangeNoRoute(t *testing.T) {
	onSeeds(t, chainOf(3, radio("hill", "yard")), idle(), func(b bench) {
		b.runIn()
		relay := b.Machine("road-0")
		for range 4 {
			b.Do("{do: link, name: hill-yard, up: false}")
			b.Run(300 * ms)
			b.Do("{do: link, name: hill-yard, up: true}")
			if b.RunUntil(2*time.Second, func() bool {
				return slices.ContainsFunc(relay.Node.Sees("yard-0").Links, func(l view.Link) bool { return l.Failing })
			}) {
				b.t.Fatal("the radio counts as failing")
			}
		}
	})
}

// Each meeting is long enough to serve the camp.
func TestAShortPathThatKeepsBreakingMakesNoSecondHost(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ rtt, down, up int }{{20, 1000, 300}, {20, 1500, 500}, {20, 1800, 500}, {60, 1500, 500}, {100, 1500, 700}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			onSeeds(t, hqAndCamp(3, 2, c.rtt), light(), func(b bench) {
				b.runIn()
				hq, camp := b.probe(b.Machine("hq-0")), b.probe(b.Machine("camp-1"))
				for range 6 {
					b.Do("{do: link, name: radio, up: false}")
					b.expectNoEpochOf(time.Duration(c.down)*ms, "camp-0", "camp-1")
					b.Do("{do: link, name: radio, up: true}")
					b.expectNoEpochOf(time.Duration(c.up)*ms, "camp-0", "camp-1")
				}
				b.expectServed(hq)
				b.expectServed(camp)
			})
		})
	}
}

func TestASideThatHasPartedSaysSoUntilThePathIsSteady(t *testing.T) {
	onSeeds(t, hqAndCamp(3, 2, 300), idle(), func(b bench) {
		b.runIn()
		for range 8 {
			b.Do("{do: link, name: radio, up: false}")
			b.Run(1800 * ms)
			b.Do("{do: link, name: radio, up: true}")
			b.Run(500 * ms)
		}
		m := b.Machine("camp-0")
		heldOff := func() []string { return m.Node.Describe(m.Clock(), m.wall()).HeldOff }
		if got := heldOff(); !slices.Equal(got, []string{"hq"}) {
			b.t.Errorf("the camp holds off %v", got)
		}
		if b.awaitHost(4*time.Second, "hq-0"); len(heldOff()) > 0 {
			b.t.Errorf("after the merge it holds off %v", heldOff())
		}
	})
}
