package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
)

// setKeys writes each key once more.
func setKeys(s *Store, next *frontier.Dot, keys ...string) {
	b := record.NewBuilder(*next)
	for _, key := range keys {
		state, _, _ := s.State([]byte(key)).Apply(record.Op{Key: []byte(key), Value: []byte("1")}, record.Write{Dot: b.Next(), Stamp: 1e12})
		b.Add([]byte(key), state, nil)
	}
	*next = b.Next()
	s.Apply(b.Finish())
}

func changedKeys(s *Store, at Position, match glob.Set) (keys []string) {
	for page := (Page{More: true, At: at}); page.More; {
		page, _ = s.Query(Query{Listing: Changes, Match: match, Limit: math.MaxInt32, At: page.At})
		for _, e := range page.Entries {
			keys = append(keys, string(e.Key))
		}
	}
	return keys
}

func TestChangesAreThoseThatMatchWhateverTheirStems(t *testing.T) {
	t.Parallel()
	s, next, r := New(), frontier.Dot{Origin: 1, Seq: 1}, rand.New(rand.NewPCG(1, 1))
	word := func(letters string, most int) (text string) {
		for range 1 + r.IntN(most) {
			text += string(letters[r.IntN(len(letters))])
		}
		return text
	}
	start, _ := s.Query(Query{Listing: Changes})
	keys := make([]string, 3000) // with more stems than a store keeps
	for i := range keys {
		keys[i] = word("aab::/1", 9)
		setKeys(s, &next, keys[i])
	}
	if len(s.states.stems.list) < maxStems {
		t.Fatal("some stems are unused")
	}
	for range 300 {
		match, want := glob.NewSet(word("aab:/1?", 7)+"*", word("aab:/1*", 7), keys[r.IntN(len(keys))]), []string(nil)
		for _, key := range keys {
			if match.Match([]byte(key)) {
				want = append(want, key)
			}
		}
		if got := changedKeys(s, start.At, match); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("%q gives %q, want %q", match.Patterns(), got, want)
		}
	}
}

// BenchmarkChangesOfOtherKeys is what a keeper spends on each write, for each node whose watchers do not want it.
func BenchmarkChangesOfOtherKeys(b *testing.B) {
	const keys, writes = 1_000_000, 100_000
	s, next, r := New(), frontier.Dot{Origin: 1, Seq: 1}, rand.New(rand.NewPCG(1, 1))
	for i := range keys {
		setKeys(s, &next, fmt.Sprint("stock:", i))
	}
	start, _ := s.Query(Query{Listing: Changes})
	for range writes {
		setKeys(s, &next, fmt.Sprint("stock:", r.IntN(keys)))
	}
	for _, pattern := range []string{"alert:*", "stock:123456"} {
		b.Run(pattern, func(b *testing.B) {
			began := b.Elapsed()
			for b.Loop() {
				changedKeys(s, start.At, glob.NewSet(pattern))
			}
			b.ReportMetric(float64(b.Elapsed()-began)/float64(b.N*writes), "ns/write")
		})
	}
}
