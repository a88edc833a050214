package faults

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	goclient "atoll/client"
)

// stall stops a node until wake, which also waits until all that it held has had its effect.
func (m mesh) stall(n *node) (wake func()) {
	n.signal(syscall.SIGSTOP)
	time.Sleep(20 * time.Millisecond) // a signal takes a moment to reach every thread
	return func() {
		n.signal(syscall.SIGCONT)
		await(n.t, patience, "a write through "+n.id, func() bool { return n.do("SET", "awake", 1) == "OK" })
	}
}

// expectEverywhere reads after a write, which brings each node up to date.
func (m mesh) expectEverywhere(key, want string) {
	m[0].t.Helper()
	for _, n := range m {
		n.do("SET", "read", 1)
		n.expect(want, "GET", key)
	}
}

// put sets a key over HTTP, and gives the status and the session's token.
func (n *node) put(key, value, token string) (status int, next string) {
	request, err := http.NewRequestWithContext(n.t.Context(), http.MethodPut, "http://"+n.ip+httpPort+"/v1/keys/"+key, strings.NewReader(value))
	must(n.t, err)
	request.Header.Set("Atoll-Session", token)
	reply, err := http.DefaultClient.Do(request)
	must(n.t, err)
	defer reply.Body.Close()
	_, _ = io.Copy(io.Discard, reply.Body)
	return reply.StatusCode, reply.Header.Get("Atoll-Session")
}

// Each case writes "first" through a cache whose keeper has stopped, and then "second".
func TestAnUncertainWriteDoesNotReplaceTheSessionsNext(t *testing.T) {
	t.Parallel()
	uncertain := func(t *testing.T, err error) {
		t.Helper()
		if !hasCode(err, "UNCERTAIN") {
			t.Fatalf("the first write gave %v", err)
		}
	}
	for name, write := range map[string]func(t *testing.T, cache, other *node){
		"one connection": func(t *testing.T, cache, _ *node) {
			conn := cache.dial()
			defer conn.Close()
			uncertain(t, conn.Set(t.Context(), "k", "first", 0).Err())
			must(t, conn.Set(t.Context(), "k", "second", 0).Err())
		},
		"a token": func(t *testing.T, cache, other *node) {
			conn, next := cache.dial(), other.dial()
			defer conn.Close()
			defer next.Close()
			uncertain(t, conn.Set(t.Context(), "k", "first", 0).Err())
			must(t, next.Do(t.Context(), "ATOLL.SESSION", conn.Do(t.Context(), "ATOLL.SESSION").Val()).Err())
			must(t, next.Set(t.Context(), "k", "second", 0).Err())
		},
		"HTTP": func(t *testing.T, cache, other *node) {
			first, token := cache.put("k", "first", "")
			if second, _ := other.put("k", "second", token); first < 500 || second != http.StatusNoContent {
				t.Fatalf("the writes gave %d and %d", first, second)
			}
		},
		"the Go client": func(t *testing.T, cache, _ *node) {
			c, err := goclient.New(goclient.Options{Addrs: []string{cache.ip + respPort}, RetryFor: -1})
			must(t, err)
			defer c.Close()
			if err := c.Set(t.Context(), "k", "first"); !errors.Is(err, goclient.ErrUncertain) {
				t.Fatalf("the first write gave %v", err)
			}
			must(t, c.Set(t.Context(), "k", "second"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMesh(t, "keeper", "keeper", "keeper", "cache")
			wake := m.stall(m[2])
			write(t, m[3], m[1])
			wake()
			m.expectEverywhere("k", "second")
		})
	}
}

// Each case sends "first" to a node that has stopped, gives up, and writes "second" on another.
func TestAnUnansweredWriteDoesNotReplaceTheSessionsNext(t *testing.T) {
	t.Parallel()
	const impatience = 500 * time.Millisecond
	for name, write := range map[string]func(m mesh) (wake func()){
		"a token": func(m mesh) func() {
			t, conn, next := m[0].t, m[2].dial(), m[1].dial()
			defer conn.Close()
			defer next.Close()
			token, wake := conn.Do(t.Context(), "ATOLL.SESSION").Val(), m.stall(m[2])
			if err := conn.WithTimeout(impatience).Set(t.Context(), "k", "first", 0).Err(); err == nil || isReply(err) {
				t.Fatalf("the first write gave %v", err)
			}
			must(t, next.Do(t.Context(), "ATOLL.SESSION", token).Err())
			must(t, next.Set(t.Context(), "k", "second", 0).Err())
			return wake
		},
		"HTTP": func(m mesh) func() {
			t := m[0].t
			_, token := m[2].put("k", "old", "")
			wake := m.stall(m[2])
			conn, err := net.Dial("tcp", m[2].ip+httpPort)
			must(t, err)
			t.Cleanup(func() { conn.Close() })
			_, err = io.WriteString(conn, "PUT /v1/keys/k HTTP/1.1\r\nHost: "+m[2].ip+httpPort+"\r\nAtoll-Session: "+token+"\r\nContent-Length: 5\r\n\r\nfirst")
			must(t, err)
			time.Sleep(impatience)
			if status, _ := m[1].put("k", "second", token); status != http.StatusNoContent {
				t.Fatalf("the second write gave %d", status)
			}
			return func() {
				wake()
				_, err := conn.Read(make([]byte, 1))
				must(t, err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startKeepers(t, 3)
			write(m)()
			m.expectEverywhere("k", "second")
		})
	}
}

// A heldConn keeps back what is written to it once it is cut, as a broken network may.
type heldConn struct {
	net.Conn
	cut  bool
	held []byte
}

func (c *heldConn) Write(p []byte) (int, error) {
	if c.cut = c.cut || strings.Contains(string(p), "first"); c.cut {
		c.held = append(c.held, p...)
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *heldConn) Close() error { return nil }

// The node runs all the time, so nothing but the client can tell it that the write is old.
func TestTheGoClientsDelayedWriteDoesNotReplaceItsNext(t *testing.T) {
	t.Parallel()
	m := startKeepers(t, 3)
	for key, delay := range map[string]time.Duration{"soon": 0, "late": 2500 * time.Millisecond} {
		var slow *heldConn
		c, err := goclient.New(goclient.Options{Addrs: []string{m[2].ip + respPort, m[1].ip + respPort}, ReplyTimeout: time.Second,
			Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, addr)
				if err != nil || slow != nil {
					return conn, err
				}
				slow = &heldConn{Conn: conn}
				return slow, nil
			}})
		must(t, err)
		defer c.Close()
		if err := c.Set(t.Context(), key, "first"); !errors.Is(err, goclient.ErrUncertain) {
			t.Fatalf("the first write gave %v", err)
		}
		defer slow.Conn.Close()
		must(t, c.Set(t.Context(), key, "second"))
		time.Sleep(delay)
		must(t, slow.SetDeadline(time.Now().Add(patience)))
		_, err = slow.Conn.Write(slow.held)
		must(t, err)
		must(t, slow.Conn.(*net.TCPConn).CloseWrite())
		_, err = io.ReadAll(slow)
		must(t, err)
		m.expectEverywhere(key, "second")
	}
}
