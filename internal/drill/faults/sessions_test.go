package faults

import (
	"errors"
	"io"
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
