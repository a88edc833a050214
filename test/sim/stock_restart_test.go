package sim

import (
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

// The take needs a unit of the far keeper's share, and that keeper takes seconds to get what it has missed.
func TestATakeDoesNotWaitForARestartedHolderToCatchUp(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.save("a-0", record.SupplyOp(stockKey, record.Delivery{Site: "a", Units: 6}, record.Delivery{Site: "b", Units: 4}))
		b.Run(time.Second)
		holder, mate := b.Machine("b-0"), b.Machine("b-1")
		b.stop(holder)
		b.stop(mate)
		missed := b.bulk("missed", 3<<20)
		for _, op := range missed {
			b.save("a-0", op)
		}
		b.Start(holder, scenario.DiskKept)
		b.Start(mate, scenario.DiskKept)
		b.RunUntil(5*time.Second, func() bool { return b.Machine("a-0").Node.Status().Absent == 0 })
		if o := b.try("a-1", takeOp(7)); o.Fate != order.Saved || o.Results[0].Status != record.Applied {
			t.Errorf("the take ended as %+v", o)
		}
		if own := holder.Node.Store(); own != nil && own.State(missed[0].Key).Written() {
			t.Error("the holder has caught up already")
		}
	})
}
