package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"atoll/cmd/atoll/settings"
)

// expect sends a command through the node until it is not refused, and compares its reply or error.
func (n *node) expect(want string, command ...any) {
	n.t.Helper()
	if got := fmt.Sprint(n.do(command...)); got != want {
		n.t.Fatalf("%v on %s gave %s, want %s", command, n.id, got, want)
	}
}

func (n *node) do(command ...any) (reply any) {
	n.t.Helper()
	conn := n.dial()
	defer conn.Close()
	await(n.t, patience, fmt.Sprint(command, " on ", n.id), func() bool {
		var err error
		if reply, err = conn.Do(n.t.Context(), command...).Result(); err != nil {
			reply = err
		}
		return err == nil || isReply(err) && !hasCode(err, "TRYAGAIN") && !hasCode(err, "STALE")
	})
	return reply
}

// Each app sends its increment to the next node whenever it gets no total.
func TestOnceCountsOnceAcrossAKill(t *testing.T) {
	for victim, name := range []string{"host", "standby", "keeper"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMesh(t, "keeper", "keeper", "keeper", "cache")
			var apps sync.WaitGroup
			var stop atomic.Bool
			var saved, resent atomic.Int64
			totals := make([][]int64, 8)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for app := range totals {
				apps.Go(func() {
					at := app
					conn := m[at%len(m)].dial()
					for !stop.Load() {
						id := fmt.Sprint(app, "-", len(totals[app]))
						total, err := conn.Do(ctx, "ATOLL.ONCE", id, "INCR", "n").Int64()
						for ; err != nil && ctx.Err() == nil; resent.Add(1) {
							conn.Close()
							time.Sleep(20 * time.Millisecond)
							at++
							conn = m[at%len(m)].dial()
							total, err = conn.Do(ctx, "ATOLL.ONCE", id, "INCR", "n").Int64()
						}
						totals[app] = append(totals[app], total)
						saved.Add(1)
					}
					conn.Close()
				})
			}
			more := func(what string) {
				want := saved.Load() + 200
				await(t, patience, "increments "+what, func() bool { return saved.Load() >= want })
			}
			more("at first")
			m[victim].kill()
			await(t, patience, "a write", func() bool { return m[3].do("SET", "k", "v") == "OK" })
			time.Sleep(time.Second) // retries come while the victim is away
			m[victim].start()
			more("after the restart")
			stop.Store(true)
			apps.Wait()

			must(t, ctx.Err())
			m[3].expect(fmt.Sprint(saved.Load()), "INCRBY", "n", 0)
			if resent.Load() == 0 {
				t.Error("nothing was sent again")
			}
			for app, n := range slices.Concat(m, m) {
				last := len(totals[app]) - 1
				n.expect(fmt.Sprint(totals[app][0]), "ATOLL.ONCE", fmt.Sprint(app, "-0"), "INCR", "n")
				n.expect(fmt.Sprint(totals[app][last]), "ATOLL.ONCE", fmt.Sprint(app, "-", last), "incr", "n")
				n.expect("SAVED", "ATOLL.OUTCOME", fmt.Sprint(app, "-", last))
			}
			m[3].expect("ERR this ID was used for another command", "ATOLL.ONCE", "0-0", "INCR", "other")
			m[3].expect("UNKNOWN", "ATOLL.OUTCOME", "unused") // it may be one that has been forgotten
			await(t, patience, "an unused ID to be settled", func() bool { return m[3].do("ATOLL.OUTCOME", "unused", "SINCE", 0) == "NOT_SAVED" })
			m[0].expect("ERR this ID is settled as NOT_SAVED: send the command under a new one", "ATOLL.ONCE", "unused", "INCR", "n")
		})
	}
}

// The host proposes a write to a standby that has just died. It would hold a second
// one back for the next epoch, so each node gets a mesh of its own.
func TestAnUncertainWriteIsSettledByItsID(t *testing.T) {
	t.Parallel()
	for name, rank := range map[string]int{"keeper": 2, "cache": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMesh(t, "keeper", "keeper", "keeper", "cache")
			conn := m[rank].dial()
			defer conn.Close()
			// The write must beat the news of the death, so it waits for neither a connection nor the exit.
			must(t, conn.Ping(t.Context()).Err())
			m[1].signal(syscall.SIGKILL)
			answer := conn.Incr(t.Context(), "n")
			<-m[1].exited
			var id string
			if _, err := fmt.Sscanf(fmt.Sprint(answer.Err()), "UNCERTAIN %s", &id); err != nil {
				t.Fatalf("the write was not uncertain: %v", answer)
			}
			m[1].start()
			await(t, patience, id+" to be settled", func() bool { return m[3].do("ATOLL.OUTCOME", id) != "UNKNOWN" })
			m[2].expect("NOT_SAVED", "ATOLL.OUTCOME", id)
			m[2].expect("1", "INCR", "n")
		})
	}
}

func TestConflictsAreRestoredDismissedAndRemovedByAge(t *testing.T) {
	t.Parallel()
	m := startMesh(t, "keeper", "keeper", "keeper", "keeper")
	each := func(nodes mesh, do func(*node)) {
		for _, n := range nodes {
			do(n)
		}
	}
	start := func(n *node) { n.start() }
	list := func(n *node, key string) []any { return n.do("ATOLL.CONFLICTS", key).([]any) }
	awaitAll := func(what string, a, b, c int) {
		t.Helper()
		await(t, patience, what, func() bool {
			return !slices.ContainsFunc(m, func(n *node) bool {
				return len(list(n, "a")) != a || len(list(n, "b")) != b || len(list(n, "c")) != c || n.info("fingerprint") != m[0].info("fingerprint")
			})
		})
	}
	each(m[2:], (*node).kill)
	m[0].expect("OK", "MSET", "a", "north", "b", "north", "c", "north")
	each(m[:2], (*node).kill)
	each(m[2:], start)
	m[2].expect("OK", "MSET", "a", "south", "b", "south", "c", "south")
	each(m[:2], start)
	awaitAll("the merge", 1, 1, 1)

	version := func(key string) any { return list(m[3], key)[0].(map[any]any)["version"] }
	a, b := version("a"), version("b")
	m[3].expect("1", "ATOLL.RESTORE", "a", a)
	m[3].expect("0", "ATOLL.RESTORE", "a", a)
	m[3].expect("1", "ATOLL.DISMISS", "b", b)
	m[3].expect("[north south south]", "MGET", "a", "b", "c")
	each(m, (*node).kill)
	each(m, start)
	awaitAll("the dismissals to outlast a restart", 1, 0, 1) // a keeps the value that the restore replaced

	each(m, func(n *node) {
		n.kill()
		must(t, os.WriteFile(filepath.Join(n.dir, settings.File), []byte(`{"history-age": "1s"}`), 0o600))
	})
	each(m, start)
	awaitAll("the old conflict to go", 0, 0, 0)
	// The restore and the dismissal each left an entry that never ages.
	await(t, patience, "every loser to leave the disks", func() bool { return !slices.ContainsFunc(m, func(n *node) bool { return n.info("history") != "2" }) })
	m[1].expect("[north south south]", "MGET", "a", "b", "c")
}
