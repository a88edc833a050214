package faults

import (
	"flag"
	"strings"
	"testing"

	"atoll/test/drill"
	"atoll/test/drill/meshtest"
	"atoll/test/drill/report"
	"atoll/test/drill/scenario"
)

// -drills plays a long split, a thin link and two peers for real; that gain was not measured. It is off because it takes up to 13
// minutes. Turn it on after a change to links or merges. No journal entry covers it.
var drills = flag.Bool("drills", false, "run the drills, which take up to 13 minutes")

// runDrill runs a scenario, in which every promise must hold.
func runDrill(t *testing.T, name string) *report.Report {
	sc, err := scenario.Load("testdata/" + name + ".yaml")
	must(t, err)
	if !*drills {
		t.Skip("needs -drills")
	}
	t.Parallel()
	r := play(t, sc)
	if !r.Passed() {
		t.Error("a promise was broken")
	}
	return r
}

func play(t *testing.T, sc *scenario.Scenario) *report.Report {
	binary, err := meshtest.Binary()
	must(t, err)
	r, err := drill.Run(t.Context(), sc, drill.Options{Dir: t.TempDir(), Binary: binary})
	must(t, err)
	var text strings.Builder
	r.Print(&text)
	t.Log(&text)
	return r
}

// expectLastMerge checks how soon every node had all that the last event joined.
func expectLastMerge(t *testing.T, r *report.Report, mostSeconds float64) {
	if took := r.Events[len(r.Events)-1].VisibleS; took == nil || *took > mostSeconds {
		t.Errorf("the merge was not visible within %v s", mostSeconds)
	}
}

func TestASplitOutlastsEveryTimerAndTheSeedsAreGone(t *testing.T) {
	expectLastMerge(t, runDrill(t, "long-split"), outage.Seconds())
}

func TestTheBestNodeReachesOnlyTwoPeersOneOfThemOneWay(t *testing.T) {
	r := runDrill(t, "two-peers")
	host := "best-0"
	for _, change := range r.HostChanges {
		if host = change.To; change.AtS > r.Events[0].AtS+outage.Seconds() {
			t.Errorf("the host has not settled: %+v", change)
		}
	}
	if host != "best-0" {
		t.Errorf("the host is %s", host)
	}
}

func TestASiteFarBehindRejoinsOverAThinLinkThatDrops(t *testing.T) {
	r := runDrill(t, "thin-link")
	const mostMiB = 160
	expectLastMerge(t, r, 15) // a transfer that began anew would take 20 s
	if r.RSS.KeeperMax > mostMiB {
		t.Errorf("a keeper took %.0f MiB, which is over %d", r.RSS.KeeperMax, mostMiB)
	}
}

func TestASiteThatLeftTheFeedIsCutOff(t *testing.T) { runDrill(t, "thin-then-cut") }

// It needs a machine of 32 cores to itself, so it runs before the other drills.
func TestNoWriteWaitsOver5SecondsAtFullSize(t *testing.T) {
	sc, err := scenario.Load("tidewater")
	must(t, err)
	if !*drills {
		t.Skip("needs -drills")
	}
	if !play(t, sc).Passed() {
		t.Error("a promise was broken")
	}
}
