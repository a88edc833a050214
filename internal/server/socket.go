package server

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	longRun = 16
	// closeWait is how long a closing socket waits for more input.
	closeWait = 100 * time.Millisecond
)

// A socket lets one goroutine wait at once for input, a timeout and a wake-up
// from elsewhere, and write without blocking. So a connection needs no second
// goroutine and no lock, and a write costs one wake-up in and one out.
//
// wake, abort and the background sender run on other goroutines.
type socket struct {
	tcp    stream
	raw    syscall.RawConn
	tunnel *tunnel // nil without TLS

	woken  atomic.Bool
	bell   chan struct{} // rung by wake, for a goroutine that is not reading
	timed  bool          // a read deadline is set
	ending func()        // called by abort, while the socket is still open
	broken atomic.Bool   // nothing more can be sent

	sent      int64        // bytes given to send
	pending   atomic.Int64 // bytes that the background sender has yet to write
	progress  atomic.Int64 // when it last wrote, as time since born
	born      time.Time
	handshake time.Duration // see measureHandshake
	deadWait  time.Duration // how long it waits for the client to take anything

	// One system call's buffer and result, kept here to avoid allocation.
	buf     []byte
	n       int
	errno   syscall.Errno
	run     uint // calls since one would have blocked
	readFn  func(fd uintptr) bool
	writeFn func(fd uintptr) bool
}

// A stream is a TCP connection, or one end of a socket pair.
type stream interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

func newSocket(conn net.Conn, deadWait time.Duration) (*socket, error) {
	tcp := conn.(stream)
	tunnel, _ := conn.(*tunnel)
	if tunnel != nil {
		tcp = tunnel.stream
	}
	raw, err := tcp.SyscallConn()
	s := &socket{tcp: tcp, raw: raw, tunnel: tunnel, bell: make(chan struct{}, 1), born: time.Now(), deadWait: deadWait}
	s.readFn = func(fd uintptr) bool { return s.call(syscall.SYS_READ, fd) != syscall.EAGAIN }
	s.writeFn = func(fd uintptr) bool { s.call(syscall.SYS_WRITE, fd); return true }
	if err == nil {
		s.handshake = s.measureHandshake()
	}
	return s, err
}

// call reads or writes buf. The socket never blocks, so the runtime need not
// be told; telling it would wake its monitor thread for each command. But only
// that thread preempts a connection whose input never ends, so a long run tells it.
func (s *socket) call(trap, fd uintptr) syscall.Errno {
	var n uintptr
	var errno syscall.Errno
	if s.run++; s.run%longRun == 0 {
		n, _, errno = syscall.Syscall(trap, fd, uintptr(unsafe.Pointer(&s.buf[0])), uintptr(len(s.buf)))
	} else {
		n, _, errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&s.buf[0])), uintptr(len(s.buf)))
	}
	if s.n, s.errno = int(n), errno; errno != 0 {
		s.n, s.run = 0, 0
	}
	return errno
}

// wake ends the current or next read or sleep.
func (s *socket) wake() {
	if s.woken.CompareAndSwap(false, true) {
		_ = s.tcp.SetReadDeadline(time.Unix(1, 0)) // fails only once closed
		select {
		case s.bell <- struct{}{}:
		default:
		}
	}
}

func (s *socket) forgetWake() {
	s.setDeadline(time.Time{})
	s.woken.Store(false)
}

// read waits for input. It returns 0 and no error after a wake, or after
// timeout unless that is zero.
func (s *socket) read(buf []byte, timeout time.Duration) (int, error) {
	if s.tunnel != nil && !s.tunnel.open {
		return 0, s.tunnel.handshake()
	}
	if timeout > 0 {
		s.setDeadline(time.Now().Add(timeout))
	} else if s.timed {
		s.setDeadline(time.Time{})
	}
	// Checked after setting the deadline, which may have replaced that of wake.
	err := os.ErrDeadlineExceeded
	if !s.woken.Load() {
		err = s.receive(buf)
	}
	switch {
	case err == nil && s.errno != 0:
		return 0, s.errno
	case err == nil && s.n == 0:
		return 0, io.EOF
	case err == nil:
		return s.n, nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		s.forgetWake()
		return 0, nil
	}
	return 0, err
}

// receive leaves its count in n.
func (s *socket) receive(buf []byte) (err error) {
	if s.tunnel == nil {
		s.buf = buf
		return s.raw.Read(s.readFn)
	}
	s.errno = 0
	if s.n, err = s.tunnel.tls.Read(buf); s.n > 0 {
		return nil // the next read meets any error again
	}
	return err
}

// unreadInput is how many bytes are waiting to be read.
func (s *socket) unreadInput() int { return s.queued(unix.SIOCINQ) }

// delivered is how many bytes the client's kernel has surely taken.
func (s *socket) delivered() int64 {
	return s.sent - int64(s.unsent()) - int64(s.queued(unix.SIOCOUTQ))
}

func (s *socket) queued(which uint) (bytes int) { // zero after any error
	_ = s.raw.Control(func(fd uintptr) { bytes = queuedBytes(fd, which) })
	return bytes
}

// poll gives the socket's state as poll(2) does, without waiting.
func (s *socket) poll() (events int16) {
	_ = s.raw.Control(func(fd uintptr) { events = pollNow(fd, unix.POLLIN|unix.POLLRDHUP) })
	return events
}

// reset reports that the client has surely left. Any goroutine may call it.
func (s *socket) reset() bool { return s.broken.Load() || s.poll()&(unix.POLLERR|unix.POLLHUP) != 0 }

// awaitClose gives a client a round trip in which to hang up. After a loss,
// its kernel sends one packet again, and a close that waits behind it only once that is acked.
func (s *socket) awaitClose(limit time.Duration) {
	var wait time.Duration
	_ = s.raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
			trip := time.Duration(info.Min_rtt) * time.Microsecond // the mean counts delayed acks
			wait = min(8*trip+time.Millisecond, 2*trip+briefBurst, limit)
		}
	})
	if s.poll()&unix.POLLRDHUP == 0 {
		time.Sleep(wait) // a wait in the kernel would hold a thread, which the loop may need
	}
}

// lastInput is how long ago the kernel last got input, and, if the client has closed
// its side, for how long it may have waited before that. A socket pair gives zeros.
func (s *socket) lastInput() (age, waited time.Duration) {
	info := s.info()
	age = time.Duration(info.Last_data_recv) * time.Millisecond
	return age, age - time.Duration(info.Last_ack_recv)*time.Millisecond // the FIN is the last ack
}

// retransmits reports that the kernel's wait for an ack has run out, and that none has come since.
func (s *socket) retransmits() bool { return s.info().Retransmits > 0 }

// longestHandshake is more than Linux lets one take.
const longestHandshake = 2 * time.Minute

// measureHandshake gives the most by which the client can have connected before the kernel had the connection.
// Its first request can be held up for that long. Ask before anything is sent.
func (s *socket) measureHandshake() time.Duration {
	info := s.info()
	if info.Total_retrans > 0 { // the kernel then has no sure measure
		return longestHandshake
	}
	return time.Duration(info.Rtt) * time.Microsecond
}

// info is all zeros for a socket pair, and after any error.
func (s *socket) info() (info unix.TCPInfo) {
	_ = s.raw.Control(func(fd uintptr) {
		if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
		}
	})
	return info
}

func (s *socket) setDeadline(t time.Time) {
	s.timed = !t.IsZero()
	_ = s.tcp.SetReadDeadline(t) // fails only once closed, which the read reports
}

// sleep waits for a wake, or for timeout unless that is zero. It may end early.
func (s *socket) sleep(timeout time.Duration) {
	var expired <-chan time.Time
	if timeout > 0 {
		expired = time.After(timeout)
	}
	if !s.woken.Load() {
		select {
		case <-s.bell:
		case <-expired:
		}
	}
	s.woken.Store(false)
}

// send writes b, or starts to, and returns the buffer to go on appending to.
// While an earlier send is unfinished that is b itself; a wake marks its end.
func (s *socket) send(b []byte) []byte {
	if s.broken.Load() {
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
	s.sent += int64(len(b))
	if rest := s.push(b); len(rest) > 0 {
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
	_ = s.raw.Write(s.writeFn) // the background sender meets any error again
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
	for len(b) > 0 {
		_ = s.tcp.SetWriteDeadline(time.Now().Add(s.deadWait))
		n, err := s.tcp.Write(b[:min(len(b), smallShareBytes)])
		if err != nil {
			s.abort()
			break
		}
		b = b[n:]
		s.progress.Store(int64(time.Since(s.born)))
	}
	_ = s.tcp.SetWriteDeadline(time.Time{})
	s.pending.Store(0)
	s.wake()
}

// unsent is the size of the unfinished send, whose memory is held until its end.
func (s *socket) unsent() int { return int(s.pending.Load()) }

// awaitProgress waits a while for the unfinished send. It reports false if the
// client has taken nothing for patience. Wakes that it meets are kept for later.
func (s *socket) awaitProgress(patience time.Duration) bool {
	left := patience - time.Since(s.born) + time.Duration(s.progress.Load())
	if left <= 0 || s.broken.Load() {
		return false
	}
	select {
	case <-s.bell:
	default:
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
	s.broken.Store(true)
	s.ending()
	_ = s.tcp.Close()
	s.wake()
}

// close lets the last replies reach the client. Closing with input unread
// would reset the connection, and could destroy them.
func (s *socket) close() {
	if s.tunnel != nil && s.unsent() == 0 && s.tunnel.tls.CloseWrite() == nil && len(s.tunnel.sealed) > 0 {
		s.push(s.tunnel.sealed) // the alert that tells an end from a cut
	}
	if s.tcp.CloseWrite() == nil {
		s.woken.Store(true) // no more wakes
		s.setDeadline(time.Now().Add(closeWait))
		_, _ = io.Copy(io.Discard, s.tcp)
	}
	_ = s.tcp.Close()
}
