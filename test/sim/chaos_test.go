package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"atoll/test/testpace"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestChaos")
	seedCount = flag.Uint64("seeds", 40, "how many seeds TestChaos runs")
	showLog   = flag.Bool("log", false, "print the nodes' logs and the faults")
)

func logWriter() io.Writer {
	if *showLog {
		return os.Stdout
	}
	return nil
}

// runSeed turns a panic into an error, so that a long run names every seed that fails.
func runSeed(seed uint64, more func(*storm) []func(), changes ...change) (err error) {
	defer func() {
		if p := recover(); p != nil {
			stack := make([]byte, 4<<10)
			err = fmt.Errorf("panic: %v\n%s", p, stack[:runtime.Stack(stack, false)])
		}
	}()
	_, _, err = chaos(seed, logWriter(), more, changes...)
	return err
}

// TestMain leaves one seed to -short.
func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		*seedCount = 1
	}
	testpace.VirtualTime()
	debug.SetGCPercent(400) // a run has a small heap and much garbage
	m.Run()
}

func TestChaos(t *testing.T) { sweep(t, *seedCount, (*storm).strains) }

// TestDiskChaos has slow, nearly full and damaged disks in place of strained links and loops.
func TestDiskChaos(t *testing.T) { sweep(t, max(1, *seedCount/4), (*storm).diskFaults) }

func sweep(t *testing.T, count uint64, more func(*storm) []func(), changes ...change) {
	var next, failed atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1); n <= count; n = next.Add(1) {
				seed := *firstSeed + n - 1
				if err := runSeed(seed, more, changes...); err != nil {
					failed.Add(1)
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d of %d seeds failed", failed.Load(), count)
}

// A starved node once drew the rest of its site away from a host that they had met again.
func TestTheSeedOfAStarvedSide(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("slow")
	}
	if err := runSeed(85000138, (*storm).strains); err != nil {
		t.Error(err)
	}
}

// A standby once confirmed nothing in an epoch that had the number of its last one.
func TestTheSeedOfARepeatedEpochNumber(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	if err := runSeed(412200820, (*storm).strains); err != nil {
		t.Error(err)
	}
}

// Each of these once found a fault. A seed's faults outlast changes to the
// product, but its timing does not, so most kinds also have a scripted test.
func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("slow")
	}
	for _, seed := range []uint64{5, 57, 134, 161, 266, 422, 434, 1651, 3921, 5565, 16102, 36045, 57574, 76311, 78908, 117783,
		216897, 221442, 247357, 257875, 296438, 403311, 403742, 404296, 404358, 404604, 415576, 521837, 521941, 525174,
		5034436, 5074485, 5082211, 7101563, 20005862, 20040750, 20071238, 30032540, 30044077, 30016503, 30079924} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := runSeed(seed, nil); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		first, _, _ := Chaos(seed, nil)
		second, _, _ := Chaos(seed, nil)
		expectOneTrace(t, seed, first, second)
	}
}

func TestAStormWithCarriedFilesReplaysExactly(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for n := range scriptSeeds() {
		var runs [2]*World
		var both sync.WaitGroup // as in a sweep
		for i := range runs {
			both.Go(func() { runs[i], _, _ = chaos(*firstSeed+n, nil, carrying(new(atomic.Int64)), withCollections) })
		}
		both.Wait()
		expectOneTrace(t, *firstSeed+n, runs[0], runs[1])
	}
}

func expectOneTrace(t *testing.T, seed uint64, first, second *World) {
	t.Helper()
	if first.Trace() != second.Trace() || first.Now() != second.Now() {
		t.Errorf("seed %d: traces %x at %v and %x at %v", seed, first.Trace(), first.Now(), second.Trace(), second.Now())
	}
}
