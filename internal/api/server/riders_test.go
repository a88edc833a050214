package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

// startFarAway lets reads ride after an eighth of the timeout. It wakes the connections, as the host's answers would.
func startFarAway(t *testing.T, timeout time.Duration) *fake {
	f := start(t, Config{Timeout: timeout})
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(pulseEvery) {
			f.server.each(func(c *conn) { c.sock.wake() })
		}
	}()
	return f
}

// Its app may yet close the connection, and save its next value on another node.
func TestAWriteBehindAReadIsNotSentBeforeItsPipelineHasWaited(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute, WriteTrip: func() time.Duration { return 10 * time.Second }})
	f.stall()
	f.dial().send("SET busy 1", "MGET busy k", "SET k old")
	time.Sleep(200 * time.Millisecond)
	f.awaitOps(1)
	f.resume()
}

func TestReadsBetweenTheWritesOfAKeyShareTheirRoundTrip(t *testing.T) {
	for _, isCache := range []bool{false, true} {
		f := startFarAway(t, 6*time.Second)
		f.cache.Store(isCache)
		f.keep(time.Millisecond)
		c := f.dial()
		var commands, wants []string
		for i := range 30 {
			commands = append(commands, fmt.Sprint("SET k ", i), "GET k", "MGET other k")
			wants = append(wants, "+OK", fmt.Sprint(i), fmt.Sprintf("[nil %d]", i))
		}
		value := map[string][]byte{}
		for _, r := range f.requestsOf(c, 30*4+1, append(commands, "SET k last")...) {
			results := make([]record.Result, len(r.Ops))
			for i, op := range r.Ops {
				if old := value[string(op.Key)]; op.Kind == record.Read {
					results[i] = record.Result{Old: old, Existed: old != nil}
				} else {
					value[string(op.Key)] = op.Value
				}
			}
			r.Done(order.Outcome{Results: results})
		}
		c.expect(append(wants, "+OK")...)
	}
}

func TestAReadWhoseRideFailsIsRefusedAsARead(t *testing.T) {
	for fate, want := range map[order.Fate]string{order.Refused: "-TRYAGAIN...", order.Uncertain: "-UNCERTAIN..."} {
		f := startFarAway(t, 6*time.Second)
		c := f.dial()
		for _, r := range f.requestsOf(c, 3, "SET k 1", "GET k", "SET k 2") {
			r.Done(order.Outcome{Fate: fate, Reason: refusal.Of(refusal.NoHost)})
		}
		c.expect(want, "-STALE...", want)
	}
}

func TestNoReadOfMembersIsAnsweredByTheHostInAMerge(t *testing.T) {
	const timeout = 4 * time.Second
	pipeline := []string{"DEL k", "XLEN k", "DEL k"}
	t.Run("it waits its turn", func(t *testing.T) {
		f := startFarAway(t, timeout)
		f.merging.Store(true)
		f.stall()
		c := f.dial()
		c.send(pipeline...)
		time.Sleep(timeout / 5)
		f.awaitOps(1)
		f.resume()
		c.expect(":0", ":0", ":0")
	})
	t.Run("it has gone before the merge", func(t *testing.T) {
		f := startFarAway(t, timeout)
		c := f.dial()
		requests := f.requestsOf(c, 3, pipeline...)
		f.merging.Store(true)
		endAll(requests, func(*order.Request) refusal.Code { return refusal.None })
		c.expect(":...", "-STALE...", ":...")
	})
}

// refusalsOf sends a long pipeline that sets a key and reads it with 7 others, to a host that is a tenth of its time away.
func refusalsOf(t *testing.T, others string, isCache bool) (refused int) {
	return refusalsAfter(t, isCache, func(f *fake) { f.dial().script("SET o "+others, "+OK") }, "SET k 1", "MGET k o o o o o o o")
}

func refusalsAfter(t *testing.T, isCache bool, fill func(*fake), write, read string) (refused int) {
	const rounds, timeout = 20, 4 * time.Second
	t.Parallel()
	f := start(t, Config{Timeout: timeout})
	f.cache.Store(isCache)
	f.keep(time.Millisecond)
	fill(f)
	c := f.dial()
	f.stall()
	c.send(slices.Repeat([]string{write, read}, rounds)...)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(timeout / 10) {
			f.mu.Lock()
			for _, r := range f.waiting {
				r.Done(order.Outcome{Results: make([]record.Result, len(r.Ops))})
			}
			f.waiting = nil
			f.mu.Unlock()
		}
	}()
	for range 2 * rounds {
		refused += bit(strings.HasPrefix(c.reply(), "-"))
	}
	return refused
}

func TestReadsOfUnknownSizeRideOnceTheyHaveProvedSmall(t *testing.T) {
	t.Parallel()
	for role, isCache := range map[string]bool{"keeper": false, "cache": true} {
		t.Run(role, func(t *testing.T) {
			if refused := refusalsOf(t, "small", isCache); refused > 0 {
				t.Errorf("%d commands were refused", refused)
			}
		})
	}
}

func TestAShortReadOfALargeCollectionRides(t *testing.T) {
	fill := func(f *fake) { f.fillHash("k", 3) }
	if refused := refusalsAfter(t, false, fill, "EXPIRE k 1000", "HKEYS k"); refused > 0 {
		t.Errorf("%d commands were refused", refused)
	}
}

func TestAReadOfWhatItsPipelineBuildsWaitsItsTurn(t *testing.T) {
	const timeout = 4 * time.Second
	for _, build := range []string{"SUNIONSTORE k big", "RENAME big k", "EVAL return 1 k"} {
		t.Run(build, func(t *testing.T) {
			t.Parallel()
			f := startFarAway(t, timeout)
			f.stall()
			f.dial().send(build, "SMEMBERS k", "SET k last")
			time.Sleep(timeout / 4)
			f.mu.Lock()
			defer f.mu.Unlock()
			if len(f.waiting) != 1 {
				t.Errorf("%d requests have gone, want the first alone", len(f.waiting))
			}
			f.stalled = false
			f.expireLocked(f.Now() + timeout)
		})
	}
}

func TestOpenLargeReadsBetweenWritesRunOutOfTime(t *testing.T) {
	if refusalsOf(t, strings.Repeat("x", 20_000), false) == 0 {
		t.Fatal("none was refused, so this is no open bug")
	}
	t.Log("expected failure: each read took a round trip")
}

func TestNoReadIsRiskedInAPipelineThatHasTheTime(t *testing.T) {
	const timeout = 24 * time.Second
	f := startFarAway(t, timeout)
	c := f.dial()
	f.stall()
	c.send(slices.Concat(slices.Repeat([]string{"SET k 1", "MGET k a b c d e f g"}, 4), []string{"SET k 1"}, slices.Repeat([]string{"SET other 1"}, 3000))...)
	time.Sleep(timeout / 8)
	for range 4 {
		f.awaitOps(1)
		time.Sleep(20 * time.Millisecond)
		f.takeWaiting().Done(order.Outcome{Results: make([]record.Result, 1)})
	}
	f.resume()
	c.expect("+OK", "[nil ...")
}
