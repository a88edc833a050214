package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/gomodule/redigo/redis"

	"atoll/internal/data/phrase"
	"atoll/internal/data/session"
)

const sessionCommand, ifLostOption = "ATOLL.SESSION", "IFLOST"

// A conn is one connection, which belongs to one session for life: a node never
// forgets what a connection has seen.
type conn struct {
	addr   string
	stay   *stay // nil if the session must not learn what its node shows
	socket net.Conn
	resp   redis.Conn
	token  string      // the last that the node gave
	ifLost string      // the one to take on if writes go unanswered
	used   time.Time   // when it gave those
	detach func() bool // from the life of its stay or client

	leaving atomic.Bool // its sending side is closed; see awaitTaken

	floor int64         // the session's, when the node was last asked
	wait  time.Duration // for which the node would then have held a write
}

// dial returns a connection that has logged in and taken on the session's token.
func (c *Client) dial(ctx context.Context, addr string, s *stay) (*conn, error) {
	return c.open(ctx, addr, s, c.greet)
}

// open returns a connection that has logged in, and on which first has succeeded.
func (c *Client) open(ctx context.Context, addr string, s *stay, first func(*conn) error) (*conn, error) {
	life := c.life
	if s != nil {
		life = s.life
	}
	ctx, cancel := context.WithTimeout(ctx, c.opts.ReplyTimeout)
	defer cancel()
	defer context.AfterFunc(life, cancel)()
	socket, err := c.opts.Dial(ctx, "tcp", addr)
	if err != nil {
		return nil, unreachable(addr, err)
	}
	cn := &conn{addr: addr, stay: s, socket: socket, detach: context.AfterFunc(life, func() { socket.Close() })}
	stop := context.AfterFunc(ctx, cn.close)
	if err = c.logIn(cn); err == nil {
		err = first(cn)
	}
	if !stop() && err == nil {
		err = unreachable(addr, ctx.Err())
	} else if err != nil && says(err, phrase.TooManyClients) { // only here, since a script's error may have any words
		err = unreachable(addr, errors.New(phrase.TooManyClients+" reached"))
	}
	if err != nil {
		cn.close()
		return nil, err
	}
	return cn, nil
}

// A heeded connection fails once it has been silent for long, however long a reply takes in all.
type heeded struct {
	net.Conn
	silence time.Duration
}

func (h heeded) Read(b []byte) (int, error) {
	if err := h.SetReadDeadline(time.Now().Add(h.silence)); err != nil {
		return 0, err
	}
	return h.Conn.Read(b)
}

func (c *Client) logIn(cn *conn) error {
	var stream net.Conn = heeded{cn.socket, c.opts.ReplyTimeout}
	if c.opts.TLS != nil {
		config := c.opts.TLS.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(cn.addr) // without one, the handshake fails and says why
		}
		stream = tls.Client(stream, config)
	}
	cn.resp = redis.NewConn(stream, 0, c.opts.ReplyTimeout)
	if c.opts.User != "" || c.opts.Password != "" {
		if c.opts.User == "" {
			cn.send("AUTH", c.opts.Password)
		} else {
			cn.send("AUTH", c.opts.User, c.opts.Password)
		}
		if _, err := cn.ask(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) greet(cn *conn) error {
	// A node of another mesh must say so before it is sent any write.
	cn.send(sessionCommand, ifLostOption)
	if token := c.session.token(); token != "" {
		cn.send(sessionCommand, token)
	} else {
		cn.send(sessionCommand)
	}
	token, err := cn.askTokens()
	if err != nil {
		return err
	}
	return c.learn(cn, token)
}

// learn takes a node's reply to ATOLL.SESSION.
func (c *Client) learn(cn *conn, reply any) error {
	token, _ := reply.(string)
	if token == "" {
		return unreachable(cn.addr, errUnexpected(reply))
	}
	cn.token, cn.used = token, time.Now()
	return c.session.join(token, cn.stay != nil)
}

// exchange sends commands in one pipeline, between two tokens. The first tells
// the node what the session has seen on other connections. The second covers
// the replies, so without it they are all withheld.
//
// An error means that the connection is closed. There may be replies even so.
func (c *Client) exchange(ctx context.Context, cn *conn, commands [][]any) (replies []Reply, err error) {
	stop := context.AfterFunc(ctx, cn.close)
	defer func() {
		if !stop() && err == nil {
			err = unreachable(cn.addr, ctx.Err())
		}
		if err != nil {
			cn.close()
		}
	}()
	return c.collect(cn, c.offer(cn, commands), len(commands))
}

// offer is the sending half of exchange. It reports whether the first token was needed.
func (c *Client) offer(cn *conn, commands [][]any) (resumed bool) {
	cn.floor = c.session.floor()
	token := c.session.token()
	if token != cn.token {
		cn.send(sessionCommand, token)
	}
	for _, command := range commands {
		cn.send(command...)
	}
	cn.send(sessionCommand, ifLostOption)
	cn.send(sessionCommand)
	_ = cn.resp.Flush() // a failure sticks
	return token != cn.token
}

// collect is the other half. It gives all replies or none.
func (c *Client) collect(cn *conn, resumed bool, commands int) ([]Reply, error) {
	if resumed {
		if _, err := cn.ask(); err != nil {
			return nil, err
		}
	}
	replies := make([]Reply, commands)
	for i := range replies {
		if replies[i].Value, replies[i].Err = cn.ask(); cn.resp.Err() != nil {
			return nil, replies[i].Err
		}
	}
	last, err := cn.askTokens()
	if err == nil {
		err = c.learn(cn, last)
	}
	if err != nil && !(cn.leaving.Load() && tookNothing(replies)) {
		return nil, err
	}
	return replies, err
}

// askTokens takes the replies to ATOLL.SESSION IFLOST and to the ATOLL.SESSION after it, which shows any refusal.
func (cn *conn) askTokens() (token any, err error) {
	if token, err = cn.ask(); err == nil {
		cn.ifLost, _ = token.(string)
		bound, _, _ := session.Parse([]byte(cn.ifLost))
		cn.wait = bound.Wait()
	} else if cn.resp.Err() != nil {
		return nil, err
	}
	return cn.ask()
}

// send buffers a command. A failure sticks, and the next reply reports it.
func (cn *conn) send(command ...any) { _ = cn.resp.Send(command[0].(string), command[1:]...) }

// ask sends what is buffered, and returns the next reply.
func (cn *conn) ask() (any, error) {
	if err := cn.resp.Flush(); err != nil {
		return nil, unreachable(cn.addr, err)
	}
	return cn.receive()
}

func (cn *conn) receive() (any, error) {
	reply, err := cn.resp.Receive()
	switch refusal := err.(type) {
	case nil:
		return withStrings(reply), nil
	case redis.Error:
		return nil, newServerError(cn.addr, string(refusal))
	}
	return nil, unreachable(cn.addr, err)
}

func withStrings(reply any) any {
	switch reply := reply.(type) {
	case []byte:
		return string(reply)
	case []any:
		for i, item := range reply {
			reply[i] = withStrings(item)
		}
	}
	return reply
}

func (cn *conn) close() {
	cn.detach()
	cn.socket.Close()
}

func unreachable(addr string, cause error) error {
	return fmt.Errorf("%w from %s: %w", ErrUnreachable, addr, cause)
}

func errUnexpected(reply any) error {
	return fmt.Errorf("atoll: unexpected reply %.100q", fmt.Sprint(reply))
}
