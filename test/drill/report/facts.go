package report

import (
	"sort"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/emulator"
	"atoll/test/drill/load"
	"atoll/test/drill/mesh"
	"atoll/test/drill/scenario"
	"atoll/test/drill/topology"
)

// Facts is all that a drill observed. Times run from its time 0.
type Facts struct {
	Scenario *scenario.Scenario
	Keys     []check.Key
	Log      *load.Log

	Steps     []Step
	States    []State        // oldest first; the first is at time 0
	Changes   []check.Change // likewise
	Starts    []check.Start
	Sightings [][]Sighting // by node, oldest first

	Verdict                   check.Result
	Identical                 *time.Duration // how long the nodes took to agree; nil if they did not
	Conflicts, ConflictedKeys int

	HostReadsPeak int64
	Usage         []mesh.Usage // by node
	BenchCPU      time.Duration
	Traffic       []Traffic
	Network       emulator.Stats
	Skew          time.Duration // how far the clients' clocks may be from the faults' clock
	Cores         int
}

// Step is the events that happened together.
type Step struct {
	At      time.Duration
	Events  []scenario.Event // with their nodes resolved
	Parts   [][]int          // the islands that it merged, if any
	Visible *time.Duration   // nil if the merge never became visible

	Readable map[int]time.Duration // the same for each node, in a local drill
}

// State is the true network from At on.
type State struct {
	At       time.Duration
	Topology *topology.Topology
}

// Traffic is each link's Mbit/s in the busiest second that lay within a span.
type Traffic struct {
	check.Span
	PeakMbit []float64
}

// Sighting is a node's status, noted when it changed. It is blank if the node gave none.
type Sighting struct {
	At time.Duration
	load.Status
	Until time.Duration // when the last question that had this answer was sent
}

// latest is the last item at or before t, or the first if none is.
func latest[T any](items []T, t time.Duration, at func(T) time.Duration) T {
	return items[max(sort.Search(len(items), func(i int) bool { return at(items[i]) > t })-1, 0)]
}

// calmAfter is how long after an event the calm begins.
const calmAfter = 5 * time.Second

// disturbances lists the time of every event, and of the end of each that lasts.
func (f *Facts) disturbances() (times []time.Duration) {
	for _, step := range f.Steps {
		times = append(times, step.At)
		for _, e := range step.Events {
			if e.Lasts() > 0 {
				times = append(times, step.At+e.Lasts())
			}
		}
	}
	return times
}

// An Ailment is the time for which a node was slowed, or its disk was bad.
type Ailment struct {
	check.Span
	Node int
	Do   scenario.Action
}

// Ailments lists those of the steps. One ends early if its node is killed, or another of its kind replaces it.
func (f *Facts) Ailments() (all []Ailment) {
	for _, step := range f.Steps {
		for _, e := range step.Events {
			node := f.Scenario.NodeIndex(e.Node)
			for i := range all {
				if a := &all[i]; a.Node == node && a.From < step.At && (e.Do == a.Do || e.Do == scenario.DoKill) {
					a.To = min(a.To, step.At)
				}
			}
			if e.Ails() {
				all = append(all, Ailment{check.Span{From: step.At, To: step.At + e.For}, node, e.Do})
			}
		}
	}
	return all
}

// isCalm reports whether all of a span is calm.
func isCalm(disturbances []time.Duration, from, to time.Duration) bool {
	for _, at := range disturbances {
		if to >= at && from <= at+calmAfter {
			return false
		}
	}
	return true
}
