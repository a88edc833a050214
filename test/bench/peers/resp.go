package main

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	"github.com/gomodule/redigo/redis"
)

// Keys and values have one size, so commands and right answers are fixed text.
const (
	setHead   = "*3\r\n$3\r\nSET\r\n$24\r\n"
	getHead   = "*2\r\n$3\r\nGET\r\n$24\r\n"
	valueHead = "$64\r\n"
	waitAOF   = "*4\r\n$7\r\nWAITAOF\r\n$1\r\n1\r\n$1\r\n1\r\n$1\r\n0\r\n"
	bothSaved = "*2\r\n:1\r\n:1\r\n"
)

// A wait is how a round of writes learns that two nodes have synced it. For
// Valkey, one WAITAOF covers the round.
type wait int

const (
	okIsEnough wait = iota
	// waitInRound saves a round trip, but the replica answers before its sync,
	// and again only when another client asks or a second has passed.
	waitInRound
	waitAfterOKs
)

// A respClient speaks to Atoll or Valkey.
type respClient struct {
	conn net.Conn
	in   *bufio.Reader
	out  []byte
	wait wait
	// patientUntil spares most rounds the cost of setting a deadline.
	patientUntil time.Time
}

func dialRESP(addr string, waits ...wait) (ways []dialer) {
	for _, w := range waits {
		ways = append(ways, func() (client, error) { return newRESPClient(addr, w) })
	}
	return ways
}

func newRESPClient(addr string, w wait) (*respClient, error) {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		return nil, err
	}
	return &respClient{conn: conn, in: bufio.NewReaderSize(conn, 16<<10), wait: w}, nil
}

func (c *respClient) close() { c.conn.Close() }

func (c *respClient) send(b []byte) error {
	if time.Until(c.patientUntil) < answerWait/2 {
		c.patientUntil = time.Now().Add(answerWait)
		_ = c.conn.SetDeadline(c.patientUntil) // fails only once closed, as the write then does
	}
	c.out = b[:0]
	_, err := c.conn.Write(b)
	return err
}

// expect reads the given lines.
func (c *respClient) expect(lines string) error {
	for want := range strings.Lines(lines) {
		got, err := c.in.ReadSlice('\n')
		if err != nil {
			return err
		}
		if string(got) != want {
			return fmt.Errorf("the answer is %q, and should be %q", got, want)
		}
	}
	return nil
}

func (c *respClient) fill(keys []uint32) error { return c.write(keys) }

func (c *respClient) write(keys []uint32) error {
	b := c.out
	for _, key := range keys {
		b = append(appendKey(append(b, setHead...), key), "\r\n"+valueHead...)
		b = append(appendValue(b, key, rand.Uint64()), "\r\n"...)
	}
	if c.wait == waitInRound {
		b = append(b, waitAOF...)
	}
	err := c.send(b)
	for i := 0; i < len(keys) && err == nil; i++ {
		err = c.expect("+OK\r\n")
	}
	if err == nil && c.wait == waitAfterOKs {
		err = c.send(append(c.out, waitAOF...))
	}
	if err != nil || c.wait == okIsEnough {
		return err
	}
	return c.expect(bothSaved)
}

func (c *respClient) read(keys []uint32) error {
	b := c.out
	for _, key := range keys {
		b = append(appendKey(append(b, getHead...), key), "\r\n"...)
	}
	if err := c.send(b); err != nil {
		return err
	}
	for _, key := range keys {
		if err := c.expect(valueHead); err != nil {
			return err
		}
		got, err := c.in.Peek(valueBytes + 2)
		if err != nil {
			return err
		}
		if !isValueOf(key, got[:valueBytes]) || string(got[valueBytes:]) != "\r\n" {
			return wrongValue(key, got)
		}
		_, _ = c.in.Discard(len(got)) // they are buffered
	}
	return nil
}

func wrongValue(key uint32, got []byte) error {
	return fmt.Errorf("%s has %q, which was never written to it", appendKey(nil, key), got)
}

// info is a server's INFO, and fails unless that has all the given lines.
func info(addr string, lines ...string) (string, error) {
	conn, err := redis.Dial("tcp", addr, redis.DialReadTimeout(answerWait))
	if err != nil {
		return "", err
	}
	defer conn.Close()
	text, err := redis.String(conn.Do("INFO"))
	if err != nil {
		return "", fmt.Errorf("INFO at %s: %w", addr, err)
	}
	for _, line := range lines {
		if !strings.Contains(text, "\n"+line+"\r") {
			return "", fmt.Errorf("INFO at %s lacks %s", addr, line)
		}
	}
	return text, nil
}
