package server

import (
	"strings"
	"testing"
	"time"

	"atoll/internal/island/fresh"
)

func TestOnlyTheFirstReadOfAConnectionWithNoTokenWaitsToCatchUp(t *testing.T) {
	f := start(t, Config{})
	arrivals := make(chan func(), 8)
	f.arrivals.Store(&arrivals)
	writer, reader, resumed := f.dial(), f.dial(), f.dial()
	reader.send("GET k")
	caughtUp := <-arrivals
	writer.script("SET k new", "+OK")
	caughtUp()
	reader.expect("new")
	reader.script("GET k", "new")

	writer.send("ATOLL.SESSION")
	resumed.send("ATOLL.SESSION " + writer.reply())
	resumed.reply()
	if resumed.script("GET k", "new"); len(arrivals) > 0 {
		t.Error("a second read, or one with a token, asked to catch up")
	}
}

func TestAFirstReadIsAnsweredWithinAShortTimeout(t *testing.T) {
	f := start(t, Config{Timeout: 100 * time.Millisecond})
	arrivals := make(chan func(), 1)
	f.arrivals.Store(&arrivals)
	c, began := f.dial(), time.Now()
	c.send("GET k")
	if c.reply(); time.Since(began) > 1700*time.Millisecond {
		t.Errorf("it took %v", time.Since(began))
	}
}

func TestAFirstReadWithNoProofIsRefused(t *testing.T) {
	f := start(t, Config{Timeout: 50 * time.Millisecond})
	arrivals := make(chan func(), 1)
	f.arrivals.Store(&arrivals)
	began := time.Now()
	c := f.dial()
	c.send("GET k")
	if got := c.reply(); !strings.Contains(got, "STALE") && time.Since(began) < fresh.MaxAge {
		t.Errorf("got %q", got)
	}
}

func TestAFirstWatchWaitsToCatchUpAndSoDoesAReadWithATokenThatHasSeenNothing(t *testing.T) {
	for first, want := range map[string]string{"ATOLL.WATCH k": "[value k new ...", "GET k": "new"} {
		f := start(t, Config{Timeout: time.Minute})
		arrivals := make(chan func(), 8)
		f.arrivals.Store(&arrivals)
		writer, reader := f.dial(), f.dial()
		writer.send("ATOLL.SESSION")
		reader.script("ATOLL.SESSION "+writer.reply(), "...")
		reader.send(first)
		select {
		case caughtUp := <-arrivals:
			writer.script("SET k new", "+OK")
			caughtUp()
			reader.expect(want)
		case <-time.After(5 * time.Second):
			t.Errorf("%s did not wait", first)
		}
	}
}
