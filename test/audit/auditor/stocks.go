package auditor

import (
	"fmt"
	"slices"
	"strconv"
	"time"
)

// A new stock begins this often, and the last three are in use.
const stockEvery = 4 * time.Second

// trade takes more than it supplies, so that stocks keep running out. It sends some takes again to another node, under one ID.
func (w *worker) trade() {
	if !w.connect() {
		return
	}
	key := fmt.Sprint("units:", int(w.mesh.now()/stockEvery)+w.rand.IntN(3))
	write := &op{Cmd: "take", Key: key, Units: 1 + w.rand.Int64N(3)}
	switch w.rand.IntN(8) {
	case 0:
		write.Cmd, write.Units = "supply", 12
	case 1:
		write.ID = "take:" + w.value()
	}
	w.send(false, write, get(key))
	if write.named() && write.live() {
		other := client{mesh: w.mesh, node: w.rand.IntN(len(w.mesh.nodes))}
		if other.connect() {
			other.send(false, &op{Cmd: "take", Key: key, Units: write.Units, ID: write.ID, Repeat: true})
			other.close()
			w.ops = append(w.ops, other.ops...)
		}
	}
}

// units adds up the supplies or takes that count, and each ID once.
func (k *key) units(cmd string, counts func(*op) bool) (sum int64) {
	seen := map[string]bool{}
	for _, o := range k.ops {
		if o.Cmd == cmd && counts(o) && !seen[o.ID] {
			sum, seen[o.ID] = sum+o.Units, o.named()
		}
	}
	return sum
}

// stock checks that no more is taken than was supplied, that nothing is lost, and that a mesh at rest refuses a take only for cause.
func (c *checker) stock(k *key) {
	mayRun := func(by time.Duration) func(*op) bool {
		return func(o *op) bool { return o.live() && o.Start < by && c.fates[o] != notSaved }
	}
	savedBy := func(by time.Duration) func(*op) bool { return func(o *op) bool { return o.saved() && o.End <= by } }
	for _, o := range k.ops {
		if o.Status == ok && o.Cmd != "outcome" {
			total, err := strconv.ParseInt("0"+o.Value, 10, 64)
			c.expect("stock", err == nil && total <= k.units("supply", mayRun(o.End)), "an impossible total:", o)
		}
		if o.Cmd != "take" {
			continue
		}
		if o.saved() {
			c.expect("stock", k.units("take", savedBy(o.End)) <= k.units("supply", mayRun(o.End)), "more was taken than supplied, with", o)
		}
		// A replaced disk keeps shares shut until it is written off, and a take that is under way holds its units.
		if p := c.during(o, mergeTime); o.Status == unmet && !o.Repeat && p != nil && p.whole() && slices.Max(p.Disk) == 0 {
			held := func(t *op) bool { return t != o && t.Start < o.End && (t.live() || t.End > o.Start-freshness) }
			left := k.units("supply", savedBy(o.Start-freshness)) - k.units("take", held)
			c.timely("stock", o.Node, o.Start, o.End, left < o.Units, left, "were left for", o)
		}
	}
	if c.Final != nil {
		least := k.units("supply", savedBy(never)) - k.units("take", mayRun(never))
		most := k.units("supply", mayRun(never)) - k.units("take", savedBy(never))
		end := c.Final[k.name]
		c.expect("stock", max(least, 0) <= bits(end.Value) && bits(end.Value) <= most && len(end.History) == 0, k.name, "ended as", end, "and not from", least, "to", most)
	}
}
