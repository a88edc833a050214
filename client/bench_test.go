package client_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

var benchKeys = flag.Int("keys", 100_000, "how many keys the benchmarks load")

// BenchmarkClient times the package beside go-redis, which carries no token.
func BenchmarkClient(b *testing.B) {
	m, err := meshtest.Calm()
	must(b, err)
	ctx, keys, values := b.Context(), make([]string, *benchKeys), map[string]string{}
	for i := range keys {
		keys[i] = fmt.Sprintf("bench:%018d", i)
		values[keys[i]] = fmt.Sprintf("%016x%016x%016x%016x", rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64())
	}
	loader := open(b, client.Options{Addrs: m.Addrs(meshtest.Keeper), RetryFor: -1})
	must(b, loader.SetMany(ctx, values))
	for _, node := range [][2]string{{"keeper", meshtest.Keeper}, {"cache", meshtest.Cache}} {
		c := open(b, client.Options{Addrs: m.Addrs(node[1]), Token: loader.Token(), RetryFor: time.Minute})
		stock := redis.NewClient(&redis.Options{Addr: c.Addr(), PoolSize: 64})
		defer stock.Close()
		bulk := func(name string, pass func(b *testing.B) int) {
			b.Run(node[0]+"/"+name, func(b *testing.B) {
				for b.Loop() {
					is(b, len(keys))(pass(b), nil)
				}
				b.ReportMetric(float64(b.N*len(keys))/b.Elapsed().Seconds(), "keys/s")
			})
		}
		bulk("SetMany", func(b *testing.B) int { must(b, c.SetMany(ctx, values)); return len(values) })
		bulk("GetMany", func(b *testing.B) int { got, err := c.GetMany(ctx, keys...); must(b, err); return len(got) })
		bulk("Scan", func(b *testing.B) int { got, err := collect(c.Scan(ctx, "bench:*")); must(b, err); return len(got) })
		bulk("Watch", func(b *testing.B) (count int) {
			for event, err := range c.Watch(ctx, "bench:") {
				if must(b, err); event.Kind == client.Synced {
					break
				} else if event.Kind == client.Changed {
					count++
				}
			}
			return count
		})
		single := func(name string, call func(key string) error) {
			for _, callers := range []int{1, 32} {
				b.Run(fmt.Sprintf("%s/%s/callers=%d", node[0], name, callers), func(b *testing.B) {
					var all sync.WaitGroup
					for caller := range callers {
						all.Go(func() {
							for i := caller; i < b.N && !b.Failed(); i += callers {
								if err := call(keys[rand.N(len(keys))]); err != nil {
									b.Error(err)
								}
							}
						})
					}
					all.Wait()
				})
			}
		}
		single("Get", func(key string) error { return errOf(c.Get(ctx, key)) })
		single("go-redis-Get", func(key string) error { return stock.Get(ctx, key).Err() })
		single("Set", func(key string) error { return c.Set(ctx, key, values[key]) })
		single("go-redis-Set", func(key string) error { return stock.Set(ctx, key, values[key], 0).Err() })
		single("MSet10", func(string) error {
			pairs := map[string]string{}
			for _, key := range keys[rand.N(len(keys)-10):][:10] {
				pairs[key] = values[key]
			}
			return c.MSet(ctx, pairs)
		})
		single("Add", func(key string) error { return errOf(c.Add(ctx, key[len(key)-3:], 1)) })
		single("go-redis-Incr", func(key string) error { return stock.Incr(ctx, key[len(key)-3:]).Err() })
	}
}
