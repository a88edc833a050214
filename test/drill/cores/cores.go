// Package cores spreads the threads of a large drill over the machine. Left to
// the kernel, hundreds of them queue on a few cores while others are idle.
package cores

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Crowd is the number of nodes above which a drill places its threads.
const Crowd = 64

// group is how many cores a thread may choose from, in case another program takes one.
const group = 4

// allowed lists the cores that this process had before any thread was placed.
var allowed = sync.OnceValue(func() (cores []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) == nil {
		for core := 0; len(cores) < set.Count(); core++ {
			if set.IsSet(core) {
				cores = append(cores, core)
			}
		}
	}
	return cores
})

// Anywhere is the turn of a thread that may use any core.
const Anywhere = math.MinInt

// Groups is the number of sets that Confine makes of so many cores.
func Groups(cores int) int { return max(cores/group, 1) }

// Confine keeps the calling thread, and what it starts, on a few cores. Turns go
// round the cores from the first, or from the last if negative.
func Confine(turn int) {
	var set unix.CPUSet
	all := allowed()
	for i, core := range all {
		if turn == Anywhere || (i-turn)%Groups(len(all)) == 0 {
			set.Set(core)
		}
	}
	_ = unix.SchedSetaffinity(0, &set) // only a help
}

// Borrow gives the caller its thread to tune, until giveBack undoes the tuning.
// A goroutine that ended while it had a thread would end that too, and the kernel
// would kill any child that the thread had once started with Pdeathsig.
func Borrow() (giveBack func()) {
	runtime.LockOSThread()
	var set unix.CPUSet
	setErr := unix.SchedGetaffinity(0, &set)
	attr, attrErr := unix.SchedGetAttr(0, 0)
	return func() {
		// Each is only a help.
		if setErr == nil {
			_ = unix.SchedSetaffinity(0, &set)
		}
		if attrErr == nil {
			_ = unix.SchedSetAttr(0, attr, 0)
		}
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) // 0 is the thread's default
		runtime.UnlockOSThread()
	}
}

// nappers are the threads that may sleep without telling Go. Half of its processors stay free for other work.
var nappers atomic.Int32

var mostNappers = int32(runtime.GOMAXPROCS(0) / 2)

// Nap sleeps for about a millisecond at most. A signal ends it early.
// Where it can, it keeps its processor, which Go's monitor would otherwise hand to a thread that has nothing to do.
func Nap(d time.Duration) {
	timeout := unix.NsecToTimespec(int64(d))
	if nappers.Add(1) <= mostNappers {
		unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	} else {
		_ = unix.Nanosleep(&timeout, nil)
	}
	nappers.Add(-1)
}
