package check

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

const (
	// These leave room to add or subtract any real time.
	always = time.Duration(math.MinInt64 / 4)
	never  = time.Duration(math.MaxInt64 / 4)

	// blur is how far a fault's true moment may be from the recorded one.
	blur = 100 * time.Millisecond

	none = -1 // no island, stretch, write or edge
)

// timeline is what the faults imply about the mesh.
type timeline struct {
	eras          []era
	limits        Limits
	stretches     []stretch
	fates         []fate
	fateOf        []int32 // by node
	lastChange    time.Duration
	cohorts       []cohort
	lastNewCohort int               // the last era in which one begins
	starts        [][]time.Duration // by node
	// clockUntil is when a restart may first have lost the mesh clock.
	clockUntil time.Duration
	hasCaches  bool
	detours    [][]Span // see Run
	gated      [][]Span // those of one key, which alone is judged by this timeline
	hindrances
}

// era is a time in which no island changes.
type era struct {
	from, to time.Duration
	found    time.Duration // see Change
	turmoil  bool
	places   []place  // by node
	members  []member // the cohorts whose stays hold it
	lenders  []lender
	// Since wholeSince all nodes are together, and hold what was saved after safeFrom.
	wholeSince, safeFrom time.Duration
}

// place is a node's lot in one era.
type place struct {
	island int32 // its lowest node, or none
	size   int32 // of the island
	lineage
	// From steadyFrom it has been in a settled island, with no merge and no absence.
	steadyFrom time.Duration
	aloneUntil time.Duration // when it last ran with no other node
	upAt       time.Duration // by when its process had loaded its disk

	solo       bool          // it is alone, and may go on so: it has not lost its disk since it last had company
	paused     bool          // not running, but packets may be waiting for it
	started    bool          // its process starts as this era begins
	life       int32         // how many disks it has lost
	stay       int32         // how many times it has lost all that it held: see cutStays
	sameCopy   bool          // its stay begins in this era, but it has the copy that it had in the last
	newKeepers time.Duration // when a keeper last joined or left it, as a cache
	cohort     int32
	member     int32 // in era.members, for the node that stands for its cohort
	keeps      bool  // it holds a whole copy as the era begins
	drought    drought

	lastRead    time.Duration // the latest start of a read that it served within this era
	lastOwnRead time.Duration // the same, for a read that took no detour and passed no gate
	firstAnswer time.Duration // the earliest answer to a command sent in this era
}

func newTimeline(run *Run, limits Limits, gated [][]Span) (*timeline, error) {
	changes, err := completeChanges(run)
	if err != nil {
		return nil, err
	}
	t := &timeline{limits: limits, clockUntil: never, detours: run.Detours, gated: gated, hindrances: newHindrances(run.Hindered), starts: make([][]time.Duration, len(run.Nodes))}
	t.cutEras(run, changes)
	for _, s := range run.Starts {
		t.noteStart(s)
		t.starts[s.Node] = append(t.starts[s.Node], s.At)
	}
	t.noteSolos(run)
	for e := range t.eras {
		t.traceIslands(e)
	}
	t.findClockLoss()
	if err := t.noteKeepers(run); err != nil {
		return nil, err
	}
	t.noteWholeMesh(run.Starts)
	return t, nil
}

// completeChanges adds what a record leaves unsaid: that all nodes were together
// while they loaded the keys, and that a node is down just before it starts.
func completeChanges(run *Run) ([]Change, error) {
	if len(run.Changes) == 0 {
		return nil, errors.New("the run has no islands")
	}
	changes := append([]Change{{At: always, Islands: make([]int, len(run.Nodes))}}, run.Changes...)
	for i, c := range run.Changes {
		if len(c.Islands) != len(run.Nodes) || c.At < changes[i].At {
			return nil, fmt.Errorf("change %d is out of order, or does not list every node", i)
		}
	}
	after := func(at time.Duration) int {
		return sort.Search(len(changes), func(i int) bool { return changes[i].At > at })
	}
	for _, s := range run.Starts {
		if s.Node < 0 || s.Node >= len(run.Nodes) {
			return nil, fmt.Errorf("unknown node %d starts", s.Node)
		}
		next := after(s.At)
		if !slices.ContainsFunc(changes[after(s.At-blur)-1:next], func(c Change) bool { return c.Islands[s.Node] < 0 }) {
			up := changes[next-1].Islands
			down := slices.Clone(up)
			down[s.Node] = -1
			changes = slices.Insert(changes, next, Change{At: s.At, Islands: down}, Change{At: s.At, Islands: up})
		}
	}
	return changes, nil
}

func (t *timeline) cutEras(run *Run, changes []Change) {
	var cuts []time.Duration
	for _, s := range run.Turmoil {
		cuts = append(cuts, s.From, s.To)
	}
	t.lastChange = changes[len(changes)-1].At
	for _, at := range cuts {
		if at < never {
			t.lastChange = max(t.lastChange, at)
		}
	}
	// Excuses begin only with an era, so one begins wherever a split may become real.
	for _, c := range changes {
		if slices.ContainsFunc(c.Islands, func(label int) bool { return label < 0 || label != c.Islands[0] }) {
			cuts = append(cuts, c.At+realAfter)
		}
	}
	for _, s := range run.Turmoil {
		if s.From+realAfter < s.To {
			cuts = append(cuts, s.From+realAfter)
		}
	}
	slices.Sort(cuts)
	add := func(from time.Duration, islands []int) {
		if n := len(t.eras); n > 0 {
			t.eras[n-1].to = from
		}
		turmoil := slices.ContainsFunc(run.Turmoil, func(s Span) bool { return s.From <= from && from < s.To })
		t.eras = append(t.eras, era{from: from, to: never, turmoil: turmoil, places: placesOf(islands)})
	}
	for i, c := range changes {
		to := never
		if i+1 < len(changes) {
			to = changes[i+1].At
		}
		add(c.At, c.Islands)
		t.last().found = c.Found
		for ; len(cuts) > 0 && cuts[0] < to; cuts = cuts[1:] {
			if cuts[0] > t.eras[len(t.eras)-1].from {
				add(cuts[0], c.Islands)
			}
		}
	}
}

func placesOf(islands []int) []place {
	places := make([]place, len(islands))
	for n, label := range islands {
		places[n] = place{island: none, lineage: unsettled(never), paused: label < 0, lastRead: always, lastOwnRead: always, firstAnswer: never}
		if label >= 0 {
			lowest := slices.Index(islands, label)
			places[n].island = int32(lowest)
			places[lowest].size++
		}
	}
	for n, p := range places {
		if p.island != none {
			places[n].size = places[p.island].size
		}
	}
	return places
}

// noteStart ties a start to the era in which its node comes back, which may be
// recorded a little before or after it.
func (t *timeline) noteStart(s Start) {
	down := func(e int) bool { return t.eras[e].places[s.Node].island == none }
	e := t.eraAt(s.At)
	for e < len(t.eras) && down(e) {
		e++
	}
	if e == len(t.eras) {
		return // it never came up
	}
	for !down(e - 1) {
		e--
	}
	t.eras[e].places[s.Node].started = true
	for k := e - 1; k >= 0 && down(k); k-- {
		t.eras[k].places[s.Node].paused = false
	}
	for k := e; s.DiskLost && k < len(t.eras); k++ {
		t.eras[k].places[s.Node].life++
	}
}

func (t *timeline) noteSolos(run *Run) {
	for n, solo := range run.Solo {
		var knownLife int32 // that of the last disk which others have seen
		for e := 0; solo && e < len(t.eras); e++ {
			p := &t.eras[e].places[n]
			if p.size > 1 || t.eras[e].turmoil {
				knownLife = p.life
			}
			p.solo = p.size == 1 && p.life == knownLife
		}
	}
}

// noteAnswer records that a node was serving.
func (t *timeline) noteAnswer(op *Op) {
	if !answered(op) {
		return
	}
	era := &t.eras[t.eraAt(op.Start)]
	p := &era.places[op.Node]
	p.firstAnswer = min(p.firstAnswer, op.End)
	if s := t.stretchOf(op); s != none {
		t.stretches[s].firstAnswer = min(t.stretches[s].firstAnswer, op.End)
	}
	if op.Kind == Get && op.End+blur < era.to {
		p.lastRead = max(p.lastRead, op.Start)
		if !t.tookDetour(op) && !endsIn(t.gated, op) {
			p.lastOwnRead = max(p.lastOwnRead, op.Start)
		}
	}
}

func (t *timeline) tookDetour(op *Op) bool { return endsIn(t.detours, op) }

// endsIn reports whether an operation ends in one of its node's spans.
func endsIn(spans [][]Span, op *Op) bool { return during(spans, int(op.Node), op.End) }

func during(spans [][]Span, node int, at time.Duration) bool {
	return node < len(spans) && slices.ContainsFunc(spans[node], func(s Span) bool { return s.From <= at && at <= s.To })
}

func (t *timeline) restarted(node uint16, from, to time.Duration) bool {
	return slices.ContainsFunc(t.starts[node], func(at time.Duration) bool { return from <= at && at <= to })
}

func answered(op *Op) bool { return op.Outcome == OK || op.Outcome == Skipped }

func (t *timeline) eraAt(at time.Duration) int {
	return sort.Search(len(t.eras)-1, func(e int) bool { return t.eras[e].to > at })
}

func (t *timeline) placeAt(node int, at time.Duration) *place {
	return &t.eras[t.eraAt(at)].places[node]
}

func (t *timeline) last() *era { return &t.eras[len(t.eras)-1] }

// stretchOf returns the stretch that holds all of an answered write, or none.
func (t *timeline) stretchOf(op *Op) int32 {
	if op.Kind == Get || !answered(op) {
		return none
	}
	s := t.placeAt(int(op.Node), op.Start).stretch
	if s == none || s != t.placeAt(int(op.Node), op.End).stretch ||
		op.Start < t.stretches[s].From || op.End+blur > t.stretches[s].To {
		return none
	}
	return s
}
