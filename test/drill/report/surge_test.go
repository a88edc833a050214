package report

import (
	"testing"
	"time"

	"atoll/test/drill/load"
	"atoll/test/drill/scenario"
)

func TestASurgeIsMeasuredInItsCalmPart(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	surge := func(at time.Duration, rate float64) Step {
		return Step{At: at, Events: []scenario.Event{{Do: scenario.DoRate, SurgePerS: &rate}}}
	}
	f := &Facts{Scenario: &scenario.Scenario{Duration: 30 * s, Sites: []scenario.Site{{Name: "a", Nodes: 2, RAMGiB: []int{8, 4}}}},
		Log: new(load.Log), Steps: []Step{surge(5*s, 100), surge(20*s, 0)},
		Sightings: [][]Sighting{{{Status: load.Status{Host: "a-0"}}, {At: 6 * s, Status: load.Status{Host: "a-1"}}}}}
	for due := 5 * ms; due < 30*s; due += 10 * ms {
		wait := ms
		if due > 5*s && due < 21*s { // a second too long, which is allowed
			wait = 2 * ms
		}
		if f.Log.Writes.Add(load.Job{Due: due, End: due + wait}); due > 5*s && due < 8*s {
			f.Log.Surge.Add(load.Job{Due: due, End: due + s, Fate: load.Uncertain, Doubts: 1})
		} else if due > 5*s && due < 20*s {
			f.Log.Surge.Add(load.Job{Due: due, End: due + ms/2, Fate: load.Refused})
		}
	}
	want := Surge{FromS: 5, ToS: 20, OfferedPerS: 200.02, SavedPerS: 100.01, Uncertain: 0.1, HostChanges: 1,
		RefusalP50: 0.5, RefusalP99: 0.5, BeforeP99: 1, BesideP99: 2, AfterP99: 1}
	if got := f.Surges(); len(got) != 1 || got[0] != want {
		t.Errorf("got %+v", got)
	}
}
