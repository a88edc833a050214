package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	leastHeadroom = 8 << 20
	// leanHeadroom is for a cache with one thread, which makes little garbage.
	leanHeadroom = 6 << 20
	sweepPeriod  = 2 * time.Second
	// restPeriod without a collection means that a burst is over, and its buffers have expired.
	restPeriod = 12 * time.Second
	// Collections that follow each other within hastyPeriod double the headroom, up to mostHeadroom or a 64th of the memory.
	hastyPeriod  = 400 * time.Millisecond
	mostHeadroom = 48 << 20
)

// heapUse is the heap as of the last collection, apart from idle.
type heapUse struct {
	live, scanned uint64 // scanned is the part with pointers
	idle          uint64 // free, and not given back to the system
	cycles        uint64 // collections that garbage has caused
	lean          bool   // see leanHeadroom
}

var (
	leanHeap      atomic.Bool
	hastyHeadroom atomic.Uint64 // the haste's, for the sweeper
)

// A haste follows how often a node collects. With the usual headroom, one that takes 200,000 writes a second would spend a fifth of its time on that.
type haste struct {
	collectedAt    time.Duration
	headroom, most uint64
}

// after takes the end of a collection, and the headroom that the node needs anyway.
func (h haste) after(now time.Duration, usual uint64) haste {
	switch period := now - h.collectedAt; {
	case period < hastyPeriod:
		h.headroom = min(2*max(h.headroom, usual), h.most)
	case period > 4*hastyPeriod:
		h.headroom = h.headroom * uint64(4*hastyPeriod/time.Millisecond) / uint64(period/time.Millisecond)
	}
	if h.collectedAt = now; h.headroom < usual {
		h.headroom = 0
	}
	return h
}

func readHeapUse() heapUse {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/cycles/automatic:gc-cycles"},
	}
	metrics.Read(samples)
	return heapUse{samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64(), leanHeap.Load()}
}

// headroom is the garbage to allow between collections. The store has no
// pointers, so its size adds little to a collection's cost, and earns little.
func (h heapUse) headroom() uint64 {
	least := uint64(leastHeadroom)
	if h.lean {
		least = leanHeadroom
	}
	return max(least, h.live/25, h.scanned)
}

// percent is a headroom as GOGC, which counts a smaller heap as 4 MiB.
func (h heapUse) percent(headroom uint64) int { return int((100*headroom-1)/max(h.live, 4<<20) + 1) }

// tuneCollector sets GOGC anew after each collection, unless the user has set it.
var tuneCollector = sync.OnceFunc(func() {
	// GOGC gives the operator Go's own trade of memory for time. An early run found no gain: 100 made 235,000 writes a second
	// against 238,000 (journal/decisions/peers.md). Unset, since tuning kept a busy keeper at 292 to 309 MiB, against 355 to 382
	// with GOGC 25 and ballast (journal/decisions/node-loop.md). Set it only if a profile shows the collector to be the limit.
	if os.Getenv("GOGC") == "" {
		usable, _ := usableMemory(machineMemory())
		retune(0, haste{most: min(mostHeadroom, uint64(usable)/64)})
	}
})

func retune(percent int, pace haste) {
	use := readHeapUse()
	pace = pace.after(bootTime(), use.headroom())
	hastyHeadroom.Store(pace.headroom)
	// Setting it stops the world, so small changes are let go.
	if want := use.percent(max(use.headroom(), pace.headroom)); 4*want < 3*percent || 4*want > 5*percent {
		percent = want
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*int), func(percent int) { retune(percent, pace) }, percent)
}

// A sweeper gives memory back to the system after a merge or a burst, or once the node has
// given up its copy. The runtime would take minutes, and keep a tenth.
type sweeper struct {
	due      time.Duration
	owed     int // sweeps to make without looking: a quiet node collects rarely
	keeper   bool
	cycles   uint64
	restAt   time.Duration // zero once that sweep is made
	sweeping atomic.Bool
}

func (s *sweeper) step(now time.Duration, longJob, keeper bool) {
	if s.keeper && !keeper {
		s.owed = 2 // a reader may still have the copy at the first
	}
	if s.keeper = keeper; longJob {
		s.owed = max(s.owed, 1)
	}
	if now < s.due || longJob || s.sweeping.Load() {
		return
	}
	s.due = now + sweepPeriod
	leanHeap.Store(!keeper && runtime.GOMAXPROCS(0) == 1)
	h := readHeapUse()
	needed := h.headroom()
	if h.cycles != s.cycles {
		needed = max(needed, hastyHeadroom.Load())
		if s.cycles, s.restAt = h.cycles, now+restPeriod; keeper {
			s.owed = 0 // a busy one would only take the same pages again
		}
	} else if keeper && s.restAt > 0 && now >= s.restAt {
		s.owed, s.restAt = max(s.owed, 1), 0
	}
	if s.owed > 0 || h.idle > needed+leastHeadroom {
		s.owed = max(0, s.owed-1)
		s.sweeping.Store(true)
		go func() {
			debug.FreeOSMemory()
			s.sweeping.Store(false)
		}()
	}
}
