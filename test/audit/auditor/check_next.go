package auditor

import "slices"

// next checks a key that one session writes, going on after doubts: no earlier write replaces a saved one.
func (c *checker) next(k *key) {
	writes := slices.DeleteFunc(slices.Clone(k.ops), func(o *op) bool { return !o.live() })
	// judge requires a value to be that of the last of the due writes, or of a later one.
	judge := func(promise, value string, due func(*op) bool, where any) {
		i := slices.IndexFunc(writes, func(w *op) bool { return w.Arg == value })
		c.expect("refused", value == "" || i >= 0, "no write explains", where)
		for last, w := range slices.Backward(writes) {
			if !w.saved() || !due(w) {
				continue
			}
			if promise != "fresh" && slices.ContainsFunc(writes[:last], (*op).maybe) {
				promise = "later"
			}
			c.expect(promise, i >= last, where, "is before", w, "after", writes[max(0, last-1):last])
			return
		}
	}
	for _, r := range k.ops {
		if r.served() && len(writes) > 0 && r.Session == writes[0].Session {
			judge("session", r.Value, func(w *op) bool { return w.End <= r.Start }, r)
		} else if r.served() {
			judge("fresh", r.Value, func(w *op) bool { return c.owes(r, w) }, r)
		}
	}
	if c.Final != nil {
		judge("saved", c.Final[k.name].Value, (*op).saved, c.Final[k.name])
	}
}

// restores checks that the value which a duel's sets left, or a restore gave, goes only when a caller names it.
func (c *checker) restores(k *key) {
	values := map[string]string{} // by version
	name := func(version, value string, where any) {
		known, found := values[version]
		c.expect("names", !found || known == value, "version", version, "is also", known, "in", where)
		values[version] = value
	}
	end := c.Final[k.name]
	kept := map[string]bool{end.Value: true}
	for _, l := range end.History {
		kept[l.Value] = true
		name(l.Version, l.Value, end)
	}
	for _, o := range k.ops {
		if o.served() {
			name(o.Version, o.Value, o)
		} else if o.Cmd == "losers" {
			for pair := range slices.Chunk(o.List, 2) {
				name(pair[0], pair[1], o)
			}
		}
	}
	for _, o := range k.ops {
		if o.live() && o.Cmd == "dismiss" {
			kept[values[o.If]] = true
		} else if o.live() && o.Prev != "" {
			kept[values[o.Prev]] = true
		}
	}
	if c.Final == nil || !slices.ContainsFunc(k.ops, func(o *op) bool { return o.Cmd == "restore" && o.live() }) {
		return
	}
	for _, r := range k.ops {
		replaceable := func(w *op) bool { return w.Cmd == "set" && (w.maybe() || w.saved() && !c.owes(r, w)) }
		if r.served() && r.Value != "" && !slices.ContainsFunc(k.ops, replaceable) {
			c.expect("restore", kept[r.Value], "a restore dropped the value of", r, "and the key ended as", end)
		}
	}
}
