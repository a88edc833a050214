package check

import (
	"fmt"
	"slices"
	"time"
)

// A path that keeps failing may count as down, so its islands are undefined meanwhile.
// Each side must go on serving all the same, and those waits do not start anew at a flap.

const (
	// longestFlap is the longest that a flapping path stays up or down.
	longestFlap = 4500 * time.Millisecond
	// flapHold is how long after the last flap the sides may stay apart.
	flapHold = 3500 * time.Millisecond
)

// A Flapping is a time in which the same split was made at least three times, with no other change between.
type Flapping struct {
	Span
	Sides []int // by node
}

// Flappings finds those in a run's changes.
func Flappings(changes []Change) (found []Flapping) {
	for first := 1; first < len(changes); first++ {
		sides, last := changes[first].Islands, first
		for last+1 < len(changes) && changes[last+1].At-changes[last].At <= longestFlap && slices.Equal(changes[last+1].Islands, changes[last-1].Islands) {
			last++
		}
		if last-first >= 4 && !slices.Contains(sides, -1) && !slices.ContainsFunc(changes[first-1].Islands, func(i int) bool { return i != changes[first-1].Islands[0] }) {
			found, first = append(found, Flapping{Span{changes[first].At, changes[last].At}, sides}), last
		}
	}
	return found
}

// Turmoil is the time in which the islands are undefined.
func (f Flapping) Turmoil() Span { return Span{f.From, f.To + flapHold} }

// Outages describes each side of two nodes or more that answered no read, or no write, for over 5 s.
func (f Flapping) Outages(sessions []*Session) (outages []Violation) {
	type service struct {
		side int
		what string
	}
	answers := map[service][]time.Duration{}
	for _, s := range sessions {
		for op := range s.All() {
			if answered(op) && f.From < op.End {
				to := service{f.Sides[op.Node], "write"}
				if op.Kind == Get {
					to.what = "read"
				}
				answers[to] = append(answers[to], op.End)
			}
		}
	}
	for node, side := range f.Sides {
		if slices.Index(f.Sides, side) != node || !slices.Contains(f.Sides[node+1:], side) {
			continue
		}
		for _, what := range []string{"read", "write"} {
			times := append(answers[service{side, what}], f.From)
			if slices.Sort(times); times[len(times)-1] < f.To {
				times = append(times, f.To)
			}
			for i, at := range times[1:] { // a wait that outlasts the last flap counts whole
				if gap := at - times[i]; times[i] < f.To && gap > outageLimit {
					outages = append(outages, Violation{Promise: ShortOutage, At: times[i],
						Detail: fmt.Sprintf("under a flapping path, the side of node %d answered no %s for %s", node, what, seconds(gap))})
				}
			}
		}
	}
	return outages
}
