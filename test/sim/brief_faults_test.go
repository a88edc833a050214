package sim

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

// strike gives a node one fault that ends too soon to be a real split.
func (b bench) strike(m *Machine) {
	d := 300*ms + b.upTo(1100*ms)
	cut := func(cut bool) {
		for _, other := range b.machines {
			if other != m {
				b.Cut(m, other, cut)
				b.Cut(other, m, cut)
			}
		}
	}
	switch b.rand.IntN(6) {
	case 0, 1:
		b.BreakDisk(m, DiskHangs, d*time.Duration(1+b.rand.IntN(3)))
	case 2:
		b.BreakDisk(m, pick(b.rand, DiskFailsSync, DiskFull, DiskSlow), 2*d)
	case 3:
		b.pauseEach(d, m.ID)
	case 4:
		b.Kill(m, b.oneIn(2))
		b.After(d/2, func() { b.Start(m, scenario.DiskKept) })
	default:
		cut(true)
		b.After(d, func() { cut(false) })
	}
}

// Each new host or standby is struck while the last one's fault goes on.
func TestBriefFaultsThatOverlapRepeatNoTotal(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []string{"2ms", "60ms"} {
		t.Run(roundTrip, func(t *testing.T) {
			onSeeds(t, sixInARoom(roundTrip), idleKeepers(), func(b bench) {
				var outcomes []*order.Outcome
				for range 4 {
					b.Run(12 * time.Second)
					var struck []string
					for range 40 {
						m := b.anyRunning()
						outcomes = append(outcomes, b.patientIncrement(m.ID))
						b.Run(b.upTo(pick(b.rand, 5*ms, 100*ms, 300*ms)))
						seen := b.anyRunning().follows
						if id := pick(b.rand, seen.Host, seen.standby); id != "" && len(struck) < 4 && b.oneIn(4) && !slices.Contains(struck, id) {
							struck = append(struck, id)
							b.strike(b.Machine(id))
						}
					}
				}
				b.expectDistinct(outcomes...)
			})
		})
	}
}
