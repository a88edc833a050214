package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
)

var everything = glob.NewSet("*")

// listed runs a sorted listing to its end.
func listed(s *Store, q Query) (keys []string, pages int) {
	for more := true; more; pages++ {
		for !s.Sort() {
		}
		page := must(s.Query(q))
		for _, e := range page.Entries {
			keys = append(keys, string(e.Key))
		}
		more, q.From = page.More, page.Next
	}
	return keys, pages
}

func set(key string) record.Op { return record.Op{Key: []byte(key), Value: []byte("v")} }

func TestKeysAreListedInOrderAsTheStoreGrows(t *testing.T) {
	h, random, all := newHost(1), rand.New(rand.NewPCG(1, 2)), map[string]bool{}
	for _, added := range []int{0, 1, 1, 5, 3 * sortTurn, 1, 700, 700, 700, sortTurn, 2 * sortTurn, 2} {
		for range added {
			key := fmt.Sprint(random.IntN(1 << random.IntN(30)))
			all[key] = true
			h.write(set(key))
		}
		for _, pattern := range []string{"*", "12*", "1?3*", "*77", "5", "x*"} {
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(key string) bool { return !glob.Match(pattern, []byte(key)) })
			if got, _ := listed(h.Store, Query{Listing: Keys, Match: glob.NewSet(pattern), Limit: 1 + random.IntN(900)}); !slices.Equal(got, want) {
				t.Fatalf("%q of %d keys: got %d, want %d", pattern, len(all), len(got), len(want))
			}
		}
		if runs := len(h.sorted.runs); runs > 10 {
			t.Fatalf("%d runs", runs)
		}
	}
}

func TestAPrefixCostsWhatItReturns(t *testing.T) {
	h := newHost(1)
	h.fill(10*pageWork, 1)
	if keys, pages := listed(h.Store, Query{Listing: Keys, Match: glob.NewSet("position:team:000001234*"), Limit: 10}); len(keys) != 10 || pages != 1 {
		t.Errorf("%d keys in %d pages", len(keys), pages)
	}
}

func TestDeletedKeysTakeNoPagesOfAListing(t *testing.T) {
	h := newHost(1)
	for i := range 3 * pageWork {
		if h.write(set(fmt.Sprint(i))); i%1000 != 0 {
			h.write(record.Op{Kind: record.Del, Key: fmt.Append(nil, i)})
		}
	}
	if keys, pages := listed(h.Store, Query{Listing: Keys, Match: everything, Limit: 10, Bare: true}); fmt.Sprint(keys) != "[0 1000 2000 3000 4000 5000 6000]" || pages != 1 {
		t.Errorf("%d keys in %d pages", len(keys), pages)
	}
}

func TestAScanBesideWritesHasEveryOlderKeyOnce(t *testing.T) {
	h := newHost(1)
	h.fill(3*sortTurn, 8)
	var writer sync.WaitGroup
	writer.Go(func() {
		for i := range 3 * sortTurn {
			h.write(set(string(keyOf(i))+"+"), record.Op{Key: keyOf(i), Value: make([]byte, i%200)}) // cells move
		}
	})
	defer writer.Wait()
	keys, _ := listed(h.Store, Query{Listing: Keys, Match: everything, Limit: 7})
	if keys = slices.DeleteFunc(keys, func(key string) bool { return strings.HasSuffix(key, "+") }); len(keys) != 3*sortTurn || !slices.IsSorted(keys) {
		t.Errorf("%d of the older keys", len(keys))
	}
}

func TestConflictedListsJustTheKeysWithConflicts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steps := rapid.Permutation(recordtest.Draw(t)).Draw(t, "order")
		check := func(s *Store) {
			want := slices.DeleteFunc(slices.Sorted(slices.Values(recordtest.Keys)), func(key string) bool { return len(s.Inspect([]byte(key)).Conflicts) == 0 })
			if got, _ := listed(s, Query{Listing: Conflicted, Match: everything, Limit: 1}); !slices.Equal(got, want) {
				t.Fatalf("got %q, want %q", got, want)
			}
		}
		growing := New()
		for _, step := range steps {
			growing.Apply(step.Batch)
			check(growing)
		}
		whole, held := storeOf(steps)
		file, restarted := new(memoryFile), New()
		if index := must(whole.Seal(held, file)); index != nil {
			must(0, restarted.Restore(index, file))
		}
		must(0, checkpointInto(restarted, whole))
		check(restarted)
	})
}

// changes reads to the end of the log, and moves q there.
func changes(s *Store, q *Query) (events []string) {
	for more := true; more; {
		page := must(s.Query(*q))
		for _, e := range page.Entries {
			events = append(events, fmt.Sprintf("%s %d", e.Key, e.Event))
		}
		more, q.At = page.More, page.At
	}
	return events
}

func TestChangesAreLoggedOrSearchedFor(t *testing.T) {
	h, other := newHost(2), newHost(1)
	q := &Query{Listing: Changes, Match: glob.NewSet("b*"), Limit: 2}
	expect := func(s *Store, when string, want ...string) {
		t.Helper()
		if got := changes(s, q); !slices.Equal(got, want) {
			t.Fatalf("%s: got %q, want %q", when, got, want)
		}
		q.Since = h.held
	}
	h.write(set("before"))
	expect(h.Store, "at the start")
	h.write(set("b1"), set("a"), record.Op{Kind: record.Incr, Key: []byte("b2"), Delta: 1})
	h.write(record.Op{Kind: record.Del, Key: []byte("b1")})
	expect(h.Store, "after writes", "b1 0", "b2 2", "b1 1")
	merged := other.write(set("before"), set("b3")) // the first loses
	h.Apply(merged)
	h.held = h.held.Add(merged.Range)
	expect(h.Store, "after a merge", "b3 0")

	h.write(set("b4"))
	h.write(set("b4"))
	h.states.log.next.Add(logEntries)
	expect(h.Store, "far behind", "b4 0")
	for range logMarks + 1 {
		h.Mark(h.held)
	}
	if h.write(set("b5")); h.states.log.ring != nil {
		t.Error("an unread log is kept")
	}
	expect(h.Store, "after the log was closed", "b5 0")
	h.write(record.Op{Kind: record.Del, Key: []byte("b4")})
	importAll(t, other.Store, exportOf(t, h.Store, nil))
	expect(other.Store, "in another store", "b4 1")
}

// shuffled has the large store's keys, first written in a random order.
var shuffled = sync.OnceValue(func() *host {
	h, random := newHost(1), rand.New(rand.NewPCG(1, 2))
	for numbers := range slices.Chunk(random.Perm(benchKeys), 500) {
		var ops []record.Op
		for _, i := range numbers {
			ops = append(ops, record.Op{Key: keyOf(i), Value: randomBytes(random, 64)})
		}
		h.write(ops...)
	}
	return h
})

func BenchmarkFirstSort(b *testing.B) {
	h := shuffled()
	for b.Loop() {
		for h.sorted = (sorted{}); !h.Sort(); {
		}
	}
}

func BenchmarkScanPrefix(b *testing.B) {
	h := shuffled()
	listed(h.Store, Query{Listing: Keys})
	for b.Loop() {
		prefix := keyOf(rand.IntN(benchKeys))[:22]
		listed(h.Store, Query{Listing: Keys, Match: glob.NewSet(string(prefix) + "*"), Limit: 100, Bare: true})
	}
}

// BenchmarkInsert adds keys to the large store, with the order left alone and kept up to date.
func BenchmarkInsert(b *testing.B) {
	for _, keep := range []bool{false, true} {
		b.Run(fmt.Sprint("sorted=", keep), func(b *testing.B) {
			h := shuffled()
			for keep && !h.Sort() {
			}
			for b.Loop() {
				var ops []record.Op
				for range 30 {
					ops = append(ops, set(fmt.Sprintf("%s:%x", keyOf(rand.IntN(benchKeys)), rand.Uint64())))
				}
				for h.write(ops...); keep && !h.Sort(); {
				}
			}
			reportPer(b, 30, "ns/key")
		})
	}
}

func BenchmarkApplyWatched(b *testing.B) {
	must(large().Query(Query{Listing: Changes}))
	benchmarkApply(b, 64)
}

func BenchmarkScanAll(b *testing.B) {
	h := shuffled()
	listed(h.Store, Query{Listing: Keys})
	for b.Loop() {
		listed(h.Store, Query{Listing: Keys, Match: glob.NewSet("*123456"), Limit: 1000, Bare: true})
	}
}
