package server

import (
	"cmp"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Callers listens for the clients of another port, whose commands come through a Door. It lets
// the server see when one has given up. The socket travels as the connection's LocalAddr,
// since that passes through the wrappers for limits and TLS, and reaches each HTTP request.
type Callers struct {
	net.Listener // of TCP
	TLS          bool
}

// A caller is the socket of such a client, which the server only looks at.
type caller struct {
	net.Addr
	sock    *socket
	tls     bool
	machine uint64 // see resends

	repliedAt atomic.Int64 // as time since the socket was born
	caughtUp  atomic.Bool  // see arrival
}

type callerConn struct {
	net.Conn
	caller *caller
}

func (c callerConn) LocalAddr() net.Addr { return c.caller }

func (c callerConn) Write(b []byte) (int, error) {
	c.caller.repliedAt.Store(int64(time.Since(c.caller.sock.born)))
	return c.Conn.Write(b)
}

// Accept is that of a net.Listener.
func (l Callers) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	sock, _ := newSocket(conn, 0) // fails only for a nil connection
	return callerConn{conn, &caller{Addr: conn.LocalAddr(), sock: sock, tls: l.TLS, machine: machineOf(conn.RemoteAddr())}}, nil
}

// silence is the time since the last reply, or since the client connected.
func (c *caller) silence() time.Duration {
	return time.Since(c.sock.born) - cmp.Or(time.Duration(c.repliedAt.Load()), -c.sock.handshake)
}

func (c *caller) hungUp() bool { return c.sock.poll()&unix.POLLRDHUP != 0 }

// gaveUp judges one that has hung up. Under TLS the closing alert hides how long it waited, so any counts.
func (c *caller) gaveUp() bool {
	return c.tls || c.sock.reset() || abandoned(c.sock.lastInput())
}
