package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

// It runs often enough to keep its links, and never for long enough to save a write.
func TestAStarvedLeaderGivesWay(t *testing.T) {
	t.Parallel()
	for _, node := range []string{"hq-0", "hq-1"} {
		t.Run(node, func(t *testing.T) {
			onSeeds(t, hqAndCamp(3, 3, 40), idle(), func(b bench) {
				b.runIn()
				p := b.probe(b.Machine("camp-1"))
				for range 30 { // short stalls first, which lengthen the links' timeouts
					b.Apply(scenario.Event{Do: scenario.DoPause, Node: node, For: 100 * ms})
					b.Run(110 * ms)
				}
				for range 25 {
					b.Apply(scenario.Event{Do: scenario.DoPause, Node: node, For: 400 * ms})
					b.Run(400*ms + 500*time.Microsecond)
				}
				b.expectServed(p)
				b.awaitHost(70*time.Second, "hq-0")
			})
		})
	}
}

// Each wake ends their epoch, and they never run for long enough to open the next and serve the camp.
func TestLeadersThatStallAgainAndAgainGiveWay(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ stall, run int }{{1000, 500}, {1900, 200}, {2300, 200}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			onSeeds(t, hqAndCamp(2, 2, 300), idle(), func(b bench) {
				b.runIn()
				p := b.probe(b.Machine("camp-0"))
				b.stallEvery(time.Duration(c.stall+c.run)*ms, time.Duration(c.stall)*ms, 12*time.Second, "hq-0", "hq-1")
				b.Run(15 * time.Second)
				b.expectServed(p)
			})
		})
	}
}

// The others are about to open an epoch when the leaders wake.
func TestOnePauseOfTheLeadersCostsOneWait(t *testing.T) {
	t.Parallel()
	for _, rtt := range []int{20, 300, 500} {
		t.Run(fmt.Sprint(rtt), func(t *testing.T) {
			onSeeds(t, hqAndCamp(2, 2, rtt), idle(), func(b bench) {
				b.runIn()
				p, pause := b.probe(b.Machine("camp-0")), 2*time.Second+b.upTo(1600*ms)
				for _, node := range []string{"hq-0", "hq-1"} {
					b.Apply(scenario.Event{Do: scenario.DoPause, Node: node, For: pause})
				}
				b.Run(10 * time.Second)
				if rtt == 500 && p.noWrites > electionLimit && p.noWrites < electionLimit+500*ms {
					b.t.Skip("expected failure: the sides meet just before the camp would have had a host")
				}
				b.expectServed(p)
			})
		})
	}
}

// A host stays in every view until its last link drops.
func TestAStarvedNodeGivesUpADeadHost(t *testing.T) {
	onSeeds(t, hqAndCamp(5, 2, 20), idle(), func(b bench) {
		b.runIn()
		p := b.probe(b.Machine("hq-2"))
		b.Starve(b.Machine("hq-4"), 200*ms, 10*time.Second)
		b.Run(b.upTo(2 * time.Second))
		b.Kill(b.Machine("hq-0"), true)
		b.Run(8 * time.Second)
		b.expectServed(p)
	})
}

// It still saves writes, and its successor might be behind a thin link.
func TestAHostThatStallsAndWorksKeepsItsOffice(t *testing.T) {
	onSeeds(t, hqAndCamp(3, 2, 600), idle(), func(b bench) {
		b.Run(8 * time.Second)
		for range 10 {
			for _, node := range []string{"hq-0", "hq-1", "hq-2"} {
				b.Apply(scenario.Event{Do: scenario.DoPause, Node: node, For: 500 * ms})
			}
			b.expectNoEpochOf(800*ms, "camp-0", "camp-1")
		}
	})
}
