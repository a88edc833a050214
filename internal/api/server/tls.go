package server

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"
)

const (
	handshakeWait = 10 * time.Second
	// maxUnprompted bounds what TLS writes by itself between replies: a peer could ask for key updates without end.
	maxUnprompted = 4 << 10
	// Past mostTurnedAway, a connection that is one too many is closed with no reason.
	mostTurnedAway = 16
)

// TLSListener makes Serve speak TLS on the connections of l.
func TLSListener(l net.Listener, config *tls.Config) net.Listener { return tlsListener{l, config} }

type tlsListener struct {
	net.Listener
	config *tls.Config
}

func (l tlsListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	t := &tunnel{Conn: conn, config: l.config}
	t.tls = tls.Server(t, l.config)
	return t, nil
}

// A tunnel lies between TLS and the network. After the handshake it keeps what
// TLS writes, for the socket to send: a tls.Conn cannot write without blocking.
type tunnel struct {
	net.Conn      // closed once sock has a copy
	sock          *socket
	config        *tls.Config
	tls           *tls.Conn
	open, sealing bool
	sealed        []byte
	greeted       int64 // bytes sent in the handshake
}

func (t *tunnel) Read(b []byte) (int, error) {
	n, err := t.sock.receive(b)
	if !t.open {
		t.sock.leave() // for the handshake's arithmetic
	}
	return n, err
}

func (t *tunnel) Write(b []byte) (int, error) {
	if !t.open {
		t.greeted += int64(len(b))
		t.sock.leave()
		return len(b), t.sock.sendAll(b)
	}
	if !t.sealing && len(t.sealed) > maxUnprompted {
		return 0, net.ErrClosed
	}
	t.sealed = append(t.sealed, b...)
	return len(b), nil
}

// handshake cannot be resumed, so a wake must not end its reads.
func (t *tunnel) handshake() error {
	t.sock.patient, t.sock.deadline = true, time.Now().Add(handshakeWait)
	err := t.tls.Handshake()
	t.open, t.sock.patient = true, false
	return err
}

// turnAway refuses a connection that will get no socket. The reason needs a handshake first.
func (t *tunnel) turnAway(waiting *atomic.Int64) error {
	if waiting.Load() >= mostTurnedAway {
		return t.Close()
	}
	waiting.Add(1)
	go func() {
		defer waiting.Add(-1)
		_ = t.SetDeadline(time.Now().Add(handshakeWait))
		_ = turnAway(tls.Server(t.Conn, t.config))
	}()
	return nil
}

// seal returns the records that carry plain, in exchange for its buffer.
func (t *tunnel) seal(plain []byte) (records []byte, err error) {
	t.sealing = true
	_, err = t.tls.Write(plain)
	records, t.sealed, t.sealing = t.sealed, reuse(plain), false
	return records, err
}

// SetWriteDeadline keeps TLS from setting one: the socket sets its own.
func (t *tunnel) SetWriteDeadline(time.Time) error { return nil }
