package server

import (
	"testing"

	"atoll/internal/data/refusal"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

// A node that has just started hears of the revocation while the command waits for its keys.
func TestAFlushGoesByTheRightsThatItsUserHasOnceTheKeysAreListed(t *testing.T) {
	for rules, left := range map[string]string{"off": "[1 1]", "-flushdb": "[1 1]", "resetkeys ~a": "[nil 1]"} {
		f, mesh, ana := startWithAna(t)
		arrivals := make(chan func())
		f.arrivals.Store(&arrivals)
		ana.send("FLUSHDB")
		goOn := <-arrivals
		f.arrivals.Store(nil)
		mesh.setAna(t, rules)
		goOn()
		_, _ = ana.r.ReadByte()
		f.dial().script("MGET a b", left)
	}
}

func TestARevocationThatHasOnlyJustComeStopsAGrant(t *testing.T) {
	_, mesh, ana := startWithAna(t)
	mesh.setAna(t, "-acl")
	ana.script("ACL SETUSER ana +acl", "-NOPERM...")
}

// While a node is away, deleted keys stay listed. Going through them again could take all of a flush's time.
func TestAFlushBeginsWhereTheLastOneStoppedAndGoesRound(t *testing.T) {
	f, _, ana := startWithAna(t)
	f.cache.Store(true)
	list := func(from, key, next string) {
		t.Helper()
		r := <-f.reads
		if string(r.Query.From) != from {
			t.Fatalf("it lists from %q, not %q", r.Query.From, from)
		}
		r.Done(cache.Answer{Page: &cache.Page{Page: store.Page{Entries: []store.Entry{{Key: []byte(key)}}, More: next != "", Next: []byte(next)}}})
	}
	ana.send("FLUSHDB")
	list("", "a", "b")
	(<-f.reads).Done(cache.Answer{Refusal: refusal.Saying("out of time")})
	ana.expect("-UNCERTAIN...")
	ana.send("FLUSHDB")
	list("b", "b", "")
	list("", "a", "b")
	ana.expect("+OK")
}

func TestAFlushStopsListingDeletedKeysOnceNoOtherIsLeft(t *testing.T) {
	f, _, ana := startWithAna(t)
	f.cache.Store(true)
	ana.send("FLUSHDB")
	for pages, left := 0, 1; left >= 0; pages++ {
		r, page := <-f.reads, store.Page{More: true, Next: []byte("k"), Count: left}
		if r.Query.Listing == store.Count {
			left--
		} else if pages > 100 {
			t.Fatal("it goes on")
		}
		r.Done(cache.Answer{Page: &cache.Page{Page: page}})
	}
	ana.expect("+OK")
}
