package compat

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"atoll/test/drill/meshtest"
)

// A thinConn sends a piece at a time, as a thin link or a slow client does.
type thinConn struct {
	net.Conn
	piece int
	gap   time.Duration
}

func (c thinConn) Write(b []byte) (sent int, err error) {
	for n := 0; sent < len(b) && err == nil; sent += n {
		n, err = c.Conn.Write(b[sent:min(len(b), sent+c.piece)])
		time.Sleep(c.gap)
	}
	return sent, err
}

// go-redis runs out of time while it sends, twice, and gets through at its third attempt. The node sees no fault in that.
// Not parallel: that attempt would come just as another test's longest pipeline takes all the processor.
func TestAPipelineThatIsTooLongToSendCountsOnceInsideOnce(t *testing.T) {
	m, err := meshtest.Calm()
	must(t, err)
	for i, c := range []struct {
		name, node string
		n          int
		thin       thinConn
	}{
		{"the node keeps up", meshtest.Cache, 5_000, thinConn{piece: 1448, gap: 20 * time.Millisecond}},
		{"every piece ends with a command", meshtest.Keeper, 5_000, thinConn{piece: 1024, gap: 20 * time.Millisecond}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			var attempts atomic.Int32
			ctx, key := t.Context(), fmt.Sprintf("%d%010x", i, time.Now().UnixMicro()%(1<<40))
			r := redis.NewClient(&redis.Options{Addr: m.Addr(c.node), WriteTimeout: 3 * time.Second, ReadTimeout: 20 * time.Second,
				Dialer: func(_ context.Context, network, addr string) (conn net.Conn, err error) {
					if conn, err = net.Dial(network, addr); err == nil && attempts.Add(1) < 3 {
						conn = thinConn{conn, c.thin.piece, c.thin.gap}
					}
					return conn, err
				}})
			defer r.Close()
			pipe := r.Pipeline()
			for n := range c.n {
				pipe.Do(ctx, "ATOLL.ONCE", fmt.Sprintf("%d%s%04d", i, key[7:], n), "INCR", key) // 64 bytes
			}
			_, err := pipe.Exec(ctx)
			must(t, err)
			expect(t, "attempts", attempts.Load(), 3)
			expect(t, "the key", r.Get(ctx, key).Val(), fmt.Sprint(c.n))
		})
	}
}
