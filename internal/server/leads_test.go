package server

import (
	"fmt"
	"testing"
	"time"
)

// hasty is for a node at which no leaving is a timeout.
var hasty = Config{Timeout: time.Minute, leastTimeout: 10 * time.Second}

// leaveAtOnce sends a pipeline as a library, and leaves once it has started.
func (f *fake) leaveAtOnce(pipeline ...string) {
	f.stall()
	before := f.server.connections()
	c := f.dial()
	c.script("CLIENT SETINFO LIB-NAME ioredis", "+OK")
	c.send(pipeline...)
	for started := false; !started; time.Sleep(time.Millisecond) {
		f.mu.Lock()
		started = len(f.waiting) > 0
		f.mu.Unlock()
	}
	c.leave()
	for f.server.connections() > before {
		time.Sleep(time.Millisecond)
	}
	f.resume()
}

func TestAnIncrementIsNoResendWithoutTheUnansweredWriteThatWentAheadOfIt(t *testing.T) {
	f := start(t, hasty)
	for i := range 5 {
		f.leaveAtOnce(fmt.Sprint("SET visitor ", i), "INCR visitors")
	}
	counter := f.dial()
	counter.script("INCR visitors", ":6")

	again, pooled := f.dial(), f.dial()
	again.script("SET visitor 1", "+OK", "INCR visitors", "-UNCERTAIN w:resent ...")
	pooled.script("SET other 1", "+OK")
	pooled.send("SET visitor 2", "INCR visitors")
	pooled.expect("+OK", "-UNCERTAIN w:resent ...")
}

func TestAResendLacksAWriteThatHadItsReply(t *testing.T) {
	f := start(t, hasty)
	c := f.dial()
	c.script("CLIENT SETINFO LIB-NAME ioredis", "+OK")
	f.stall()
	c.send("SET a 1")
	f.awaitOps(1)
	c.send("INCR b")
	f.awaitOps(2)
	r := f.takeWaiting()
	f.mu.Lock()
	f.saveLocked(r)
	f.mu.Unlock()
	c.expect("+OK")
	c.leave()
	f.dial().script("INCR b", "-UNCERTAIN w:resent ...")
}

func TestAResendThatBreaksAgainAndAgainCountsOnce(t *testing.T) {
	for _, first := range [][]string{{"SET a 1", "INCR b"}, {"INCR b"}} {
		f := start(t, hasty)
		f.leaveAtOnce(first...)
		for range 5 {
			f.leaveAtOnce("SET a 1", "INCR b")
		}
		again := f.dial()
		again.send(first...)
		again.tally(len(first))
		again.script("GET b", "1")
	}
}

func TestRefusedScriptsDoNotKeepAnAttemptForEver(t *testing.T) {
	t.Parallel()
	f := start(t, hasty)
	for end := time.Now().Add(resendWindow + time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		f.leaveAtOnce("SET a 1", "INCR b")
	}
	f.dial().script("GET b", "2")
}
