package sim

import (
	"testing"
	"time"
)

func TestReadsReturnWithinARoundTripOfTheViewsOnALongPath(t *testing.T) {
	const rtt = 640
	onSeeds(t, chainOf(4, spare("yard", "isle", rtt)), light(), func(b bench) {
		b.runIn()
		isle := b.Machine("isle-0")
		b.Do("{do: swap, from: yard-isle, to: spare, gap: 1400ms}")
		b.Run(2200 * ms) // its lease has run out
		for end := b.now + 3*time.Second; b.now < end && isle.Node.View().Member("hill-0") == nil; {
			b.Run(10 * ms)
		}
		if b.Run(rtt * ms * 9 / 10); !isle.Fresh() {
			b.t.Error("the site serves no reads yet")
		}
	})
}
