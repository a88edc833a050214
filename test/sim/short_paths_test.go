package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"atoll/internal/data/timers"
	"atoll/test/drill/scenario"
)

const shortPaths = "longest_trip: 200ms\n"

// campWaits cuts the camp off, and gives the longest time in which it saved no write.
func (b bench) campWaits(link string) time.Duration {
	p := b.probe(b.Machine("camp-1"))
	b.Do(fmt.Sprintf("{do: link, name: %s, up: false}", link))
	b.Run(5 * time.Second)
	_, writes := p.stop()
	b.Do(fmt.Sprintf("{do: link, name: %s, up: true}", link))
	return writes
}

func TestASideWithShortPathsWritesWhenItsSearchEnds(t *testing.T) {
	onSeeds(t, hqAndCamp(3, 3, 20)+shortPaths, idle(), func(b bench) {
		b.runIn()
		if waited := b.campWaits("radio"); waited > time.Second {
			b.t.Errorf("the camp saved no write for %v", waited)
		}
	})
}

// The judge requires that no read is older for the second host, and that nothing is lost.
func TestShortBreaksOfShortPathsMakeNoReadOld(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ gap, rtt int }{{0, 140}, {900, 20}, {1400, 140}, {1900, 20}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			onSeeds(t, hqAndCamp(3, 3, 20)+spare("hq", "camp", c.rtt)+shortPaths, light(), func(b bench) {
				b.runIn()
				b.Do(fmt.Sprintf("{do: swap, from: radio, to: spare, gap: %dms}", c.gap))
				b.Run(7 * time.Second)
				b.awaitHost(0, "hq-0")
			})
		})
	}
}

func TestOneNodeThatAllowsForASatelliteMakesAllWait(t *testing.T) {
	onSeeds(t, hqAndCamp(6, 3, 20)+shortPaths, idle(), func(b bench) {
		leaf := b.Machine("hq-4")
		b.Kill(leaf, false)
		leaf.longestTrip = timers.Satellite
		b.Start(leaf, scenario.DiskKept)
		b.runIn()
		if waited := b.campWaits("radio"); waited < timers.MaxAge {
			b.t.Errorf("the camp elected a host after %v", waited)
		}
	})
}

// The long path is out of use again at the break.
func TestALinkThatIsLongerThanTheSettingMakesAllWait(t *testing.T) {
	onSeeds(t, hqAndCamp(3, 3, 20)+shortPaths, idle(), func(b bench) {
		b.Do("{do: link, name: radio, rtt: 700ms}")
		b.Run(25 * time.Second)
		b.Do("{do: link, name: radio, rtt: 20ms}")
		b.Run(12 * time.Second)
		if waited := b.campWaits("radio"); waited < timers.MaxAge {
			b.t.Errorf("the camp elected a host after %v", waited)
		}
	})
}

func TestChaosWithShortPaths(t *testing.T) {
	sweep(t, max(1, *seedCount/4), (*storm).strains, func(_ *rand.Rand, sc *scenario.Scenario, _ *Options) { sc.LongestTrip = time.Duration(timers.Short) })
}
