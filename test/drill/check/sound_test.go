package check

import (
	"flag"
	"reflect"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

var seeds = flag.Uint64("seeds", 300, "how many runs of the model to check")

func TestRightSystemPasses(t *testing.T) {
	t.Parallel()
	var constrained [len(promises)]atomic.Int64
	var next atomic.Uint64
	var wg sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			for seed := next.Add(1); seed <= *seeds; seed = next.Add(1) {
				run := simulate(seed, noBug)
				result := Check(run)
				if !result.OK() {
					t.Errorf("seed %d: %v\nchanges %v\nstarts %v", seed, result.Violations[0], run.Changes, run.Starts)
				}
				for i, tally := range result.Tallies {
					constrained[i].Add(tally.Constrained)
				}
			}
		})
	}
	wg.Wait()
	for i, p := range promises {
		t.Logf("%s constrained %d answers", p, constrained[i].Load())
		if constrained[i].Load() == 0 {
			t.Errorf("%s was never tried", p)
		}
	}
}

// A cache may do all that a keeper does, so calling some nodes caches must raise
// no alarm. It must not blind the checker either.
func TestCallingNodesCachesRaisesNoAlarm(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	caught := 0
	for seed := range *seeds / 3 {
		run, buggy := simulate(seed, noBug), simulate(seed, ignoreFreshness)
		run.keepEvery(2 + int(seed%2))
		if result := Check(run); !result.OK() {
			t.Errorf("seed %d: %v\nchanges %v\nstarts %v", seed, result.Violations[0], run.Changes, run.Starts)
		}
		buggy.keepEvery(2)
		caught += int(min(Check(buggy).Tally(Fresh).Broken, 1))
	}
	if t.Logf("stale reads were caught in %d of %d runs", caught, *seeds/3); caught == 0 {
		t.Error("stale reads were never caught")
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, c := range []struct {
		name    string
		bug     bug
		promise Promise
	}{
		{"ignore freshness", ignoreFreshness, Fresh},
		{"take any break for a split", excuseAnyBreak, Fresh},
		{"ignore tokens", ignoreTokens, SessionForward},
		{"skip the seal", skipSeal, OneOrder},
		{"drop losers", dropLosers, NoLoss},
		{"apply refused writes", applyRefused, NoPhantom},
		{"count twice", countTwice, CountOnce},
		{"set without comparing", blindCompare, OneOrder},
		{"serve alone", serveAlone, LoneRefuses},
		{"never merge", neverMerge, Identical},
		{"elect slowly", slowElection, ShortOutage},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			runs, caught := *seeds/3, 0
			for seed := range runs {
				if Check(simulate(seed, c.bug)).Tally(c.promise).Broken > 0 {
					caught++
				}
			}
			t.Logf("%s caught it in %d of %d runs", c.promise, caught, runs)
			if caught == 0 {
				t.Error("never caught")
			}
		})
	}
}

func TestVerdictIsRepeatable(t *testing.T) {
	run := simulate(1, applyRefused)
	if first, second := Check(run), Check(run); first.OK() || !reflect.DeepEqual(first, second) {
		t.Errorf("first %v\nsecond %v", first, second)
	}
}

func BenchmarkSmallRun(b *testing.B) {
	var runs []*Run
	var ops int64
	for seed := range uint64(50) {
		runs = append(runs, simulate(seed, noBug))
	}
	for i := 0; b.Loop(); i++ {
		ops += Check(runs[i%len(runs)]).Operations
	}
	b.ReportMetric(float64(ops)/float64(b.N), "operations/run")
}
