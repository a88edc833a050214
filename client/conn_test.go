package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

// listen serves each connection on a loopback port with a function.
func listen(t *testing.T, serve func(net.Conn)) (addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				serve(conn)
			}()
		}
	}()
	return listener.Addr().String()
}

func silent(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) }

func TestNodesThatAreSilentFullOrNoNodesArePassedOver(t *testing.T) {
	say := func(text string) string {
		return listen(t, func(conn net.Conn) {
			_, _ = io.WriteString(conn, text)
			silent(conn)
		})
	}
	m, err := meshtest.Calm()
	must(t, err)
	good := m.Addr(meshtest.Keeper)
	c := open(t, client.Options{ReplyTimeout: time.Second, Addrs: []string{
		listen(t, silent), listen(t, func(net.Conn) {}), say("-ERR max number of clients reached\r\n"),
		say("HTTP/1.1 400 Bad Request\r\n\r\n"), say(":1\r\n"), good}})
	is[int64](t, 1)(c.Add(t.Context(), meshtest.Prefix(t), 1))
	is(t, good)(c.Addr(), nil)
}

func TestCallsEndWithTheirContextOrTheClient(t *testing.T) {
	reached := make(chan bool, 10)
	addr := listen(t, func(conn net.Conn) {
		reached <- true
		silent(conn)
	})
	c := open(t, client.Options{Addrs: []string{addr}, ReplyTimeout: time.Hour})
	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-reached; cancel() }()
	err := c.Set(ctx, "k", "v")
	if failsWith(t, context.Canceled, err); errors.Is(err, client.ErrUncertain) {
		t.Errorf("a write that was never sent is uncertain: %v", err)
	}
	go func() { <-reached; c.Close() }()
	failsWith(t, client.ErrClosed, errOf(c.Get(t.Context(), "k")))
	failsWith(t, client.ErrClosed, c.Set(t.Context(), "k", "v"))
}

func TestRetriesEnd(t *testing.T) {
	c := open(t, client.Options{Addrs: []string{listen(t, func(net.Conn) {})}, RetryFor: 50 * time.Millisecond})
	commands := make([][]any, 2500)
	for i := range commands {
		commands[i] = []any{"SET", i, i}
	}
	replies := c.DoMany(t.Context(), commands...)
	failsWith(t, client.ErrUnreachable, replies[0].Err)
	failsWith(t, client.ErrTryAgain, replies[len(replies)-1].Err)
}

func TestBadOptionsAndCommandsAreRejected(t *testing.T) {
	for _, opts := range []client.Options{{Addrs: []string{"no-port"}}, {MaxConns: -1}, {ReplyTimeout: -1}} {
		if _, err := client.New(opts); err == nil {
			t.Errorf("%+v is accepted", opts)
		}
	}
	onEachRole(t, func(t *testing.T, c *client.Client, p string) {
		for _, command := range [][]any{{}, {7}, {"subscribe", "x"}, {"MULTI"}, {"NOSUCH"}, {"SET", p}, {"SET", p, "v", "EX", 0},
			{"SET", p, nil}, {"SET", p, struct{}{}}} {
			failsWith(t, client.ErrRejected, errOf(c.Do(t.Context(), command...)))
		}
		failsWith(t, client.ErrNotFound, errOf(c.Get(t.Context(), p)))
	})
}
