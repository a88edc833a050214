package node

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	loadPeriod = 100 * time.Millisecond
	calmPeriod = time.Second
	// Shares of its threads' time. Halving must not lead straight to doubling.
	fullShare, busyShare, calmShare = 0.8, 0.4, 0.16
	// For a long job, the loop, the log and the collector.
	longJobThreads = 4
)

// threadLimit is at least two, so that a checkpoint cannot hold up the loop.
// Past eight, idle threads only spin.
var threadLimit = sync.OnceValue(func() int { return min(max(runtime.GOMAXPROCS(0), 2), 8) })

// A throttle gives Go as few threads as the load needs. With a spare one, the
// runtime wakes it for each packet and command, only for it to find no work.
type throttle struct {
	threads, limit int
	at, used       time.Duration // of the last sample
	calmSince      time.Duration
}

// sample takes the processor time used so far, and returns the threads to have.
func (t *throttle) sample(now, used time.Duration) int {
	share := float64(used-t.used) / float64(now-t.at) / float64(t.threads)
	t.at, t.used = now, used
	switch {
	case share > fullShare:
		t.threads, t.calmSince = t.limit, now
	case share > busyShare:
		t.threads, t.calmSince = min(2*t.threads, t.limit), now
	case share > calmShare:
		t.calmSince = now
	case now-t.calmSince >= calmPeriod:
		t.threads, t.calmSince = (t.threads+1)/2, now
	}
	return t.threads
}

func processorTime() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

// A tuner fits the Go runtime to what the node is doing. It runs on the loop,
// so it costs no wake-up of its own.
type tuner struct {
	throttle
	sweeper
	applied  int // threads
	apply    func(threads int) int
	applying sync.Mutex
}

func newTuner(now time.Duration) *tuner {
	tuneCollector()
	return &tuner{apply: runtime.GOMAXPROCS, throttle: throttle{threads: 1, limit: threadLimit(), at: now, used: processorTime(), calmSince: now}}
}

// step is told if a long job is under way, and if the node has a copy.
func (t *tuner) step(now time.Duration, longJob, keeper bool) {
	if now-t.at >= loadPeriod {
		t.sample(now, processorTime())
	}
	if least := min(longJobThreads, t.limit); longJob && t.threads <= least {
		t.threads, t.calmSince = least, now
	}
	if threads := t.threads; threads != t.applied && t.applying.TryLock() {
		t.applied = threads
		go func() { // it waits for any collection to end, which takes seconds with a million hashes
			defer t.applying.Unlock()
			t.apply(threads)
		}()
		runtime.Gosched() // a busy loop may have the only thread
	}
	t.sweeper.step(now, longJob, keeper)
}

func (t *tuner) close() {
	t.applying.Lock()
	defer t.applying.Unlock()
	t.apply(t.limit)
}
