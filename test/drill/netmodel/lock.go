package netmodel

import (
	"runtime"
	"sync/atomic"
	"syscall"
)

// A spinLock guards work of well under a microsecond. A sync.Mutex would put its
// waiters to sleep, and on a busy machine each then takes milliseconds to wake,
// in turn, while more join the queue.
type spinLock struct{ held atomic.Bool }

func (l *spinLock) Lock() {
	for tries := 1; l.held.Load() || !l.held.CompareAndSwap(false, true); tries++ {
		switch {
		case tries%(1<<16) == 0: // the holder may be waiting for Go's scheduler
			runtime.Gosched()
		case tries%(1<<11) == 0: // or for the kernel's
			syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0)
		}
	}
}

func (l *spinLock) Unlock() { l.held.Store(false) }
