package server

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"atoll/internal/api/guard"
)

const (
	longRun = 16
	// So much input is worth another thread, or takes too long for the node's loop.
	sharedInput, longInput = 1 << 10, 4 << 10
	// closeWait is how long a closing socket waits for more input.
	closeWait = 100 * time.Millisecond
)

// A socket lets a connection wait at once for input, a timeout and a wake-up from elsewhere, and write
// without blocking. Only the Poller watches it, so its input wakes no thread while the node's loop rests.
//
// wake, abort and the background sender run on other goroutines.
type socket struct {
	task
	standing
	endpoint
	file          *os.File
	id            int32 // in the poller
	local, remote net.Addr
	caller        *caller       // nil unless it stands in for one
	waited        time.Duration // see Door.Connect
	tunnel        *tunnel       // nil without TLS

	taken    uint64    // the poller's count of inputs, as of the last read
	more     bool      // input may be waiting though that count has not risen
	deadline time.Time // of the current read; zero for none
	patient  bool      // a wake does not end that read

	deaf   atomic.Bool // the client takes no more replies, though its input may yet be read
	broken atomic.Bool // the node has given up on it

	trail  atomic.Pointer[guard.Trail]
	ending func(*guard.Trail) // gets that while the socket is still open
	came   time.Time          // when the kernel had the first input, if it says

	sent     int64         // bytes given to send
	pending  atomic.Int64  // bytes that the background sender has yet to write
	progress atomic.Int64  // when it last wrote, as time since born
	room     chan struct{} // tells it to try again
	deadWait time.Duration // how long it waits for the client to take anything

	// One system call's buffer and result, kept here to avoid allocation.
	buf             []byte
	n               int
	errno           syscall.Errno
	run             uint // reads since one left no input
	readFn, writeFn func(fd uintptr)
}

// newSocket makes a socket from a copy of conn's file. The caller closes conn, which takes it from Go's poller.
func newSocket(conn net.Conn, deadWait time.Duration) (*socket, error) {
	s := &socket{local: conn.LocalAddr(), remote: conn.RemoteAddr(), room: make(chan struct{}, 1), deadWait: deadWait}
	switch c := conn.(type) {
	case *tunnel:
		s.tunnel, c.sock, conn = c, s, c.Conn
	case pairEnd:
		s.caller, s.waited = c.caller, c.waited
	}
	var err error
	if s.file, err = unpolledCopy(conn.(syscall.Conn)); err != nil {
		return nil, err
	}
	s.endpoint, s.machine = newEndpoint(s.file), machineOf(s.remote)
	if s.readFn = s.readFirst; s.tunnel != nil { // whose first input is no command
		s.readFn = s.readLater
	}
	s.writeFn = func(fd uintptr) { s.n, s.errno = sendNow(fd, s.buf) }
	return s, nil
}

// readFirst also learns when the input came. A script's write and close can wait for longer than it takes to run the next.
func (s *socket) readFirst(fd uintptr) {
	if s.n, s.came, s.errno = receiveStamped(fd, s.buf, unix.MSG_DONTWAIT); s.n > 0 {
		s.readFn = s.readLater
	}
}

// readLater never blocks, so the runtime need not be told; telling it would wake its monitor thread for
// each command. But only that thread preempts a connection whose input never ends, so a long run tells it.
func (s *socket) readLater(fd uintptr) {
	var n uintptr
	if s.run++; s.run%longRun == 0 {
		n, _, s.errno = syscall.Syscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&s.buf[0])), uintptr(len(s.buf)), unix.MSG_DONTWAIT, 0, 0)
	} else {
		n, _, s.errno = syscall.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&s.buf[0])), uintptr(len(s.buf)), unix.MSG_DONTWAIT, 0, 0)
	}
	s.n = max(0, int(n))
}

// read waits for input. It returns 0 and no error after a wake, or after
// timeout unless that is zero.
func (s *socket) read(buf []byte, timeout time.Duration) (n int, err error) {
	if s.deadline = (time.Time{}); timeout > 0 {
		s.deadline = time.Now().Add(timeout)
	}
	switch {
	case s.tunnel != nil && !s.tunnel.open:
		return 0, s.tunnel.handshake()
	case s.tunnel != nil: // woken or not, since the kernel cannot tell what TLS has buffered
		n, err = s.tunnel.tls.Read(buf)
	case s.woken.Load():
		err = os.ErrDeadlineExceeded
	default:
		n, err = s.receive(buf)
	}
	if n > 0 {
		return n, nil // the next read meets any error again
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		s.forgetWake()
		return 0, nil
	}
	return 0, err
}

// receive is read beneath any TLS. It asks the kernel only if there may be input.
func (s *socket) receive(buf []byte) (int, error) {
	for {
		if inputs := s.inputs.Load(); inputs != s.taken || s.more || s.ended.Load() || s.broken.Load() {
			s.taken, s.wrote = inputs, false
			if n, err := s.receiveNow(buf); err != syscall.EAGAIN {
				return n, err
			}
		}
		s.leaveLine(s.taken)
		var left time.Duration
		if !s.deadline.IsZero() {
			left = cmp.Or(time.Until(s.deadline), -1)
		}
		if left < 0 || s.woken.Load() && !s.patient {
			return 0, os.ErrDeadlineExceeded
		}
		s.run = 0
		s.pause(left)
	}
}

func (s *socket) receiveNow(buf []byte) (int, error) {
	s.buf = buf
	err := s.raw.Control(s.readFn)
	switch s.more = s.n == len(buf); {
	case err != nil:
		return 0, err
	case s.errno != 0:
		return 0, s.errno
	case s.n == 0:
		return 0, io.EOF
	case s.n >= longInput || s.n >= sharedInput && s.poller.borrower.Load() == nil || s.run >= longRun:
		s.moveApart()
	}
	return s.n, nil
}

// sentInAll counts what TLS sent by itself too.
func (s *socket) sentInAll() int64 {
	if s.tunnel != nil {
		return s.sent + s.tunnel.greeted
	}
	return s.sent
}

// delivered is how many bytes the client's kernel has surely taken.
func (s *socket) delivered() int64 {
	return s.sent - int64(s.unsent()) - int64(s.queued(unix.SIOCOUTQ))
}

// send writes b, or starts to, and returns the buffer to go on appending to.
// While an earlier send is unfinished that is b itself; a wake marks its end.
func (s *socket) send(b []byte) []byte {
	if s.deaf.Load() {
		return nil
	}
	if len(b) == 0 || s.unsent() > 0 {
		return b
	}
	if s.tunnel != nil {
		var err error
		if b, err = s.tunnel.seal(b); err != nil {
			s.abort()
			return nil
		}
	}
	rest := s.push(b)
	if s.errno == syscall.EPIPE || s.errno == syscall.ECONNRESET {
		s.deaf.Store(true)
	} else if s.sent += int64(len(b)); len(rest) > 0 {
		if len(rest) < cap(b)/2 { // only the rest counts, so it must not keep much more alive
			rest = bytes.Clone(rest)
		}
		s.pending.Store(int64(len(rest)))
		s.progress.Store(int64(time.Since(s.born)))
		go s.sendSlowly(rest)
		return nil
	}
	return reuse(b)
}

// push writes what fits at once, and returns the rest.
func (s *socket) push(b []byte) (rest []byte) {
	s.buf, s.n = b, 0
	_ = s.raw.Control(s.writeFn) // the background sender meets any error again
	s.buf = nil
	return b[s.n:]
}

// reuse empties a buffer, or lets go of a large one.
func reuse(b []byte) []byte {
	if cap(b) > 2*smallShareBytes {
		return nil
	}
	return b[:0]
}

func (s *socket) sendSlowly(b []byte) {
	if err := s.sendAll(b); errors.Is(err, os.ErrDeadlineExceeded) {
		s.abort()
	} else if err != nil {
		s.deaf.Store(true)
	}
	s.pending.Store(0)
	s.wake()
}

// sendAll blocks until the kernel has taken all of b, or nothing for deadWait.
func (s *socket) sendAll(b []byte) error {
	err := s.poller.watch(s, unix.EPOLL_CTL_MOD, inputEvents|unix.EPOLLOUT)
	for err == nil && len(b) > 0 {
		var n int
		var errno syscall.Errno
		err = s.raw.Control(func(fd uintptr) { n, errno = sendNow(fd, b[:min(len(b), smallShareBytes)]) })
		switch errno {
		case 0:
			b = b[n:]
			s.progress.Store(int64(time.Since(s.born)))
			runtime.Gosched() // a quiet node has one thread
		case syscall.EAGAIN:
			select {
			case <-s.room:
			case <-time.After(s.deadWait):
				err = os.ErrDeadlineExceeded
			}
		default:
			err = errno
		}
	}
	return cmp.Or(err, s.poller.watch(s, unix.EPOLL_CTL_MOD, inputEvents))
}

func (s *socket) noteRoom() {
	select {
	case s.room <- struct{}{}:
	default:
	}
}

// unsent is the size of the unfinished send, whose memory is held until its end.
func (s *socket) unsent() int { return int(s.pending.Load()) }

// awaitProgress waits a while for the unfinished send. It reports false if the
// client has taken nothing for patience. Wakes that it meets are kept for later.
func (s *socket) awaitProgress(patience time.Duration) bool {
	left := patience - time.Since(s.born) + time.Duration(s.progress.Load())
	if left <= 0 || s.deaf.Load() {
		return false
	}
	s.woken.Store(false)
	if s.unsent() > 0 {
		s.sleep(left)
	}
	s.wake()
	return true
}

// abort gives up on the client.
func (s *socket) abort() {
	s.deaf.Store(true)
	s.broken.Store(true)
	s.release()
	s.woken.Store(true)
	s.ring()
}

func (s *socket) release() {
	if trail := s.trail.Load(); trail != nil {
		s.ending(trail)
	}
	_ = s.file.Close()
	s.noteRoom()
}

// close lets the last replies reach the client. Closing with input unread
// would reset the connection, and could destroy them.
func (s *socket) close() {
	if s.tunnel != nil && s.unsent() == 0 && s.tunnel.tls.CloseWrite() == nil && len(s.tunnel.sealed) > 0 {
		s.push(s.tunnel.sealed) // the alert that tells an end from a cut
	}
	if s.machine != 0 { // a socket pair loses no replies
		err := net.ErrClosed
		_ = s.raw.Control(func(fd uintptr) { err = unix.Shutdown(int(fd), unix.SHUT_WR) })
		s.patient, s.deadline = true, time.Now().Add(closeWait)
		for unread := make([]byte, 2*longInput); err == nil && time.Now().Before(s.deadline); {
			s.leaveLine(s.inputs.Load())
			_, err = s.receive(unread)
		}
	}
	s.release()
	s.poller.remove(s)
}
