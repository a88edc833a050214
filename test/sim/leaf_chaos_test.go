package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
)

// TestLeafChaos has the faults of TestChaos on meshes whose nodes are mostly leaves, and some that are aimed at those.
func TestLeafChaos(t *testing.T) { sweep(t, max(1, *seedCount/8), (*storm).leafFaults, manyLeaves) }

// manyLeaves gives one or two sites 8 to 20 nodes, and about 20 between them.
func manyLeaves(r *rand.Rand, sc *scenario.Scenario, o *Options) {
	before, grown := len(sc.Nodes()), min(len(sc.Sites), 1+r.IntN(2))
	for _, i := range r.Perm(len(sc.Sites))[:grown] {
		for site, size := &sc.Sites[i], 8+r.IntN(20/grown-7); site.Nodes < size; site.Nodes++ {
			site.RAMGiB = append(site.RAMGiB, pick(r, 2, 4))
		}
	}
	o.Roles, o.Think = nil, o.Think*time.Duration(len(sc.Nodes()))/time.Duration(before)
}

func (s *storm) leafFaults() []func() {
	return append(s.strains(), s.strayLeaves, s.strayLeaves, s.strayLeaves, s.crowdLeaves, s.crowdLeaves)
}

// leaves are in a drawn order.
func (w *World) leaves() []*Machine {
	leaves := slices.DeleteFunc(slices.Clone(w.machines), func(m *Machine) bool { return !m.Running() || !m.Node.View().Self.Leaf })
	w.rand.Shuffle(len(leaves), func(i, j int) { leaves[i], leaves[j] = leaves[j], leaves[i] })
	return leaves
}

func (s *storm) strayLeaves() {
	var side []string
	if s.oneIn(3) {
		side = append(side, s.victim().ID)
	}
	for _, m := range s.leaves() {
		if (len(side) < 2 || s.oneIn(8)) && !slices.Contains(side, m.ID) {
			side = append(side, m.ID)
		}
	}
	if len(side) > 0 {
		s.Apply(scenario.Event{Do: scenario.DoSplit, Sides: [][]string{side}})
		s.After(s.upTo(3*time.Second), func() { s.then(s.heal) })
	}
}

func (s *storm) crowdLeaves() { s.busyFor(s.starveHalfTheLeaves()) }

// starveHalfTheLeaves earns all of them a long grace. It excuses the waits meanwhile, since a node that runs so seldom takes seconds to answer its own apps.
func (w *World) starveHalfTheLeaves() time.Duration {
	gap, d, leaves := 600*ms+w.upTo(1400*ms), 3*time.Second+w.upTo(3*time.Second), w.leaves()
	for _, m := range leaves[:len(leaves)/2] {
		w.Starve(m, gap, d)
	}
	w.record.Hindered = append(w.record.Hindered, check.Span{From: w.now, To: w.now + d + gap})
	return d + gap
}
