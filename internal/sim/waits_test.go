package sim

import (
	"testing"
	"time"

	"atoll/internal/drill/scenario"
)

// The guards against a second host and a stale read must not hold writes for longer than they need.

// expectWaitUnder lets d pass, and judges the writes that were due around at.
func (b bench) expectWaitUnder(limit, at, d time.Duration) {
	b.t.Helper()
	b.Run(d)
	if wait := b.waitAround(at); wait > limit {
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
		b.expectWaitUnder(2500*time.Millisecond, at, 6*time.Second)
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
