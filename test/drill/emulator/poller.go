package emulator

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller waits for packets or a time. Go's own timers and network poller are
// exact only to about a millisecond.
type poller struct {
	epoll, wake int
	events      [128]unix.EpollEvent
}

func newPoller() (*poller, error) {
	p := &poller{}
	var err error
	if p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, err
	}
	if p.wake, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err == nil {
		err = p.watch(p.wake)
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) watch(fd int) error {
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

// ready lists sockets that have packets, without waiting, and says if there may be others.
func (p *poller) ready() (events []unix.EpollEvent, more bool) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll),
		uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		return nil, false
	}
	return p.events[:count], int(count) == len(p.events)
}

// wait returns once a socket has a packet, after limit, or early on a signal.
func (p *poller) wait(limit time.Duration) {
	fds := [1]unix.PollFd{{Fd: int32(p.epoll), Events: unix.POLLIN}}
	timeout := unix.NsecToTimespec(int64(limit))
	_, _ = unix.Ppoll(fds[:], &timeout, nil)
}

// interrupt ends this and every later wait.
func (p *poller) interrupt() { _, _ = unix.Write(p.wake, []byte{1, 0, 0, 0, 0, 0, 0, 1}) }

func (p *poller) close() {
	unix.Close(p.epoll)
	unix.Close(p.wake)
}

// preferPromptWakeups asks for short time slices for this thread. On a busy
// machine, Linux 6.12 and later then run it sooner after it wakes, with no
// greater share of the processor. Older kernels ignore the hint.
func preferPromptWakeups() {
	if attr, err := unix.SchedGetAttr(0, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		attr.Runtime = uint64(200 * time.Microsecond)
		_ = unix.SchedSetAttr(0, attr, 0)
	}
}
