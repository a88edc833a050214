package sim

import (
	"strings"
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

func TestTheKeepersOfALargeSiteRestartTogether(t *testing.T) {
	mesh := strings.Replace(strings.Replace(largeSites, "nodes: 8", "nodes: 40", 1), "mbit: 200", "mbit: 100", 1)
	onSeeds(t, mesh, light(), func(b bench) {
		b.runIn()
		at, keepers := b.now, b.machines[:3]
		b.killAll(keepers...)
		b.Run(b.upTo(time.Second))
		b.startAll(scenario.DiskKept, keepers...)
		b.expectWaitUnder(electionLimit, at, 10*time.Second)
	})
}

// The last to start takes the caches' word that the others have been away for long enough.
func TestKeepersRestartInQuickTurn(t *testing.T) {
	const mesh = `
name: five
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 5, ram_gib: [4, 8, 8, 8, 2], lan: {rtt: 4ms, jitter: 1ms, loss: 0, mbit: 100}}
`
	onSeeds(t, mesh, idle(), func(b bench) {
		b.runIn()
		p, keepers := b.probe(b.Machine("a-0")), b.machines[1:4]
		at := func(d time.Duration, event string) { b.After(d, func() { b.Do(event) }) }
		b.killAll(keepers...)
		at(210*ms, "{do: start, node: a-3, disk: kept}")
		at(270*ms, "{do: start, node: a-2, disk: kept}")
		b.After(1300*ms, func() { b.killAll(keepers[1:]...) })
		at(3020*ms, "{do: start, node: a-1, disk: kept}")
		at(5250*ms, "{do: start, node: a-3, disk: kept}")
		at(8330*ms, "{do: start, node: a-2, disk: kept}")
		b.Run(12 * time.Second)
		if _, wait := p.stop(); wait > electionLimit {
			b.t.Errorf("a-0 saved no write for %v", wait)
		}
	})
}

// A node that has been alone could have had no host, so its long wait does not make the keeper's short break a split.
func TestAKeeperThatRestartsBesideALoneNodeWaitsForItsOwnSplit(t *testing.T) {
	onSeeds(t, hqAndCamp(5, 2, 20), idle(), func(b bench) {
		b.runIn()
		b.Do("{do: split, sides: [[hq-4], [rest]]}")
		b.Run(6 * time.Second)
		keeper := b.Machine("hq-2")
		b.Kill(keeper, true)
		b.Do("{do: split, sides: [[hq-2, hq-4], [rest]]}")
		b.Start(keeper, scenario.DiskKept)
		b.expectNoEpochOf(2*time.Second, "hq-2", "hq-4")
		b.Do("{do: heal}")
	})
}
