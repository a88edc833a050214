package fresh

import "testing"

// The node's last run followed a0 and saved no debt. This run has met only site c, which later brings a0's records.
func TestTheRecordsOfALastRunsEpochHaveNoExcuseWhoeverBringsThem(t *testing.T) {
	siteC, mine := []string{"c0", "c1"}, upTo(1, 10)
	for name, c := range map[string]struct {
		restarts int
		met      []string
		passes   bool
	}{
		"one restart":                  {1, siteC, false},
		"two restarts":                 {2, siteC, false},
		"it has met that epoch's host": {1, append([]string{"a0"}, siteC...), true},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			for range c.restarts {
				saved := g.Company()
				g = bootRig(t)
				g.ResumeCompany(saved)
				g.seeSplit(siteB, c.met)
				g.follow(opening(2, "c0"), mine)
				g.run(3 * MaxAge)
			}
			shared := g.Following()
			g.seeSplit(siteB)
			g.follow(opening(3, "b0", unsealed(shared, "b0", mine)), mine)
			g.run(3 * MaxAge)

			theirs := upTo(1, 20)
			g.seeSplit(siteB, siteC)
			g.follow(opening(4, "c0", sealed(shared, "c0", theirs), sealed(g.Following(), "b0", mine)), theirs)
			g.run(proofEvery)
			g.want(c.passes, mine, "in the merge")
		})
	}
}

// seeSplit is see, with two more known nodes that are absent.
func (g *rig) seeSplit(sites ...[]string) {
	v := viewOf(sites...)
	v.Absent = 2
	g.SetView(g.now, v, nil)
}
