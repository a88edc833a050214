package server

import (
	"strings"
	"testing"
	"time"

	"atoll/internal/data/refusal"
	"atoll/internal/role/cache"
)

func TestABlockedReaderWaitsOutAGapButNotAStaleNode(t *testing.T) {
	f := start(t, Config{Timeout: 300 * time.Millisecond})
	c := f.dial()
	f.tears.Add(1)
	c.script("XREAD STREAMS log 0", "-STALE...")
	within(t, 700*time.Millisecond, 10*time.Second, func() {
		c.script("XREAD BLOCK 700 STREAMS log 0", "-STALE...", "SET behind 1", "+OK", "GET behind", "1")
	})
	time.AfterFunc(400*time.Millisecond, func() { f.tears.Add(1) })
	c.script("XREAD BLOCK 1500 STREAMS log 0", "[]")
	f.stale.Store(true)
	c.script("XREAD BLOCK 0 STREAMS log 0", "-STALE...")
}

func TestABlockedConsumerWaitsOutAMerge(t *testing.T) {
	const next = "XREADGROUP GROUP g ann BLOCK 700 STREAMS log >"
	for _, reason := range []refusal.Refusal{refusal.Of(refusal.Unmerged), refusal.Of(refusal.OnItsWay)} {
		f := start(t, Config{Timeout: 200 * time.Millisecond})
		f.mu.Lock()
		f.expiry.Reason, f.stalled, f.early = reason, true, 100*time.Millisecond
		f.mu.Unlock()
		within(t, 700*time.Millisecond, 10*time.Second, func() { f.dial().script(next, "-TRYAGAIN...") })
	}
}

func TestABlockedReaderMayFollowALargeReply(t *testing.T) {
	f := start(t, Config{})
	c, large := f.dial(), strings.Repeat("x", 60_000)
	c.script("SET map "+large, "+OK")
	for range 5 {
		c.send("SET beds 1", "MGET map map map", "XREAD BLOCK 1 STREAMS log $", "PING")
		c.expect("+OK", "["+large+" "+large+" "+large+"]", "[]", "+PONG")
	}
}

func TestABlockedReaderThatLeavesIsForgotten(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.script("PING", "+PONG")
	c.send("XREAD BLOCK 0 STREAMS log $", "QUIT")
	c.Close()
	for open, end := 1, time.Now().Add(10*time.Second); open > 0; time.Sleep(time.Millisecond) {
		open = 0
		if f.server.each(func(*conn) { open++ }); time.Now().After(end) {
			t.Fatal("its connection is still open")
		}
	}
}

func TestABlockedReaderThatCouldNotLookIsNotToldThatNothingCame(t *testing.T) {
	f := start(t, Config{Timeout: 300 * time.Millisecond})
	f.cache.Store(true)
	f.stuck.Store(true)
	c := f.dial()
	c.script("XREAD BLOCK 50 STREAMS log 0", "-STALE...")
	c.script("PING", "+PONG")
}

func TestAStopIsNoTimeoutToABlockedReader(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.send("PING", "XREAD BLOCK 0 STREAMS log 0")
	c.expect("+PONG")
	f.server.each((*conn).stop)
	c.expect("-STALE this node is stopping")
}

func TestAReaderWithNoPlaceYetDoesNotWaitOutAGap(t *testing.T) {
	f := start(t, Config{Timeout: 300 * time.Millisecond})
	f.tears.Add(1)
	for _, place := range []string{"$", "+"} {
		within(t, 0, 5*time.Second, func() { f.dial().script("XREAD BLOCK 6000 STREAMS log other 0 "+place, "-STALE...") })
	}
}

func TestABlockedReaderIsToldThatNoKeeperIsInReach(t *testing.T) {
	f := startCache(t, Config{})
	go func() {
		for {
			select {
			case r := <-f.reads:
				r.Done(cache.Answer{Refusal: refusal.Of(refusal.NoKeeper)})
			case <-t.Context().Done():
				return
			}
		}
	}()
	within(t, 0, 5*time.Second, func() { f.dial().script("XREAD BLOCK 6000 STREAMS log 0", "-STALE...") })
}

func TestABlockedReaderWaitsOutAnotherType(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.send("PING", "XREAD BLOCK 500 STREAMS log 0")
	c.expect("+PONG")
	f.dial().script("SET log text", "+OK")
	c.expect("[]")
	c.script("XREAD BLOCK 500 STREAMS log 0", "-WRONGTYPE...")
}
