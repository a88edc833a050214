package fresh

import (
	"testing"
	"time"
)

func (g *rig) vouches() bool { return g.Vouch(g.now, Proof{}, func() bool { return false }).Sure }

func TestOnlyAReportFromAfterAFreezeEndsAHostsDoubt(t *testing.T) {
	for _, calledAfter := range []bool{false, true} {
		g := newRig(t)
		parent := sealed(g.Following(), "a0", g.holds)
		parent.Hosted, parent.Watched = true, true
		g.Called(g.now)
		if g.freeze(5 * time.Second); calledAfter {
			g.Called(g.now)
		}
		g.follow(opening(2, "me", parent), g.holds)
		if g.vouches() != calledAfter {
			t.Errorf("called after the freeze: %v, but vouches: %v", calledAfter, g.vouches())
		}
	}
}

func TestANewHostWaitsOutTheLossOfOneNodeThatItKnowsNothingOf(t *testing.T) {
	g := bootRig(t)
	g.see(siteA[:1], siteB)
	g.now += realSplit
	g.see(siteB)
	g.follow(opening(2, "me"), nil)
	if g.now += shortBreak; g.vouches() {
		t.Error("it vouches in a short break")
	}
	if g.now += realSplit - shortBreak; !g.vouches() {
		t.Error("it does not vouch in a real split")
	}
}
