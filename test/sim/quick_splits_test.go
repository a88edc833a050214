package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// However sides have come apart, a network that is whole again soon has one host.

const triangleOfSites = `
name: triangle
seed: 1
duration: 1s
sites:
  - {name: hq, nodes: 7, ram_gib: [64, 32, 16, 4], lan: {rtt: 2ms, jitter: 1ms, loss: 0.01, mbit: 300}}
  - {name: north, nodes: 5, ram_gib: [48, 24, 8, 2], lan: {rtt: 2ms, jitter: 1ms, loss: 0.01, mbit: 300}}
  - {name: south, nodes: 3, ram_gib: [40, 12, 6], lan: {rtt: 2ms, jitter: 1ms, loss: 0.01, mbit: 300}}
links:
  - {name: radio, between: [hq, north], kind: radio, rtt: 16ms, jitter: 4ms, loss: 0.02, mbit: 50}
  - {name: wifi, between: [hq, south], kind: wifi, rtt: 8ms, jitter: 2ms, loss: 0.02, mbit: 50}
  - {name: ridge, between: [north, south], kind: radio, rtt: 24ms, jitter: 4ms, loss: 0.02, mbit: 50}
`

// healAndExpectOneHost allows well under the time in which a write falls due.
func (b bench) healAndExpectOneHost() {
	b.t.Helper()
	b.Do("{do: heal}")
	healed := b.now
	b.RunUntil(electionLimit, func() bool {
		return !slices.ContainsFunc(b.machines, func(m *Machine) bool { return m.follows != b.machines[0].follows })
	})
	if b.t.Logf("one host after %v", b.now-healed); b.now-healed > 1500*ms {
		b.t.Error("that is too late")
	}
}

func TestQuickSplitsLeaveOneHostSoonAfterTheHeal(t *testing.T) {
	t.Parallel()
	for _, last := range []time.Duration{2300 * ms, 2580 * ms, 3000 * ms} {
		t.Run(last.String(), func(t *testing.T) {
			onSeeds(t, triangleOfSites, light(), func(b bench) {
				b.runIn()
				for _, split := range []struct {
					side  string
					lasts time.Duration
				}{
					{"hq-6, hq-4, south-2, north-0", 2450 * ms},
					{"north-1, hq-6, south-1, north-3, hq-1, hq-4", 590 * ms},
					{"hq-3, hq-2, hq-5, north-4, north-2, south-2, hq-4", 1410 * ms},
					{"north-3, south-0, hq-6", last},
				} {
					b.Do("{do: split, sides: [[" + split.side + "], [rest]]}")
					b.Run(split.lasts)
				}
				b.healAndExpectOneHost()
			})
		})
	}
}

func TestASideThatHasJustPartedRejoinsOverAMendedPath(t *testing.T) {
	t.Parallel()
	for _, rtt := range []int{20, 100} {
		t.Run(fmt.Sprint("rtt=", rtt), func(t *testing.T) {
			onSeeds(t, hqAndCamp(3, 2, rtt), light(), func(b bench) {
				b.runIn()
				hasHost := func() bool { return b.Machine("camp-1").follows.Host == "camp-0" }
				for down := 1500 * ms; ; down += 200 * ms {
					if b.Do("{do: split, sides: [[camp], [rest]]}"); b.RunUntil(down, hasHost) {
						break
					}
					b.Do("{do: heal}")
					b.Run(60 * ms)
				}
				b.healAndExpectOneHost()
			})
		})
	}
}

// hq-2 loses its host only once, and for under 2 s. Its new side has nodes that have been away for longer, so that
// side gets a host at once. When the path is back, hq-2 must not be kept out until its own split seems real.
func TestAShortBreakBesideALongerSplitMakesNoReadOld(t *testing.T) {
	t.Parallel()
	for _, first := range []time.Duration{2300 * ms, 2700 * ms} {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			onSeeds(t, triangleOfSites, light(), func(b bench) {
				b.set("hq-0", "k", "old")
				b.Run(10*time.Second + b.upTo(time.Second))
				b.Do("{do: split, sides: [[hq-6, hq-4, south-2, north-0], [rest]]}")
				b.Run(first)
				b.Do("{do: split, sides: [[north-1, hq-6, south-1, north-3, hq-4], [rest]]}")
				b.Run(100*ms + b.upTo(400*ms))
				b.Do("{do: split, sides: [[hq-3, hq-2, hq-5, north-4, north-2, south-2, hq-4], [rest]]}")
				b.After(1000*ms+b.upTo(700*ms), func() { b.Do("{do: heal}") })
				b.set("hq-0", "k", "new")
				b.Run(lease)
				b.servesOnly("hq-2", "k", "new", 5*time.Second)
			})
		})
	}
}
