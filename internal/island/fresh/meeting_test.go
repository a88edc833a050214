package fresh

import (
	"testing"
	"time"

	"atoll/internal/mesh/view"
)

// Site b gives the path up and elects a host. Its count goes on through a meeting that only this side sees.
func TestNodesThatLeaveAgainAtOnceMayHaveAHost(t *testing.T) {
	for name, c := range map[string]struct {
		meeting time.Duration
		trusted bool
	}{"a brief meeting": {proofEvery, false}, "a long one": {realSplit, true}} {
		t.Run(name, func(t *testing.T) {
			g, me := newRig(t), []string{"me"}
			g.see(siteA, me)
			g.run(MaxAge / 4)
			g.see(siteA, siteB)
			g.run(c.meeting)
			g.see(siteA, me)
			left := g.now
			g.run(shortBreak)
			if trusted := g.AsOf(g.holds) > left; trusted != c.trusted {
				t.Errorf("a proof from before the split is real counts: %v", trusted)
			}
			g.run(realSplit - shortBreak)
			g.want(true, g.holds, "in the real split")
		})
	}
}

// Over a thin link the other side's adverts can come seconds after the link itself.
func TestALinkAcrossASplitEndsAWaiver(t *testing.T) {
	g := newRig(t)
	behind := g.holds
	g.holds = upTo(1, 20)
	g.run(realSplit)
	g.loseSiteA(2*realSplit, behind)
	apart := func(links ...view.Link) {
		v := viewOf(siteB)
		v.Absent, v.Member("b1").Links = len(siteA), append(v.Member("b1").Links, links...)
		g.SetView(g.now, v, nil)
		g.run(realSplit)
	}
	apart()
	g.want(true, behind, "in the split")
	apart(view.Link{Peer: "a0"})
	g.want(false, behind, "with a link to a holder")
	apart()
	g.want(true, behind, "once that link is gone")
}

// The other side's host has yet to see this side, and goes on saving in the epoch of the split.
func TestWhatAHostSavesLongAfterAMeetingHasNoExcuse(t *testing.T) {
	for name, c := range map[string]struct {
		sealsAfter time.Duration // by its advert, or 0 if its report comes first
		excused    bool
	}{
		"it seals in time":    {shortBreak, true},
		"it seals late":       {realSplit, false},
		"its report is first": {0, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			mine, all := g.holds, upTo(1, 500)
			theirs, met := g.loseSiteA(realSplit, mine), g.now
			g.SetView(g.now, viewOf(siteA, siteB), []Rival{{Node: "a0", Epoch: theirs.Epoch, Open: true}})
			if g.now += c.sealsAfter; c.sealsAfter > 0 {
				g.SetView(g.now, viewOf(siteA, siteB), []Rival{{Node: "a0", Epoch: theirs.Epoch}})
			}
			g.now = met + 3*MaxAge
			g.follow(opening(4, "a0", sealed(theirs, "a0", all), sealed(g.Following(), "b0", mine)), all)
			g.run(proofEvery)
			g.want(c.excused, mine, "in the merge")
			g.want(true, all, "with everything")
		})
	}
}
