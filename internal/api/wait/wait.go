// Package wait lets one goroutine sleep until any of several files has input, or another goroutine rings.
package wait

import (
	"errors"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An Epoll is an epoll set. Its calls never block, so the runtime is not told of them: that would wake its monitor thread.
type Epoll int

// NewEpoll makes an empty set.
func NewEpoll() (Epoll, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return Epoll(fd), os.NewSyscallError("epoll_create1", err)
}

// Control adds a file or changes its events, which will carry id.
func (e Epoll) Control(op int, fd uintptr, events uint32, id int32) error {
	event := unix.EpollEvent{Events: events, Fd: id}
	if _, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(e), uintptr(op), fd, uintptr(unsafe.Pointer(&event)), 0, 0); errno != 0 {
		return os.NewSyscallError("epoll_ctl", errno)
	}
	return nil
}

// Ready takes as many events as fit in room, oldest first.
func (e Epoll) Ready(room []unix.EpollEvent) []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(e), uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return room[:n]
}

const (
	awake = iota
	rung
	asleep
)

// A Loop runs a function whenever there may be work. It sleeps in Go's poller, and so holds no thread.
// The poller knows only the loop's epoll set, so a file that is muted wakes no thread at all.
type Loop struct {
	set   Epoll
	file  *os.File // the same
	state atomic.Int32
}

// NewLoop makes a loop with no files.
func NewLoop() (*Loop, error) {
	set, err := NewEpoll()
	if err != nil {
		return nil, err
	}
	err = unix.SetNonblock(int(set), true)
	l := &Loop{set: set, file: os.NewFile(uintptr(set), "epoll")}
	// Only a file that the poller has taken can have a deadline.
	if err = errors.Join(err, l.file.SetReadDeadline(time.Time{})); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// Add makes new input on fd wake the loop. A pass that leaves some unread must Ring.
func (l *Loop) Add(fd uintptr) error { return l.set.Control(unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN, 0) }

// Mute stops an added file from waking the loop, or lets it again.
func (l *Loop) Mute(fd uintptr, muted bool) {
	var events uint32
	if !muted {
		events = unix.EPOLLIN
	}
	_ = l.set.Control(unix.EPOLL_CTL_MOD, fd, events, 0) // fails only once either is closed
	if !muted && len(l.set.Ready(make([]unix.EpollEvent, 1))) > 0 {
		l.Ring()
	}
}

// Ring wakes the loop, or keeps it from its next sleep. Any goroutine may call it.
func (l *Loop) Ring() {
	if l.state.Load() != rung && l.state.Swap(rung) == asleep {
		_ = l.file.SetReadDeadline(time.Unix(1, 0)) // fails only once closed
	}
}

// Rung reports whether another pass will follow this one at once.
func (l *Loop) Rung() bool { return l.state.Load() == rung }

// Heard says that this pass will yet do all that the rings so far were for.
func (l *Loop) Heard() { l.state.Store(awake) }

// Run calls pass at once, and after each wake-up, until it reports false.
func (l *Loop) Run(pass func() bool) {
	// The passes run inside one read, because the poller forgets its news of a file when a read begins.
	passes := func(uintptr) (done bool) {
		for l.Heard(); pass(); l.Heard() {
			if l.state.CompareAndSwap(awake, asleep) {
				return false
			}
		}
		return true
	}
	raw, _ := l.file.SyscallConn() // fails only for a nil file
	for raw.Read(passes) != nil && l.file.SetReadDeadline(time.Time{}) == nil {
	}
}

// Close must not be called from a pass.
func (l *Loop) Close() { _ = l.file.Close() }
