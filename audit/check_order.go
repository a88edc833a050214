package main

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
		floor[o.Session] = mark{max(was.version, now.version), was.bits | now.bits}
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

// findJoins notes when each node could have had data from each other one. A reader's own
// downtime does not count against it: a node that was away gets no exemption.
func (c *checker) findJoins() {
	c.joined = make([][][]span, len(c.Nodes))
	for holder := range c.Nodes {
		for reader := range c.Nodes {
			c.joined[holder] = append(c.joined[holder], c.spans(func(p *phase) bool {
				return !p.Off[holder] && p.Side[holder] == p.Side[reader]
			}))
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

// due gives the time from which a read on a node, in the phase of when, must reflect w: 2 s after
// it was saved, in an island with one of its holders, and with no merge running between them.
func (c *checker) due(w *op, reader int, when time.Duration) time.Duration {
	due := never
	for _, holder := range c.holders(w) {
		for _, s := range c.joined[holder][reader] {
			at := w.End + freshness
			if s.from > 0 {
				at = max(at, s.from+mergeTime)
			}
			if at <= s.to && at < due && (when <= s.to || c.carried(reader, span{at, s.to}, c.phaseAt(when))) {
				due = at
			}
		}
	}
	return due
}

// carried says whether a write that was due on node n during s is still due there now: the node
// ran then with the disk that it has now, or the write was due on the whole mesh.
func (c *checker) carried(n int, s span, now *phase) bool {
	return slices.ContainsFunc(c.Phases, func(p phase) bool {
		return p.From <= s.to && p.To >= s.from && !p.Off[n] && (p.Disk[n] == now.Disk[n] || p.To-p.From >= mergeTime && p.whole())
	})
}

func (c *checker) fresh(k *key) {
	type place struct {
		node  int
		phase *phase
	}
	due := map[place][]time.Duration{}
	for _, r := range k.reads {
		here := place{r.Node, c.phaseAt(r.Start)}
		if due[here] == nil {
			for _, w := range k.saved {
				due[here] = append(due[here], c.due(w, r.Node, r.Start))
			}
		}
		var missed *op
		bound, seen := false, k.mark(r)
		for i, at := range due[here] {
			if at < r.Start {
				if bound = true; !seen.covers(k.mark(k.saved[i])) {
					missed = k.saved[i]
					break
				}
			}
		}
		if bound {
			c.expect("fresh", missed == nil, r, "misses", missed)
		}
	}
}

// order checks that a write in a settled island comes after, and acts on, all writes that
// its island's nodes saved before it began.
func (c *checker) order(k *key) {
	for _, w := range k.ops {
		p := c.during(w, mergeTime)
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
				return k.forks(w, o) && c.during(o, mergeTime) == p && p.together(o.Node, w.Node)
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
