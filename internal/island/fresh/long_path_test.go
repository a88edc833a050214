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
