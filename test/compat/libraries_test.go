package compat

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"atoll/test/drill/meshtest"
)

// onEachServer runs a test on a keeper, on a cache, and on Valkey, which shows
// that the test expects what a Redis app would.
func onEachServer(t *testing.T, test func(t *testing.T, addr, prefix string)) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) { test(t, addr, meshtest.Prefix(t)) })
	t.Run("valkey", func(t *testing.T) { test(t, startValkey(t), meshtest.Prefix(t)) })
}

func testScript(t *testing.T, interpreter, script string) {
	_, err := os.ReadFile(script) // ties a cached result to the script
	must(t, err)
	onEachServer(t, func(t *testing.T, addr, prefix string) {
		expect(t, script, output(t, command(t, interpreter, script, portOf(addr), prefix)), "done")
	})
}

func TestRedisPy(t *testing.T)   { testScript(t, python(t), "testdata/redis_py.py") }
func TestNodeRedis(t *testing.T) { testScript(t, node(t), "testdata/node_redis.js") }
func TestIoredis(t *testing.T)   { testScript(t, node(t), "testdata/ioredis.js") }

func TestGoRedis(t *testing.T) {
	onEachServer(t, func(t *testing.T, addr, p string) {
		ctx, r := t.Context(), redis.NewClient(&redis.Options{Addr: addr})
		defer r.Close()
		expect(t, "a missing key", errors.Is(r.Get(ctx, p+"a").Err(), redis.Nil), true)
		must(t, r.Set(ctx, p+"a", "\x00\r\n\xff", 0).Err())
		expect(t, "Get", r.Get(ctx, p+"a").Val(), "\x00\r\n\xff")
		expect(t, "SetNX", fmt.Sprint(r.SetNX(ctx, p+"a", "x", 0).Result()), "false <nil>")
		expect(t, "SetNX", fmt.Sprint(r.SetNX(ctx, p+"b", "x", 0).Result()), "true <nil>")
		expect(t, "SetXX", fmt.Sprint(r.SetXX(ctx, p+"b", "y", 0).Result()), "true <nil>")
		expect(t, "SetIFEQ", r.SetIFEQ(ctx, p+"b", "z", "y", 0).Val(), "OK")
		must(t, r.MSet(ctx, p+"a", "1", p+"c", "3").Err())
		expect(t, "MGet", fmt.Sprint(r.MGet(ctx, p+"a", p+"none", p+"b").Val()), "[1 <nil> z]")
		expect(t, "DecrBy", r.DecrBy(ctx, p+"c", 5).Val(), -2)
		expect(t, "Incr of text", fmt.Sprint(r.Incr(ctx, p+"b").Err()), "ERR value is not an integer or out of range")
		expect(t, "Del", r.Del(ctx, p+"a", p+"b", p+"none").Val(), 2)
		expect(t, "Exists", r.Exists(ctx, p+"a", p+"c").Val(), 1)

		var want []string
		_, err := r.Pipelined(ctx, func(pipe redis.Pipeliner) error {
			for i := range 300 {
				want = append(want, fmt.Sprintf("%sscan:%03d", p, i))
				pipe.Set(ctx, want[i], i, 0)
			}
			return nil
		})
		must(t, err)
		keys := r.Scan(ctx, 0, p+"scan:*", 0).Iterator()
		got := slices.Sorted(keys.Vals(ctx))
		must(t, keys.Err())
		expect(t, "Scan", fmt.Sprint(slices.Compact(got)), fmt.Sprint(want))
		expect(t, "DBSize", r.DBSize(ctx).Val() > 300, true)

		channel := "__keyspace@0__:" + p + "live"
		exact, pattern := r.Subscribe(ctx, channel), r.PSubscribe(ctx, "__keyspace@0__:"+p+"li*")
		defer exact.Close()
		defer pattern.Close()
		next := func(sub *redis.PubSub) string {
			message, err := sub.ReceiveTimeout(ctx, meshtest.Patience)
			must(t, err)
			return fmt.Sprint(message)
		}
		expect(t, "Subscribe", next(exact), "subscribe: "+channel)
		expect(t, "PSubscribe", next(pattern), "psubscribe: __keyspace@0__:"+p+"li*")
		for _, write := range [][]any{{"set", p + "live", 1}, {"incrby", p + "live", 2}, {"del", p + "live"}} {
			must(t, r.Do(ctx, write...).Err())
			want := fmt.Sprintf("Message<%s: %s>", channel, write[0])
			expect(t, "the channel", next(exact), want)
			expect(t, "the pattern", next(pattern), want)
		}
		must(t, exact.Ping(ctx))
		expect(t, "Ping", next(exact), "Pong<PONG>")
	})
}
