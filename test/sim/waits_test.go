package sim

import (
	"strings"
	"testing"
	"time"

	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

// The guards against a second host and a stale read must not hold writes for longer than they need.

// expectWaitUnder lets d pass, and judges the writes that were due around at.
func (b bench) expectWaitUnder(limit, at, d time.Duration) {
	b.t.Helper()
	b.Run(d)
	if wait, _ := b.waitAround(at); wait > limit {
		b.t.Errorf("a write waited %v", wait)
	}
}

// Its first nodes find each other while the other sites still have their old boots in view.
func TestTheHostsSiteRestartsAtOnce(t *testing.T) {
	onSeeds(t, chainOf(4), light(), func(b bench) {
		b.runIn()
		at := b.now
		for i := range 4 {
			m := b.Machine(scenario.NodeID("hill", i))
			b.Kill(m, true)
			if i > 1 {
				b.After(100*time.Millisecond, func() { b.Start(m, scenario.DiskKept) })
			}
		}
		b.expectWaitUnder(3700*time.Millisecond, at, 6*time.Second)
	})
}

// Restarts prolong the search to its limit, which is as long as a standing lasts with no proof.
func TestNoNodeLapsesInASlowElection(t *testing.T) {
	onSeeds(t, chainOf(5), idle(), func(b bench) {
		b.runIn()
		b.Do("{do: split, sides: [[hill, road], [rest]]}")
		for i := range 16 {
			b.After(time.Duration(i)*300*time.Millisecond, func() {
				m := b.Machine(scenario.NodeID("yard", 3+i%2))
				b.Kill(m, false)
				b.Start(m, scenario.DiskKept)
			})
		}
		keeper := b.Machine("isle-1")
		if b.RunUntil(3500*time.Millisecond, func() bool { return keeper.Node.Status().Host == "isle-0" }) {
			b.t.Fatal("the election was not slow")
		}
		if b.RunUntil(2*time.Second, func() bool { return !keeper.Node.Status().Ready }) {
			b.t.Error("a keeper lapsed, with no host to lag behind")
		}
		if host := keeper.Node.Status().Host; host != "isle-0" {
			b.t.Errorf("the host is %q", host)
		}
	})
}

func TestAKeeperThatRestartsTakesOverFromCachesWithNoSearch(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.runIn()
		b.killHubs("a", "b")
		b.Run(2 * time.Second) // until the split is nearly real
		b.awaitEpochOf("a-3", "a-4")
		b.Run(time.Second)
		b.Start(b.Machine("a-1"), scenario.DiskKept)
		b.awaitHost(time.Second, "a-1")
		b.Mend()
	})
}

// The node that ranks next is behind a satellite.
const farHeir = `
name: heir
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [64, 2], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
  - {name: b, nodes: 2, ram_gib: [16, 8], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
  - {name: c, nodes: 2, ram_gib: [32, 4], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 10ms, jitter: 0s, loss: 0, mbit: 30}
  - {name: bc, between: [b, c], kind: tunnel, rtt: 600ms, jitter: 0s, loss: 0, mbit: 8}
`

// The old standby's tail is overdue at every node, and none can have it within a round trip.
func TestAFarHostHasTimeToFetchATail(t *testing.T) {
	onSeeds(t, farHeir, idle(), func(b bench) {
		b.Run(8 * time.Second)
		b.increment("a-0")
		b.awaitTail("a-1")
		b.Run(500 * time.Microsecond)
		b.Do("{do: kill, node: a-0}")
		b.Do("{do: kill, node: a-1}")
		b.Run(100 * time.Millisecond)
		b.Do("{do: start, node: a-1, disk: kept}")
		near := b.Machine("b-0")
		b.RunUntil(5*time.Second, func() bool { return near.follows.Host == "c-0" })
		first := near.follows
		if b.Run(4 * time.Second); first.Host != "c-0" || near.follows != first {
			b.t.Errorf("b-0 followed %v, and then %v", first, near.follows)
		}
		b.awaitValues("n", "1")
	})
}

// The site that ranks first after the host's is behind a thin radio.
const thinHeir = `
name: heir
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [16, 8], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
  - {name: b, nodes: 2, ram_gib: [12, 4], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 20ms, jitter: 0s, loss: 0, mbit: 1}
`

// Only nodes that have restarted have the backlog, so no node is ready.
func TestAHostThatOwesABacklogGivesWayToANodeThatHasIt(t *testing.T) {
	onSeeds(t, thinHeir, idle(), func(b bench) {
		b.runIn()
		b.burst("a-0", 100)
		b.Run(3 * time.Second)
		site := b.pair("a")
		b.killAll(site...)
		b.startAll(scenario.DiskKept, site...)
		b.Run(4 * time.Second)
		if o := b.try("a-1", addOne); o.Fate != order.Saved {
			b.t.Errorf("the write is %+v", o)
		}
		b.Do("{do: link, name: ab, mbit: 20}") // the backlog would take 50 s
	})
}

// The time that a node may owe a backlog follows the tree, which follows the election, which follows that node's standing.
func TestAHostThatOwesABacklogGivesWayOnce(t *testing.T) {
	mesh := strings.NewReplacer("links:\n", `  - {name: c, nodes: 2, ram_gib: [2, 1], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
links:
  - {name: bc, between: [b, c], kind: radio, rtt: 300ms, jitter: 0s, loss: 0, mbit: 20}
`, "rtt: 20ms", "rtt: 300ms").Replace(thinHeir)
	t.Parallel()
	unjudged(t, mesh, idle(), func(b bench) {
		b.Run(8 * time.Second)
		b.burst("a-0", 100)
		b.Run(3 * time.Second)
		site := b.pair("a")
		b.killAll(site...)
		b.startAll(scenario.DiskKept, site...)
		heir := b.Machine("b-0")
		before := heir.Node.Sees(heir.ID).Seq
		b.Run(8 * time.Second)
		if adverts := heir.Node.Sees(heir.ID).Seq - before; adverts > 100 {
			b.t.Errorf("b-0 flooded %d adverts", adverts)
		}
	})
}
