package auditor

import (
	"cmp"
	"slices"
	"time"
)

func byStart(a, b *op) int { return cmp.Compare(a.Start, b.Start) }
func byEnd(a, b *op) int   { return cmp.Compare(a.End, b.End) }

// sessions checks that each read covers all that its session read or saved before.
func (c *checker) sessions(k *key) {
	floor := map[int]mark{}
	for _, o := range k.ops {
		if !o.saved() && !o.served() {
			continue
		}
		was, now := floor[o.Session], k.mark(o)
		if o.served() {
			c.expect("session", now.covers(was), "the session had reached", was, "before", o)
		}
		floor[o.Session] = mark{version: max(was.version, now.version), bits: was.bits | now.bits, setAt: max(was.setAt, now.setAt)}
	}
}

// perNode checks the same between the connections of one node, while it keeps its disk.
func (c *checker) perNode(k *key) {
	type disk struct{ node, generation int }
	groups := map[disk][]*op{}
	for _, o := range slices.Concat(k.saved, k.reads) {
		d := disk{o.Node, c.phaseAt(o.Start).Disk[o.Node]}
		groups[d] = append(groups[d], o)
	}
	for _, ops := range groups {
		for _, r := range ops {
			if r.served() {
				now := k.mark(r)
				i := slices.IndexFunc(ops, func(o *op) bool { return o.End < r.Start && !now.covers(k.mark(o)) })
				c.expect("node", i < 0, r, "is behind", ops[max(i, 0)])
			}
		}
	}
}

// receipt gives the host and standby of the epoch that ordered w.
func (c *checker) receipt(w *op) []int {
	return slices.DeleteFunc([]int{c.index(w.Host), c.index(w.Standby)}, func(n int) bool { return n < 0 })
}

// holders gives nodes that must hold w: those of its receipt, unless a later epoch may have taken it over.
func (c *checker) holders(w *op) []int {
	if holders, found := c.takenOver[w]; found {
		return holders
	}
	return c.receipt(w)
}

const (
	quickestTakeover = 150 * time.Millisecond // less than any link takes to drop
	namedWithin      = time.Second            // from a taken-over write's answer until its node names the new host
)

// findTakeovers notes the writes that another host may have saved from the standby's tail: while the
// write was open, a fault left its node with the standby and without the host, and it next named another host.
// The old host need not hold such a write. The standby and the new host do, and so does a keeper that answered it.
func (c *checker) findTakeovers() {
	c.takenOver = map[*op][]int{}
	for _, w := range c.Ops {
		pair := c.receipt(w)
		if !w.saved() || len(pair) < 2 || w.End-w.Start < quickestTakeover || !c.parted(pair[0], pair[1], w) {
			continue
		}
		said := c.Statuses[w.Node]
		next := slices.IndexFunc(said, func(s status) bool { return s.Start >= w.End && s.Host != "" })
		if next < 0 || said[next].Host == w.Host || said[next].Start > w.End+namedWithin {
			continue
		}
		c.takenOver[w] = []int{pair[1], c.index(said[next].Host)}
		if c.always(w.Node, w.Start-time.Second, w.End, func(s status) bool { return s.Keeper && s.Ready }) {
			c.takenOver[w] = append(c.takenOver[w], w.Node)
		}
	}
}

// parted says whether a fault can have taken host from standby, and left o's node with standby, while o was under way.
func (c *checker) parted(host, standby int, o *op) bool {
	for i := 1; i < len(c.Phases); i++ {
		before, p := &c.Phases[i-1], &c.Phases[i]
		if o.Start <= p.From && o.End > before.To && before.together(host, standby) && !p.together(host, standby) && p.together(o.Node, standby) {
			return true
		}
	}
	return false
}

// unmerging gives o's phase if no merge can be running in it, or nil. A crash, a stall or a bad disk starts none.
func (c *checker) unmerging(o *op) *phase {
	if c.parts(o.Start, o.End, mergeTime) {
		return c.during(o, mergeTime)
	}
	return c.during(o, 0)
}

// order checks that a write comes after, and acts on, all writes that its island's nodes saved before it began.
func (c *checker) order(k *key) {
	for _, w := range k.ops {
		p := c.unmerging(w)
		if p == nil {
			continue
		}
		if w.Cmd == "cas" && w.Status == unmet {
			c.expect("order", slices.ContainsFunc(k.ops, func(o *op) bool {
				version := k.versions[o.Arg]
				return (o.saved() || o.maybe()) && o.Start < w.End && (version == "" || version > k.versions[w.Prev])
			}), "nothing had replaced the value of", w)
		}
		if !w.saved() {
			continue
		}
		i := slices.IndexFunc(k.saved, func(o *op) bool {
			if o == w || k.follows(w, o) && !k.forks(w, o) {
				return false
			}
			if o.End >= w.Start {
				return k.forks(w, o) && c.unmerging(o) == p && p.together(o.Node, w.Node)
			}
			return slices.ContainsFunc(c.holders(o), func(h int) bool { return p.together(h, w.Node) })
		})
		c.expect("order", i < 0, w, "ignores", k.saved[max(i, 0)])
	}
}

// follows says whether w can have come after o.
func (k *key) follows(w, o *op) bool {
	switch {
	case k.counter:
		return bits(w.Value)&bits(o.Arg) != 0
	case w.Cmd == "swap" || w.Cmd == "cas":
		if version := k.versions[w.Prev]; w.Prev == "" || version != "" && version < o.Version {
			return false
		}
	}
	return w.Version == "" || w.Version > o.Version
}

// forks says whether neither write can have come after the other.
func (k *key) forks(w, o *op) bool {
	if k.counter {
		return !k.follows(w, o) && !k.follows(o, w)
	}
	return (w.Cmd == "swap" || w.Cmd == "cas") && w.Prev == o.Prev
}
