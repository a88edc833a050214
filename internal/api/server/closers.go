package server

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// closerPatience bounds the wait for a connection whose goroutine is slow to run.
const closerPatience = 100 * time.Millisecond

// closers has the connections whose clients have closed, and whose last input may be unread. Goroutines run in any
// order, so an app's next write could get ahead of that input. Nothing could mend that if the app still reads the
// closed connection, as ioredis does. So a write first lets them take their turns, in the order in which they closed.
type closers struct {
	mu     sync.Mutex
	epoll  int // reports each close once
	conns  map[int32]*closer
	line   []*closer
	events [64]unix.EpollEvent
}

type closer struct {
	machine uint64
	sock    *socket
	until   time.Time
	done    chan struct{} // closed once it has had its turn
}

// open gives the function that ends it. Without it, or if it fails, no write waits.
func (l *closers) open() (end func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var err error
	if l.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return func() {}
	}
	l.conns = map[int32]*closer{}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.conns = nil
		unix.Close(l.epoll)
	}
}

func (l *closers) watch(c *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conns == nil {
		return
	}
	c.closer = &closer{machine: c.machine, sock: c.sock, done: make(chan struct{})}
	l.conns[int32(c.id)] = c.closer
	_ = c.sock.raw.Control(func(fd uintptr) {
		_ = unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, int(fd), &unix.EpollEvent{Events: unix.EPOLLRDHUP | unix.EPOLLONESHOT, Fd: int32(c.id)})
	})
}

// release says that a connection has had its turn.
func (l *closers) release(c *conn) {
	if c.closer == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.conns, int32(c.id))
	l.line = slices.DeleteFunc(l.line, func(other *closer) bool { return other == c.closer })
	close(c.closer.done)
	c.closer = nil
}

// await returns once a machine's connections that have closed, before own if that has, have had their turns.
func (l *closers) await(machine uint64, own *closer) {
	for _, ahead := range l.ahead(machine, own) {
		if left := time.Until(ahead.until); left > 0 {
			select {
			case <-ahead.done:
			case <-time.After(left):
			}
		}
	}
}

func (l *closers) ahead(machine uint64, own *closer) (ahead []*closer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for n := len(l.events); n == len(l.events) && len(l.conns) > 0; {
		n = readyNow(l.epoll, l.events[:])
		for _, event := range l.events[:n] {
			if closed := l.conns[event.Fd]; closed != nil {
				closed.until, l.line = time.Now().Add(closerPatience), append(l.line, closed)
				closed.sock.ring() // a read would end by itself
			}
		}
	}
	for _, closed := range l.line {
		if closed == own {
			break
		}
		if closed.machine == machine {
			ahead = append(ahead, closed)
		}
	}
	return ahead
}
