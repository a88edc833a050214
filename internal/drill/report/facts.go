package report

import (
	"sort"
	"time"

	"atoll/internal/drill/check"
	"atoll/internal/drill/emulator"
	"atoll/internal/drill/load"
	"atoll/internal/drill/mesh"
	"atoll/internal/drill/scenario"
	"atoll/internal/drill/topology"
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
}

// latest is the last item at or before t, or the first if none is.
func latest[T any](items []T, t time.Duration, at func(T) time.Duration) T {
	return items[max(sort.Search(len(items), func(i int) bool { return at(items[i]) > t })-1, 0)]
}

// calmAfter is how long after an event the calm begins.
const calmAfter = 5 * time.Second

// disturbances lists the time of every event, and of every pause's or gap's end.
func (f *Facts) disturbances() (times []time.Duration) {
	for _, step := range f.Steps {
		times = append(times, step.At)
		for _, e := range step.Events {
			if sequel, ok := e.Sequel(); ok {
				times = append(times, step.At+sequel.At-e.At)
			}
		}
	}
	return times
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
