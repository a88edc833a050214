package compat

import (
	"bytes"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"atoll/test/drill/meshtest"
)

// loseOneAnswer relays to a node, but closes the connection in place of the first reply of 100.
func loseOneAnswer(t *testing.T, node string) (port string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	var lost atomic.Bool
	t.Cleanup(func() {
		listener.Close()
		if !t.Skipped() { // for want of the client
			expect(t, "the relay lost an answer", lost.Load(), true)
		}
	})
	relay := func(app net.Conn) {
		defer app.Close()
		server, err := net.Dial("tcp", node)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(server, app)
			server.Close()
		}()
		for buf := make([]byte, 64<<10); ; {
			n, err := server.Read(buf)
			if err != nil || bytes.HasSuffix(buf[:n], []byte(":100\r\n")) && lost.CompareAndSwap(false, true) {
				return
			}
			_, _ = app.Write(buf[:n])
		}
	}
	go func() {
		for app, err := listener.Accept(); err == nil; app, err = listener.Accept() {
			go relay(app)
		}
	}()
	return portOf(listener.Addr().String())
}

// This backs the manual's table of the clients that resend, and how to stop them.
func TestResendsCountTwiceUnlessOffOrInsideOnce(t *testing.T) {
	type sender func(t *testing.T, port string, args ...string)
	goRedis := func(retries int) sender {
		return func(t *testing.T, port string, args ...string) {
			r := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + port, MaxRetries: retries})
			defer r.Close()
			var command []any
			for _, arg := range args {
				command = append(command, arg)
			}
			r.Do(t.Context(), command...)
		}
	}
	py := func(client string) sender {
		return func(t *testing.T, port string, args ...string) {
			source := "import redis, sys\nport = " + port + "\ntry: " + client + ".execute_command(*sys.argv[1:])\nexcept redis.ConnectionError: pass"
			output(t, command(t, python(t), append([]string{"-c", source}, args...)...))
		}
	}
	js := func(source string) sender {
		return func(t *testing.T, port string, args ...string) {
			source := "const url = 'redis://127.0.0.1:" + port + "', args = process.argv.slice(1);" + source + ".catch(() => {}); process.exit()"
			output(t, command(t, node(t), append([]string{"--input-type=module", "--eval", source}, args...)...))
		}
	}
	ioredis := func(options string) sender {
		return js("import Redis from 'ioredis'; await new Redis(url, " + options + ").call(...args)")
	}
	m, err := meshtest.Calm()
	must(t, err)
	addr := m.Addr(meshtest.Cache)
	for _, client := range []struct {
		name    string
		send    sender
		resends bool
	}{
		{"go-redis", goRedis(0), true},
		{"go-redis off", goRedis(-1), false},
		{"redis-py", py("redis.Redis('127.0.0.1', port)"), true},
		{"redis-py off", py("redis.Redis('127.0.0.1', port, retry=None)"), false},
		{"redis-py from_url", py("redis.from_url(f'redis://127.0.0.1:{port}')"), false},
		{"node-redis", js("import { createClient } from 'redis'; await (await createClient({ url }).on('error', () => {}).connect()).sendCommand(args)"), false},
		{"ioredis", ioredis("{}"), true},
		{"ioredis off", ioredis("{ autoResendUnfulfilledCommands: false, commandTimeout: 1000 }"), false},
	} {
		t.Run(client.name, func(t *testing.T) {
			total := func(wrapper ...string) string {
				key := meshtest.Prefix(t)
				client.send(t, loseOneAnswer(t, addr), append(wrapper, "INCRBY", key, "100")...)
				return strings.TrimSpace(strings.TrimPrefix(dial(t, addr, 2).pipeline([]string{"GET", key})[0], "$3"))
			}
			if !client.resends {
				expect(t, "INCRBY 100", total(), "100")
				return
			}
			expect(t, "INCRBY 100", total(), "200")
			expect(t, "INCRBY 100 inside ATOLL.ONCE", total("ATOLL.ONCE", meshtest.Prefix(t)), "100")
		})
	}
}

// In an island with no keeper, an increment is refused for an old key and saved for a new one.
func TestARefusalDoesNotMakeGoRedisRepeatAPipeline(t *testing.T) {
	t.Parallel()
	m, ctx := meshtest.Start(t), t.Context()
	r := redis.NewClient(&redis.Options{Addr: m.Addr(meshtest.Cache)})
	defer r.Close()
	m.Fault(t, "{do: split, sides: [[base-3, base-4], [rest]]}")
	meshtest.Await(t, "an island with no keeper", func() bool {
		return redis.HasErrorPrefix(r.Get(ctx, "old").Err(), "STALE no keeper") && r.Set(ctx, "new", 0, 0).Err() == nil
	})
	pipe := r.Pipeline()
	refused := pipe.Incr(ctx, "old")
	pipe.Incr(ctx, "new")
	_, _ = pipe.Exec(ctx)
	expect(t, "the first is refused", redis.HasErrorPrefix(refused.Err(), "TRYAGAIN"), true)
	expect(t, "the second's key", r.Get(ctx, "new").Val(), "1")
	refused = pipe.Incr(ctx, "old")
	pipe.Incr(ctx, "older")
	_, _ = pipe.Exec(ctx)
	expect(t, "go-redis may resend a pipeline that is refused whole", redis.IsTryAgainError(refused.Err()), true)
	for _, version := range oldGoRedis {
		t.Run(version, func(t *testing.T) {
			must(t, r.Set(ctx, version, 0, 0).Err())
			o := increment(t, version, m.Addr(meshtest.Cache), 1, "old", version)
			expect(t, "refused", o.refused, 1)
			expect(t, "the second's key", r.Get(ctx, version).Val(), "1")
		})
	}
}
