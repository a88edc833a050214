package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"time"
)

// A caller gathers commands of any kind, each with what its reply must be. It then sends them all, and checks the replies.
// A reply counts as its texts and numbers with spaces between them, and "nil" for a null.
type caller struct {
	conn    net.Conn
	in      *bufio.Reader
	valkey  bool
	scripts map[string]bool // that it has loaded

	out, reply []byte
	awaited    []awaited
	refused    bool // one of the replies since the last reset
	err        error
}

type awaited struct {
	command, text string
	check         check // or nil, for text
}

// A check reports whether a reply can be right.
type check func(reply []byte) bool

func dialCaller(e *entrance) (*caller, error) {
	conn, err := net.Dial("tcp", e.addr)
	if err != nil {
		return nil, err
	}
	return &caller{conn: conn, in: bufio.NewReaderSize(conn, 64<<10), valkey: e.valkey, scripts: map[string]bool{}}, nil
}

func (c *caller) close() { c.conn.Close() }

// want adds a command that has one right reply.
func (c *caller) want(text string, args ...any) { c.add(awaited{text: text}, args) }

// check adds one that has several.
func (c *caller) check(isRight check, args ...any) { c.add(awaited{check: isRight}, args) }

func (c *caller) add(a awaited, args []any) {
	a.command, _ = args[0].(string)
	c.awaited, c.out = append(c.awaited, a), appendHead(c.out, '*', len(args))
	for _, arg := range args {
		text, isText := arg.(string)
		if !isText {
			text = fmt.Sprint(arg)
		}
		c.out = append(append(appendHead(c.out, '$', len(text)), text...), "\r\n"...)
	}
}

func appendHead(b []byte, mark byte, n int) []byte {
	return append(strconv.AppendInt(append(b, mark), int64(n), 10), "\r\n"...)
}

// flush reports whether all has gone well so far. c.reply is then the last one.
func (c *caller) flush() bool {
	if c.err == nil && len(c.out) > 0 {
		_ = c.conn.SetDeadline(time.Now().Add(answerWait)) // fails only once closed, as the write then does
		_, c.err = c.conn.Write(c.out)
	}
	for _, a := range c.awaited {
		c.await(a)
	}
	c.out, c.awaited = c.out[:0], c.awaited[:0]
	return c.err == nil && !c.refused
}

// save is flush, and waits until two nodes have synced the writes. Atoll's replies have said so already.
func (c *caller) save() bool {
	if c.flush(); c.valkey {
		c.want("1 1", "WAITAOF", 1, 1, 0)
	}
	return c.flush()
}

var errRefused = errors.New("refused")

func (c *caller) await(a awaited) {
	if c.err != nil {
		return
	}
	c.reply = c.reply[:0]
	err := c.readReply()
	c.reply = bytes.TrimSuffix(c.reply, []byte(" "))
	switch {
	case errors.Is(err, errRefused):
		c.refused = true
	case err != nil:
		c.err = fmt.Errorf("%s: %w", a.command, err)
	case a.check == nil && string(c.reply) != a.text:
		c.err = fmt.Errorf("%s gave %.100q, and should give %.100q", a.command, c.reply, a.text)
	case a.check != nil && !a.check(c.reply):
		c.err = fmt.Errorf("%s gave %.100q, which cannot be right", a.command, c.reply)
	}
}

func (c *caller) readReply() error {
	line, err := c.in.ReadSlice('\n')
	if err != nil {
		return err
	}
	mark, text := line[0], bytes.TrimSpace(line[1:])
	n := 0
	if mark == '*' || mark == '$' {
		if n, err = strconv.Atoi(string(text)); err != nil {
			return err
		}
	}
	switch {
	case mark == '-' && (bytes.HasPrefix(text, []byte("TRYAGAIN")) || bytes.HasPrefix(text, []byte("STALE"))):
		return errRefused
	case mark == '-':
		return errors.New(string(text))
	case n < 0:
		c.reply = append(c.reply, "nil "...)
	case mark == '*':
		for ; n > 0 && err == nil; n-- {
			err = c.readReply()
		}
	case mark == '$':
		start := len(c.reply)
		c.reply = append(c.reply, make([]byte, n+2)...)
		_, err = io.ReadFull(c.in, c.reply[start:])
		c.reply = append(c.reply[:start+n], ' ')
	default:
		c.reply = append(append(c.reply, text...), ' ')
	}
	return err
}

// between accepts one number.
func between(least, most int) check {
	return func(reply []byte) bool {
		n, err := strconv.Atoi(string(reply))
		return err == nil && least <= n && n <= most
	}
}

// items accepts so many texts and numbers, if the first has a prefix.
func items(count int, prefix string) check {
	return func(reply []byte) bool {
		return bytes.Count(reply, []byte(" ")) == count-1 && bytes.HasPrefix(reply, []byte(prefix))
	}
}
