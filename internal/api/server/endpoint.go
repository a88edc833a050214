package server

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"atoll/internal/api/guard"
)

// An endpoint is what the kernel knows of a client's connection. Any goroutine may ask.
type endpoint struct {
	raw       syscall.RawConn
	born      time.Time
	handshake time.Duration // see measureHandshake
}

func newEndpoint(conn syscall.Conn) endpoint {
	raw, _ := conn.SyscallConn() // fails only for a nil connection
	e := endpoint{raw: raw, born: time.Now()}
	e.handshake = e.measureHandshake()
	_ = raw.Control(askForStamps)
	return e
}

// unreadInput is how many bytes are waiting to be read.
func (e *endpoint) unreadInput() int { return e.queued(unix.SIOCINQ) }

func (e *endpoint) queued(which uint) (bytes int) { // zero after any error
	_ = e.raw.Control(func(fd uintptr) { bytes = queuedBytes(fd, which) })
	return bytes
}

// poll gives the socket's state as poll(2) does, without waiting.
func (e *endpoint) poll() (events int16) {
	_ = e.raw.Control(func(fd uintptr) { events = pollNow(fd, unix.POLLIN|unix.POLLRDHUP) })
	return events
}

// ackNow sends any ack that the kernel has put off, and gives the time in which the client's answer to it will come.
func (e *endpoint) ackNow() time.Duration {
	const longest = 600 * time.Millisecond
	_ = e.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) })
	trip := time.Duration(e.info().Min_rtt) * time.Microsecond // the mean counts delayed acks
	return min(8*trip+time.Millisecond, 2*trip+briefBurst, longest)
}

// State is that of a guard.Socket.
func (e *endpoint) State() guard.State {
	info := e.info()
	return guard.State{Acked: int64(info.Bytes_acked), Left: info.State != unix.BPF_TCP_ESTABLISHED, Retransmits: info.Retransmits > 0}
}

// hadClosed reports, once, that the connection has been reset after its client's close. So that had all which it has acknowledged, and no more.
func (e *endpoint) hadClosed() bool {
	var failure int
	_ = e.raw.Control(func(fd uintptr) { failure, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_ERROR) })
	return syscall.Errno(failure) == syscall.EPIPE
}

// resentSince reports whether the kernel has had to send again what it was last given, so long ago.
func (e *endpoint) resentSince(age time.Duration) bool {
	info := e.info()
	return info.Total_retrans > 0 && time.Duration(info.Last_data_sent)*time.Millisecond < age-guard.LeastResend/2
}

// measureHandshake bounds the time by which a client connected before the kernel had the connection, if the network
// held it up. Its first request can be held up for that long. It must come before anything is sent.
func (e *endpoint) measureHandshake() time.Duration {
	const mostTries = 6
	info := e.info()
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
func (e *endpoint) info() (info unix.TCPInfo) {
	_ = e.raw.Control(func(fd uintptr) { info = infoOf(fd) })
	return info
}
