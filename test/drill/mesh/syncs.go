package mesh

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A syncGate sees each fsync, fdatasync and io_submit of the nodes, and may hold it. A seccomp
// filter passes those calls to it, which needs no privilege and no help from the nodes.
type syncGate struct {
	listener int
	delays   sync.Map // by process ID
	closed   atomic.Bool
	serving  sync.WaitGroup
}

type syncDelay struct {
	by    time.Duration
	ended <-chan struct{}
}

// InterceptSyncs filters the calling thread, and so the processes that it starts. That cannot
// be undone. Each of their syncs then waits for an answer on the returned descriptor.
func InterceptSyncs() (uintptr, error) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_IO_SUBMIT, Jt: 3},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FDATASYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FSYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	// A held call ignores signals, as one that waits for a real disk does. Else it would begin again.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return listener, nil
}

func newSyncGate() (*syncGate, error) {
	listener, err := InterceptSyncs()
	if err != nil {
		return nil, err
	}
	g := &syncGate{listener: int(listener)}
	g.serving.Go(func() {
		for !g.closed.Load() {
			g.takeOne()
		}
	})
	return g, nil
}

// delay makes each sync of a process take longer, until ctx ends.
func (g *syncGate) delay(ctx context.Context, pid int, by time.Duration) {
	d := &syncDelay{by, ctx.Done()}
	g.delays.Store(pid, d)
	context.AfterFunc(ctx, func() { g.delays.CompareAndDelete(pid, d) })
}

func (g *syncGate) takeOne() {
	const patienceMs = 50 // so that it notices close
	if n, _ := unix.Poll([]unix.PollFd{{Fd: int32(g.listener), Events: unix.POLLIN}}, patienceMs); n < 1 {
		return
	}
	var call struct { // a seccomp_notif
		id     uint64
		thread uint32
		_      [17]uint32
	}
	if g.ioctl(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) != 0 {
		return // its process has ended
	}
	pid, _ := unix.Getpgid(int(call.thread)) // each node leads a group
	held, ok := g.delays.Load(pid)
	if !ok {
		g.release(call.id)
		return
	}
	g.serving.Go(func() {
		select {
		case <-time.After(held.(*syncDelay).by):
		case <-held.(*syncDelay).ended:
		}
		g.release(call.id)
	})
}

func (g *syncGate) release(id uint64) {
	answer := struct { // a seccomp_notif_resp
		id, result   uint64
		errno, flags uint32
	}{id: id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	for g.ioctl(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&answer)) == unix.EINTR {
	}
}

func (g *syncGate) ioctl(request uintptr, arg unsafe.Pointer) unix.Errno {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(g.listener), request, uintptr(arg))
	return errno
}

// Close is for when the nodes have stopped.
func (g *syncGate) Close() error {
	g.closed.Store(true)
	g.serving.Wait()
	return unix.Close(g.listener)
}

// fillDisk makes every write to a file fail, or lets them pass again.
func (p *process) fillDisk(full bool) error {
	if errors.Is(p.Signal(unix.Signal(0)), os.ErrProcessDone) {
		return nil // its ID may be another's by now
	}
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit); err != nil {
		return err
	}
	if full {
		limit.Cur = 0
	}
	return unix.Prlimit(p.Pid, unix.RLIMIT_FSIZE, &limit, nil)
}
