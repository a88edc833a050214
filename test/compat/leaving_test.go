package compat

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"atoll/test/drill/meshtest"
)

// farKeeper is a radio away from the host, so its writes are still unanswered when their clients leave.
const farKeeper = "camp-1"

// In each round one client sends an increment and leaves before its reply. Another then counts on that key, and waits.
func TestAClientThatLeavesEarlyCostsNobodyAnIncrement(t *testing.T) {
	const rounds = 20
	m, err := meshtest.Calm()
	must(t, err)
	addr := m.Addr(farKeeper)
	py := func(source string) func(*testing.T, string) {
		return func(t *testing.T, key string) {
			head := fmt.Sprintf("import asyncio, redis, redis.asyncio\nport, key, rounds = %s, %q, %d\n", portOf(addr), key, rounds)
			output(t, command(t, python(t), "-c", head+source))
		}
	}
	js := func(source string) func(*testing.T, string) {
		return func(t *testing.T, key string) {
			head := fmt.Sprintf("const url = 'redis://%s', key = %q, rounds = %d, sent = () => new Promise(done => setTimeout(done, 2));", addr, key, rounds)
			output(t, command(t, node(t), "--input-type=module", "--eval", head+source+"; process.exit()"))
		}
	}
	for name, count := range map[string]func(t *testing.T, key string){
		"go-redis": func(t *testing.T, key string) {
			waits := redis.NewClient(&redis.Options{Addr: addr})
			defer waits.Close()
			for range rounds {
				leaves := redis.NewClient(&redis.Options{Addr: addr, MaxRetries: -1})
				conn := leaves.WithTimeout(2 * time.Millisecond)
				must(t, leaves.Ping(t.Context()).Err())
				conn.Incr(t.Context(), key)
				leaves.Close()
				must(t, waits.Incr(t.Context(), key).Err())
			}
		},
		"redis-py": py(`
waits = redis.Redis('127.0.0.1', port)
for _ in range(rounds):
    leaves = redis.Connection(host='127.0.0.1', port=port)
    leaves.send_command('INCRBY', key, 1)
    leaves.disconnect()
    waits.incr(key)`),
		"redis-py asyncio": py(`
async def main():
    leaves, waits = (redis.asyncio.Redis(host='127.0.0.1', port=port) for _ in range(2))
    for _ in range(rounds):
        await leaves.ping()
        task = asyncio.create_task(leaves.incr(key))
        for _ in range(50):
            await asyncio.sleep(0)
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)
        await waits.incr(key)
asyncio.run(main())`),
		"ioredis": js(`import Redis from 'ioredis'; const waits = new Redis(url);
for (let i = 0; i < rounds; i++) {
	const leaves = new Redis(url); await leaves.ping();
	leaves.incr(key).catch(() => {}); await sent(); leaves.disconnect();
	await sent(); await waits.incr(key);
}`),
		"node-redis": js(`import { createClient } from 'redis'; const waits = await createClient({ url }).connect();
for (let i = 0; i < rounds; i++) {
	const leaves = await createClient({ url }).connect();
	leaves.incr(key).catch(() => {}); await sent(); leaves.destroy();
	await waits.incr(key);
}`),
	} {
		t.Run(name, func(t *testing.T) {
			key := meshtest.Prefix(t)
			count(t, key)
			r := redis.NewClient(&redis.Options{Addr: addr})
			defer r.Close()
			meshtest.Await(t, "every increment", func() bool { return r.Get(t.Context(), key).Val() == fmt.Sprint(2*rounds) })
		})
	}
}

func TestNetcatWritesAKeyThatAnotherAppKeepsWriting(t *testing.T) {
	nc := onPath(t, "nc", "install Debian's netcat-openbsd")
	m, err := meshtest.Calm()
	must(t, err)
	addr, key := m.Addr(farKeeper), meshtest.Prefix(t)
	r := redis.NewClient(&redis.Options{Addr: addr})
	defer r.Close()
	var counting sync.WaitGroup
	done := make(chan struct{})
	defer counting.Wait()
	defer close(done)
	for range 8 {
		counting.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					r.Incr(t.Context(), key)
				}
			}
		})
	}
	for range 200 {
		cmd := command(t, nc, "-N", "127.0.0.1", portOf(addr))
		cmd.Stdin = strings.NewReader("SET " + key + " 0\r\n")
		expect(t, "SET", output(t, cmd), "+OK")
	}
}

// Its timeout passes while its node stands still, so each client sends its increment again.
func TestAResendAfterAStallCountsOnce(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t)
	addr, p := m.Addr(farKeeper), meshtest.Prefix(t)
	const callers = 8
	var calling sync.WaitGroup
	calls, end := make([]int, callers), time.Now().Add(5*time.Second)
	r := redis.NewClient(&redis.Options{Addr: addr, ReadTimeout: time.Second, MaxRetries: 5})
	defer r.Close()
	for i := range callers {
		calling.Go(func() {
			for ; time.Now().Before(end); calls[i]++ {
				r.Incr(t.Context(), fmt.Sprint(p, i))
			}
		})
	}
	time.Sleep(time.Second)
	m.Pause(t, farKeeper, 1500*time.Millisecond)
	calling.Wait()
	for i, n := range calls {
		total, err := r.Get(t.Context(), fmt.Sprint(p, i)).Int()
		if must(t, err); total > n {
			t.Errorf("%d calls counted %d", n, total)
		}
	}
}
