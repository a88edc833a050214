package compat

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"atoll/internal/drill/meshtest"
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

// go-redis runs out of time while it sends, twice, and gets through at its third attempt.
func TestAPipelineThatIsTooLongToSendCountsOnce(t *testing.T) {
	t.Parallel()
	m, err := meshtest.Calm()
	must(t, err)
	for i, c := range []struct {
		name, node string
		n          int
		thin       thinConn
	}{
		{"the node falls behind", meshtest.Keeper, 500_000, thinConn{piece: 32 << 10, gap: 8 * time.Millisecond}},
		{"the node keeps up", meshtest.Cache, 10_000, thinConn{piece: 1448, gap: 20 * time.Millisecond}},
		{"every piece ends with a command", meshtest.Keeper, 10_000, thinConn{piece: 1024, gap: 20 * time.Millisecond}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			var attempts atomic.Int32
			ctx, key := t.Context(), fmt.Sprintf("%d%010x", i, time.Now().UnixMicro()%(1<<40)) // an INCR of 32 bytes
			r := redis.NewClient(&redis.Options{Addr: m.Addr(c.node), WriteTimeout: 3 * time.Second, ReadTimeout: 20 * time.Second,
				Dialer: func(_ context.Context, network, addr string) (conn net.Conn, err error) {
					if conn, err = net.Dial(network, addr); err == nil && attempts.Add(1) < 3 {
						conn = thinConn{conn, c.thin.piece, c.thin.gap}
					}
					return conn, err
				}})
			defer r.Close()
			pipe := r.Pipeline()
			for range c.n {
				pipe.Incr(ctx, key)
			}
			replies, _ := pipe.Exec(ctx)
			var saved, uncertain int64
			for _, reply := range replies {
				if err := reply.Err(); err == nil {
					saved++
				} else if redis.HasErrorPrefix(err, "UNCERTAIN") {
					uncertain++
				} else if !redis.HasErrorPrefix(err, "TRYAGAIN") {
					t.Fatal(err)
				}
			}
			expect(t, "attempts", attempts.Load(), 3)
			total, err := r.IncrBy(ctx, key, 0).Result()
			must(t, err)
			if t.Logf("%d increments: %d saved, %d uncertain, and the key is %d", c.n, saved, uncertain, total); total < max(1, saved) || total > saved+uncertain {
				t.Error("the replies do not account for the key")
			}
		})
	}
}
