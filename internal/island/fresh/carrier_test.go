package fresh

import (
	"testing"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/mesh/view"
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

// The carrier comes first, while nothing shows that the missed nodes have a host.
func TestAShortBreaksWritesLoseTheirExcuseWhenItsNodesReturn(t *testing.T) {
	theirs, rival := upTo(2, 5), []Rival{{Node: "c0", Epoch: opening(2, "c0").Epoch}}
	for name, c := range map[string]struct {
		rivals  []Rival
		beyond  frontier.Frontier
		excused bool
	}{
		"with their epoch":     {rivals: rival},
		"restarted, with them": {beyond: theirs},
		"with nothing":         {excused: true},
	} {
		t.Run(name, func(t *testing.T) {
			g, me, siteC := newRig(t), []string{"me"}, []string{"c0", "c1"}
			mine := g.holds
			g.see(siteA, me, siteC)
			g.run(3 * MaxAge)
			g.see(siteA, me)
			g.run(5 * proofEvery)
			carrier := func(sites ...[]string) *view.View {
				return withAccount(viewOf(sites...), "b1", Account{Beyond: theirs})
			}
			g.SetView(g.now, carrier(siteA, me, []string{"b1"}), nil)
			g.run(5 * proofEvery)
			g.want(true, mine, "with the carrier")
			all := carrier(siteA, me, []string{"b1"}, siteC)
			g.SetView(g.now, withAccount(all, "c0", Account{Beyond: c.beyond}), c.rivals)
			g.SetView(g.now, all, nil)
			g.run(realSplit)
			g.want(c.excused, mine, "once they are back")
			g.want(true, mine.Union(theirs), "with their records")
		})
	}
}
