package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

// No disk fails, but the keeper may leave a new epoch too soon to have said so.
func TestAKeeperThatCrashedInANewEpochDoesNotWaitForItsWholeSite(t *testing.T) {
	t.Parallel()
	for _, soon := range []bool{true, false} {
		t.Run(fmt.Sprint("soon=", soon), func(t *testing.T) {
			onSeeds(t, calmSites, idle(), func(b bench) {
				b.Run(6 * time.Second)
				b.save("a-0", addOne)
				b.Run(3 * time.Second)
				m := b.Machine("b-2")
				b.Kill(m, true)
				b.Run(time.Second)
				b.Kill(b.Machine("a-0"), true)
				b.Run(2500 * ms)
				b.Start(m, scenario.DiskKept)
				if b.Run(500 * ms); !soon {
					b.Run(4 * time.Second)
				}
				b.Kill(m, true)
				b.Run(4 * time.Second)
				b.Kill(b.Machine("b-1"), true)
				b.Start(m, scenario.DiskKept)
				b.Run(10 * time.Second)
				got := b.try("b-2", addOne)
				b.startAll(scenario.DiskKept, b.Machine("a-0"), b.Machine("b-1"))
				b.Run(4 * time.Second)
				b.save("b-2", addOne)
				if got.Fate != order.Saved {
					b.t.Errorf("10 s after its start, b-2 refuses an increment: %q", got.Reason)
				}
			})
		})
	}
}
