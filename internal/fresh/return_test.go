package fresh

import (
	"testing"
	"time"

	"atoll/internal/epoch"
)

func TestAnOldHostsReturnExemptsNothingThatThisSideHasJustHad(t *testing.T) {
	returns := map[string]func(g *rig, first *epoch.Opening){
		"as a member": func(g *rig, _ *epoch.Opening) {
			g.see(siteA[:1], siteB)
			g.hearFrom("a0", g.Following().Epoch, upTo(1, 20))
			g.run(proofEvery)
		},
		"in an opening": func(g *rig, first *epoch.Opening) {
			g.see(siteA[:1], siteB)
			g.follow(opening(3, "b0", sealed(first, "a0", upTo(1, 20)), sealed(g.Following(), "b0", g.holds)), g.holds)
			g.run(proofEvery)
		},
	}
	for how, comeBack := range returns {
		for _, lostFor := range []time.Duration{shortBreak, realSplit} {
			t.Run(how+"/"+lostFor.String(), func(t *testing.T) {
				g := newRig(t)
				first, behind := g.Following(), g.holds
				g.see(siteA[1:], siteB)
				second := opening(2, "b0", sealed(first, "a1", upTo(1, 20)))
				g.follow(second, behind)
				g.now += realSplit // no proof comes while the host waits for the standby's records
				g.see(siteB)
				g.now += lostFor
				comeBack(g, first)
				g.want(lostFor > MaxAge, behind, "without the first epoch's end")
				g.want(true, upTo(1, 20), "with it")
			})
		}
	}
}
