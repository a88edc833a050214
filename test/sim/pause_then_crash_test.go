package sim

import (
	"slices"
	"testing"
	"time"
)

// A link that has just come back outlives a long silence. A pause of its peer must not earn it that.
func TestACrashSoonAfterAPauseIsSeenAsSoonAsAny(t *testing.T) {
	onSeeds(t, leafySites, Defaults(), func(b bench) {
		b.Run(8 * time.Second)
		b.pauseAll(1200*ms, "a-0")
		b.Run(2500 * ms)
		b.Do("{do: kill, node: a}") // or its neighbours would tell
		b.Run(1500 * ms)
		for _, m := range b.machines {
			if m.Node != nil && slices.Contains(m.Node.Neighbours(), "a-0") && m.ID[0] != 'a' {
				b.t.Errorf("%s still has a link to a-0", m.ID)
			}
		}
	})
}
