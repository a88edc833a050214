package auditor

import (
	"slices"
	"strings"
	"time"
)

// merging says whether a read can meet a merge that holds part of a write that began at since.
// A node that returns alone starts a merge only with a write that was left in doubt.
func (c *checker) merging(since time.Duration, read *op, doubt bool) bool {
	if p := c.during(read, mergeTime); p != nil && p.whole() {
		return false
	}
	for i := 1; i < len(c.Phases); i++ {
		before, p := &c.Phases[i-1], &c.Phases[i]
		if before.To > read.End || p.From+mergeTime < since {
			continue
		}
		for n := range c.Nodes {
			for m := range c.Nodes {
				apart := before.Side[n] != before.Side[m] || before.Off[n] && (doubt || n != m && before.Off[m])
				if apart && !p.Off[n] && p.Side[n] == p.Side[m] {
					return true
				}
			}
		}
	}
	return false
}

// group checks that the keys of an MSET are seen together, in the order written.
func (c *checker) group(k *key) {
	var writes []*op // by one session, so in order
	for _, o := range k.ops {
		if o.live() {
			writes = append(writes, o)
		}
	}
	place := func(value string) int { return slices.IndexFunc(writes, func(w *op) bool { return w.Arg == value }) }
	doubt, floor := slices.ContainsFunc(writes, (*op).maybe), map[int]int{}
	for _, o := range k.ops {
		if o.saved() {
			floor[o.Session] = place(o.Arg) + 1
		}
		if o.Cmd != "mget" || o.Status != ok {
			continue
		}
		least := len(writes)
		for _, value := range o.List {
			c.expect("refused", value == "" || place(value) >= 0, "no write explains", o)
			least = min(least, place(value)+1)
		}
		if len(writes) > 0 && !c.merging(writes[0].Start, o, doubt) {
			c.expect("mset", len(o.List) == len(members(k.name)) && slices.Min(o.List) == slices.Max(o.List), "torn:", o)
		}
		c.expect("session", least >= floor[o.Session], "the session had seen more than", o)
		floor[o.Session] = least
		if least < len(writes) && writes[least].saved() {
			c.expect("fresh", !c.owes(o, writes[least]), o, "misses", writes[least])
		}
	}
	for _, name := range members(k.name) {
		if c.Final != nil && len(writes) > 0 {
			value := c.Final[name].Value
			c.expect("mset", value == c.Final[members(k.name)[0]].Value, name, "ended apart from its group")
			c.expect("saved", !slices.ContainsFunc(writes[place(value)+1:], (*op).saved), name, "ended as", value)
		}
	}
}

// written is a version, or empty for that of a key with no value and no marker. That one has 16 digits, and rises as other keys are freed.
func written(version string) string {
	if len(version) == 16 {
		return ""
	}
	return version
}

// versioned replays ATOLL.SETIF and ATOLL.DELIF on a key with one writer, which reads it after each.
func (c *checker) versioned(k *key) {
	if family(k.name) != "cond" {
		return
	}
	var now entry
	for i, o := range k.ops {
		if o.Cmd != "setif" && o.Cmd != "delif" || o.Status != ok && o.Status != unmet {
			continue
		}
		acts := written(o.If) == written(now.Version) && (o.Cmd == "setif" || now.Value != "")
		c.expect("version", o.saved() == acts, "the key was", now, "at", o)
		if i+1 < len(k.ops) && k.ops[i+1].served() {
			r := k.ops[i+1]
			c.expect("version", acts && r.Value == o.Arg && r.Version > now.Version || !acts && r.Value == now.Value && written(r.Version) == written(now.Version) && r.Version >= now.Version,
				"the key was", now, "before", o, r)
			now = entry{Value: r.Value, Version: r.Version}
		}
	}
}

// duel checks that an entry leaves a history everywhere once it is restored or dismissed, and only then.
func (c *checker) duel(k *key) {
	c.restores(k)
	end := c.Final[k.name]
	kept := func(version string) bool {
		return slices.ContainsFunc(end.History, func(l loser) bool { return l.Version == version })
	}
	var settled []*op
	for _, o := range k.ops {
		if o.If != "" && o.live() {
			settled = append(settled, o)
		}
	}
	for _, w := range settled {
		if !w.saved() {
			continue
		}
		c.expect("resolve", !kept(w.If), "still listed at the end:", w)
		if w.Cmd == "restore" && c.Final != nil {
			c.expect("resolve", slices.ContainsFunc(settled, func(o *op) bool { return o.Cmd == "restore" && o.Arg == end.Value }),
				"the key ended as", end, "after", w)
		}
		for _, r := range k.ops {
			if r.Cmd == "losers" && r.Status == ok && (r.Session == w.Session && r.Start >= w.Start || c.owes(r, w)) {
				c.expect("resolve", !slices.Contains(r.List, w.If), r, "still lists", w)
			}
		}
	}
	for _, r := range k.ops {
		if p := c.during(r, mergeTime); r.Cmd != "losers" || p == nil || !p.whole() || c.Final == nil {
			continue
		}
		for pair := range slices.Chunk(r.List, 2) {
			c.expect("resolve", kept(pair[0]) || slices.ContainsFunc(settled, func(w *op) bool { return w.If == pair[0] }),
				"a loser vanished:", pair, r)
		}
	}
}

// scans checks each finished scan of the keys that are written once.
func (c *checker) scans(keys map[string]*key) {
	var probes []*op
	for _, o := range c.Ops {
		if family(o.Key) == "once" && o.saved() {
			probes = append(probes, o)
		}
	}
	for _, s := range c.Scans {
		c.expect("scan", s.Status == ok, "failed:", s.Status, s.Error)
		for i, name := range s.List {
			written := keys[name] != nil && slices.ContainsFunc(keys[name].ops, (*op).live)
			c.expect("scan", written && strings.HasPrefix(name, s.Key) && (i == 0 || s.List[i-1] < name), "unwritten, twice or out of order:", name, s)
		}
		for _, w := range probes {
			if s.Status == ok && strings.HasPrefix(w.Key, s.Key) && s.Start > w.End+freshness {
				c.expect("scan", slices.Contains(s.List, w.Key) || !c.owes(s, w), "the scan misses", w, s)
			}
		}
	}
}
