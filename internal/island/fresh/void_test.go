package fresh

import (
	"testing"
	"time"

	"atoll/internal/data/epoch"
)

// A former standby brings a tail to a merge, and discards it once it hears that its host had dropped it.
func TestReadsDoNotWaitForRecordsThatAHostHasDropped(t *testing.T) {
	for name, c := range map[string]struct {
		met   bool // the node had seen the other side since it started
		takes time.Duration
	}{
		"from a stranger":    {false, proofEvery},
		"after a long merge": {true, MergeLimit + MaxAge},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			first := g.loseSiteA(realSplit, upTo(1, 10))
			if !c.met {
				g.excuses.met, g.excuses.metAll = map[string]bool{}, false
			}
			saved, tail := upTo(1, 20), upTo(1, 22).Minus(upTo(1, 20))
			g.merge(first, saved.Union(tail))
			g.run(c.takes)
			g.Merged(saved)
			g.want(false, saved, "while the tail may be saved")

			next := opening(4, "a0", sealed(g.Following(), "a0", saved))
			next.Dropped = []epoch.Dropped{{Epoch: epoch.Epoch{Number: 2}, Records: tail}}
			g.follow(next, saved)
			g.run(realSplit)
			g.want(true, saved, "once it is void")
		})
	}
}
