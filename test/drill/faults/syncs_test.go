package faults

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	drillmesh "atoll/test/drill/mesh"

	"golang.org/x/sys/unix"
)

// A syncGate decides how each fsync and fdatasync of a process ends. A seccomp
// filter passes those calls to it, which needs no privilege.
type syncGate struct {
	hung, failing atomic.Bool
	listener      uintptr
	thread        chan func() // has the filter, which its children inherit
}

func newSyncGate(t *testing.T) *syncGate {
	g := &syncGate{thread: make(chan func())}
	go func() {
		runtime.LockOSThread() // for good: a filter cannot be removed, and a thread's end kills its children
		for job := range g.thread {
			job()
		}
	}()
	if err := g.run(g.install); err != nil {
		t.Skipf("this kernel lets no process intercept system calls: %v", err)
	}
	var serving sync.WaitGroup
	serving.Go(func() {
		for t.Context().Err() == nil {
			g.answerOne()
		}
		unix.Close(int(g.listener))
	})
	t.Cleanup(serving.Wait)
	return g
}

// run does a job on the thread that has the filter.
func (g *syncGate) run(job func() error) error {
	done := make(chan error)
	g.thread <- func() { done <- job() }
	return <-done
}

func (g *syncGate) install() (err error) {
	g.listener, err = drillmesh.InterceptSyncs()
	return err
}

// answerOne waits a moment for a call. One that a signal interrupts meanwhile is made again.
func (g *syncGate) answerOne() {
	if n, _ := unix.Poll([]unix.PollFd{{Fd: int32(g.listener), Events: unix.POLLIN}}, 50); n < 1 || g.hung.Load() {
		time.Sleep(time.Millisecond)
		return
	}
	var call [10]uint64 // a seccomp_notif, which starts with its ID
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, g.listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
		return
	}
	answer := struct {
		id, result uint64
		errno      int32
		flags      uint32
	}{id: call[0], flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	if g.failing.Load() {
		answer.errno, answer.flags = -int32(unix.EIO), 0
	}
	unix.Syscall(unix.SYS_IOCTL, g.listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer)))
}
