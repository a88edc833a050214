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
