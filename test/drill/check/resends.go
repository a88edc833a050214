package check

import "time"

// A Resend is a later attempt of an increment under ATOLL.ONCE. In another island it may run
// beside the first, and totals then have both until the merge has taken one back.
type Resend struct {
	Session *Session
	Index   int      // of the first attempt in its session
	Again   *Session // has the later attempt, or nothing if that did not run
}

// gatherResends gives each attempt of an ID that was resent its first one.
func (a *audit) gatherResends() {
	a.firstAttempts = map[*Op]*Op{}
	for _, r := range a.Resends {
		if r.Again.Len() > 0 {
			first := r.Session.at(r.Index)
			a.firstAttempts[first], a.firstAttempts[r.Again.at(0)] = first, first
		}
	}
}

// findTwins sets, for each increment that may have run after another of its ID, the earliest of those.
func (c *counter) findTwins() {
	clear(c.twins)
	earliest := map[*Op]int32{}
	for w := int32(1); len(c.firstAttempts) > 0 && int(w) < len(c.writes); w++ {
		id := c.firstAttempts[c.steps[c.writes[w].step].Op]
		if first, met := earliest[id]; met {
			c.twins[w] = first
		} else if id != nil {
			earliest[id] = w
		}
	}
}

// keeps is includes, but a merge may have taken back the twins that had been sent when the part was known.
func (c *counter) keeps(total, part Value, at time.Duration) bool {
	for w := range c.twins {
		if c.writes[w].start <= at {
			total += c.writes[w].value
		}
	}
	return c.includes(total, part)
}

// idMustLast is mustLast for any of the attempts that the write w is the earliest of.
func (c *counter) idMustLast(w, cohort int32) bool {
	for twin, first := range c.twins {
		if first == w && c.mustLast(twin, cohort) {
			return true
		}
	}
	return c.mustLast(w, cohort)
}
