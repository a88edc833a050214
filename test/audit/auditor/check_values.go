package auditor

import (
	"slices"
	"strconv"
	"time"
)

// values checks that every value seen was written, once, by a write that was not refused.
// It also gives each saved write the version under which it was read.
func (c *checker) values(k *key) {
	k.writer, k.versions = map[string]*op{}, map[string]string{}
	for _, o := range k.ops {
		if o.write() && o.Arg != "" {
			k.writer[o.Arg] = o
		}
		if o.saved() {
			k.saved = append(k.saved, o)
		} else if o.served() {
			k.reads = append(k.reads, o)
		}
	}
	byVersion := map[string]*op{}
	for _, o := range k.ops {
		if o.Status != ok || o.Cmd == "outcome" {
			continue
		}
		c.genuine(k, o.Value, o)
		c.genuine(k, o.Prev, o)
		if _, _, isField := fieldOf(k.name); !o.served() || isField { // a field shows no version
			continue
		}
		if first := byVersion[o.Version]; first == nil {
			byVersion[o.Version] = o
		} else {
			c.expect("names", first.Value == o.Value, "one version, two values:", first, o)
		}
		if o.Value != "" && !k.counter {
			known := k.versions[o.Value]
			c.expect("once", known == "" || known == o.Version, "this value also had version", known, o)
			k.versions[o.Value] = o.Version
		}
	}
	end := c.Final[k.name]
	for _, l := range append([]loser{{Value: end.Value, Version: end.Version}}, end.History...) {
		if first := byVersion[l.Version]; first != nil {
			c.expect("names", first.Value == l.Value, "one version, two values:", first, end)
		}
	}
	for i, o := range k.ops {
		if o.saved() && o.Cmd != "del" {
			o.Version = k.versions[o.Arg]
		} else if o.saved() && family(k.name) == "own" {
			// The owner's next read shows the delete's version.
			rest := k.ops[i+1:]
			next := slices.IndexFunc(rest, func(n *op) bool { return n.Session == o.Session })
			if next >= 0 && rest[next].served() && rest[next].Value == "" && !slices.ContainsFunc(k.ops, (*op).maybe) {
				o.Version = rest[next].Version
			}
		}
	}
}

// genuine checks one value that seen shows.
func (c *checker) genuine(k *key, value string, seen *op) {
	if value == "" {
		return
	}
	parts := []string{value}
	if k.counter {
		parts = nil
		for total, unit := bits(value), int64(1); total > 0; total, unit = total/4, unit*4 {
			c.expect("once", total%4 < 2, "an increment counted twice:", unit, seen)
			if total%4 == 1 {
				parts = append(parts, strconv.FormatInt(unit, 10))
			}
		}
	}
	for _, part := range parts {
		w := k.writer[part]
		c.expect("refused", w != nil && (w.saved() || w.maybe()) && w.Start <= seen.End, "write", w, "shows in", seen)
	}
}

// ownKey replays a key that only one session writes.
func (c *checker) ownKey(k *key) {
	first := slices.IndexFunc(k.ops, (*op).write)
	if family(k.name) != "own" || first < 0 {
		return
	}
	value, doubtful := "", []string{}
	allowed := func(v string) bool { return v == value || slices.Contains(doubtful, v) }
	for _, o := range k.ops {
		if o.Session != k.ops[first].Session {
			continue
		}
		if o.Cmd == "del" && len(doubtful) == 0 && (o.Status == ok || o.Status == unmet) {
			c.expect("pipeline", o.saved() == (value != ""), "the key held", value, "at", o)
		}
		switch {
		case o.saved(), o.Status == unmet && len(doubtful) == 0:
			value, doubtful = o.Arg, nil // no earlier write may replace a saved one
		case o.maybe():
			doubtful = append(doubtful, o.Arg)
		case o.served():
			c.expect("pipeline", allowed(o.Value), "wanted", value, "in", o)
		}
	}
	if c.Final != nil {
		c.expect("saved", allowed(c.Final[k.name].Value), k.name, "ended as", c.Final[k.name], "and not", value)
	}
}

// ending checks the key's last value and its history.
func (c *checker) ending(k *key) {
	e := c.Final[k.name]
	last := &op{Cmd: "get", Key: k.name, Status: ok, Value: e.Value, Version: e.Version, End: never}
	c.genuine(k, e.Value, last)
	for _, o := range slices.Concat(k.saved, k.reads) {
		// A read may show an uncertain write, which has then taken effect for good.
		c.expect("saved", k.mark(last).covers(k.mark(o)), "the end lacks", o, last)
	}
	if k.counter || family(k.name) == "once" {
		c.expect("history", len(e.History) == 0, k.name, "has one base, but conflicts:", e)
	}
	kept, above := map[string]bool{e.Value: true}, e.Version
	for _, l := range e.History {
		c.genuine(k, l.Value, &op{Cmd: "history", Key: k.name, Value: l.Value, End: never})
		c.expect("history", l.Version < above, k.name, "has a loser out of order:", l, "after", above)
		if l.Value != "" && !k.counter {
			known := k.versions[l.Value]
			c.expect("history", !kept[l.Value] && (known == "" || known == l.Version), k.name, "lists a value twice or under another version:", l, known)
		}
		kept[l.Value], above = true, l.Version
	}
	if family(k.name) == "swap" || family(k.name) == "cas" {
		c.replaced(k, e)
		c.accounted(k, kept)
	}
	// A cache that is out of reach of its data takes a SET without seeing the older value.
	unseeing := func(o *op) bool {
		return o.maybe() || o.saved() && !c.always(o.Node, o.Start-time.Second, o.End, isKeeper)
	}
	if family(k.name) == "own" && !slices.ContainsFunc(k.ops, unseeing) {
		c.expect("replaced", len(e.History) == 0, k.name, "has one writer, but conflicts:", e)
	}
}

func (c *checker) agreement() {
	c.expect("identical", len(c.Differ) == 0, c.Differ)
	c.expect("tokens", len(c.Stuck) == 0, c.Stuck)
	for n, host := range c.Hosts {
		h := c.index(host)
		c.expect("rank", h >= 0 && !slices.ContainsFunc(c.Nodes, func(m node) bool { return m.outranks(c.Nodes[h]) }),
			c.Nodes[n].ID, "ends with host", host)
	}
	for _, row := range c.Examples {
		got, want := c.Final[exampleKey(row)], examples[row]
		same := slices.EqualFunc(got.History, want.history, func(l loser, v string) bool { return l.Value == v })
		c.expect("examples", same && got.Value == want.value, want, "ended as", got)
	}
}
