package order

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/storage/store"
)

func newTestSequencer(origin frontier.Origin, s *store.Store) *sequencer {
	q := newSequencer(&epoch.Opening{Start: frontier.Dot{Origin: origin, Seq: 1}}, s, func(f frontier.Frontier) frontier.Frontier { return f })
	return &q
}

func encodeBundle(first uint64, requests ...[]record.Op) []byte {
	msg := bundle{ticket: 1, floor: first, first: first}.appendHeader(nil)
	for _, ops := range requests {
		msg = wire.AppendList(msg, ops, func(op record.Op, b []byte) []byte { return step{op: op}.append(b) })
	}
	return msg[1:] // without its kind
}

// order makes a batch of requests, as another node would parse it.
func (s *sequencer) order(t testing.TB, requests ...[]record.Op) record.Batch {
	t.Helper()
	return s.orderAt(t, int64(s.next.Seq), requests...)
}

func (s *sequencer) orderAt(t testing.TB, stamp int64, requests ...[]record.Op) record.Batch {
	t.Helper()
	u, err := readBundle(wire.NewReader(encodeBundle(s.taken[1]+1, requests...)))
	if err != nil {
		t.Fatal(err)
	}
	for s.begin(stamp); len(u.requests) > 0; {
		s.orderNext(&u)
	}
	b, _ := s.finish()
	if b, err = record.ParseBatch(b.Data); err != nil {
		t.Fatal(err)
	}
	return b
}

// Answers must not depend on how much is pending, and how much is in the store.
func TestAnswersMatchOneWriteAtATime(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	s, model := newTestSequencer(1, store.New()), map[string]record.State{}
	var unapplied []record.Batch
	for range 2000 {
		var ops []record.Op
		var want []record.Result
		for i := range 1 + rng.IntN(30) {
			op := record.Op{Kind: record.Kind(rng.IntN(3)), Cond: record.Cond(rng.IntN(3)), WantOld: true,
				Key: fmt.Append(nil, rng.IntN(1+rng.IntN(300))), Value: fmt.Append(nil, rng.IntN(1e6)), Delta: 1}
			w := record.Write{Dot: frontier.Dot{Origin: 1, Seq: s.next.Seq + uint64(i)}, Stamp: int64(s.next.Seq)}
			state, _, result := model[string(op.Key)].Apply(op, w)
			model[string(op.Key)], ops, want = state, append(ops, op), append(want, result)
		}
		b := s.order(t, ops)
		if got := slices.Collect(b.Answers)[0].Results; fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("batch %v: got %v, want %v", b.Range, got, want)
		}
		for unapplied = append(unapplied, b); len(unapplied) > rng.IntN(40); unapplied = unapplied[1:] {
			s.store.Apply(unapplied[0])
			s.Applied(unapplied[0])
		}
	}
}

func TestTooLargeRequestLeavesNoTrace(t *testing.T) {
	merged, big := store.New(), make([]byte, record.MaxValueBytes)
	var touchAll []record.Op
	islands := []*sequencer{newTestSequencer(1, store.New()), newTestSequencer(2, store.New())}
	for i := range MaxOldBytes/len(big) + 1 {
		key := fmt.Append(nil, i)
		for _, island := range islands {
			merged.Apply(island.order(t, []record.Op{{Key: key, Value: big}}))
		}
		touchAll = append(touchAll, record.Op{Key: key, Value: []byte("refused")})
	}
	swap := func(key, value string) record.Op {
		return record.Op{Key: []byte(key), Value: []byte(value), WantOld: true}
	}
	b := newTestSequencer(3, merged).order(t,
		[]record.Op{swap("x", "before")},
		append([]record.Op{swap("x", "refused")}, touchAll...),
		[]record.Op{swap("x", "after"), swap("0", "after")})

	answers := slices.Collect(b.Answers)
	if len(answers[1].Results) != 1 || answers[1].Results[0].Status != record.Overflow || b.Range.Len() != 4 {
		t.Fatalf("%d results for the large request, in a batch of %d entries", len(answers[1].Results), b.Range.Len())
	}
	if r := answers[2].Results; string(r[0].Old) != "before" || !bytes.Equal(r[1].Old, big) {
		t.Errorf("the next request saw %.10q and %.10q", r[0].Old, r[1].Old)
	}
	merged.Apply(b)
	if first, second := merged.Inspect([]byte("0")), merged.Inspect([]byte("1")); string(first.Value) != "after" || len(first.Conflicts) != 1 || !bytes.Equal(second.Value, big) {
		t.Errorf("the store has %.10q with %d conflicts, and %.10q", first.Value, len(first.Conflicts), second.Value)
	}
}

func FuzzBundle(f *testing.F) {
	f.Add(encodeBundle(1, []record.Op{{Key: []byte("a"), Value: []byte("1")}, {Kind: record.Incr, Key: []byte("a")}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		u, err := readBundle(wire.NewReader(data))
		if err != nil {
			return
		}
		want := 0
		for _, count := range u.requests {
			want += count
		}
		if got := len(u.appendSteps(nil, want+1)); got != want {
			t.Errorf("%d steps for requests of %v", got, u.requests)
		}
	})
}
