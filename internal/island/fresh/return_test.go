package fresh

import (
	"testing"
	"time"

	"atoll/internal/data/epoch"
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

// This node's view keeps the other side, whose own view has lost this one again.
func TestWhatTheOtherSideSavesLongAfterAMeetingHasNoExcuse(t *testing.T) {
	for name, c := range map[string]struct {
		opensAfter time.Duration // another epoch of its own, or 0
		excused    bool
	}{
		"a slow merge":               {0, true},
		"an epoch as the sides meet": {shortBreak, true},
		"an epoch after that":        {realSplit, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			mine, all := g.holds, upTo(1, 500)
			theirs, met := g.loseSiteA(realSplit, mine), g.now
			g.SetView(g.now, viewOf(siteA, siteB), []Rival{{Node: "a0", Epoch: theirs.Epoch}})
			if g.now += c.opensAfter; c.opensAfter > 0 {
				theirs, all = opening(3, "a0"), all.Union(upTo(3, 5))
				g.SetView(g.now, viewOf(siteA, siteB), []Rival{{Node: "a0", Epoch: theirs.Epoch}})
			}
			g.now = met + 3*MaxAge
			g.follow(opening(4, "a0", sealed(theirs, "a0", all), sealed(g.Following(), "b0", mine)), all)
			g.run(proofEvery)
			g.want(c.excused, mine, "in the merge")
			g.want(true, all, "with everything")
			if owed := g.Owed(mine); len(owed) > 0 {
				t.Errorf("a host would wait for %v", owed)
			}
		})
	}
}

// The standby's account, which would list the records, does not get through.
func TestRecordsFallDueWhileOnlyTheStandbyIsInView(t *testing.T) {
	g := newRig(t)
	first, behind := g.Following(), g.holds
	first.Standby, g.holds = "a1", upTo(1, 20)
	g.run(proofEvery)
	g.see(siteA[1:], siteB)
	g.now += 2 * MaxAge
	g.loseSiteA(2*realSplit, behind)
	g.want(true, behind, "in the split")
	g.merge(first, upTo(1, 20))
	g.want(false, behind, "in the merge")
}
