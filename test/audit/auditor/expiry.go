package auditor

import (
	"slices"
	"time"
)

// expire sets keys that live for a few seconds, reads those of all nodes, and renews some.
func (w *worker) expire() {
	if !w.connect() {
		return
	}
	recent := w.load.mortal[:]
	if w.rand.IntN(4) == 0 {
		write := &op{Cmd: "setpx", Key: "mortal:" + w.value(), Arg: w.value(), Life: time.Duration(500+w.rand.IntN(6000)) * time.Millisecond}
		w.send(false, write, get(write.Key))
		recent[w.rand.IntN(len(recent))].Store(&write.Key)
		return
	}
	var ops []*op
	for range 3 {
		if key := recent[w.rand.IntN(len(recent))].Load(); key != nil {
			if w.rand.IntN(20) == 0 {
				ops = append(ops, &op{Cmd: "persist", Key: *key})
			}
			ops = append(ops, get(*key))
		}
	}
	w.send(false, ops...)
}

// mortal checks that a value shows until its deadline and no longer, unless it is renewed, on either side of a split.
func (c *checker) mortal(k *key) {
	set := k.ops[slices.IndexFunc(k.ops, func(o *op) bool { return o.Cmd == "setpx" })]
	reads := c.withFinal(k, "get")
	ranBy := never - set.Life - slack
	for _, o := range k.ops {
		if o == set && o.saved() || o.served() && o.Value != "" {
			ranBy = min(ranBy, o.End)
		}
	}
	for _, r := range reads {
		if r.Value != "" {
			c.expect("refused", r.Value == set.Arg && set.live(), set, "shows in", r)
			renewed := slices.ContainsFunc(k.ops, func(o *op) bool { return o.Cmd == "persist" && o.live() && o.Start < r.End })
			c.expect("expiry", renewed || r.Start < ranBy+set.Life+slack || c.clockGuessed(set, r), r, "is past the deadline of", set)
			continue
		}
		c.expect("expiry", r.End > set.Start+set.Life-slack || !c.mustSee(r, set) || c.clockGuessed(set, r), r, "is before the deadline of", set)
		for _, o := range k.ops {
			if o.Cmd == "persist" && o.saved() {
				c.expect("expiry", !c.mustSee(r, o), r, "misses the renewal", o)
			}
		}
	}
	c.expect("expiry", len(c.Final[k.name].History) == 0, k.name, "has one value, but conflicts:", c.Final[k.name])
}

// clockGuessed says whether the node of a write or of its read took its time from a wrong wall clock, or lost that time again, between the two.
func (c *checker) clockGuessed(w, r *op) bool {
	return r.End != never && slices.ContainsFunc(c.Phases, func(p phase) bool {
		return p.From < r.End && p.To > w.Start && (slices.Contains(p.Guessing, w.Node) || slices.Contains(p.Guessing, r.Node))
	})
}
