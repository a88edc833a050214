package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

func TestReadingAndThenSettingEachKeyTakesOneRoundTrip(t *testing.T) {
	for _, isCache := range []bool{false, true} {
		f := start(t, Config{Timeout: time.Minute})
		f.cache.Store(isCache)
		f.keep(time.Millisecond)
		c := f.dial()
		c.script("SET k7 old", "+OK")
		f.stall()
		var commands, wants []string
		for i := range 50 {
			commands, wants = append(commands, fmt.Sprint("GET k", i), fmt.Sprint("SET k", i, " new")), append(wants, "nil", "+OK")
		}
		wants[14] = "old"
		c.send(append(commands, "GET k7", "SET k7 last")...)
		f.awaitOps(50) // the last read waits for the write of its key, and the last write for that read
		f.resume()
		c.expect(append(wants, "new", "+OK")...)
	}
}

func TestWritesToLargeKeysShareNoLargeRequest(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute})
	c := f.dial()
	c.script("SET k "+strings.Repeat("x", 60_000), "+OK")
	f.stall()
	c.send("SET k 1 NX", "SET k 2 NX", "SET k 3 NX", "SET k 4 NX", "SET k 5 NX", "DEL k k k k k")
	f.awaitOps(10)
	for ops := 0; ops < 10; {
		r := f.takeWaiting()
		if ops += len(r.Ops); ops == 10 && len(r.Ops) == 5 {
			r.Done(order.Outcome{Fate: order.Refused, Reason: refusal.Of(refusal.Oversized)})
		} else if len(r.Ops) > 4 {
			t.Fatalf("a request of %d ops", len(r.Ops))
		} else {
			f.mu.Lock()
			f.saveLocked(r)
			f.mu.Unlock()
		}
	}
	c.expect("nil", "nil", "nil", "nil", "nil", "-ERR too much old data...")
}

func TestAFirstReadThatAWriteWaitsForCatchesUpToo(t *testing.T) {
	f := start(t, Config{})
	arrivals := make(chan func(), 8)
	f.arrivals.Store(&arrivals)
	reader := f.dial()
	reader.send("GET job", "DEL job")
	caughtUp := <-arrivals
	f.dial().script("SET job new", "+OK")
	caughtUp()
	reader.expect("new", ":1")
}
