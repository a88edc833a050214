package node

import (
	"runtime"
	"testing"
	"time"
)

func TestThreadsFollowTheLoad(t *testing.T) {
	th := throttle{threads: 6, limit: 6}
	var now, used time.Duration
	for _, phase := range []struct {
		cores   float64 // wanted
		seconds float64
		threads int
	}{{0.05, 3.1, 1}, {0.3, 5, 1}, {5, 0.1, 6}, {2, 5, 6}, {0.1, 0.9, 6}, {2, 1, 6}, {0.4, 5, 2}, {0.2, 1.1, 1}, {0.5, 1, 2}} {
		for range int(phase.seconds * 10) {
			now, used = now+loadPeriod, used+time.Duration(min(phase.cores, float64(th.threads))*float64(loadPeriod))
			th.sample(now, used)
		}
		if th.threads != phase.threads {
			t.Fatalf("%d threads after %+v", th.threads, phase)
		}
	}
}

func TestHeadroomFitsTheHeap(t *testing.T) {
	const mib = 1 << 20
	for heap, want := range map[heapUse]int{
		{}: 200, {live: 16 * mib}: 50, {live: 250 * mib}: 4, {live: 300 * mib, scanned: 60 * mib}: 10,
	} {
		if got := heap.percent(); got != want {
			t.Errorf("%+v: GOGC %d, want %d", heap, got, want)
		}
	}
}

func TestADroppedCopyGoesBackToTheSystem(t *testing.T) {
	var s sweeper
	data := make([]byte, 64<<20)
	runtime.GC()
	s.step(0, false, true)
	runtime.KeepAlive(data)
	for now := sweepPeriod; now <= 2*sweepPeriod; now += sweepPeriod {
		s.step(now, false, false)
		for s.sweeping.Load() {
			time.Sleep(time.Millisecond)
		}
	}
	if h := readHeapUse(); h.live+h.idle > 16<<20 {
		t.Fatalf("still held: %+v", h)
	}
}
