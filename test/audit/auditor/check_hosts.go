package auditor

import (
	"slices"
	"time"
)

// parts says whether two islands can have been at work between two times, or could still be finding each other for
// a while after. That takes a split, or two nodes that return at once, since one node alone is no island.
func (c *checker) parts(from, to, after time.Duration) bool {
	for i := 1; i < len(c.Phases); i++ {
		before, p := &c.Phases[i-1], &c.Phases[i]
		if before.To > to {
			break
		}
		if slices.Max(p.Side) > 0 && p.To > from {
			return true
		}
		if p.From+after > from && (slices.Max(before.Side) > 0 || before.down() > 1 && p.down() < before.down()) {
			return true
		}
	}
	return false
}

func (p *phase) down() (count int) {
	for _, off := range p.Off {
		if off {
			count++
		}
	}
	return count
}

// connected checks that no epoch of a connected network saves writes both before and after a write of another.
func (c *checker) connected() {
	type term struct{ first, last *op } // the write that ended first, and the one that began last
	var writes []*op
	terms := map[string]*term{}
	for _, w := range slices.SortedFunc(slices.Values(c.Ops), byEnd) {
		if !w.saved() || w.Epoch == "" {
			continue
		}
		if terms[w.Epoch] == nil {
			terms[w.Epoch] = &term{first: w}
		}
		if c.parts(w.Start, w.End, freshness) {
			continue
		}
		writes = append(writes, w)
		if t := terms[w.Epoch]; t.last == nil || w.Start > t.last.Start {
			t.last = w
		}
	}
	for _, w := range writes {
		var rival *op
		for epoch, t := range terms {
			if epoch != w.Epoch && t.last != nil && t.first.End < w.Start && w.End < t.last.Start {
				rival = t.last
			}
		}
		c.expect("connected", rival == nil, "saved", w, "while another host went on until", rival)
	}
}
