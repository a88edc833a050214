// This file adds pins to the model. They need no rule in the design: if an app's write ends uncertain, and the app then changes
// its key's deadline in another island, all must be as if the first write had never run. It may only be one more conflict.

package lives

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// A Pinning is a Product whose apps can move after an uncertain write.
type Pinning interface {
	Product
	// InDoubt runs a command whose app gets no answer. The next Expire is that app's.
	InDoubt(command func())
}

// doubtedAmount is above that of every other write.
const doubtedAmount = 1 << 50

// ExplorePins is Explore with such an app. Its first write is saved in an island that stays away until all others have healed.
func ExplorePins(seed int, build func(islands int) Pinning) string {
	const many = 3
	steps, eager := randomSteps(seed, many)
	steps = append(steps, slices.Concat(meet(0, 1), meet(0, 2), meet(0, 1))...)
	r := rand.New(rand.NewPCG(uint64(seed), 2))
	doubted := []command{{put, 0, forever}, {put, 0, short}, {do: del}, {expire, 0, short}, {expire, 0, forever}}[r.IntN(5)]
	skipped := r.IntN(3)
	differs := func(steps []step) string {
		p := build(many + 1)
		return newComparison(p, many+1, eager, true).withDoubt(p, steps, doubted, skipped)
	}
	if differs(steps) == "" {
		return ""
	}
	steps = shortest(steps, func(less []step) bool { return differs(less) != "" })
	return fmt.Sprintf("%s, after %v (seed %d; %v is in doubt before change %d)", differs(steps), steps, seed, step{at: many, command: doubted}, skipped+1)
}

// withDoubt has the doubted command come just before a change of deadline, after it has skipped so many of those.
func (c *comparison) withDoubt(p Pinning, steps []step, doubted command, skipped int) string {
	away, pinned := len(c.isles)-1, -1
	for _, s := range steps {
		if pinned < 0 && c.mayPin(s, doubted) {
			if skipped--; skipped < 0 {
				if fault := c.take(step{is: merge, at: away, from: s.at}); fault != "" {
					return fault
				}
				c.now++
				p.InDoubt(func() { c.send(step{at: away, command: doubted}, doubtedAmount) })
				pinned, c.inDoubt = len(c.log), 1<<away
			}
		}
		if fault := c.take(s); fault != "" {
			return fault
		}
	}
	if pinned < 0 || c.knows[0].whole>>pinned&1 == 0 || c.log[pinned].parts&(c.everLost|c.late) != 0 { // a pin is no reason to beat what its own value has lost to
		return ""
	}
	want := p.Read(0, c.now)
	p.Merge(0, away, c.now)
	for _, when := range []string{"", " and chores"} {
		if got := p.Read(0, c.now); got.Values != want.Values || got.Deadline != want.Deadline || got.Version < want.Version {
			return fmt.Sprintf("with the write in doubt%s, a has gone from %+v to %+v", when, want, got)
		}
		p.RunChores(0, c.now)
	}
	return ""
}

// mayPin reports whether a step is sure to change a deadline. A SET or DEL of a collection takes the members that it has, whatever follows.
func (c *comparison) mayPin(s step, doubted command) bool {
	k := &c.isles[s.at]
	v := k.look(c.now + 2)
	return s.is == cmd && s.do == expire && k.whole() && v.shown != 0 && (v.typ == str || doubted.do == expire) && (s.ttl != forever || v.deadline != forever)
}
