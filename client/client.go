// Package client connects a Go app to an Atoll mesh.
//
// A [Client] is one session: it reads its own writes and never sees a key go
// back, whichever node serves it. When a node refuses or stops answering, the
// client moves to the next of its addresses and carries on.
//
// Keys and values are strings, and may hold any bytes.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Options configures a [Client]. The zero value reaches a node on this machine.
type Options struct {
	// Addrs lists nodes as HOST:PORT, the nearest first. The client stays with
	// a node until that fails or refuses. The default is 127.0.0.1:6379.
	Addrs []string

	// User is one of the mesh's users, or "" for the default one.
	User string
	// Password is that user's, if it has one.
	Password string

	// TLS turns encryption on. Its ServerName defaults to each address's host.
	// It is off because nodes speak plain TCP by default. Set it, like Password, when the nodes ask for it. Neither's gain
	// or cost was measured. journal/decisions/http-port.md covers the nodes' side.
	TLS *tls.Config

	// Dial opens the connection under TLS. The default is a [net.Dialer].
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)

	// Token continues an earlier session; see [Client.Token].
	// The client then never sees less than that session did; that gain was not measured. It is empty because only nodes
	// that hold as much can serve it. Set it when work moves between processes. See journal/decisions/go-client.md.
	Token string

	// RetryFor is how long a call keeps trying, unless its context ends first.
	// The default of 15 s outlasts an election. If negative, a call tries once,
	// and no write gets an ID.
	RetryFor time.Duration

	// OnceForSets sends Set and MSet inside ATOLL.ONCE, like all other writes.
	// Without it they end as ErrUncertain if their node dies during the call.
	// It is off because an island remembers only about 900,000 IDs, for 10 minutes. Turn it on if an island's apps make
	// under 1,000 writes a second. How many doubts it saves was not measured. See journal/decisions/go-client.md.
	OnceForSets bool

	// ReplyTimeout is how long a node may be silent before it counts as lost.
	// Keep it above the node's --timeout. The default is 3 s.
	ReplyTimeout time.Duration

	// MaxConns limits the calls in flight, each of which has a connection.
	// Further calls wait, within RetryFor. Watches and calls that block do not count. The default is 64.
	MaxConns int
}

// A Client is a session with a mesh. It is safe for concurrent use: a call sees
// all that was seen or saved by the calls that returned before it began.
type Client struct {
	opts    Options
	session memory
	slots   chan struct{} // holds one item for each call in flight
	scouts  chan struct{} // and one for each search of the other nodes
	inboxes sync.Map      // of the watches, as keys
	noIDsAt atomic.Pointer[time.Time]

	doubtedPops doubtedPops

	life context.Context // ends at Close
	end  context.CancelFunc

	mu   sync.Mutex
	stay *stay
}

// New checks the options and returns a client, which connects on first use.
func New(opts Options) (*Client, error) {
	if opts.Addrs = slices.Clone(opts.Addrs); len(opts.Addrs) == 0 {
		opts.Addrs = []string{"127.0.0.1:6379"}
	}
	if opts.Dial == nil {
		opts.Dial = new(net.Dialer).DialContext
		for _, addr := range opts.Addrs {
			if _, _, err := net.SplitHostPort(addr); err != nil {
				return nil, fmt.Errorf("atoll: %w", err)
			}
		}
	}
	if opts.ReplyTimeout < 0 || opts.MaxConns < 0 {
		return nil, errors.New("atoll: ReplyTimeout and MaxConns must not be negative")
	}
	opts.RetryFor = cmp.Or(opts.RetryFor, 15*time.Second)
	opts.ReplyTimeout = cmp.Or(opts.ReplyTimeout, 3*time.Second)
	conns := cmp.Or(opts.MaxConns, 64)
	c := &Client{opts: opts, slots: make(chan struct{}, conns), scouts: make(chan struct{}, conns)}
	if err := c.Resume(opts.Token); err != nil {
		return nil, err
	}
	c.life, c.end = context.WithCancel(context.Background())
	c.stay = c.newStay(0)
	close(c.stay.begun)
	return c, nil
}

// Close ends the client's connections, calls and watches. Token still works.
func (c *Client) Close() error {
	c.end()
	return nil
}
