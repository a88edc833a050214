package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/internal/island/order"
	"atoll/test/drill/check"
)

// The old standby misses its host's last commit, and the new host gets that batch only in a parcel.
func TestAStandbysTailDoesNotWaitForTheBacklog(t *testing.T) {
	onSeeds(t, twoSites, Defaults(), func(b bench) {
		b.splitWithBacklog()
		last := b.increment("b-0")
		b.awaitTail("b-1")
		b.Cut(b.Machine("b-0"), b.Machine("b-1"), true)
		b.RunUntil(50*time.Millisecond, func() bool { return last.Fate == order.Saved })
		b.Do("{do: pause, node: b-1, for: 800ms}") // so that its offer of the tail comes after the parcel
		b.Do("{do: link, name: ab, up: true}")
		b.Run(900 * time.Millisecond)
		if b.RunUntil(3*time.Second, func() bool { return !b.Machine("b-1").Fresh() }) {
			b.t.Errorf("b-1 refuses reads:%s", b.Describe())
		}
		b.Cut(b.Machine("b-0"), b.Machine("b-1"), false)
		b.Run(10 * time.Second)
	})
}

// The merged epoch continues one island's origin, so on the other side the batches
// that a node misses lie right next to that island's backlog.
func TestABatchMissedInAMergeDoesNotWaitForTheBacklog(t *testing.T) {
	onSeeds(t, twoSites, Defaults(), func(b bench) {
		b.splitWithBacklog()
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

func (b bench) splitWithBacklog() {
	b.Do("{do: link, name: ab, up: false}")
	b.Run(2 * time.Second)
	for i := range 50 { // 8 s of the link
		b.set("a-0", fmt.Sprint("big", i), string(check.AppendValue(nil, uint32(i), check.FirstID, 60<<10)))
	}
	b.Run(5 * time.Second)
}
