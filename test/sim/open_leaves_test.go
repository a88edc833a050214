package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/test/drill/check"
)

// A host that loses two nodes just after a stall of its own proves nothing until they are across a real split.
// The hubs' patience keeps dead leaves in the view for longer, so more stalls meet that rule.
func TestOpenAHostsStallAfterTwoLeavesDieHoldsReads(t *testing.T) {
	withControl(t, leafySites, Defaults(), func(b bench, trigger bool) (bool, string) {
		b.Run(8 * time.Second)
		b.Do("{do: kill, node: a-4}")
		b.Do("{do: kill, node: b-4}")
		if b.Run(350 * ms); !trigger {
			b.Run(time.Second)
		}
		stalledAt := b.now
		b.pauseAll(900*ms, "a-0")
		b.Run(5 * time.Second)

		longest, served, refused := time.Duration(0), 0, 0
		for _, session := range b.record.Sessions {
			for op := range session.All() {
				if op.Kind != check.Get || op.Start < stalledAt || b.machines[op.Node].ID == "a-0" {
					continue
				}
				if longest = max(longest, op.End-op.Start); op.Outcome == check.OK {
					served++
				} else {
					refused++
				}
			}
		}
		if served == 0 {
			b.t.Error("no read was served")
		}
		return longest > 1500*ms, fmt.Sprintf("the longest read took %v, and %d were refused", longest, refused)
	})
}
