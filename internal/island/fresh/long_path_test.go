package fresh

import (
	"testing"
	"time"
)

// seeFar is see, with long links to one node.
func (g *rig) seeFar(far string, sites ...[]string) {
	v := viewOf(sites...)
	for _, m := range v.Members {
		for i, l := range m.Links {
			if m.ID == far || l.Peer == far {
				m.Links[i].Cost = 800 * ms
			}
		}
	}
	g.SetView(g.now, v, nil)
}

// A view can show a break soon, however long the island's paths are said to be.
func TestALongPathDoesNotMakeADueRecordTheOtherSides(t *testing.T) {
	for name, c := range map[string]struct {
		far   string
		named bool
	}{"a proof has named it": {"a0", true}, "none has, and the long path is another node's": {"b0", false}} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			mine, all := g.holds, upTo(1, 20)
			g.seeFar(c.far, siteA, siteB)
			if g.now += time.Second; c.named {
				g.holds = all
				g.Add(g.now, g.proof())
			}
			g.now += 2 * time.Second
			g.merge(g.loseSiteA(3*MaxAge, mine), all)
			g.want(false, mine, "in the merge")
		})
	}
}

// A node of a third site leaves just after the host. If its link worked until a write could be due, it may have been the way back from a short break.
func TestARelayThatOutlastedTheFirstBreakLeavesNoExcuse(t *testing.T) {
	for workedFor, excused := range map[time.Duration]bool{100 * ms: true, MaxAge + 100*ms: false} {
		g := newRig(t)
		seeWithRelay := func(sites ...[]string) {
			v := viewOf(append(sites, []string{"relay"})...)
			v.Member("relay").Site = "hill"
			g.SetView(g.now, v, nil)
		}
		seeWithRelay(siteA, siteB)
		g.run(2 * MaxAge)
		first, mine, provedAt := g.Following(), g.holds, g.now
		g.now += MaxAge + 300*ms
		seeWithRelay(siteB)
		g.now += 400 * ms
		alone := viewOf(siteB)
		alone.BrokeAt = provedAt + workedFor
		g.SetView(g.now, alone, nil)
		g.loseSiteA(3*MaxAge, mine)
		g.merge(first, upTo(1, 20))
		g.want(excused, mine, "in the merge")
	}
}
