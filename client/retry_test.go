package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"atoll/client"
	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/test/drill/meshtest"
)

func idOf(t *testing.T, err error) string {
	t.Helper()
	doubt, ok := errors.AsType[*client.UncertainError](err)
	if !ok || errors.Is(err, client.ErrUnreachable) || errors.Is(err, client.ErrTryAgain) {
		t.Fatalf("got error %v, want only an uncertain write", err)
	}
	return doubt.ID
}

func TestAWriteWhoseAnswerIsLostCountsOnce(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		m, _ := meshtest.Calm()
		ctx, p := t.Context(), meshtest.Prefix(t)
		unlucky := func(onceForSets bool) *client.Client {
			cut := &cutter{addr: addr, stayOff: true}
			c := open(t, client.Options{Addrs: []string{addr, m.Addr("camp-1")}, Dial: cut.dial, OnceForSets: onceForSets})
			cut.armed.Store(true)
			t.Cleanup(func() { is[int32](t, 1)(cut.cuts.Load(), nil) })
			return c
		}
		c := unlucky(false)
		is[int64](t, 5)(c.Add(ctx, p+"n", 5))
		is(t, "5")(c.Get(ctx, p+"n"))
		is(t, true)(unlucky(false).SetIfAbsent(ctx, p+"claim", "mine"))
		is[int64](t, 1)(unlucky(false).Delete(ctx, p+"claim"))
		is[any](t, int64(6))(unlucky(false).Do(ctx, "atoll.once", []byte(p[len(p)-8:]), "INCR", p+"n"))
		is[any](t, int64(6))(c.Do(ctx, "ATOLL.ONCE", p[len(p)-8:], "INCR", p+"n"))
		must(t, unlucky(true).Set(ctx, p+"a", "1"))
		must(t, unlucky(false).SetMany(ctx, map[string]string{p + "b": "2"}))
		is(t, "")(idOf(t, unlucky(false).Set(ctx, p+"c", "3")), nil)
	})
}

func TestAWriteInDoubtIsNotRepeatedInAnotherIsland(t *testing.T) {
	m, ctx := startFaulty(t), t.Context()
	m.Split(t)
	cut := &cutter{addr: m.Addr("camp-1"), stayOff: true}
	// The session's token is from before the split, so both sides accept it.
	c := open(t, client.Options{Addrs: m.Addrs("camp-1", meshtest.Keeper), Dial: cut.dial, RetryFor: time.Second})
	camp := patient(t, m.Addr("camp-1"))
	is[int64](t, 1)(camp.Add(ctx, "camp takes IDs", 1))
	cut.armed.Store(true)
	id := idOf(t, errOf(c.Add(ctx, "stock", 1)))
	is(t, client.Unknown)(c.Outcome(ctx, id))
	is(t, "1")(camp.Get(ctx, "stock"))
	m.Fault(t, "{do: heal}")
	meshtest.Await(t, "the outcome", func() bool { outcome, _ := c.Outcome(ctx, id); return outcome == client.Saved })
	is(t, "1")(c.Get(ctx, "stock"))
}

// Both islands could give out its units before the merge has taken one run back.
func TestAPutInDoubtRunsInNoOtherIsland(t *testing.T) {
	m, ctx := startFaulty(t), t.Context()
	base, camp := patient(t, m.Addr(meshtest.Keeper)), patient(t, m.Addr("camp-1"))
	is[int64](t, 1)(base.Stock(ctx, "beds", "base", 1))
	meshtest.Await(t, "the stock", func() bool { total, _ := camp.Get(ctx, "beds"); return total == "1" })
	m.Split(t)
	is[int64](t, 2)(camp.Put(ctx, "beds", 1))
	is[int64](t, 2)(base.Put(ctx, "beds", 1))
	unlucky := func() *client.Client {
		cut := &cutter{addr: m.Addr("camp-1"), stayOff: true}
		cut.armed.Store(true)
		return open(t, client.Options{Addrs: m.Addrs("camp-1", meshtest.Keeper), Dial: cut.dial, RetryFor: time.Second})
	}
	idOf(t, errOf(unlucky().Put(ctx, "beds", 10)))
	c, put := unlucky(), []any{"ATOLL.ONCE", "delivery", "ATOLL.PUT", "beds", 100}
	idOf(t, errOf(c.Do(ctx, put...)))
	moved := open(t, client.Options{Addrs: m.Addrs(meshtest.Keeper), Token: c.Token(), RetryFor: -1})
	meshtest.Await(t, "an answer to the app's own resend", func() bool {
		total, err := moved.Do(ctx, put...)
		if err == nil {
			t.Fatalf("it has run again, and left %v", total)
		}
		return errors.Is(err, client.ErrUncertain)
	})
	overfull := open(t, client.Options{Addrs: m.Addrs(meshtest.Keeper), Token: afterManyDoubts(t, c.Token(), "next"), RetryFor: -1})
	meshtest.Await(t, "the refusal of a put whose doubt its token has dropped", func() bool {
		total, err := overfull.Do(ctx, "ATOLL.ONCE", "next", "ATOLL.PUT", "beds", 1000)
		if err == nil {
			t.Fatalf("it has run again, and left %v", total)
		}
		return errors.Is(err, client.ErrTryAgain) && strings.Contains(err.Error(), "than its token can name")
	})
	is[int64](t, 3)(base.Put(ctx, "beds", 1))
	m.Fault(t, "{do: heal}")
	meshtest.Await(t, "the first answer", func() bool { total, _ := moved.Do(ctx, put...); return total == int64(112) })
	meshtest.Await(t, "each put once", func() bool { total, _ := moved.Get(ctx, "beds"); return total == "114" })
}

// afterManyDoubts is a token with an attempt under an ID in doubt, and then thousands of others.
func afterManyDoubts(t *testing.T, text, id string) string {
	token, mesh, err := session.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	floor := token.Overwrites[0].Floor
	token = token.Attempted(record.KeyOfID([]byte(id)), floor)
	for i := range 3000 {
		token = token.Attempted(fmt.Append(nil, i), floor+1)
	}
	return string(token.Text(mesh))
}

// The node stays down, so ATOLL.OUTCOME alone could not settle a write that was never ordered.
func TestIncrementsOutliveTheirHostOrTheirCachesKeeper(t *testing.T) {
	t.Parallel()
	for _, victim := range []string{"host", meshtest.Keeper} {
		t.Run(victim, func(t *testing.T) { addThroughAKill(t, victim) })
	}
}

func addThroughAKill(t *testing.T, victim string) {
	m, ctx := startFaulty(t), t.Context()
	var running sync.WaitGroup
	var saved atomic.Int64
	var stop atomic.Bool
	defer running.Wait()
	defer stop.Store(true)
	for _, addr := range m.Addrs(meshtest.Cache, "base-3", "camp-0", "camp-1") {
		c := patient(t, addr)
		for range 4 {
			running.Go(func() {
				for !stop.Load() {
					if _, err := c.Add(ctx, "total", 1); err != nil {
						t.Error(err)
						return
					}
					saved.Add(1)
					time.Sleep(5 * time.Millisecond)
				}
			})
		}
	}
	carryOn := func() {
		goal := saved.Load() + 300
		meshtest.Await(t, "more increments", func() bool { return saved.Load() > goal })
	}
	carryOn()
	m.Fault(t, "{do: kill, node: "+victim+"}")
	carryOn()
	stop.Store(true)
	running.Wait()
	is(t, saved.Load())(patient(t, m.Addr("camp-1")).Add(ctx, "total", 0))
}

func TestAnIslandOfCachesTakesWritesWithoutIDs(t *testing.T) {
	m, ctx := startFaulty(t), t.Context()
	m.Fault(t, "{do: split, sides: [[base-3, base-4], [rest]]}")
	c := patient(t, m.Addrs("base-4", "base-3")...)
	meshtest.Await(t, "the caches to elect a host", func() bool { status, _ := c.Status(ctx); return status.Members == 2 && status.Host == "base-4" })
	must(t, c.SetMany(ctx, map[string]string{"beds": "5", "cots": "2"}))
	is[int64](t, 4)(c.Add(ctx, "beds", -1))
	failsWith(t, client.ErrTryAgain, errOf(open(t, client.Options{Addrs: m.Addrs("base-4"), RetryFor: 300 * time.Millisecond}).Add(ctx, "unseen", 1)))
}

func TestAWriteStuckInAFrozenNodeDoesNotLandLate(t *testing.T) {
	m, ctx := startFaulty(t), t.Context()
	for i, node := range []string{meshtest.Keeper, meshtest.Cache} {
		key := fmt.Sprint("beds", i)
		c := open(t, client.Options{Addrs: m.Addrs(node, "camp-1"), OnceForSets: true, ReplyTimeout: time.Second, RetryFor: meshtest.Patience})
		must(t, c.Set(ctx, key, "first"))
		m.Pause(t, node, 2*time.Second)
		must(t, c.Set(ctx, key, "stuck"))
		must(t, c.Set(ctx, key, "last"))
		thawed := open(t, client.Options{Addrs: m.Addrs(node), Token: c.Token(), RetryFor: meshtest.Patience})
		must(t, thawed.Set(ctx, "after", "the thaw"))
		is(t, "last")(thawed.Get(ctx, key))
	}
}

func TestANodeThatDiedBetweenCallsLeavesNoDoubt(t *testing.T) {
	m, ctx := startFaulty(t), t.Context()
	c := patient(t, m.Addrs(meshtest.Cache, meshtest.Keeper)...)
	must(t, c.Set(ctx, "beds", "1"))
	m.Fault(t, "{do: kill, node: "+meshtest.Cache+"}")
	time.Sleep(150 * time.Millisecond)
	must(t, c.Set(ctx, "beds", "2"))
	is(t, m.Addr(meshtest.Keeper))(c.Addr(), nil)

	// A write that its context cuts short keeps its ID. Only with every node up can that be settled as not saved.
	m.Fault(t, "{do: start, node: "+meshtest.Cache+", disk: kept}")
	must(t, c.Set(ctx, "beds", "2"))
	m.Pause(t, meshtest.Keeper, 1500*time.Millisecond)
	_, err := c.Add(briefly(t), "beds", 1)
	failsWith(t, context.DeadlineExceeded, err)
	want := "2"
	doubt, uncertain := errors.AsType[*client.UncertainError](err)
	if !uncertain {
		t.Fatalf("a write that was sent failed with %v, which says that it changed nothing", err)
	}
	meshtest.Await(t, "the outcome", func() bool {
		outcome, _ := c.Outcome(ctx, doubt.ID)
		if outcome == client.Saved {
			want = "3"
		}
		return outcome == client.Saved || outcome == client.NotSaved
	})
	is(t, want)(c.Get(ctx, "beds"))
}

func TestACallThatEndsBeforeTheFloorOfAllKeysIsNotInDoubt(t *testing.T) {
	cut, values := &cutter{addr: nodes()[0]}, map[string]string{}
	for i := range 150 { // short, since the cutter needs all in one write
		values[fmt.Sprint("floor", i)] = "1"
	}
	early, cancel := context.WithTimeout(t.Context(), time.Second) // the floor will be later than this
	defer cancel()
	c := open(t, client.Options{Addrs: []string{cut.addr}, Dial: cut.dial, RetryFor: -1})
	cut.armed.Store(true)
	failsWith(t, client.ErrUncertain, c.MSet(t.Context(), values))
	if err := c.MSet(early, values); !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrUncertain) {
		t.Fatalf("got error %v", err)
	}
	must(t, c.MSet(t.Context(), values))
}
