package web

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
)

// A Crowd counts a server's connections, so that those past a limit are refused and need not wait.
type Crowd struct {
	limit    int
	mu       sync.Mutex
	admitted map[net.Conn]struct{}
}

type excessKey struct{}

// NewCrowd admits limit connections at once.
func NewCrowd(limit int) *Crowd { return &Crowd{limit: limit, admitted: map[net.Conn]struct{}{}} }

// Enter is for http.Server.ConnContext.
func (c *Crowd) Enter(ctx context.Context, conn net.Conn) context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.admitted) >= c.limit {
		return context.WithValue(ctx, excessKey{}, true)
	}
	c.admitted[conn] = struct{}{}
	return ctx
}

// Leave is for http.Server.ConnState.
func (c *Crowd) Leave(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.admitted, conn)
	}
}

// Guard refuses the connections past the limit. A full node is alive, so /healthz passes.
func (c *Crowd) Guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Context().Value(excessKey{}) != nil {
			if w.Header().Set("Connection", "close"); r.URL.Path != "/healthz" {
				fail(w, fmt.Errorf("too many connections: the limit is %d", c.limit))
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}
