package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"atoll/test/drill/scenario"
	"atoll/test/testpace"
)

var scenarioName = flag.String("scenario", "demo", "the scenario that TestScenario plays")

// TestScenario plays a drill's network and events, at about its rate of writes.
func TestScenario(t *testing.T) {
	testpace.Long(t)
	t.Parallel()
	sc, err := scenario.Load(*scenarioName)
	if err != nil {
		t.Fatal(err)
	}
	o := Defaults()
	o.Keys, o.CheckpointBytes, o.Log = 2000, 0, logWriter()
	o.Think = time.Duration(2 * float64(len(sc.Nodes())) / min(sc.Load.WritesPerS, 2000) * float64(time.Second))
	w, err := New(sc, *firstSeed, o)
	if err != nil {
		t.Fatal(err)
	}
	zero := w.Now()
	w.Play()
	for _, e := range sc.Events {
		longest := Wait{}
		for _, wait := range w.Waits() {
			if since := wait.Due - zero - e.At; since > -time.Second && since < 3*time.Second && wait.Saved-wait.Due > longest.Saved-longest.Due {
				longest = wait
			}
		}
		t.Logf("%4v %-60v longest wait %v on %s", e.At, e, (longest.Saved - longest.Due).Round(time.Millisecond), longest.Node)
	}
	if !slices.ContainsFunc(w.Waits(), func(wait Wait) bool { return wait.Due > w.Now()-3*time.Second }) {
		t.Error("no write was saved at the end")
	}
	if _, err := w.Finish(); err != nil {
		t.Error(err)
	}
}
