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

	"atoll/internal/api/guard"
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
	deaf   atomic.Bool   // the client takes no more replies, though its input may yet be read
	broken atomic.Bool   // the node has given up on it

	trail  atomic.Pointer[guard.Trail]
	ending func(*guard.Trail) // gets that while the socket is still open
	came   time.Time          // when the kernel had the first input, if it says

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
	s.readFn = s.readFirst
	s.writeFn = func(fd uintptr) bool { s.call(syscall.SYS_WRITE, fd); return true }
	if err == nil {
		s.handshake = s.measureHandshake()
		_ = raw.Control(askForStamps)
	}
	return s, err
}

// readFirst also learns when the input came. A script's write and close can wait for longer than it takes to run the next.
func (s *socket) readFirst(fd uintptr) bool {
	if s.n, s.came, s.errno = receiveStamped(fd, s.buf, 0); s.n > 0 {
		s.readFn = func(fd uintptr) bool { return s.call(syscall.SYS_READ, fd) != syscall.EAGAIN }
	}
	return s.errno != syscall.EAGAIN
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
		s.ring()
	}
}

// ring ends only a sleep.
func (s *socket) ring() {
	select {
	case s.bell <- struct{}{}:
	default:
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

func (s *socket) queued(which uint) (bytes int) { // zero after any error
	_ = s.raw.Control(func(fd uintptr) { bytes = queuedBytes(fd, which) })
	return bytes
}

// poll gives the socket's state as poll(2) does, without waiting.
func (s *socket) poll() (events int16) {
	_ = s.raw.Control(func(fd uintptr) { events = pollNow(fd, unix.POLLIN|unix.POLLRDHUP) })
	return events
}

// ackNow sends any ack that the kernel has put off, and gives the time in which the client's answer to it will come.
func (s *socket) ackNow() time.Duration {
	const longest = 600 * time.Millisecond
	_ = s.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) })
	trip := time.Duration(s.info().Min_rtt) * time.Microsecond // the mean counts delayed acks
	return min(8*trip+time.Millisecond, 2*trip+briefBurst, longest)
}

// State is that of a guard.Socket.
func (s *socket) State() guard.State {
	info := s.info()
	return guard.State{Acked: int64(info.Bytes_acked), Left: info.State != unix.BPF_TCP_ESTABLISHED, Retransmits: info.Retransmits > 0}
}

// resentSince reports whether the kernel has had to send again what it was last given, so long ago.
func (s *socket) resentSince(age time.Duration) bool {
	info := s.info()
	return info.Total_retrans > 0 && time.Duration(info.Last_data_sent)*time.Millisecond < age-guard.LeastResend/2
}

// measureHandshake bounds the time by which a client connected before the kernel had the connection, if the network
// held it up. Its first request can be held up for that long. It must come before anything is sent.
func (s *socket) measureHandshake() time.Duration {
	const mostTries = 6
	info := s.info()
	if info.Total_rto_time > 0 { // since Linux 6.7
		return time.Duration(info.Total_rto_time) * time.Millisecond
	}
	if info.Total_retrans > 0 { // the kernel sends its part again after a second, and then doubles the wait
		return 2 * time.Second << min(info.Total_retrans, mostTries)
	}
	if took := time.Duration(info.Rtt) * time.Microsecond; took >= guard.LeastResend {
		return took
	}
	return 0
}

// info is all zeros for a socket pair, and after any error.
func (s *socket) info() (info unix.TCPInfo) {
	_ = s.raw.Control(func(fd uintptr) { info = infoOf(fd) })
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
	s.sent += int64(len(b))
	if rest := s.push(b); s.errno == syscall.EPIPE || s.errno == syscall.ECONNRESET {
		s.deaf.Store(true)
	} else if len(rest) > 0 {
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
			if s.deaf.Store(true); errors.Is(err, os.ErrDeadlineExceeded) {
				s.abort()
			}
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
	if left <= 0 || s.deaf.Load() {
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
	s.deaf.Store(true)
	s.broken.Store(true)
	s.release()
	s.wake()
}

func (s *socket) release() {
	if trail := s.trail.Load(); trail != nil {
		s.ending(trail)
	}
	_ = s.tcp.Close()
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
	s.release()
}
