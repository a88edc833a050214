package sim

import (
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

// Storms seldom stop a node that is behind. Here every seed does, before, in or after a split, and the oracle judges.
func TestStopsInALaggingSiteExcuseNoOldAnswer(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.renewBehind(80)
		split := b.upTo(5 * time.Second)
		heal := split + time.Second + b.upTo(5*time.Second)
		b.After(split, func() { b.Do("{do: split, sides: [[a], [b]]}") })
		b.After(heal, func() { b.Do("{do: heal}") })
		for range 1 + b.rand.IntN(2) {
			site := b.machines[3:]
			stopped, restarts := site[:1+b.rand.IntN(len(site))], b.oneIn(2)
			if b.oneIn(3) {
				stopped = stopped[len(stopped)-1:]
			}
			b.After(b.upTo(heal+time.Second), func() {
				for _, m := range stopped {
					b.stopFor(m, b.upTo(pick(b.rand, 200*time.Millisecond, 3*time.Second)), restarts)
				}
			})
		}
		for end := b.now + heal + 6*time.Second; b.now < end; b.Run(50 * time.Millisecond) {
			if cache := b.Machine("b-4"); cache.Running() {
				b.readNow(cache, "k", func(string) {})
			}
		}
	})
}

// stopFor pauses a node that runs, or cuts its power.
func (b bench) stopFor(m *Machine, d time.Duration, restart bool) {
	switch {
	case !m.Running():
	case restart:
		b.Kill(m, true)
		b.After(d, func() { b.Start(m, scenario.DiskKept) })
	default:
		b.pauseEach(d+time.Millisecond, m.ID)
	}
}

const fiveAndThree = `
name: five-and-three
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 5, ram_gib: [64, 32, 16, 8, 4], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
  - {name: b, nodes: 3, ram_gib: [48, 24, 8], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 20ms, jitter: 0s, loss: 0, mbit: 2}
`

func TestACacheOwesItsSidesWritesUntilTheOtherSidesKeepersHaveThem(t *testing.T) {
	onSeeds(t, fiveAndThree, idle(), func(b bench) {
		b.set("a-0", "beds", "12")
		b.Run(20 * time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(4 * time.Second)
		b.Burst(b.Machine("a-0"), 1<<20)
		b.set("a-0", "beds", "3")
		b.Run(5 * time.Second)
		b.Do("{do: heal}")
		b.awaitHost(5*time.Second, "a-0")
		b.Run(500 * ms)
		for _, m := range b.machines[:3] {
			b.Kill(m, false)
		}
		b.servesOnly("a-3", "beds", "3", 5*time.Second)
		b.Kill(b.Machine("a-4"), false)
		b.Start(b.Machine("a-4"), scenario.DiskKept)
		b.servesOnly("a-4", "beds", "3", 5*time.Second)
		b.Mend()
		b.awaitValues("beds", "3")
	})
}
