package auditor

import (
	"os/exec"
	"path/filepath"
	"slices"
)

// An errand is one file that was made on a node, and merged on another.
type errand struct{ Out, In *op }

// runErrands keeps a site cut off, and carries files to it and back: twice, out of order, and across kills.
func (s storm) runErrands() (all []errand) {
	carry := func(way, file string, n int) *op {
		o := &op{Cmd: "carry", Arg: way, Key: file, Node: n, Start: s.now(), Status: ok}
		if out, err := exec.Command(s.binary, "carry", way, filepath.Join(s.dir, file), "--resp", s.nodes[n].Resp).CombinedOutput(); err != nil {
			o.Status, o.Error = lost, string(out)
		}
		o.End = s.now()
		return o
	}
	deliver := func(out *op, site []int) {
		all = append(all, errand{out, carry("in", out.Key, site[s.rand.IntN(len(site))])})
	}
	far := [][]int{north, south}[s.rand.IntN(2)]
	s.wait(mergeTime + 2*freshness)
	s.split(far)
	s.wait(s.long())
	older := carry("out", "older.atoll", hq[s.rand.IntN(len(hq))])
	s.wait(freshness)
	newer := carry("out", "newer.atoll", hq[s.rand.IntN(len(hq))])
	s.strain("files are merged", mergeTime, func() {
		interrupted := make(chan *op)
		go func() { interrupted <- carry("in", newer.Key, far[2]) }()
		s.wait(s.between(50, 600))
		s.restart("kept", far[0])
		<-interrupted
		s.wait(settle)
		deliver(newer, far)
		s.restart("kept", far[0], far[1])
		s.wait(s.long())
		deliver(older, far)
		deliver(carry("out", "back.atoll", far[s.rand.IntN(len(far))]), hq)
		s.pause(hq[0], s.hold())
		s.wait(mergeTime)
		s.heal() // a minute's writes make a large merge
	})
	s.wait(mergeTime + freshness)
	return all
}

// carried checks that an island which has merged a file owes all that its maker owed.
func (c *checker) carried(k *key) {
	for _, e := range c.Errands {
		if !e.Out.saved() || !e.In.saved() {
			continue
		}
		brought := slices.DeleteFunc(slices.Clone(k.saved), func(w *op) bool { return !c.owes(e.Out, w) })
		sides := c.phaseAt(e.In.End).Side
		for _, r := range k.reads {
			if len(brought) > 0 && r.Start > e.In.End+freshness && sides[r.Node] == sides[e.In.Node] {
				i := slices.IndexFunc(brought, func(w *op) bool { return !k.mark(r).covers(k.mark(w)) })
				c.expect("carry", i < 0, r, "misses", brought[max(i, 0)], "after", e.In)
			}
		}
	}
}

// filedBetween says whether a file can have taken one write to another island without a later one.
func (c *checker) filedBetween(old, w *op) bool {
	return slices.ContainsFunc(c.Errands, func(e errand) bool {
		return old.Start < e.Out.End && e.Out.Start < w.End+freshness && c.phaseAt(e.Out.Start).together(e.Out.Node, w.Node)
	})
}

func (c *checker) errands() {
	for _, e := range c.Errands {
		c.expect("carry", e.Out.saved() && e.In.saved(), "failed with no fault under way:", e.Out, e.In)
	}
}
