package check

import (
	"cmp"
	"slices"
	"time"
)

// counter checks a key that is incremented. Deltas are positive, so a state
// that includes more increments is a greater number. Numbers here are totals:
// what has been added to the key's first value.
type counter struct {
	*judge
	base Value
	// exact means that the deltas are different powers of two, so that a total's
	// bits name its increments.
	exact  bool
	totals []rungTotal // by rung
	saved  []int32
	ended  []int32
	twins  map[int32]int32 // see findTwins
}

// rungTotal covers the increments up to a rung.
type rungTotal struct {
	sum Value
	// A saved increment's record holds the total that it returned, so least
	// takes in those totals as well as the deltas.
	least Value
}

func (c *counter) includes(total, part Value) bool {
	if c.exact {
		return total >= 0 && total&part == part
	}
	return total >= part
}

func (c *counter) both(a, b Value) Value {
	if c.exact {
		return a | b
	}
	return max(a, b)
}

func (c *counter) check() {
	c.base, c.exact, c.totals = 0, true, c.totals[:0]
	if c.Keys[c.key].Preloaded {
		c.base = CounterStart(c.key)
	}
	var bits Value
	for _, w := range c.writes[1:] {
		c.exact = c.exact && w.value&(w.value-1) == 0 && w.value&bits == 0
		bits |= w.value
	}
	c.findTwins()
	c.spreadWrites()
	last := int32(none)
	for i := range c.steps {
		s := &c.steps[i]
		if s.Outcome != OK {
			continue
		}
		if last != none && c.steps[last].session != s.session {
			last = none
		}
		c.checkAnswer(int32(i), last)
		last = int32(i)
	}
	c.checkNodes()
	c.checkResults()
	c.eachFinal(c.checkFinal)
}

// upTo returns the totals of a ladder up to a rung.
func (c *counter) upTo(top int32) rungTotal {
	if top == none {
		return rungTotal{}
	}
	for _, r := range c.ladders.rungs[len(c.totals):] {
		var t rungTotal
		if !r.bottom {
			t = c.totals[len(c.totals)-1]
		}
		w := &c.writes[r.write]
		t.sum += w.value
		t.least = c.both(t.least, t.sum)
		if w.saved {
			t.least = c.both(t.least, max(0, c.steps[w.step].Value-c.base))
		}
		c.totals = append(reserve(c.totals, 1), t)
	}
	return c.totals[top]
}

// before returns the total that an answer found.
func (c *counter) before(s *step) Value {
	if s.Kind == Incr {
		return s.Value - c.base - s.Arg
	}
	return s.Value - c.base
}

func (c *counter) checkAnswer(i, last int32) {
	s := &c.steps[i]
	found := c.before(s)
	c.found.constrain(NoPhantom)
	most := c.upTo(c.topRung(knownAtCohort, s.cohort, s.End+1)).sum
	if s.Kind == Incr {
		most -= s.Arg
	}
	if found < 0 || !c.includes(most, found) {
		c.violate(NoPhantom, s.End, "%v: the counter began at %d, and the other increments that can have reached that node add %d", c.tell(i), c.base, most)
		return
	}
	if last != none && c.steps[last].Value > c.base {
		c.found.constrain(SessionForward)
		if !c.keeps(found, c.steps[last].Value-c.base, c.steps[last].End) {
			c.violate(SessionForward, s.End, "%v went back from %v", c.tell(i), c.tell(last))
			return
		}
	}
	if s.Kind == Get {
		if c.checkFloor(i, c.topRung(dueAtCohort, s.cohort, s.Start), overdue) {
			c.found.constrain(Fresh)
		}
		return
	}
	ordered := c.checkFloor(i, c.topRung(orderedIn, s.stretch, s.Start), sameHost)
	if held := c.checkFloor(i, c.topRung(heldAtCohort, s.cohort, s.Start), onItsNode); held || ordered {
		c.found.constrain(OneOrder)
	}
}

// checkNodes checks that each answer includes the highest total that its node has shown
// since it started, on any connection, and through whichever keeper.
func (c *counter) checkNodes() {
	c.saved = c.saved[:0]
	for i := range c.steps {
		if c.steps[i].Outcome == OK {
			c.saved = append(c.saved, int32(i))
		}
	}
	by := func(at func(*step) time.Duration) func(a, b int32) int {
		return func(a, b int32) int {
			sa, sb := &c.steps[a], &c.steps[b]
			return cmp.Or(cmp.Compare(sa.Node, sb.Node), cmp.Compare(at(sa), at(sb)), cmp.Compare(a, b))
		}
	}
	c.ended = append(c.ended[:0], c.saved...)
	slices.SortFunc(c.saved, by(func(s *step) time.Duration { return s.Start }))
	slices.SortFunc(c.ended, by(func(s *step) time.Duration { return s.End }))
	highest, next := int32(none), 0
	sameRun := func(a, b *step) bool {
		return a.Node == b.Node && !c.restarted(a.Node, a.Start, b.End)
	}
	for _, i := range c.saved {
		s := &c.steps[i]
		for ; next < len(c.ended); next++ {
			e := &c.steps[c.ended[next]]
			if e.Node > s.Node || e.Node == s.Node && e.End >= s.Start {
				break
			}
			if highest == none || !sameRun(&c.steps[highest], e) || e.Value > c.steps[highest].Value {
				highest = c.ended[next]
			}
		}
		if highest == none {
			continue
		}
		if shown := &c.steps[highest]; shown.Value > c.base && sameRun(shown, s) && !c.keeps(c.before(s), shown.Value-c.base, shown.End) {
			broken := SessionForward
			if s.Kind == Incr {
				broken = OneOrder
			}
			c.violate(broken, s.End, "%v lacks part of what its node showed in %v", c.tell(i), c.tell(highest))
			return
		}
	}
}

// checkFloor checks that an answer includes a ladder's increments up to a rung,
// and reports whether there were any.
func (c *counter) checkFloor(i, top int32, why reason) bool {
	s := &c.steps[i]
	if least := c.upTo(top).least; !c.keeps(c.before(s), least, s.End) {
		c.violate(reasons[why].promise, s.End, "%v lacks part of the total %d, made by increments up to %v (%s)",
			c.tell(i), c.base+least, c.tellWrite(c.ladders.rungs[top].write), reasons[why].floor)
	}
	return top != none
}

// checkResults checks that each increment in a stretch builds on the one before.
func (c *counter) checkResults() {
	c.saved = c.saved[:0]
	for _, w := range c.writes {
		if w.stretch != none {
			c.saved = append(c.saved, w.step)
		}
	}
	slices.SortFunc(c.saved, func(a, b int32) int {
		sa, sb := &c.steps[a], &c.steps[b]
		return cmp.Or(cmp.Compare(sa.stretch, sb.stretch), cmp.Compare(sa.Value, sb.Value), cmp.Compare(a, b))
	})
	for i := 1; i < len(c.saved); i++ {
		a, b := c.saved[i-1], c.saved[i]
		if sa, sb := &c.steps[a], &c.steps[b]; sa.stretch == sb.stretch && !c.keeps(c.before(sb), sa.Value-c.base, min(sa.End, sb.End)) {
			c.violate(OneOrder, sb.End, "neither of %v and %v builds on the other, in a settled island", c.tell(a), c.tell(b))
		}
	}
}

func (c *counter) checkFinal(f final) {
	c.found.constrain(CountOnce)
	if len(f.History) > 0 {
		c.violate(CountOnce, f.dump.At, "increments never conflict, but %v", c.tellFinal(f))
	}
	var sum Value
	var optional []Value
	for w := int32(1); int(w) < len(c.writes); w++ {
		if _, twin := c.twins[w]; twin {
			continue
		}
		if c.idMustLast(w, f.cohort) {
			c.found.constrain(CountOnce)
			sum += c.writes[w].value
		} else {
			optional = append(optional, c.writes[w].value)
		}
	}
	total := f.Value - c.base
	if !c.canAdd(optional, total-sum) {
		c.violate(CountOnce, f.dump.At, "%v, but its saved increments make %d, and the %d in doubt (%v) cannot add %d",
			c.tellFinal(f), c.base+sum, len(optional), optional[:min(len(optional), 8)], total-sum)
		return
	}
	for i := range c.steps {
		if s := &c.steps[i]; s.Outcome == OK && s.Value > c.base && !c.keeps(total, s.Value-c.base, s.End) && c.survives(s.cohort, always, f.cohort) {
			c.violate(CountOnce, s.End, "%v, which lacks part of %v", c.tellFinal(f), c.tell(int32(i)))
			return
		}
	}
}

// canAdd reports whether some of the deltas add up to target. Among many plain
// deltas nearly any total can be made, so it then checks only the range.
func (c *counter) canAdd(deltas []Value, target Value) bool {
	const few = 16
	var all Value
	for _, d := range deltas {
		all += d
	}
	switch {
	case target < 0 || !c.includes(all, target):
		return false
	case target == 0 || target == all || c.exact || len(deltas) > few:
		return true
	}
	return c.canAdd(deltas[1:], target) || c.canAdd(deltas[1:], target-deltas[0])
}
