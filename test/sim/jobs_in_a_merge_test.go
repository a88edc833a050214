package sim

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/api/server"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// A worker drops a job whose record reads as missing. One that was pushed by itself has none to wait for.
func TestAPopGivesNoJobAheadOfTheWriteThatPushedIt(t *testing.T) {
	var save []record.Op
	for _, command := range []string{"SET record call", "RPUSH jobs job", "ZADD ranked 1 job"} {
		ops, _ := server.QueuedOps(command)
		save = append(save, ops...)
	}
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.inMidMerge(func() {
			b.save("b-1", record.Group(slices.Clone(save))...)
			b.runAll("b-1", "RPUSH plain a b", "ZADD scores 1 a 2 b")
		})
		for _, node := range []string{"a-1", "a-2"} {
			for i, o := range b.runAll(node, "LPOP plain", "ZPOPMIN scores", "LPOP jobs", "LMOVE jobs working LEFT LEFT", "ZPOPMIN ranked") {
				if gives := o.Fate == order.Saved; gives != (i < 2) {
					b.t.Errorf("in the merge, pop %d on %s ends as %+v", i, node, o)
				}
			}
		}
		b.awaitMerge()
		if !b.runs("a-2", "LPOP jobs").Existed || !b.runs("a-2", "ZPOPMIN ranked").Existed {
			b.t.Error("after the merge, a job is missing")
		}
	})
}
