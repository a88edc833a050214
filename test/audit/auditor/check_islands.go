package auditor

import (
	"slices"
	"time"
)

// island lists the nodes of n's island, n included.
func (p *phase) island(n int) (all []int) {
	for other := range p.Side {
		if p.together(n, other) {
			all = append(all, other)
		}
	}
	return all
}

// elected checks that each node of a settled island names its top node as host, once that is ready.
func (c *checker) elected() {
	feed := c.feedBySecond()
	for n, all := range c.Statuses {
		for i, s := range all {
			p := c.during(&op{Start: s.Start, End: s.End}, settle)
			if p == nil || p.size(n) < 2 {
				continue
			}
			top := n
			for _, other := range p.island(n) {
				if c.Nodes[other].outranks(c.Nodes[top]) {
					top = other
				}
			}
			readyFrom, from := s.Start-settle, s.Start
			if 2*p.size(n) > len(c.Nodes) && busy(feed, s.Start) && c.followedAnotherSite(n, top, readyFrom+findTime, s.End) {
				if s.Start-p.From < settle+probation {
					continue
				}
				readyFrom, from = readyFrom-probation, readyFrom-probation
			}
			if s.Host == "" && i > 0 && i+1 < len(all) && all[i-1].Host == all[i+1].Host && all[i-1].Standby != all[i+1].Standby {
				s.Host = all[i+1].Host // the poll fell in a change of standby
			}
			if c.always(top, readyFrom, s.End, isReady) {
				c.timely("rank", n, from, s.End, s.Host == c.Nodes[top].ID, c.Nodes[n].ID, "does not follow", c.Nodes[top].ID, s)
			}
		}
	}
}

// probation is how long a busy host of most of the mesh waits for a better node of another site to keep up; see docs/internals/views.md.
const probation = 5 * time.Second

const (
	// An incumbent's feed has been over 0.5 Mbit/s, and has stayed over half of that. These are bytes a second, over feedSeconds.
	leastFeed, feedSeconds = 32 << 10, 4
	// recordBytes is more than the feed adds to a write's key and value.
	recordBytes = 200
)

// feedBySecond bounds the bytes that hosts have ordered in each second.
func (c *checker) feedBySecond() map[int]int {
	feed := map[int]int{}
	for _, o := range c.Ops {
		if o.live() || o.Status == unmet {
			feed[int(o.End/time.Second)] += len(o.Key) + len(o.Arg) + recordBytes
		}
	}
	return feed
}

// busy reports whether a host can have had an incumbent's feed at a time.
func busy(feed map[int]int, at time.Duration) bool {
	sum := 0
	for back := range feedSeconds + 1 {
		sum += feed[int(at/time.Second)-back]
	}
	return sum >= leastFeed*feedSeconds
}

// followedAnotherSite reports whether n named a host in a span, and only ones outside the site of top.
func (c *checker) followedAnotherSite(n, top int, from, to time.Duration) bool {
	elsewhere := func(s status) bool {
		return slices.ContainsFunc(c.Nodes, func(m node) bool { return m.ID == s.Host && m.Site != c.Nodes[top].Site })
	}
	return !c.always(n, from, to, func(s status) bool { return !elsewhere(s) }) &&
		c.always(n, from, to, func(s status) bool { return s.Host == "" || elsewhere(s) })
}

// keepersServe checks that a keeper in company refuses nothing, though the mesh is split or has nodes down.
func (c *checker) keepersServe() {
	bound := map[*phase][]bool{}
	for i := range c.Phases {
		p := &c.Phases[i]
		for n := range c.Nodes {
			bound[p] = append(bound[p], !p.whole() && p.size(n) > 1 && c.always(n, p.From-time.Second, p.To, isKeeper))
		}
	}
	for _, o := range c.Ops {
		if p := c.during(o, mergeTime); p != nil && bound[p][o.Node] && o.Cmd != "once" {
			c.timely("island", o.Node, o.Start, o.End, !o.failed(), o)
		}
	}
}

// A rejoin is the time after one node that was long alone or down has joined an island by itself.
type rejoin struct {
	node  int
	peers []int
	span
}

func (c *checker) findRejoins() {
	for i := 1; i < len(c.Phases); i++ {
		before, p := &c.Phases[i-1], &c.Phases[i]
		for n := range c.Nodes {
			peers := slices.DeleteFunc(p.island(n), func(m int) bool { return m == n })
			away := c.throughout(before.To-freshness-time.Second, before.To, func(p *phase) bool { return p.size(n) < 2 })
			if away && len(peers) > 1 && !slices.ContainsFunc(peers, func(m int) bool { return !before.together(m, peers[0]) }) {
				c.rejoins = append(c.rejoins, rejoin{n, peers, span{p.From, min(p.To, p.From+mergeTime)}})
			}
		}
	}
}

// rejoined checks that such a node gets no time for a merge: what is due on all its peers is due on it.
func (c *checker) rejoined(k *key) {
	for _, j := range c.rejoins {
		for _, r := range k.reads {
			if r.Node != j.node || r.Start < j.from || r.End > j.to {
				continue
			}
			for _, w := range k.saved {
				excused := func(peer int) bool { return !c.owes(&op{Node: peer, Start: r.Start, End: r.End}, w) }
				if r.Start > w.End+freshness {
					c.expect("rejoin", k.mark(r).covers(k.mark(w)) || slices.ContainsFunc(j.peers, excused), r, "misses", w)
				}
			}
		}
	}
}
