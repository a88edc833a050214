package auditor

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"
)

// How long an answer may take, which outlasts the longest pause of a local run.
const patience = 15 * time.Second

// A conn speaks RESP2 and RESP3. Unlike a stock client it never resends, and lets each reply be timed.
type conn struct {
	net.Conn
	in  *bufio.Reader
	out []byte

	patience  time.Duration
	password  string
	loggingIn bool // the next reply is that of AUTH
}

// A reply has empty text for nil.
type reply struct {
	text   string
	failed bool
	list   []reply
}

func (r reply) field(name string) string {
	for i := 0; i+1 < len(r.list); i += 2 {
		if r.list[i].text == name {
			return r.list[i+1].text
		}
	}
	return ""
}

// at gives an item of a list, or nil's reply if there is none.
func (r reply) at(i int) reply {
	if i < len(r.list) {
		return r.list[i]
	}
	return reply{}
}

func (r reply) texts() (all []string) {
	for _, item := range r.list {
		all = append(all, item.text)
	}
	return all
}

// dial connects to one of the node's two ports. Keep-alives end the streams of a machine without power.
func (n node) dial(addr string) (*conn, error) {
	alive := net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 4}
	tcp, err := (&net.Dialer{Timeout: time.Second, KeepAliveConfig: alive}).Dial("tcp", addr)
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: tcp, in: bufio.NewReader(tcp), patience: patience, password: n.password}
	// AUTH goes with the first command, so that a paused node finds that command when it resumes.
	if c.loggingIn = n.password != "" && addr == n.Resp; c.loggingIn {
		c.queue("AUTH", n.password)
	}
	return c, nil
}

func (c *conn) queue(args ...string) {
	c.out = fmt.Appendf(c.out, "*%d\r\n", len(args))
	for _, a := range args {
		c.out = fmt.Appendf(c.out, "$%d\r\n%s\r\n", len(a), a)
	}
}

// flush leaves a failure to the next read.
func (c *conn) flush() {
	c.SetDeadline(time.Now().Add(c.patience))
	c.Write(c.out)
	c.out = c.out[:0]
}

func (c *conn) do(args ...string) (reply, error) {
	c.queue(args...)
	c.flush()
	return c.read()
}

func (c *conn) read() (r reply, err error) {
	if c.loggingIn {
		c.loggingIn = false
		if login, err := c.read(); err != nil || login.failed {
			return login, err
		}
	}
	line, err := c.in.ReadString('\n')
	if err != nil {
		return r, err
	}
	if len(line) < 3 {
		return r, fmt.Errorf("short reply %q", line)
	}
	kind, text := line[0], line[1:len(line)-2]
	if !strings.ContainsRune("$*>%", rune(kind)) {
		return reply{text: text, failed: kind == '-'}, nil
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < 0 {
		return r, err
	}
	if kind == '$' {
		body := make([]byte, n+2)
		_, err = io.ReadFull(c.in, body)
		return reply{text: string(body[:n])}, err
	}
	if kind == '%' {
		n *= 2
	}
	r.list = make([]reply, n)
	for i := 0; i < n && err == nil; i++ {
		r.list[i], err = c.read()
	}
	return r, err
}
