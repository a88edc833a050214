package server

import (
	"strings"
	"testing"
	"time"

	"atoll/internal/data/phrase"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

func TestAStopAnswersTheCommandsThatItCannotWaitFor(t *testing.T) {
	t.Parallel()
	f := start(t, Config{Timeout: time.Minute})
	f.stall()
	f.stale.Store(true)
	c := f.dial()
	c.send("SET k v", "GET other")
	f.awaitOps(1)
	within(t, 0, 30*time.Second, func() {
		f.server.each((*conn).expire)
		for _, want := range []string{"UNCERTAIN", "STALE"} {
			if got := c.reply(); !strings.Contains(got, want) {
				t.Errorf("got %q, want %s", got, want)
			}
		}
	})
}

func TestAStopDoesNotWaitOutALongTimeout(t *testing.T) {
	t.Parallel()
	f := start(t, Config{Timeout: time.Minute})
	f.stall()
	f.dial().send("SET k v")
	f.awaitOps(1)
	within(t, 0, 30*time.Second, f.server.drain)
}

func TestNearTheLimitADeleteSharesNoRequestWithASet(t *testing.T) {
	f := start(t, Config{Tight: func() bool { return true }})
	f.stall()
	c := f.dial()
	c.send("SET new v", "DEL old")
	f.awaitOps(2)
	set := f.takeWaiting()
	set.Done(order.Outcome{Fate: order.Refused, Reason: refusal.Of(refusal.StoreFull)})
	f.resume()
	if got := c.replies(2); len(set.Ops) != 1 || !strings.Contains(got, "ERR "+phrase.StoreFull) || strings.Count(got, "ERR") != 1 {
		t.Errorf("a request of %d, and %q", len(set.Ops), got)
	}
}

// The HTTP port can be ahead of the app port.
func TestAConnectionInsideTheProcessMayEndBeforeTheServerListens(t *testing.T) {
	s, err := New(Config{}, &fake{born: time.Now()})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	inner, err := (&Door{Server: s}).Connect(nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	inner.Close()
	s.running.Wait()
}
