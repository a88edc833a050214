package fresh

import (
	"testing"

	"atoll/internal/epoch"
)

// b0 shows an epoch from a short break, and leaves again. Then b1, which has long been away, comes back with records.
func TestANodeFromARealSplitCarriesNoShortBreaksWritesPastTheBarrier(t *testing.T) {
	for name, byOpening := range map[string]bool{"in its account": false, "in an opening": true} {
		t.Run(name, func(t *testing.T) {
			g, me := newRig(t), []string{"me"}
			mine, theirs := g.holds, upTo(2, 5)
			g.see(siteA, me, []string{"b0"})
			g.run(3 * MaxAge)
			g.see(siteA, me)
			g.run(5 * proofEvery)
			g.SetView(g.now, viewOf(siteA, me, []string{"b0"}), []Rival{{Node: "b0", Epoch: opening(2, "b0").Epoch}})
			g.see(siteA, me)
			if g.see(siteA, me, []string{"b1"}); byOpening {
				g.follow(opening(3, "a0", sealed(g.Following(), "a0", mine), unsealed(&epoch.Opening{}, "b1", theirs)), mine)
			} else {
				g.hearFrom("b1", epoch.Epoch{}, theirs)
			}
			g.run(5 * proofEvery)
			g.SetView(g.now, withAccount(viewOf(siteA, siteB), "b0", Account{Beyond: theirs}), nil)
			g.run(realSplit)
			g.want(false, mine, "once both are back")
			g.want(true, mine.Union(theirs), "with their records")
		})
	}
}
