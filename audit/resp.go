package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"
)

// A conn speaks RESP2 and RESP3. Unlike a stock client it never resends, and lets each reply be timed.
type conn struct {
	net.Conn
	in  *bufio.Reader
	out []byte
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

func (r reply) texts() (all []string) {
	for _, item := range r.list {
		all = append(all, item.text)
	}
	return all
}

func dial(addr string) (*conn, error) {
	c, err := net.DialTimeout("tcp", addr, time.Second)
	if err != nil {
		return nil, err
	}
	return &conn{Conn: c, in: bufio.NewReader(c)}, nil
}

func (c *conn) queue(args ...string) {
	c.out = fmt.Appendf(c.out, "*%d\r\n", len(args))
	for _, a := range args {
		c.out = fmt.Appendf(c.out, "$%d\r\n%s\r\n", len(a), a)
	}
}

// flush leaves a failure to the next read. The deadline outlasts the longest pause.
func (c *conn) flush() {
	c.SetDeadline(time.Now().Add(15 * time.Second))
	c.Write(c.out)
	c.out = c.out[:0]
}

func (c *conn) do(args ...string) (reply, error) {
	c.queue(args...)
	c.flush()
	return c.read()
}

func (c *conn) read() (r reply, err error) {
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
