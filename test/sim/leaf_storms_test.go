package sim

import (
	"strings"
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

// The sites of TestChaos are too small to have many leaves. Here breaks of any length run through the middle
// of larger ones, while nodes freeze, starve and restart. The checker judges the answers.
func TestLeavesInStorms(t *testing.T) {
	onLeaves(t, Defaults(), func(b bench) {
		some := func(most int) (ids []string) {
			for _, i := range b.rand.Perm(len(b.machines))[:1+b.rand.IntN(most)] {
				if m := b.machines[i]; m.Running() {
					ids = append(ids, m.ID)
				}
			}
			return ids
		}
		for range 5 {
			b.excuseWaits()
			b.After(b.upTo(3*time.Second), func() { b.pauseAll(ms+b.upTo(2500*ms), some(5)...) })
			b.After(b.upTo(3*time.Second), func() {
				for _, id := range some(6) {
					if m := b.Machine(id); m.Node.View().Self.Leaf {
						b.Starve(m, 200*ms+b.upTo(time.Second), 2*time.Second)
					} else if b.rand.IntN(4) == 0 {
						b.Kill(m, false)
						b.After(b.upTo(2*time.Second), func() { b.Start(m, scenario.DiskKept) })
					}
				}
			})
			b.Run(time.Second)
			if strays := some(6); len(strays) > 0 {
				b.Do("{do: split, sides: [[" + strings.Join(strays, ", ") + "], [rest]]}")
			}
			b.Run(500*ms + b.upTo(3500*ms))
			b.Do("{do: heal}")
			b.Run(time.Second + b.upTo(3*time.Second))
		}
		b.Run(7 * time.Second)
	})
}
