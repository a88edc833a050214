package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"syscall"
)

// A cutter dials real nodes, and can make one look as if it died between a
// reply and the token that follows it.
type cutter struct {
	addr    string
	armed   atomic.Bool // the next commands to addr lose their last token
	stayOff bool        // and then addr cannot be reached
	off     atomic.Bool
	cuts    atomic.Int32
}

func (c *cutter) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if addr == c.addr && c.off.Load() {
		return nil, syscall.ECONNREFUSED
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil || addr != c.addr {
		return conn, err
	}
	return &cutConn{Conn: conn, cutter: c}, nil
}

type cutConn struct {
	net.Conn
	cutter *cutter
	rest   io.Reader // what is left to read, once cut
}

func (c *cutConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if onlyTokens := bytes.Count(p, []byte("*")) == bytes.Count(p, []byte("ATOLL.SESSION")); err != nil || onlyTokens || !c.cutter.armed.CompareAndSwap(true, false) {
		return n, err
	}
	var replies []byte
	token, chunk := []byte("\r\na1."), make([]byte, 4096)
	for bytes.Count(replies, token) < bytes.Count(p, []byte("ATOLL.SESSION")) {
		got, err := c.Conn.Read(chunk)
		if err != nil {
			return n, err
		}
		replies = append(replies, chunk[:got]...)
	}
	c.rest = bytes.NewReader(replies[:bytes.LastIndex(replies, token)])
	c.cutter.off.Store(c.cutter.stayOff)
	c.cutter.cuts.Add(1)
	return n, nil
}

func (c *cutConn) Read(p []byte) (int, error) {
	if c.rest != nil {
		return c.rest.Read(p)
	}
	return c.Conn.Read(p)
}
