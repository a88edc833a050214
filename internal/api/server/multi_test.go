package server

import (
	"slices"
	"testing"
	"time"
)

func TestNothingRunsOfATransactionWithARefusedCommand(t *testing.T) {
	const notAllowed = "-" + errNotInTransaction
	for _, isCache := range []bool{false, true} {
		f := start(t, Config{})
		f.cache.Store(isCache)
		f.keep(time.Millisecond)
		c := f.dial()
		for _, bad := range [][2]string{{"DBSIZE", notAllowed}, {"SUBSCRIBE x", notAllowed}, {"ATOLL.WATCH a", notAllowed}, {"HELLO 3", notAllowed},
			{"ATOLL.GET a", notAllowed}, {"ATOLL.DISMISS a v", notAllowed}, {"NOPE", "-ERR unknown..."}, {"GET", "-ERR wrong number..."}} {
			c.script("MULTI", "+OK", "INCR a", "+QUEUED", bad[0], bad[1], "INCR b", "+QUEUED", "EXEC", "-EXECABORT...")
		}
		c.script(
			"MULTI", "+OK", "INCR a", "+QUEUED", "DISCARD", "+OK", "DISCARD", "-ERR DISCARD without MULTI",
			"MULTI", "+OK", "INCR a", "+QUEUED", "RESET", "+RESET", "EXEC", "-ERR EXEC without MULTI",
			"ATOLL.EXEC 2 INCR a 3 INCR b", "-"+errSyntax, "ATOLL.EXEC 2 INCR a 1 EXEC", notAllowed, "MGET a b", "[nil nil]",
			"MULTI", "+OK", "MULTI", "-ERR MULTI calls can not be nested", "WATCH a", "-ERR WATCH inside...", "INCR a", "+QUEUED", "EXEC", "[:1]",
		)
	}
}

func TestATransactionWhoseMiddleWasDroppedForBeingLateDoesNotRun(t *testing.T) {
	f := start(t, Config{Timeout: briefTimeout})
	f.early = briefTimeout / 50
	f.server.buffered.Add(maxBufferedBytes + 1) // so that few late commands are kept
	f.stall()
	c := f.dial()
	const before, inside = 3000, 1000
	c.send(slices.Concat([]string{"HELLO 2"}, slices.Repeat([]string{"INCR a"}, before), []string{"MULTI"}, slices.Repeat([]string{"INCR b"}, inside))...)
	c.expect("[server...")
	c.tally(before)
	c.expect("+OK")
	if got := c.tally(inside); len(got) != 2 {
		t.Fatalf("got %v; want some queued and some late", got)
	}
	f.server.buffered.Add(-maxBufferedBytes - 1)
	f.resume()
	c.script("EXEC", "-EXECABORT...", "GET b", "nil")
}

func TestARefusedMultiBeginsNothing(t *testing.T) {
	c := start(t, Config{}).dial()
	c.script("SUBSCRIBE x", "[subscribe x :1]", "MULTI", "-ERR Can't...")
	c.script("UNSUBSCRIBE", "[unsubscribe x :0]", "INCR a", ":1")
	start(t, Config{Password: "p"}).dial().script("MULTI", "-NOAUTH...", "WATCH a", "-NOAUTH...", "EXEC", "-NOAUTH...", "AUTH p", "+OK", "INCR a", ":1")
}

func TestATransactionDoesNotRunIfItsWatchWasRefused(t *testing.T) {
	f := start(t, Config{Timeout: briefTimeout})
	c := f.dial()
	f.stale.Store(true)
	c.script("WATCH a", "-STALE ...")
	f.stale.Store(false)
	c.script("MULTI", "+OK", "PING", "+QUEUED", "EXEC", "[]", "WATCH a", "+OK", "MULTI", "+OK", "PING", "+QUEUED", "EXEC", "[+PONG]")
}

func TestATransactionOfAClientThatHasGoneIsPutBeforeItsRival(t *testing.T) {
	for _, c := range []struct{ first, second, rival, want string }{
		{"DECR a", "INCR b", "INCRBY a 10", "[9 1]"},
		{"DECR a", "INCR b", "SET a 10", "[10 1]"},
		{"SET a 1", "SET b 1", "SET a 10", "[10 1]"},
	} {
		f := start(t, Config{})
		app := f.dial()
		serve := f.leaves(t, "MULTI", c.first, c.second, "EXEC")
		app.script(c.rival, "...")
		serve()
		app.script("MGET a b", c.want)
	}
}
