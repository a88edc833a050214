package server

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// waitsBehindARead has a new connection's command wait in the node, until the fake resumes.
func (f *fake) waitsBehindARead(key, command string) *client {
	f.stall()
	c := f.dial()
	c.send("SET busy 1", "MGET busy "+key, command)
	f.awaitOps(1)
	return c
}

// awaitTickets waits until so many writes are listed under some key.
func (f *fake) awaitTickets(n int) {
	f.t.Helper()
	for giveUpAt := time.Now().Add(10 * time.Second); time.Now().Before(giveUpAt); time.Sleep(time.Millisecond) {
		tickets := map[*ticket]bool{}
		f.server.starting.Lock()
		for _, list := range f.server.waitlist.byKey {
			for _, t := range list {
				tickets[t] = true
			}
		}
		if f.server.starting.Unlock(); len(tickets) == n {
			return
		}
	}
	f.t.Fatalf("%d writes are not waiting", n)
}

// unhurried gives a later write more patience than any test needs.
var unhurried = Config{Timeout: 40 * time.Second}

func TestAWriteThatWaitsBehindItsPipelineIsNotOvertaken(t *testing.T) {
	for _, c := range []struct{ first, second, want string }{
		{"SET k old", "SET k new", "new"},
		{"INCR k", "SET k 100", "100"},
		{"SET k 100", "INCR k", "101"},
		{"MSET k old j old", "GETDEL k", "nil"},
	} {
		f := start(t, unhurried)
		second := f.dial()
		first := f.waitsBehindARead("k", c.first)
		second.send(c.second)
		f.awaitOps(3 + opCount(c.first) + opCount(c.second)) // the read has gone with them
		f.resume()
		first.replies(3)
		second.reply()
		second.script("GET k", c.want)
		f.awaitTickets(0)
	}
}

func TestADepartedClientsRenameGoesBeforeALaterSetOfItsSource(t *testing.T) {
	f := start(t, unhurried)
	app := f.dial()
	f.waitsBehindARead("a", "RENAME a b").Close()
	app.send("SET a next")
	f.awaitOps(3 + opCount("RENAME a b") + 1)
	f.mu.Lock()
	last := f.waiting[len(f.waiting)-1].Ops
	f.mu.Unlock()
	if len(last) != 1 || string(last[0].Value) != "next" {
		t.Errorf("the last request is %+v", last)
	}
	f.resume()
	app.expect("+OK")
}

func TestOnlyWritesWhoseOrderMattersWaitForEachOther(t *testing.T) {
	f := start(t, unhurried)
	defer f.resume()
	f.waitsBehindARead("k", "INCR k")
	f.awaitTickets(1)
	f.dial().send("INCR k")
	f.dial().send("SET other 1")
	f.awaitOps(3)
}

// As in Redis. It may be waiting for the later write.
func TestAWriteBehindABlockedReadHoldsNobodyUp(t *testing.T) {
	f := start(t, unhurried)
	blocked := f.dial()
	blocked.send("PING", "XREAD BLOCK 0 STREAMS log 0", "SET k old")
	blocked.expect("+PONG")
	f.dial().script("SET k new", "+OK")
	f.awaitTickets(0)
}

func TestAPipelineWhoseReadsAreStuckKeepsNoOtherAppFromWriting(t *testing.T) {
	t.Parallel()
	f := start(t, Config{Timeout: 6 * time.Second})
	f.stale.Store(true)
	stuck := f.dial()
	stuck.send("GET k", "SET k old")
	f.awaitTickets(1)
	f.dial().script("SET k new", "+OK")
	f.stale.Store(false)
	f.server.Changed(f.Now())
	stuck.expect("new", "+OK")
	f.awaitTickets(0)
}

// If two waited for each other, their patience would outlast their clients'.
func TestPipelinesThatShareKeysInAnyOrderAllEnd(t *testing.T) {
	f := start(t, unhurried)
	f.stall()
	var clients []*client
	const apps, rounds = 8, 20
	for i := range apps {
		commands := []string{fmt.Sprint("SET own", i, " 1")}
		for n := range rounds {
			key := fmt.Sprint("k", n*(i+1)%5)
			commands = append(commands, fmt.Sprint("MGET own", i, " ", key), []string{"SET " + key + " 1", "INCR " + key}[n%2])
		}
		clients = append(clients, f.dial())
		clients[i].send(commands...)
	}
	f.resume()
	for _, c := range clients {
		if replies := c.replies(1 + 2*rounds); strings.ContainsAny(replies, "-/") {
			t.Errorf("the replies are %s", replies)
		}
	}
	f.awaitTickets(0)
}
