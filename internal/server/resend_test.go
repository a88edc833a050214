package server

import (
	"slices"
	"testing"
	"time"
)

// leave closes the connection as a client does that has replies unread.
func (c *client) leave() {
	c.SetLinger(0)
	c.Close()
}

func TestAnIncrementThatItsClientGaveUpOnDoesNotRunAgain(t *testing.T) {
	f := start(t, Config{Timeout: 2 * briefTimeout})
	f.stall()
	first := f.dial()
	first.send("INCR a")
	f.awaitOps(1)
	time.Sleep(briefTimeout)
	first.Close()
	for f.server.attempts.abandoned.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	f.resume()
	again := f.dial()
	again.script("INCR b", ":1")
	again.script("INCR a", "-UNCERTAIN w:resent ...")
	again.script("ATOLL.OUTCOME w:resent SINCE 1", "+UNKNOWN")
	again.script("INCR a", ":2")
}

func TestAPipelineThatOnlyBeginsLikeAnAbandonedOneRuns(t *testing.T) {
	f := start(t, Config{Timeout: 2 * briefTimeout})
	pipeline := slices.Repeat([]string{"INCR a"}, 100)
	exchange := func(c *client) {
		c.send(pipeline...)
		if got := c.tally(len(pipeline)); got[":"] != len(pipeline) {
			t.Fatal(got)
		}
	}
	killed := f.dial()
	for end := time.Now().Add(briefTimeout); time.Now().Before(end); time.Sleep(time.Millisecond) {
		exchange(killed)
	}
	killed.leave()
	for f.server.connections() > 0 {
		time.Sleep(time.Millisecond)
	}
	restarted := f.dial()
	exchange(restarted)
	within(t, 0, briefTimeout/2, func() { exchange(restarted) })
}

func TestAClientThatLeavesAtOnceIsNoTimeout(t *testing.T) {
	f := start(t, Config{})
	f.stall()
	for i := range 3 {
		c := f.dial()
		c.send("INCR a")
		f.awaitOps(i + 1)
		c.leave()
	}
	f.resume()
	f.dial().script("INCR a", ":4")
}
