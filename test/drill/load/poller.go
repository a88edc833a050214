package load

import (
	"errors"
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"atoll/internal/api/wait"
	"atoll/test/drill/cores"
)

// poller waits for sockets and for a steady tick. Go's own poller would cost a
// goroutine wake-up and a failing read for each reply, and its timers can be a
// millisecond late, which is as long as a read takes.
type poller struct {
	epoll, timer int
	events       [256]unix.EpollEvent
	more         bool // the last wait left some
}

func newPoller() (*poller, error) {
	epoll, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	p := &poller{epoll: epoll, timer: timer}
	if err := errors.Join(epollErr, timerErr, p.watch(timer, unix.EPOLLIN)); err != nil {
		p.close()
		return nil, fmt.Errorf("load generator: %w", err)
	}
	return p, nil
}

// startTicks makes wait return after first, and every tick from then on.
func (p *poller) startTicks(first time.Duration) error {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(first)), Interval: unix.NsecToTimespec(int64(tick))}
	return unix.TimerfdSettime(p.timer, 0, &spec, nil)
}

func (p *poller) watch(fd int, events uint32) error {
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(fd)})
}

// wait calls ready for each socket that has news. closed says that its peer has gone.
func (p *poller) wait(ready func(fd int, readable, closed bool)) error {
	n, err := unix.EpollWait(p.epoll, p.events[:], -1)
	if err != nil && err != unix.EINTR {
		return fmt.Errorf("load generator: %w", err)
	}
	p.handle(p.events[:max(n, 0)], ready)
	return nil
}

// look is wait for a worker in a crowd, which has no timer. It sleeps for nap whatever comes,
// so that no reply wakes a thread. A wait then reads up to a tick too high.
func (p *poller) look(nap time.Duration, ready func(fd int, readable, closed bool)) {
	if nap > 0 && !p.more {
		cores.Nap(nap)
	}
	events := wait.Epoll(p.epoll).Ready(p.events[:])
	p.more = len(events) == len(p.events)
	p.handle(events, ready)
}

func (p *poller) handle(events []unix.EpollEvent, ready func(fd int, readable, closed bool)) {
	for _, e := range events {
		if int(e.Fd) == p.timer {
			var expirations [8]byte
			unix.Read(p.timer, expirations[:]) // only to rearm it: the clock says which ticks are due
			continue
		}
		ready(int(e.Fd), e.Events&unix.EPOLLIN != 0, e.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0)
	}
}

// transfer reads or writes a socket. That never blocks, so the runtime is not told.
func transfer(call uintptr, fd int, data []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// dial starts a connection without blocking. An error is the fault of this
// machine. A connection that fails shows it later, when it is written to.
func (p *poller) dial(addr netip.AddrPort) (int, error) {
	family, to := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: addr.Addr().As16(), Port: int(addr.Port())})
	if ip := addr.Addr().Unmap(); ip.Is4() {
		family, to = unix.AF_INET, &unix.SockaddrInet4{Addr: ip.As4(), Port: int(addr.Port())}
	}
	fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("load generator: open a socket: %w", err)
	}
	if err = unix.Connect(fd, to); err != unix.EADDRNOTAVAIL { // which means that the ports have run out
		err = errors.Join(
			unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
			// Closing leaves no TIME_WAIT, which could hold the port of a node that restarts.
			unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}),
			p.watch(fd, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP))
	}
	if err != nil {
		unix.Close(fd)
		return -1, fmt.Errorf("load generator: connect to %s: %w", addr, err)
	}
	return fd, nil
}

func (p *poller) close() {
	unix.Close(p.timer)
	unix.Close(p.epoll)
}

// reserveFiles grows the process's table of files now. The kernel would double
// it during the load, and stall every thread that opens a socket while it does.
func (p *poller) reserveFiles() {
	if fd, err := unix.FcntlInt(uintptr(p.epoll), unix.F_DUPFD_CLOEXEC, fileLimit()-1); err == nil {
		unix.Close(fd)
	}
}

// fileLimit is how many files the process may use.
func fileLimit() int {
	limit := unix.Rlimit{Cur: 1024}
	unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // on failure, the usual limit stands
	return int(min(limit.Cur, 1<<16))
}
