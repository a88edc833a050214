package server

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// A Door admits connections from inside the process. Close it before the listener of Serve.
type Door struct {
	Server *Server

	mu     sync.RWMutex // held to read while a connection is admitted
	closed bool
}

// Connect returns a connection that is served like one to the app port, but without TLS.
// If it stands in for a client of a Callers listener, local is that connection's LocalAddr.
// Its commands have less time by what that client has already waited.
func (d *Door) Connect(local net.Addr, waited time.Duration) (net.Conn, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.closed {
		return nil, errors.New("the node is stopping")
	}
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC|syscall.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	inner, outer := newPairEnd(fds[0]), newPairEnd(fds[1])
	inner.caller, _ = local.(*caller)
	inner.waited = waited
	if err := d.Server.admit(inner); err != nil {
		return nil, errors.Join(err, outer.Close())
	}
	return outer, nil
}

// Close leaves the connections so far to Serve, which ends them.
func (d *Door) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
}

// A pairEnd is one end of a socket pair, as a net.Conn.
type pairEnd struct {
	*os.File
	caller *caller // nil if it stands in for nobody
	waited time.Duration
}

func newPairEnd(fd int) pairEnd { return pairEnd{File: os.NewFile(uintptr(fd), "local")} }

func (pairEnd) LocalAddr() net.Addr    { return &net.UnixAddr{Name: "local", Net: "unix"} }
func (e pairEnd) RemoteAddr() net.Addr { return e.LocalAddr() }
