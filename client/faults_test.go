package client_test

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

// An app is one session under load. It checks every answer as it comes.
type app struct {
	*client.Client
	key      string
	saved    int64    // its increments of the shared counter
	doubts   []string // the IDs of those that were uncertain
	versions map[string]string
	own      int          // the last value that it saved in its key
	unsure   map[int]bool // the values whose Set was uncertain
}

func (a *app) step(t *testing.T, n int) error {
	ctx := t.Context()
	_, err := a.Add(ctx, "total", 1)
	if doubt, ok := errors.AsType[*client.UncertainError](err); ok {
		a.doubts = append(a.doubts, doubt.ID)
	} else if err == nil {
		a.saved++
	}
	if err = a.Set(ctx, a.key, strconv.Itoa(n)); err == nil {
		a.own = n
	}
	a.unsure[n] = errors.Is(err, client.ErrUncertain)
	for _, key := range []string{"total", a.key} {
		entry, err := a.Inspect(ctx, key)
		if err != nil {
			continue
		}
		if entry.Version < a.versions[key] {
			return fmt.Errorf("%s went back from version %s to %+v", key, a.versions[key], entry)
		}
		a.versions[key] = entry.Version
		// An uncertain Set may land at any time.
		if got, _ := strconv.Atoi(entry.Value); key == a.key && got != a.own && !a.unsure[got] {
			return fmt.Errorf("%s is %+v after %d was saved", key, entry, a.own)
		}
	}
	return nil
}

func TestSessionsCountExactlyThroughKillsSplitsAndMerges(t *testing.T) {
	m, ctx := startFaulty(t), t.Context()
	nodes := m.Nodes()
	var apps []*app
	var running sync.WaitGroup
	var stop atomic.Bool
	var steps atomic.Int64
	defer running.Wait()
	defer stop.Store(true)
	for i := range 2 * len(nodes) {
		var addrs []string
		for j := range nodes { // half of the apps go round the other way
			addrs = append(addrs, nodes[(i/2+j*(1+i%2*(len(nodes)-2)))%len(nodes)].RESP)
		}
		a := &app{Client: open(t, client.Options{Addrs: addrs, RetryFor: 3 * time.Second, OnceForSets: i%4 < 2}),
			key: fmt.Sprint("app", i), versions: map[string]string{}, unsure: map[int]bool{}}
		apps = append(apps, a)
		running.Go(func() {
			for n := 1; !stop.Load(); n++ {
				if err := a.step(t, n); err != nil {
					t.Error(err)
					return
				}
				steps.Add(1)
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	mirror := watch(t, connect(t, m.Addrs(meshtest.Cache, "base-0", "camp-1")...), "total")
	for _, event := range []string{
		"{do: kill, node: " + meshtest.Cache + "}", "{do: kill, node: base-0}", "{do: start, node: base-0, disk: kept}",
		"{do: split, sides: [[camp], [rest]]}", "{do: kill, node: " + meshtest.Keeper + "}", "{do: heal}",
		"{do: start, node: " + meshtest.Keeper + ", disk: kept}", "{do: start, node: " + meshtest.Cache + ", disk: kept}",
	} {
		time.Sleep(time.Second)
		goal := steps.Load() + 30
		meshtest.Await(t, "the apps to carry on before "+event, func() bool { return steps.Load() > goal })
		m.Fault(t, event)
	}
	stop.Store(true)
	running.Wait()

	judge := patient(t, m.Addr("camp-0"))
	var total, doubts int64
	for _, a := range apps {
		total += a.saved
		must(t, judge.Resume(a.Token()))
		for _, id := range a.doubts {
			doubts++
			meshtest.Await(t, "the outcome of "+id, func() bool {
				outcome, _ := judge.Outcome(ctx, id)
				if outcome == client.Saved {
					total++
				}
				return outcome == client.Saved || outcome == client.NotSaved
			})
		}
	}
	t.Logf("%d increments, and %d calls left in doubt", total, doubts)
	is(t, fmt.Sprint(total))(judge.Get(ctx, "total"))
	_, _ = mirror.await(t, true, map[string]string{"": fmt.Sprint(total)})
}
