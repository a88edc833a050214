package client_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"atoll/client"
	"atoll/internal/data/frontier"
	"atoll/internal/data/session"
)

// side plays a node on one side of a split. It refuses a session that has seen another side.
// answer gives a command's reply, or "" for OK.
func side(t *testing.T, origin frontier.Origin, answer func(command []string) string) (addr string) {
	own := frontier.Of(frontier.Range{Origin: origin, First: 1, Last: 1})
	return listen(t, func(conn net.Conn) {
		var seen frontier.Frontier
		for in := redis.NewConn(conn, 0, 0); ; {
			command, err := redis.Strings(in.Receive())
			if err != nil {
				return
			}
			reply := "-STALE this session has seen more than this node holds"
			if command[0] == "ATOLL.SESSION" {
				brought, _, _ := session.Parse([]byte(command[len(command)-1]))
				seen = seen.Union(brought.Need(0))
				reply = "+" + string(session.Token{Process: 1, Elsewhere: seen}.Text(1))
			} else if own.Covers(seen) {
				if reply = cmp.Or(answer(command), "+OK"); reply[0] != '-' {
					seen = own
				}
			}
			_, _ = io.WriteString(conn, reply+"\r\n")
		}
	})
}

func TestCallsInFlightDoNotBindASessionToTwoSides(t *testing.T) {
	for _, slow := range []string{"SET", "ATOLL.ONCE"} {
		t.Run(slow, func(t *testing.T) {
			arrived := make(chan bool, 100)
			var doubted atomic.Bool
			first := side(t, 1, func(command []string) string {
				switch command[0] {
				case "GET":
					return "-STALE no keeper"
				case "ATOLL.ONCE": // saved only when it is resent
					if !doubted.Swap(true) {
						arrived <- true
						time.Sleep(300 * time.Millisecond)
						return "-UNCERTAIN id"
					}
				case "ATOLL.OUTCOME":
					return "+SAVED"
				}
				arrived <- true
				time.Sleep(300 * time.Millisecond)
				return ""
			})
			second := side(t, 2, func(command []string) string { return map[string]string{"ATOLL.OUTCOME": "+UNKNOWN"}[command[0]] })
			c := open(t, client.Options{Addrs: []string{first, second}, RetryFor: 2 * time.Second, OnceForSets: slow != "SET"})
			var calls sync.WaitGroup
			calls.Go(func() { _ = c.Set(t.Context(), "team", "pier") })
			<-arrived
			_, _ = c.Get(t.Context(), "beds")
			calls.Wait()
			must(t, c.Set(t.Context(), "team", "camp"))
		})
	}
}

func TestACallThatNoNodeServesTakesNoOtherAway(t *testing.T) {
	asked := make(chan bool, 1000)
	good := side(t, 1, func(command []string) string {
		if command[0] != "SET" {
			asked <- true
		}
		return map[string]string{"doubt": "-UNCERTAIN id", "id": "+UNKNOWN", "unknown": "-STALE no keeper"}[command[1]]
	})
	for _, hopeless := range [][]any{{"SET", "doubt", 1}, {"GET", "unknown"}} {
		c := open(t, client.Options{Addrs: []string{good, listen(t, silent)}, ReplyTimeout: time.Hour})
		go c.Do(t.Context(), hopeless...)
		<-asked
		time.Sleep(100 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		must(t, c.Set(ctx, "team", "pier"))
		cancel()
	}
}

func TestTheWaitForAConnectionEndsWithRetryFor(t *testing.T) {
	reached := make(chan bool, 1)
	addr := listen(t, func(conn net.Conn) {
		reached <- true
		silent(conn)
	})
	c := open(t, client.Options{Addrs: []string{addr}, MaxConns: 1, RetryFor: 50 * time.Millisecond, ReplyTimeout: time.Hour})
	go c.Get(t.Context(), "first")
	<-reached
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	failsWith(t, client.ErrUnreachable, c.Set(ctx, "second", "v"))
	must(t, ctx.Err())
}

func TestAWatchAndTheCallsKeepToOneNode(t *testing.T) {
	const synced = "*1\r\n+synced"
	node := func(origin frontier.Origin, answers map[string]string) string {
		return side(t, origin, func(command []string) string { return answers[command[0]] })
	}
	follow := func(c *client.Client) func(...client.EventKind) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		next, stop := iter.Pull2(c.Watch(ctx, ""))
		t.Cleanup(func() { cancel(); stop() })
		return func(kinds ...client.EventKind) {
			t.Helper()
			for _, kind := range kinds {
				event, err, _ := next()
				is(t, kind)(event.Kind, err)
			}
		}
	}
	second := node(1, map[string]string{"ATOLL.WATCH": synced})

	c := connect(t, node(1, map[string]string{"ATOLL.WATCH": "-STALE alone"}), second)
	follow(c)(client.Interrupted, client.Synced)
	is(t, second)(c.Addr(), nil)

	c = connect(t, node(1, map[string]string{"ATOLL.WATCH": synced, "SET": "-TRYAGAIN no host"}), second)
	expect := follow(c)
	expect(client.Synced)
	must(t, c.Set(t.Context(), "k", "v"))
	expect(client.Interrupted, client.Synced)
}

// The stream trails the session's own read, as a node's may by up to 2 s.
func TestAWatchGivesNothingOlderThanACallHasSeen(t *testing.T) {
	value := func(key string, n int) string { return fmt.Sprintf("*4\r\n+value\r\n+%s\r\n+%d\r\n+%[2]d\r\n", key, n) }
	c := connect(t, side(t, 1, func(command []string) string {
		return map[string]string{"ATOLL.WATCH": value("a", 1) + value("k", 1) + "*1\r\n+synced",
			"GET": "+2", "ATOLL.GET": "*4\r\n+value\r\n+2\r\n+version\r\n+2"}[command[0]]
	}))
	for event, err := range c.Watch(t.Context(), "") {
		if must(t, err); event.Key == "k" {
			is(t, "2")(event.Value, nil)
			return
		}
		is(t, "2")(c.Get(t.Context(), "k"))
	}
}

func TestASlowLoopSkipsToTheLatestValue(t *testing.T) {
	onEachRole(t, func(t *testing.T, c *client.Client, p string) {
		writer, quick := connect(t, c.Addr()), watch(t, connect(t, c.Addr()), p)
		for event, err := range c.Watch(t.Context(), p) {
			if must(t, err); event.Kind == client.Changed {
				is(t, "19")(event.Value, nil)
				return
			}
			for i := range 20 {
				must(t, writer.Set(t.Context(), p, fmt.Sprint(i)))
			}
			_, _ = quick.await(t, true, map[string]string{"": "19"})
			time.Sleep(time.Second)
		}
	})
}
