package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

func startFaulty(t *testing.T) *meshtest.Mesh {
	if testing.Short() {
		t.Skip("needs a mesh of its own")
	}
	t.Parallel()
	return meshtest.Start(t)
}

func briefly(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 700*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}

// patient gives a client time for a merge.
func patient(t *testing.T, addrs ...string) *client.Client {
	return open(t, client.Options{Addrs: addrs, RetryFor: meshtest.Patience})
}

func TestASessionOutlivesItsNodeAndNeverGoesBack(t *testing.T) {
	m, ctx := startFaulty(t), t.Context()
	camp := patient(t, m.Addr("camp-1"))
	must(t, camp.Set(ctx, "beds", "old"))
	m.Split(t)
	is(t, "old")(camp.Get(ctx, "beds"))

	// Each session's second node is across the split, and has only the old value.
	writer := patient(t, m.Addrs(meshtest.Cache, "camp-1")...)
	reader := patient(t, m.Addrs(meshtest.Keeper, "camp-1")...)
	must(t, writer.Set(ctx, "beds", "new"))
	meshtest.Await(t, "the new value", func() bool { value, _ := reader.Get(ctx, "beds"); return value == "new" })

	// A reply with no token after it is not shown, so the old value is no step back.
	cut := &cutter{addr: m.Addr(meshtest.Keeper), stayOff: true}
	unlucky := open(t, client.Options{Addrs: m.Addrs(meshtest.Keeper, "camp-1"), Dial: cut.dial})
	must(t, errOf(unlucky.Status(ctx)))
	cut.armed.Store(true)
	is(t, "old")(unlucky.Get(ctx, "beds"))
	is[int32](t, 1)(cut.cuts.Load(), nil)

	m.Fault(t, "{do: kill, node: "+meshtest.Keeper+"}")
	m.Fault(t, "{do: kill, node: "+meshtest.Cache+"}")
	for _, c := range []*client.Client{writer, reader} {
		failsWith(t, context.DeadlineExceeded, errOf(c.Get(briefly(t), "beds")))
		heir := open(t, client.Options{Addrs: m.Addrs("camp-1"), Token: c.Token(), RetryFor: -1})
		failsWith(t, client.ErrStale, errOf(heir.Get(ctx, "beds")))
		failsWith(t, client.ErrTryAgain, heir.Set(ctx, "beds", "never"))
		if seen, err := heir.Peek(ctx, "beds"); err != nil || seen.Value != "old" {
			t.Errorf("Peek gave %+v, %v", seen, err)
		}
	}
	m.Fault(t, "{do: heal}")
	is(t, "new")(writer.Get(ctx, "beds"))
	is(t, "new")(reader.Get(ctx, "beds"))
}

// Every call here goes to another node than the last, as behind a load balancer.
func TestCallsOnDifferentConnectionsShareTheSession(t *testing.T) {
	m, err := meshtest.Calm()
	must(t, err)
	addrs, p := m.Addrs(meshtest.Keeper, "camp-0", meshtest.Cache, "base-0"), meshtest.Prefix(t)
	c := open(t, client.Options{Addrs: []string{"any"}, Dial: roundRobin(addrs)})
	var all sync.WaitGroup
	for worker := range 8 {
		all.Go(func() {
			for i := range 60 {
				key, want := fmt.Sprint(p, worker), fmt.Sprint(i)
				failed := c.Set(t.Context(), key, want)
				if got, err := c.Get(t.Context(), key); errors.Join(failed, err) != nil || got != want {
					t.Errorf("read %q after writing %q: %v, %v", got, want, failed, err)
					return
				}
			}
		})
	}
	all.Wait()
}

func TestBadTokensChangeNothing(t *testing.T) {
	onEachRole(t, func(t *testing.T, c *client.Client, p string) {
		must(t, c.Set(t.Context(), p, "v"))
		token := c.Token()
		failsWith(t, client.ErrRejected, c.Resume(token[:len(token)-2]))
		failsWith(t, client.ErrRejected, c.Resume(foreignToken))
		is(t, token)(c.Token(), nil)
		failsWith(t, client.ErrRejected, errOf(client.New(client.Options{Token: "a1.nonsense"})))

		stranger := open(t, client.Options{Addrs: []string{c.Addr()}, Token: foreignToken})
		failsWith(t, client.ErrRejected, stranger.Set(t.Context(), p, "from another mesh"))
		is(t, "v")(c.Get(t.Context(), p))
	})
}
