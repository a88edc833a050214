package drill

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/load"
	"atoll/test/drill/mesh"
	"atoll/test/drill/report"
	"atoll/test/drill/scenario"
)

// What a drill checks itself, beside the checker's promises.
const (
	staysUp  check.Promise = "stays-up" // no node exits unasked
	protocol check.Promise = "protocol" // only the documented replies, and no refusal by closing
)

// heavyLoss is the loss from which a link is neither up nor down.
const heavyLoss = 0.3

// judge fills in the verdict.
func (d *drill) judge(end ending, changes []mesh.Change) {
	f := &d.facts
	for i, change := range changes {
		at := max(change.Began.Sub(d.zero), 0)
		f.Changes = append(f.Changes, check.Change{At: at, Islands: change.Islands})
		if i > 0 { // the ends of pauses and gaps are in no step
			f.States = append(f.States, report.State{At: change.At.Sub(d.zero), Topology: change.Topology})
		}
	}
	slices.SortStableFunc(f.States, func(a, b report.State) int { return cmp.Compare(a.At, b.At) })

	f.Keys = d.keys.Uses()
	run := &check.Run{Keys: f.Keys, Keepers: f.Keepers(), Dumps: end.dumps, KeyName: d.keys.Name, Sessions: f.Log.Sessions,
		Changes: f.Changes, Starts: f.Starts, Turmoil: append(d.turmoil(), d.blurred...), Limits: d.limits(changes)}
	for _, node := range d.sc.Nodes() {
		run.Nodes, run.Solo = append(run.Nodes, node.ID), append(run.Solo, node.Solo)
	}
	for node := range d.nodes {
		run.Detours = append(run.Detours, f.Detours(node))
	}
	run.Slowed = make([][]check.Span, len(d.nodes))
	for _, a := range f.Ailments() {
		if a.Do == scenario.DoSlow {
			run.Slowed[a.Node] = append(run.Slowed[a.Node], a.Span)
		} else {
			run.Hindered = append(run.Hindered, a.Span)
		}
	}
	var agreed time.Duration
	for _, dump := range run.Dumps {
		agreed = max(agreed, dump.At-end.quiet)
	}
	if f.Skew > 0 {
		run.AllowSkew(f.Skew)
	}
	flappings := check.Flappings(f.Changes)
	for _, flapping := range flappings {
		run.Turmoil = append(run.Turmoil, flapping.Turmoil())
	}
	f.Verdict = check.Check(run)
	for _, flapping := range flappings {
		for _, v := range flapping.Outages(run.Sessions) {
			d.addViolation(v.Promise, v.At, v.Detail)
		}
	}

	switch {
	case end.problem == nil && agreed <= settleLimit+2*f.Skew && f.Verdict.Tally(check.Identical).Broken == 0:
		f.Identical = &agreed
	case f.Verdict.Tally(check.Identical).Broken == 0:
		why := cmp.Or(end.problem, fmt.Errorf("the nodes did not agree within %v of quiet", settleLimit))
		d.addViolation(check.Identical, end.quiet+settleLimit, why.Error())
	}
	if whole := slices.IndexFunc(end.dumps, func(d check.Dump) bool { return len(d.Entries) == len(f.Keys) }); whole >= 0 {
		for _, entry := range end.dumps[whole].Entries {
			f.Conflicts += len(entry.History)
			f.ConflictedKeys += min(len(entry.History), 1)
		}
	}
}

func (d *drill) judgeCrashes(crashes []mesh.Crash) {
	d.facts.Verdict.Tallies = append(d.facts.Verdict.Tallies, check.Tally{Promise: staysUp, Constrained: int64(len(d.nodes))})
	for _, crash := range crashes {
		d.addViolation(staysUp, crash.At.Sub(d.zero), crash.Error())
	}
}

// judgeProtocol finds the failures that leave no mark in the checker's record.
func (d *drill) judgeProtocol() {
	f := &d.facts
	f.Verdict.Tallies = append(f.Verdict.Tallies,
		check.Tally{Promise: protocol, Constrained: f.Verdict.Operations, Broken: f.Log.OddityCount - int64(len(f.Log.Oddities))})
	absences := f.Absences()
	unexcused := slices.DeleteFunc(slices.Clone(f.Log.Drops), func(drop load.Incident) bool {
		return absences.During(drop.Node, drop.At-drop.Silent, drop.At)
	})
	for _, drop := range unexcused {
		d.addViolation(protocol, drop.At, fmt.Sprintf("%s dropped a connection while it was meant to be running: %s", d.nodes[drop.Node].ID, drop.Detail))
	}
	for _, oddity := range f.Log.Oddities {
		d.addViolation(protocol, oddity.At, d.nodes[oddity.Node].ID+": "+oddity.Detail)
	}
}

// addViolation counts a violation, and lists it if it is among its promise's first few.
func (d *drill) addViolation(promise check.Promise, at time.Duration, detail string) {
	verdict := &d.facts.Verdict
	listed := 0
	for _, v := range verdict.Violations {
		if v.Promise == promise {
			listed++
		}
	}
	if listed < 5 {
		verdict.Violations = append(verdict.Violations, check.Violation{Promise: promise, At: at, Detail: detail})
	}
	if i := slices.IndexFunc(verdict.Tallies, func(t check.Tally) bool { return t.Promise == promise }); i >= 0 {
		verdict.Tallies[i].Broken++
	}
}

// limits tells the checker how sharply this bench can place a fault in time.
func (d *drill) limits(changes []mesh.Change) check.Limits {
	var roundTrip, applying time.Duration
	for _, state := range d.facts.States {
		for a := range d.nodes {
			for b := range a {
				roundTrip = max(roundTrip, state.Topology.RoundTrip(a, b))
			}
		}
	}
	for _, change := range changes[1:] {
		// A start is slow to apply, but takes nothing away that could still act.
		if slices.ContainsFunc(change.Events, func(e scenario.Event) bool { return e.Do != scenario.DoStart }) {
			applying = max(applying, change.At.Sub(change.Began))
		}
	}
	const jitterAndQueues, probePeriod = 400 * time.Millisecond, 500 * time.Millisecond
	return check.Limits{
		Lag:        roundTrip + jitterAndQueues + applying,
		Finding:    probePeriod + 2*roundTrip + jitterAndQueues + applying, // a probe, then a handshake
		ClockError: max(2*time.Second, 4*roundTrip),
	}
}

// turmoil lists the spans in which an island hangs on a link that loses so much that it is neither up nor down.
func (d *drill) turmoil() (spans []check.Span) {
	states := d.facts.States
	for i, state := range states {
		span := check.Span{From: state.At, To: math.MaxInt64 / 2}
		if i+1 < len(states) {
			span.To = states[i+1].At
		}
		without := state.Topology.Clone()
		for index, l := range d.sc.Links {
			if state.Topology.Link(index).Loss >= heavyLoss {
				_ = without.Apply(scenario.Event{Do: scenario.DoLink, Name: l.Name, Up: new(false)}) // it is known
			}
		}
		if !slices.Equal(without.Islands(), state.Topology.Islands()) {
			spans = append(spans, span)
		}
	}
	return spans
}
