package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

// setAtSite calls done as soon as a keeper's site has saved a value, though the OK may wait for another site.
func (b bench) setAtSite(node string, key, value []byte, done func(saved bool)) {
	m, ended := b.Machine(node), false
	end := func(saved bool) {
		if !ended {
			ended = true
			done(saved)
		}
	}
	var look func()
	if s := m.Node.Store(); s != nil {
		before := s.State(key)
		look = func() {
			if got, _ := s.Get(nil, key); bytes.Equal(got, value) && !s.State(key).SameVersion(before) {
				end(true)
			} else if !ended && m.Node != nil {
				b.After(ms, look)
			}
		}
		b.After(ms, look)
	}
	m.Write(&order.Request{Ops: []record.Op{{Kind: record.Set, Key: key, Value: value}}, Done: func(o order.Outcome) { end(o.Fate == order.Saved) }})
}

// saveBehindABacklog has a node of the host's site save a value while the radio is full.
func (b bench) saveBehindABacklog(node string) {
	b.Run(6 * time.Second)
	b.set(node, "k", "old")
	b.awaitValues("k", "old")
	b.burst(node, 3)
	b.set(node, "k", "new")
}

func TestASiteThatFreezesJustAfterAnOKLeavesItsWriteWithTheOthers(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.saveBehindABacklog("a-0")
		b.pauseAll(10*time.Second, "a-0", "a-1", "a-2")
		b.neverStale(b.now, 8*time.Second, farReaders...)
		b.wantOn(farReaders, "k", "new")
	})
}

func TestAWriteOutlastsTheLossOfTheHostsSiteJustAfterItsOK(t *testing.T) {
	t.Parallel()
	unjudged(t, thinPair, idle(), func(b bench) {
		b.saveBehindABacklog("a-2")
		b.killAll(b.machines[:3]...)
		b.startAll(scenario.DiskEmpty, b.machines[:3]...)
		b.Run(10 * time.Second)
		b.awaitValues("k", "new")
	})
}

// nearAndFar has a site 100 ms from the host's, and one behind a satellite.
const nearAndFar = `
name: near-and-far
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 5, ram_gib: [64, 63, 62, 2], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 300}}
  - {name: b, nodes: 1, ram_gib: [16], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 300}}
  - {name: c, nodes: 1, ram_gib: [8], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 300}}
links:
  - {name: ab, between: [a, b], kind: tunnel, rtt: 100ms, jitter: 0s, loss: 0, mbit: 40}
  - {name: ac, between: [a, c], kind: tunnel, rtt: 600ms, jitter: 0s, loss: 0, mbit: 40}
`

func (b bench) timeOfASet(node string) time.Duration {
	b.t.Helper()
	start := b.now
	b.set(node, "k", fmt.Sprint(start))
	return b.now - start
}

func TestAKeeperThatMissedAWriteStillWaitsForAnotherSite(t *testing.T) {
	onSeeds(t, nearAndFar, idle(), func(b bench) {
		const silence = 2500 * ms // word of the write has ended, but the feed still has its batch
		keeper := b.Machine("a-2")
		expectWait := func(after string) {
			b.Run(6 * time.Second)
			if took := b.timeOfASet(keeper.ID); took < 100*ms || keeper.Node.Store() == nil {
				b.t.Errorf("after %s, its OK took %v:%s", after, took, b.Describe())
			}
			b.Run(3 * time.Second)
		}
		b.Run(8 * time.Second)
		b.killAll(keeper)
		b.timeOfASet("a-0")
		b.Run(silence)
		b.Start(keeper, scenario.DiskKept)
		expectWait("a restart")

		b.pauseAll(4*time.Second+silence, keeper.ID)
		b.Run(4 * time.Second)
		b.timeOfASet("a-0")
		b.Run(silence)
		expectWait("a pause")
	})
}

// Too short a trip makes each write a stall of the island, and too long a one hides real stalls.
func TestAWritesTripHasOnlyTheSiteThatItsOKWaitsFor(t *testing.T) {
	onSeeds(t, nearAndFar, idle(), func(b bench) {
		expect := func(when string, nodes ...string) {
			b.Run(20 * time.Second)
			for _, node := range nodes {
				if trip, took := b.Machine(node).Node.WriteTrip(), b.timeOfASet(node); (trip - took).Abs() > 80*ms {
					b.t.Errorf("%s, %s allows %v for a write that takes %v", when, node, trip, took)
				}
			}
		}
		expect("with a near site", "a-0", "a-2", "a-4", "b-0", "c-0")
		b.killAll(b.Machine("b-0"))
		expect("with only a far site", "a-0", "a-2", "a-4", "c-0")
	})
}

func TestADetourToAPausedHostDoesNotLengthenAWritesTrip(t *testing.T) {
	onSeeds(t, nearAndFar, idle(), func(b bench) {
		b.Run(10 * time.Second)
		b.pauseAll(1200*ms, "a-0", "a-1")
		if n := b.Machine("a-2").Node; b.RunUntil(time.Second, func() bool { return n.WriteTrip() > 150*ms }) {
			b.t.Errorf("it allows %v", n.WriteTrip())
		}
	})
}
