package sim

import (
	"testing"
	"time"
)

// A node's own stalls do not count towards a link's timeout, so the host's site sees the break seconds after the other.
func TestASiteThatIsSlowToSeeABreakServesNothingOld(t *testing.T) {
	onSeeds(t, thinPair, Defaults(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("a-0", "k", "old")
		b.awaitValues("k", "old")
		b.Do("{do: link, name: ab, up: false}")
		for i := range time.Duration(14) {
			b.After(i*320*time.Millisecond, func() { b.pauseAll(290*time.Millisecond, "a-0", "a-1", "a-2") })
		}
		b.Run(time.Second)
		b.set("b-0", "k", "new")
		b.neverStale(b.now, 3*time.Second, "a-0", "a-1", "a-2")
		b.Run(time.Second)
		b.Mend()
		b.Run(5 * time.Second)
	})
}
