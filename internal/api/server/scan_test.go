package server

import (
	"fmt"
	"strings"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

// page runs a scan command, and returns the cursor and the keys.
func (c *client) page(command string) (cursor, keys string) {
	c.send(command)
	cursor, keys, _ = strings.Cut(strings.Trim(c.reply(), "[]"), " [")
	return cursor, keys
}

func TestScan(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.script("DBSIZE", ":0", "SCAN 0", "[0 []]",
		"SET b:2 x", "+OK", "SET b:1 x", "+OK", "SET a x", "+OK", "INCR b:3", ":1", "SET c x", "+OK", "DEL b:2", ":1",
		"DBSIZE", ":4", "SCAN 0", "[0 [a b:1 b:3 c]]", "SET d x", "+OK",
		"scan 0 match b:* count 100 type STRING", "[0 [b:1 b:3]]", "SCAN 0 MATCH *[^1]", "[0 [a b:3 c d]]",
		"SCAN 0 TYPE hash", "[0 []]", "SCAN 0 AFTER b:3", "[0 [c d]]",
		"SCAN x", "-ERR invalid cursor", "SCAN -1", "-ERR invalid cursor", "SCAN 7", "-ERR invalid cursor: it is from another node...",
		"SCAN 0 COUNT 0", "-"+errSyntax, "SCAN 0 COUNT x", "-"+errNotInteger, "SCAN 0 MATCH", "-"+errSyntax, "SCAN 0 NOVALUES 1", "-"+errSyntax,
		"SCAN 0 MATCH "+strings.Repeat("*", maxPatternBytes+1), "-ERR pattern too large...")

	cursor, keys := c.page("SCAN 0 COUNT 2")
	if keys != "a b:1" {
		t.Fatalf("the first page is %q", keys)
	}
	for range 2 { // on other connections, and again as after a lost reply
		f.dial().script("SCAN "+cursor, "[0 [b:3 c d]]")
	}

	f.apply(record.Op{Kind: record.Set, Key: []byte("b:2"), Value: []byte("lost")}, frontier.Dot{Origin: 2, Seq: 1}, record.State{})
	c.script("ATOLL.CONFLICTED 0", "[0 [b:2]]", "DEL b:2", ":1", "ATOLL.CONFLICTED 0", "[0 [b:2]]", "ATOLL.CONFLICTED 0 MATCH a*", "[0 []]")
	f.stale.Store(true)
	f.hopeless.Store(true)
	c.script("SCAN 0", "-STALE ...", "DBSIZE", "-STALE ...", "ATOLL.CONFLICTED 0", "-STALE ...")
}

func TestAListingOnACacheKeepsItsPlaceInAPipeline(t *testing.T) {
	f := start(t, Config{})
	f.cache.Store(true)
	c := f.dial()
	c.send("GET a", "DBSIZE", "SET a 1", "SCAN x", "GET a")
	answer := func(want int, a cache.Answer) {
		t.Helper()
		r := <-f.reads
		if keys := f.store.Stats().Keys; len(f.reads) > 0 || keys != want || (r.Query == nil) != (a.Page == nil) {
			t.Fatalf("got %+v with %d keys written and %d more reads", r, keys, len(f.reads))
		}
		r.Done(a)
	}
	answer(0, cache.Answer{Infos: []store.Info{{}}})
	answer(0, cache.Answer{Page: &cache.Page{Page: store.Page{Count: 7}}})
	answer(1, cache.Answer{Infos: []store.Info{{Value: []byte("1"), Exists: true}}})
	c.expect("nil", ":7", "+OK", "-ERR invalid cursor", "1")
}

func TestFastScansDoNotPushOutASlowOnesCursor(t *testing.T) {
	var c cursors
	slow := c.give("slow")
	for i := range 4 * shelfBytes / cursorOverhead {
		c.take(c.give(fmt.Sprint(i)))
	}
	if key, ok := c.take(slow); !ok || key != "slow" {
		t.Errorf("got %q, %v", key, ok)
	}
	for range 4 * shelfBytes / cursorOverhead {
		c.give("abandoned")
	}
	if kept := len(c.unused.young) + len(c.unused.old) + len(c.used.young) + len(c.used.old); kept > 4*shelfBytes/cursorOverhead {
		t.Errorf("%d cursors are kept", kept)
	}
}
