package compat

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"atoll/test/drill/meshtest"
)

// These are testdata/goredis, built with each version.
var oldGoRedis = []string{"go-redis-8.11", "go-redis-9.1", "go-redis-9.22"}

func TestTransactionsOfOldAndNewClients(t *testing.T) {
	onEachServer(t, func(t *testing.T, addr, _ string) {
		for _, version := range oldGoRedis {
			t.Run(version, func(t *testing.T) {
				got := output(t, command(t, installed(t, version), addr, "transaction", meshtest.Prefix(t)))
				expect(t, "the error, the read, GET b, DEL n", got+"\n", strings.Repeat("<nil> A B 1\n", 20))
			})
		}
		script := func(name string, interpreter func(*testing.T) string, script string) {
			t.Run(name, func(t *testing.T) {
				_, err := os.ReadFile(script) // ties a cached result to the script
				must(t, err)
				expect(t, script, output(t, command(t, interpreter(t), script, portOf(addr), meshtest.Prefix(t))), "done")
			})
		}
		script("redis-py", python, "testdata/transactions.py")
		script("redis-py 3.5", oldPython, "testdata/transactions.py")
		script("JavaScript", node, "testdata/transactions.js")
	})
}

func oldPython(t *testing.T) string {
	path := filepath.Join(".tools", "old", "bin", "python3")
	if _, err := os.Stat(path); err != nil {
		missing(t, "redis-py 3.5", "run test/compat/install")
	}
	return path
}

// outcomes are the replies that a pipeline of increments ended with.
type outcomes struct{ saved, uncertain, refused, ms int }

// increment pipelines n increments of each key with an old go-redis. Each must get a reply from the node.
func increment(t *testing.T, version, addr string, n int, keys ...string) (o outcomes) {
	t.Helper()
	report := output(t, command(t, installed(t, version), append([]string{addr, "incr", fmt.Sprint(n)}, keys...)...))
	_, err := fmt.Sscan(report, &o.saved, &o.uncertain, &o.refused, &o.ms)
	must(t, err)
	t.Logf("%+v", o)
	expect(t, "the number of replies", o.saved+o.uncertain+o.refused, n*len(keys))
	return o
}

// Over this link a node has a few thousand writes saved at first, and then some ten thousand a second.
const farSite = `
name: far-site
duration: 1s
sites:
  - {name: base, nodes: 2, ram_gib: [64, 32], lan: {rtt: 1ms, mbit: 1000}}
  - {name: camp, nodes: 1, ram_gib: [8], lan: {rtt: 1ms, mbit: 1000}}
links:
  - {name: satellite, between: [base, camp], kind: radio, rtt: 600ms, mbit: 200}
`

func TestALongPipelineIsAnsweredInTimeAndCountsOnce(t *testing.T) {
	t.Parallel()
	m, err := meshtest.Launch(farSite, false)
	must(t, err)
	defer m.Close()
	addr := m.Addr("camp-0")
	r := redis.NewClient(&redis.Options{Addr: addr})
	defer r.Close()
	for i, n := range []int{50_000, 500_000, 50_000} {
		t.Run(fmt.Sprint(oldGoRedis[i], "/", n), func(t *testing.T) {
			key := fmt.Sprint("n", i)
			o := increment(t, oldGoRedis[i], addr, n, key)
			// This write is ordered behind all that the node has sent.
			var total int
			meshtest.Await(t, "the total", func() bool {
				got, err := r.IncrBy(t.Context(), key, 0).Result()
				total = int(got)
				return err == nil
			})
			if o.saved == 0 || total < o.saved || total > o.saved+o.uncertain || o.ms > int(3*time.Second/time.Millisecond) {
				t.Errorf("the key is %d after %+v", total, o)
			}
		})
	}
	t.Run("redis-cli --pipe is slowed instead", func(t *testing.T) {
		const n = 20_000 // five round trips
		cmd := command(t, redisTool(t, "redis-cli"), "-p", portOf(addr), "--pipe")
		cmd.Stdin = bytes.NewReader(bytes.Repeat([]byte("INCR piped\r\n"), n))
		report := output(t, cmd)
		expect(t, report, strings.HasSuffix(report, fmt.Sprint("errors: 0, replies: ", n)), true)
	})
}
