package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A timedStore is a store with one host, and the deadlines that it should have.
type timedStore struct {
	*Store
	next frontier.Dot
	want map[string]int64
}

func newTimedStore() *timedStore {
	return &timedStore{New(), frontier.Dot{Origin: 1, Seq: 1}, map[string]int64{}}
}

func (s *timedStore) log(key []byte, state record.State) {
	b := record.NewBuilder(s.next)
	b.Add(key, state, nil)
	s.next = b.Next()
	s.Apply(b.Finish())
	if s.want[string(key)] = state.Deadline(); state.Deadline() == 0 {
		delete(s.want, string(key))
	}
}

func (s *timedStore) do(op record.Op) {
	state, _, _ := s.State(op.Key).Apply(op, record.Write{Dot: s.next, Stamp: 500})
	s.log(op.Key, state)
}

func TestSweepsFindJustTheOverdueKeys(t *testing.T) {
	const keys = 3 * blockRows * shelfBlocks
	random, s := rand.New(rand.NewPCG(1, 2)), newTimedStore()
	var sweep Sweep
	for now := int64(100); now <= 1200; now += 100 {
		for range keys / 3 {
			op := record.Op{Kind: []record.Kind{record.Set, record.Set, record.Expire, record.Del}[random.IntN(4)], Key: fmt.Append(nil, random.IntN(keys))}
			if op.Kind != record.Del && random.IntN(3) > 0 {
				op.Timing, op.Delta = record.At, now+1+random.Int64N(400)
			}
			s.do(op)
		}
		if got := s.Stats().Timed; got != len(s.want) {
			t.Fatalf("%d keys count as timed, want %d", got, len(s.want))
		}
		for range keys / blockRows { // more than enough
			found, _ := sweep.Next(s.Store, now, 100)
			if len(found) >= 100+blockRows || !slices.EqualFunc(s.Overdue(found, now), found, slices.Equal) {
				t.Fatalf("at %d a sweep gave %q", now, found)
			}
			for _, key := range found {
				marker, _, _ := s.State(key).End(record.Clock{Now: now}, s.next)
				s.log(key, marker)
			}
		}
		if soonest := slices.Min(slices.Collect(maps.Values(s.want))); soonest <= now {
			t.Fatalf("at %d a key that was due at %d is left", now, soonest)
		}
	}
}

func TestAnEndedValueGivesItsMemoryBack(t *testing.T) {
	s := newTimedStore()
	for i := range 5000 {
		s.do(record.Op{Key: fmt.Append(nil, "session:", i), Value: make([]byte, 1000), Timing: record.At, Delta: 600})
	}
	for key := range s.want {
		marker, _, _ := s.State([]byte(key)).End(record.Clock{Now: 600}, s.next)
		s.log([]byte(key), marker)
	}
	if got := s.Stats(); got.Keys != 0 || got.Tombstones != 5000 || got.Bytes > 5000*100 {
		t.Errorf("the store has %+v", got)
	}
}
