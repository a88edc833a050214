package auditor

import (
	"slices"
	"time"
)

// replaced checks that a value is no conflict once a write has seen and replaced it, in whatever
// order the value, that write and their rivals met.
func (c *checker) replaced(k *key, end entry) {
	for _, w := range k.saved {
		if old := k.writer[w.Prev]; old != nil {
			listed := slices.ContainsFunc(end.History, func(l loser) bool { return l.Value == w.Prev })
			apart := c.during(&op{Start: old.Start, End: w.End + freshness}, 0) == nil || c.merging(old.Start, w, true) || c.filedBetween(old, w)
			c.expect("replaced", end.Value != w.Prev && (!listed || apart && (c.sealed(k, old, w) || c.listedApart(k, old, w))), "the end still has", old, "though replaced by", w)
		}
	}
}

// sealed says whether an island that lacked w can have written the key while it listed old as
// a loser. Such a write leaves the history as it is.
func (c *checker) sealed(k *key, old, w *op) bool {
	return slices.ContainsFunc(k.ops, func(o *op) bool {
		rival := k.versions[o.Prev]
		return o != old && o.live() && c.fates[o] != notSaved && o.End+answerTime > old.Start && (rival > old.Version || rival == "" && (o.Prev != "" || o.maybe())) &&
			!k.descends(o, w) && !c.owes(o, w)
	})
}

// listedApart says whether a node that lacked w can have listed old as a loser, which then stays: it
// showed a greater version to a reader, or left w's island for that of a greater write.
func (c *checker) listedApart(k *key, old, w *op) bool {
	return slices.ContainsFunc(k.ops, func(o *op) bool {
		if o.served() {
			return o.End > old.Start && o.Version > old.Version && !k.descends(k.writer[o.Value], w) && !c.owes(o, w)
		}
		return o != old && o.live() && !k.descends(o, w) && !k.descends(old, o) && c.changedSides(old.Start, w.Node, o.Node)
	})
}

// changedSides says whether some node, since a time, was with one node and then with another that was apart from it.
func (c *checker) changedSides(since time.Duration, from, to int) bool {
	for n := range c.Nodes {
		was := false
		for _, p := range c.Phases {
			if p.To < since {
				continue
			}
			if was && p.Side[n] == p.Side[to] && p.Side[n] != p.Side[from] {
				return true
			}
			was = was || p.Side[n] == p.Side[from] && p.Side[n] != p.Side[to]
		}
	}
	return false
}

// descends says whether o is w, or follows from it by the values that writes named.
func (k *key) descends(o, w *op) bool {
	for steps := 0; o != nil && o != w && steps < len(k.ops); steps++ {
		o = k.writer[o.Prev]
	}
	return o == w
}

// accounted checks a key whose writes name the value that they replaced. A saved value that none
// names must be kept as the winner or a loser, unless an uncertain write replaced it: one each.
func (c *checker) accounted(k *key, kept map[string]bool) {
	var doubtful []*op
	for _, o := range k.ops {
		if c.fates[o] == notSaved {
			continue
		}
		if o.saved() || o.maybe() && o.Cmd == "cas" {
			kept[o.Prev] = true
		} else if o.maybe() {
			doubtful = append(doubtful, o)
		}
	}
	// An uncertain write is as good as saved once it has been read, or found SAVED with no condition.
	for _, w := range k.ops {
		if w.maybe() && (k.versions[w.Arg] != "" || w.Cmd == "swap" && c.fates[w] == wasSaved) {
			excused := slices.ContainsFunc(doubtful, func(u *op) bool { return u != w && u.End+answerTime > w.Start })
			c.expect("history", kept[w.Arg] || excused, "took effect, but is neither replaced nor kept:", w)
		}
	}
	slices.SortFunc(doubtful, byEnd)
	for _, w := range slices.SortedFunc(slices.Values(k.saved), byStart) {
		if !kept[w.Arg] {
			if i := slices.IndexFunc(doubtful, func(u *op) bool { return u.End+answerTime > w.Start }); i >= 0 {
				doubtful = slices.Delete(doubtful, i, i+1)
				continue
			}
		}
		c.expect("history", kept[w.Arg], "neither replaced nor kept:", w)
	}
}
