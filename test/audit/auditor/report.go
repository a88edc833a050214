package auditor

import (
	"fmt"
	"slices"
	"time"
)

// The promises that only some faults put to the test, so a remote run, or one of stalls, can pass without them.
var optional = []string{"examples", "sigterm", "lone", "rejoin", "island", "resolve", "restore", "later"}

// untested lists the promises that the run should have tested and did not.
func (c *checker) untested() []string {
	return slices.DeleteFunc(slices.Clone(promises), func(promise string) bool {
		return c.tested[promise] > 0 || promise == "overload" && !c.Jams || promise == "carry" && c.Errands == nil || (c.Remote || c.Stalls) && slices.Contains(optional, promise)
	})
}

// report prints the verdict on each promise, and says whether all were tested and held.
func (c *checker) report(name string) bool {
	answers := map[string]int{}
	for _, o := range c.Ops {
		answers[o.Status]++
	}
	fmt.Printf("%s: %d commands %v; compared %.1f s after the last; own timer up to %d ms late\n",
		name, len(c.Ops), answers, c.Agreed.Seconds(), c.Late.Milliseconds())
	for _, promise := range promises {
		broken := c.broken[promise]
		fmt.Printf("  %-10s %9d tested %6d broken\n", promise, c.tested[promise], len(broken))
		for _, evidence := range broken[:min(3, len(broken))] {
			fmt.Print("      ", evidence)
		}
	}
	if len(c.waits) > 0 {
		fmt.Println("  under strain or several faults, and not counted as broken:")
	}
	if c.longestWait > 0 {
		fmt.Printf("  a node saved nothing for up to %.1f s\n", c.longestWait.Seconds())
	}
	for _, promise := range promises {
		if waits := c.waits[promise]; len(waits) > 0 {
			fmt.Printf("  %-10s %9d late or refused, such as %s", promise, len(waits), waits[0])
		}
	}
	if c.Remote || len(c.broken)+len(c.waits) > 0 {
		for i, p := range c.Phases {
			fmt.Printf("  %7.3f s %s%s\n", p.From.Seconds(), p.Event, c.atRisk(i))
		}
	}
	untested := c.untested()
	switch {
	case len(c.broken) > 0:
		fmt.Println("  FAIL: promises broken:", len(c.broken))
	case len(untested) > 0:
		fmt.Println("  FAIL: never tested:", untested)
	case len(c.Lacking) > 0:
		fmt.Println("  FAIL: stalls were left out, since the binary lacks these events:", c.Lacking)
	default:
		fmt.Println("  PASS")
	}
	return len(c.broken) == 0 && len(untested) == 0 && len(c.Lacking) == 0
}

// atRisk says how many writes the nodes that stopped before phase i had just saved. A loss of
// power tests their syncs best if it took both the host and the standby.
func (c *checker) atRisk(i int) string {
	p, first := &c.Phases[i], i-1
	for first > 0 && c.Phases[first].To < c.Phases[first].From {
		first--
	}
	if first < 0 || p.To < p.From {
		return ""
	}
	before := &c.Phases[first]
	var writes [3]int // by how many of their two holders stopped
	for _, w := range c.Ops {
		if w.saved() && w.End > before.To-time.Second && w.Start < p.From {
			writes[len(slices.DeleteFunc(c.receipt(w), func(h int) bool { return before.Off[h] || !p.Off[h] }))]++
		}
	}
	if writes[1]+writes[2] == 0 {
		return ""
	}
	return fmt.Sprintf(": stopped one holder of %d recent writes, and both of %d", writes[1], writes[2])
}
