package server

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Callers listens for the clients of the HTTP port, whose commands come through a Door. It lets
// the server see when one has given up. The socket travels as the connection's LocalAddr,
// since that passes through the wrappers for limits and TLS, and reaches each HTTP request.
type Callers struct {
	net.Listener // of TCP
	TLS          bool
}

// tlsData is the type of a TLS record with data, and its first byte.
const tlsData = 23

// A caller is the socket of such a client.
type caller struct {
	net.Addr
	sock     endpoint
	first    byte        // of any response
	machine  uint64      // see conn
	came     time.Time   // when the kernel had its first input, or else when it was accepted
	caughtUp atomic.Bool // see arrival

	mu        sync.Mutex
	repliedAt time.Time
	replying  bool // it has been sent something since its last input
	begun     bool // that was only the first byte of a response; see farewell
}

type callerConn struct {
	net.Conn
	caller *caller
}

func (c callerConn) LocalAddr() net.Addr { return c.caller }

func (c callerConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 {
		c.caller.mu.Lock()
		defer c.caller.mu.Unlock()
		c.caller.replying = c.caller.begun
	}
	return n, err
}

func (c callerConn) Write(b []byte) (int, error) {
	caller, sent := c.caller, 0
	caller.mu.Lock()
	if caller.begun && len(b) > 0 {
		caller.begun, sent = false, 1
	}
	caller.repliedAt, caller.replying = time.Now(), true
	caller.mu.Unlock()
	n, err := c.Conn.Write(b[sent:])
	return sent + n, err
}

// Accept is that of a net.Listener.
func (l Callers) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	sock := newEndpoint(conn.(syscall.Conn))
	c := &caller{Addr: conn.LocalAddr(), sock: sock, first: 'H', machine: machineOf(conn.RemoteAddr()), came: sock.born}
	if l.TLS {
		c.first = tlsData
	}
	_ = sock.raw.Control(func(fd uintptr) {
		if _, came, _ := receiveStamped(fd, make([]byte, 1), unix.MSG_PEEK); !came.IsZero() && came.Before(c.came) {
			c.came = came
		}
	})
	return callerConn{conn, c}, nil
}

// silence is the time since the last reply or, if there has been none, since the client came.
func (c *caller) silence() (_ time.Duration, fresh bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.repliedAt.IsZero() {
		return time.Since(c.came), true
	}
	return time.Since(c.repliedAt), false
}

func (c *caller) hungUp() bool { return c.sock.poll()&unix.POLLRDHUP != 0 }

// stays is that of a conn. Every response starts with the same byte.
func (c *caller) stays() (stays, sure bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.sock.poll()&(unix.POLLERR|unix.POLLHUP) != 0:
		return false, true
	case c.replying:
		return true, c.sock.queued(unix.SIOCOUTQ) == 0
	}
	c.replying = true
	_ = c.sock.raw.Control(func(fd uintptr) {
		n, _ := sendNow(fd, []byte{c.first})
		c.begun = n == 1
	})
	return false, false
}
