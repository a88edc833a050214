package client_test

import (
	"context"
	"errors"
	"net"
	"reflect"
	"sync/atomic"
	"testing"

	"atoll/client"
	"atoll/internal/data/session"
	"atoll/test/drill/meshtest"
)

func TestMain(m *testing.M) { meshtest.Main(m) }

var must = meshtest.Must

func open(t testing.TB, opts client.Options) *client.Client {
	t.Helper()
	c, err := client.New(opts)
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func connect(t testing.TB, addrs ...string) *client.Client {
	t.Helper()
	return open(t, client.Options{Addrs: addrs})
}

// onEachRole gives a test a client of a keeper, then of a cache, and a prefix for its keys.
func onEachRole(t *testing.T, test func(t *testing.T, c *client.Client, prefix string)) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) { test(t, connect(t, addr), meshtest.Prefix(t)) })
}

// is checks a call's two results: is(t, want)(call()).
func is[T any](t testing.TB, want T) func(T, error) {
	return func(got T, err error) {
		t.Helper()
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %#v and error %v, want %#v", got, err, want)
		}
	}
}

func failsWith(t testing.TB, want, got error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

func errOf[T any](_ T, err error) error { return err }

var foreignToken = string(session.Token{}.Text(7))

// roundRobin dials each of the addresses in turn, whichever is asked for.
func roundRobin(addrs []string) func(context.Context, string, string) (net.Conn, error) {
	var turn atomic.Int32
	return func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, addrs[int(turn.Add(1))%len(addrs)])
	}
}

func nodes() []string {
	m, err := meshtest.Calm()
	check(err)
	return m.Addrs(meshtest.Cache, "camp-1")
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
