package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/internal/drill/check"
)

// The merged epoch continues one island's origin, so on the other side the batches
// that a node misses lie right next to that island's backlog.
func TestABatchMissedInAMergeDoesNotWaitForTheBacklog(t *testing.T) {
	onSeeds(t, twoSites, Defaults(), func(b bench) {
		b.Do("{do: link, name: ab, up: false}")
		b.Run(2 * time.Second)
		for i := range 50 { // 8 s of the link
			b.set("a-0", fmt.Sprint("big", i), string(check.AppendValue(nil, uint32(i), check.FirstID, 60<<10)))
		}
		b.Run(5 * time.Second)
		b.Do("{do: link, name: ab, up: true}")
		// From the call on, b-1 gets nothing from its parent, and must find another.
		b.RunUntil(time.Second, func() bool { return !strings.HasPrefix(b.Machine("b-1").Node.Status().Host, "b-") })
		b.Cut(b.Machine("b-0"), b.Machine("b-1"), true)
		if b.RunUntil(5*time.Second, func() bool { return !b.Machine("b-1").Fresh() }) {
			b.t.Errorf("b-1 refuses reads:%s", b.Describe())
		}
		b.Cut(b.Machine("b-0"), b.Machine("b-1"), false)
		b.Run(10 * time.Second)
	})
}
