package auditor

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// hosts checks the receipts.
func (c *checker) hosts() {
	type island struct {
		phase *phase
		side  int
	}
	epochs, leading := map[string]*op{}, map[island]*op{}
	for _, w := range slices.SortedFunc(slices.Values(c.Ops), byEnd) {
		if !w.saved() || w.Epoch == "" {
			continue
		}
		if epochs[w.Epoch] == nil {
			epochs[w.Epoch] = w
		}
		c.expect("one-host", epochs[w.Epoch].Host == w.Host, "two hosts in an epoch:", epochs[w.Epoch], w)
		pair := c.receipt(w)
		c.expect("one-host", len(pair) == 2 && w.Host != w.Standby, "not on two nodes:", w)
		p := c.during(w, 0)
		if p == nil || len(pair) < 2 {
			continue
		}
		c.expect("one-host", p.together(w.Node, pair[0]) && p.together(w.Node, pair[1]), "saved outside its island:", w)
		if w.Start < p.From+settle || p.strains(w.Node) { // a strained host may step aside; connected checks that it stops
			continue
		}
		// A higher-ranked node may become ready and take over, but the old host must then stop.
		at := island{p, p.Side[w.Node]}
		if first := leading[at]; first == nil || c.Nodes[pair[0]].outranks(c.Nodes[c.index(first.Host)]) {
			leading[at] = w
		} else if first.End < w.Start {
			c.expect("one-host", first.Host == w.Host, "two hosts in a settled island:", first, w)
		}
	}
}

// answers checks that a running node answers in time, with a documented answer.
func (c *checker) answers() {
	up := make([][]span, len(c.Nodes))
	for n := range up {
		up[n] = c.spans(func(p *phase) bool { return !p.Off[n] })
	}
	for _, o := range c.Ops {
		known := []string{ok, stale}
		if o.write() || o.Cmd == "multi" {
			known = []string{ok, unmet, tryAgain, uncertain}
		}
		switch {
		case o.Cmd == "xread": // follower judges whether its node may not know the ID
			known = append(known, unmet)
		case o.Cmd == "publish":
			known = []string{ok, tryAgain}
		case o.Cmd == "balance" && o.Via == "script": // the host runs every script
			known = append(known, tryAgain, uncertain)
		case o.Cmd == "runaway":
			known = []string{"ERR", tryAgain, uncertain}
		}
		if o.Cmd == "outcome" && c.Jams && c.phaseAt(o.Start).strains(o.Node) {
			known = append(known, tryAgain)
		}
		if o.Web && strings.Contains(o.Error, "present users") { // each request is a login
			known = append(known, tryAgain)
		}
		if o.Cmd == "once" && strings.Contains(o.Error, "settled as NOT_SAVED") {
			known = []string{"ERR"}
		}
		if running(up[o.Node], o) && o.Error != abandoned && !c.diedIdle(o) {
			c.expect("answers", slices.Contains(known, o.Status), o)
			c.timely("answers", o.Node, o.Start, o.End, o.End-o.Start <= answerTime+slack, o.End-o.Start, o)
		}
	}
}

// diedIdle says whether o was lost because its connection led to a process that had been killed
// since. A client that is idle through a quick restart learns that only from its next command.
func (c *checker) diedIdle(o *op) bool {
	if o.Status != lost || o.Dialed == 0 {
		return false
	}
	kill := "{do: kill, node: " + c.Nodes[o.Node].ID + "}"
	return slices.ContainsFunc(c.Phases, func(p phase) bool {
		return o.Dialed < p.From && p.From < o.Start && strings.Contains(p.Event, kill)
	})
}

// outages checks the gaps between each node's saved probes. A node that has just come back
// has the time to settle first.
func (c *checker) outages() {
	var end time.Duration
	saved := make([][]time.Duration, len(c.Nodes))
	for _, o := range c.Ops {
		if family(o.Key) == "once" && o.write() {
			end = max(end, o.End)
			if o.saved() {
				saved[o.Node] = append(saved[o.Node], o.End)
			}
		}
	}
	for n, times := range saved {
		for _, s := range c.spans(func(p *phase) bool { return p.size(n) > 1 }) {
			last, stop := s.from, min(s.to, end)
			if s.from > 0 {
				last += settle
			}
			for _, at := range append(times, stop) {
				if at = min(at, stop); at > last {
					c.outage(n, last, at)
					last = at
				}
			}
		}
	}
}

// outage judges one gap. A long one is listed apart unless one fault, with no strain, fills 5 s of it.
func (c *checker) outage(n int, from, to time.Duration) {
	evidence := []any{c.Nodes[n].ID, "saved nothing from", from, "to", to}
	oneFault := slices.ContainsFunc(c.Phases, func(p phase) bool { return !p.strains(n) && min(to, p.To)-max(from, p.From) > outage })
	if to-from > outage && !oneFault {
		c.longestWait = max(c.longestWait, to-from)
		c.waits["outage"] = append(c.waits["outage"], fmt.Sprintln(evidence...))
		return
	}
	c.expect("outage", !oneFault, evidence...)
}

func (c *checker) lone() {
	for _, o := range c.Ops {
		p := c.during(o, 0)
		if p == nil || p.size(o.Node) != 1 || o.Error == abandoned {
			continue
		}
		switch age := o.Start - p.From; {
		case o.Repeat: // an earlier attempt may still be uncertain, or known to be saved
		case o.write() && age > freshness:
			c.expect("lone", o.Status == tryAgain, o)
		case o.write(), o.Cmd == "multi", o.Via == "script":
			c.expect("lone", o.Status != ok, o)
		case (o.Cmd == "get" || o.Cmd == "mget" || o.Cmd == "losers" || o.Cmd == "xread" || o.Cmd == "balance") && age > freshness:
			c.expect("lone", o.Status == stale, o)
		}
	}
}

// whole says whether all nodes run in one island.
func (p *phase) whole() bool { return p.size(0) == len(p.Side) }

// failed says whether the node refused o or left it in doubt. It leaves out what the client brought on itself.
func (o *op) failed() bool {
	return o.Status != ok && o.Status != unmet && o.Error != abandoned && o.Cmd != "peek" && (o.Cmd != "runaway" || o.Status != "ERR") && !o.Repeat && !o.Roams
}

// mayWaitForMerge says whether o needs a collection, a history or several keys. A merge may refuse only those.
func (o *op) mayWaitForMerge() bool {
	_, _, isField := fieldOf(o.Key)
	return isField || o.Via != "" || strings.HasPrefix(o.Cmd, "x") || slices.Contains([]string{
		"add", "remove", "members", "push", "pop", "items", "del", "persist", "losers", "restore", "dismiss", "scan", "mget", "multi", "balance"}, o.Cmd)
}

// serves checks that a whole mesh at rest refuses nothing.
func (c *checker) serves() {
	for _, o := range c.Ops {
		if p := c.during(o, mergeTime); p != nil && p.whole() && o.Cmd != "once" && !(c.stillMerging(p, o) && o.mayWaitForMerge()) {
			c.timely("serves", o.Node, o.Start, o.End, !o.failed(), o)
		}
	}
}

// stops checks that a node ends in time on SIGTERM, and that its restart fails no write elsewhere.
func (c *checker) stops() {
	asked := map[string]time.Duration{} // when the first question began that spent an ID
	for _, o := range c.Ops {
		if first, found := asked[o.ID]; o.Cmd == "outcome" && o.Value == notSaved && (!found || o.Start < first) {
			asked[o.ID] = o.Start
		}
	}
	for _, s := range c.Stops {
		c.expect("sigterm", s.Gone-s.Sent <= stopTime+slack, "slow to stop:", s)
		for _, o := range c.Ops {
			if first, found := asked[o.ID]; found && o.Cmd == "once" && first < o.End {
				continue // the audit's own question overtook the write and stopped it
			}
			if o.write() && o.Node != s.Node && o.End > s.Sent && o.End < s.Back && o.Status != "ERR" {
				c.expect("sigterm", !o.failed(), c.Nodes[s.Node].ID, s, "failed", o)
			}
		}
	}
}
