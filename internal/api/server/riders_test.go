package server

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

func startFarAway(t *testing.T) *fake {
	f := start(t, Config{Timeout: time.Minute, WriteTrip: func() time.Duration { return 10 * time.Second }})
	f.upgraded.Store(true)
	return f
}

func TestReadsBetweenTheWritesOfAKeyShareTheirRoundTrip(t *testing.T) {
	for _, isCache := range []bool{false, true} {
		f := startFarAway(t)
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
		f := startFarAway(t)
		c := f.dial()
		for _, r := range f.requestsOf(c, 3, "SET k 1", "GET k", "SET k 2") {
			r.Done(order.Outcome{Fate: fate, Reason: order.NoHost})
		}
		c.expect(want, "-STALE...", want)
	}
}

func TestOpenALargeReadBetweenWritesTakesARoundTrip(t *testing.T) {
	f := startFarAway(t)
	f.stall()
	c := f.dial()
	c.send("SET k 1", "MGET k a b c d e f g", "SET k 2")
	f.awaitOps(1)
	f.resume()
	c.expect("+OK", "[1 nil ...", "+OK")
	t.Log("expected failure: the second write waited for the first one's answer")
}
