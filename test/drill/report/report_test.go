package report

import (
	"reflect"
	"testing"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/load"
	"atoll/test/drill/scenario"
	"atoll/test/drill/topology"
)

const ms, s = time.Millisecond, time.Second

// demoFacts has node 8 killed at 10 s, started at 14 s and answering from 16 s, and node 7 alone from 40 s.
func demoFacts(t *testing.T) *Facts {
	sc, err := scenario.Load("demo")
	if err != nil {
		t.Fatal(err)
	}
	f := &Facts{
		Scenario: sc, States: []State{{Topology: topology.New(sc)}}, Sightings: make([][]Sighting, 9),
		Log: &load.Log{Returns: []load.Incident{{At: 1 * s, Node: 8}, {At: 17 * s, Node: 8}, {At: 16 * s, Node: 8}}},
		Changes: []check.Change{
			{Islands: make([]int, 9)}, {At: 10 * s, Islands: []int{8: -1}}, {At: 14 * s, Islands: make([]int, 9)}, {At: 40 * s, Islands: []int{7: 1, 8: 0}},
		},
		Starts: []check.Start{{At: 14 * s, Node: 8}},
	}
	for at, do := range []scenario.Action{10: scenario.DoKill, 14: scenario.DoStart, 40: scenario.DoSplit} {
		if at := time.Duration(at) * s; do != "" {
			f.Steps = append(f.Steps, Step{At: at, Events: []scenario.Event{{At: at, Do: do}}})
		}
	}
	for node := range f.Sightings {
		f.sight(node, 0, "base-0", "1")
	}
	return f
}

func (f *Facts) sight(node int, at time.Duration, host, epoch string) {
	f.Sightings[node] = append(f.Sightings[node], Sighting{At: at, Status: load.Status{Host: host, Standby: "base-1", Epoch: epoch}})
}

func job(node uint16, due, wait time.Duration, fate load.Fate) load.Job {
	return load.Job{Node: node, LastNode: node, Due: due, End: due + wait, Fate: fate}
}

func TestWaitsOutagesAndWhoIsLeftOut(t *testing.T) {
	f := demoFacts(t)
	for _, j := range []load.Job{
		job(3, 2*s, 20*ms, load.Done),        // calm
		job(3, 9500*ms, 900*ms, load.Done),   // caught by the kill
		job(3, 13500*ms, 1200*ms, load.Done), // in two events' windows
		job(3, 14500*ms, 2*s, load.Uncertain),
		job(3, 25*s, 2*ms, load.Done), // calm, and in no window
		job(8, 9990*ms, 50*ms, load.Cut),
		job(8, 15*s, 3*s, load.Done), // not caught up
		job(8, 16001*ms, 1*ms, load.Done),
		job(7, 41*s, 10*s, load.Refused), // alone
	} {
		f.Log.Writes.Add(j)
		f.Log.OtherReads.Add(j)
	}
	r := Build(f)
	if want := (Writes{Offered: 9, Saved: 5, Unsaved: 1, LeftOut: 3}); r.Writes != want {
		t.Errorf("writes: %+v", r.Writes)
	}
	if want := (Reads{Offered: 9, Served: 5, Refused: 1, LeftOut: 3}); r.Reads != want {
		t.Errorf("reads: %+v", r.Reads)
	}
	if got := []float64{r.Events[0].OutageS, r.Events[1].OutageS, r.Events[2].OutageS}; !reflect.DeepEqual(got, []float64{1.2, 2, 0}) {
		t.Errorf("outages: %v", got)
	}
	if w := r.WriteWait; w.FloorP99 != 14+3 || w.CalmP99 < 20 || w.CalmP99 > 20.1 || w.Max != 2000 || r.Sites[2].WriteWait.Max != 1 {
		t.Errorf("waits: %+v, by site %+v", w, r.Sites)
	}
}

func TestNeedlessHostChanges(t *testing.T) {
	f := demoFacts(t)
	for node := range 8 {
		f.sight(node, 10500*ms, "", "")
		f.sight(node, 11*s, "camp-0", "2") // after an event
		f.sight(node, 25*s, "base-0", "3") // a higher rank is ready
		f.sight(node, 28*s, "base-0", "4") // only the standby changed
		f.sight(node, 30*s, "base-1", "5") // needless
	}
	f.sight(8, 22*s, "camp-0", "2") // old news
	r := Build(f)
	want := []HostChange{{11, "base-0", "camp-0", false}, {25, "camp-0", "base-0", false}, {30, "base-0", "base-1", true}}
	if r.NeedlessHostChanges != 1 || !reflect.DeepEqual(r.HostChanges, want) {
		t.Errorf("%+v", r.HostChanges)
	}
}

func TestALateGeneratorIsNamed(t *testing.T) {
	f := demoFacts(t)
	f.Log.Late.Add(1 * ms)
	if m := Build(f).Machine; m.Limited {
		t.Errorf("%+v", m)
	}
	f.Log.Late.Add(30 * ms)
	if m := Build(f).Machine; !m.Limited || !m.LateGenerator || m.LateEmulator {
		t.Errorf("%+v", m)
	}
}
