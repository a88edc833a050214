package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"
)

// ErrRefused is a node's TRYAGAIN or STALE.
var ErrRefused = errors.New("the node refused")

// ErrPassword means that the node wants a password, or another one.
var ErrPassword = errors.New("the password is missing or wrong")

const (
	// answerTimeout is twice what a node may hold a command for.
	answerTimeout = 5 * time.Second
	// batchKeys keeps a pipelined batch's commands or replies within a socket's
	// buffers, so that sending all before reading any cannot block both ends.
	batchKeys = 1024
)

// Client is a blocking connection, for the work around the load. It dials on
// first use, and again after an error. It is not safe for concurrent use.
type Client struct {
	ctx     context.Context
	node    Node
	conn    net.Conn
	release func() bool
	out, in []byte
	unread  []byte // the end of in
}

// NewClient makes a client whose calls end when ctx does.
func NewClient(ctx context.Context, node Node) *Client { return &Client{ctx: ctx, node: node} }

// Close ends the connection, and with it the session.
func (c *Client) Close() {
	if c.conn != nil {
		c.release()
		c.conn.Close()
	}
	c.conn, c.unread = nil, nil
}

// exchange sends c.out and passes n replies to each. A reply is valid only during that call.
func (c *Client) exchange(n int, each func(i int, r reply) error) error {
	err := c.send()
	for i := 0; i < n && err == nil; i++ {
		var r reply
		if r, err = c.receive(); err == nil {
			err = each(i, r)
		}
	}
	if err != nil {
		c.Close()
		return fmt.Errorf("%s: %w", c.node.ID, err)
	}
	return nil
}

func (c *Client) send() error {
	out := c.out
	c.out = c.out[:0]
	if c.conn == nil {
		dialer := net.Dialer{Timeout: answerTimeout}
		conn, err := dialer.DialContext(c.ctx, "tcp", c.node.Addr)
		if err != nil {
			return err
		}
		c.conn, c.release = conn, context.AfterFunc(c.ctx, func() { conn.Close() })
		if err := c.authenticate(); err != nil {
			return err
		}
	}
	c.conn.SetWriteDeadline(time.Now().Add(answerTimeout))
	_, err := c.conn.Write(out)
	return err
}

func (c *Client) authenticate() error {
	if c.node.Password == "" {
		return nil
	}
	if _, err := c.conn.Write(appendWords(nil, "AUTH", c.node.Password)); err != nil {
		return err
	}
	r, err := c.receive()
	if err == nil && r.kind == kindError {
		err = replyError("AUTH", r)
	}
	return err
}

func (c *Client) receive() (reply, error) {
	for {
		r, rest, err := parseReply(c.unread)
		if err != errIncomplete {
			c.unread = rest
			return r, err
		}
		c.in = slices.Grow(append(c.in[:0], c.unread...), max(32<<10, len(c.unread)))
		c.conn.SetReadDeadline(time.Now().Add(answerTimeout))
		n, err := c.conn.Read(c.in[len(c.in):cap(c.in)])
		if err != nil {
			return r, err
		}
		c.unread = c.in[:len(c.in)+n]
	}
}

// do sends one command. Its reply is valid until the next call.
func (c *Client) do(words ...string) (answer reply, err error) {
	c.out = appendWords(c.out, words...)
	if err := c.exchange(1, func(_ int, r reply) error { answer = r; return nil }); err != nil {
		return answer, err
	}
	if answer.kind == kindError {
		err = fmt.Errorf("%s: %w", c.node.ID, replyError(words[0], answer))
	}
	return answer, err
}

func replyError(command string, r reply) error {
	if r.refused() {
		return fmt.Errorf("%w %s: %s", ErrRefused, command, r.text)
	}
	if r.isError("NOAUTH") || r.isError("WRONGPASS") {
		return ErrPassword
	}
	return fmt.Errorf("%s was answered %s", command, r)
}

// The roles in a Status.
const (
	Keeper = "keeper"
	Cache  = "cache"
)

// Status is a node's ATOLL.STATUS. Host, Standby and Epoch are empty during an election.
type Status struct {
	Role, Host, Standby, Epoch string
	Members                    int
	HasCopy                    bool // a whole one, though its role may be Cache while it serves through another
	Detours                    int  // odd while it does, and higher after each start and end of that
}

// Status asks the node how it sees its island.
func (c *Client) Status() (Status, error) {
	r, err := c.do("ATOLL.STATUS")
	text := func(name string) string { return string(r.field(name).text) }
	members, _ := strconv.Atoi(text("members"))
	detours, _ := strconv.Atoi(text("detours"))
	return Status{Role: text("role"), Host: text("host"), Standby: text("standby"), Epoch: text("epoch"), Members: members,
		HasCopy: text("has_copy") == "1", Detours: detours}, err
}

// Info is one field of INFO, or "" if the node has no such field.
func (c *Client) Info(field string) (string, error) {
	r, err := c.do("INFO")
	for line := range strings.Lines(string(r.text)) {
		if value, ok := strings.CutPrefix(line, field+":"); ok {
			return strings.TrimSpace(value), err
		}
	}
	return "", err
}

// Token takes on the given tokens, makes one read, and returns the session's
// token, which then covers all that the node holds. The node refuses the read
// until it holds all that the given tokens have seen.
func (c *Client) Token(after ...string) (string, error) {
	for _, token := range after {
		if _, err := c.do("ATOLL.SESSION", token); err != nil {
			return "", err
		}
	}
	if _, err := c.do("GET", "drill-probe"); err != nil {
		return "", err
	}
	r, err := c.do("ATOLL.SESSION")
	return string(r.text), err
}

// Await returns once the node can serve the tokens, or with its last error when the context ends.
func (c *Client) Await(tokens ...string) error {
	for {
		_, err := c.Token(tokens...)
		if err == nil || !Sleep(c.ctx, 20*time.Millisecond) {
			return err
		}
	}
}

// Sleep waits, and reports false if ctx ended first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
