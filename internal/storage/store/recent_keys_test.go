package store

import (
	"fmt"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

func TestTheKeysOfRecentRecordsAreListedWithNoRowRead(t *testing.T) {
	h, key := newHost(1), func(i int) []byte { return fmt.Append(nil, "cot:", i) }
	var before frontier.Frontier
	var want []uint32
	for i := range keysPerRun + 100 {
		if h.write(record.Op{Key: key(i), Value: []byte("free")}); i < 50 {
			before = h.held
		} else {
			want = append(want, Changed.Hash(key(i)))
		}
	}
	h.write(record.Op{Kind: record.Del, Key: key(1)}, record.Op{Key: key(2), Cond: record.IfVersion, Match: []byte("-")})
	want = append(want, Changed.Hash(key(1)), Carried.Hash(key(2)))

	parts, ok := h.TouchedLately(h.held.Minus(before))
	if got := slices.Concat(parts...); !ok || !slices.Equal(got, want) || h.Work().Read > 0 {
		t.Errorf("known: %v; %d hashes, want %d; %d rows read", ok, len(got), len(want), h.Work().Read)
	}
}

func TestRecordsFromAParcelOrLongAgoHaveNoQuickList(t *testing.T) {
	h, op := newHost(1), record.Op{Kind: record.Incr, Key: []byte("beds"), Delta: 1}
	batches := []record.Batch{h.write(op), h.write(op), h.write(op)}
	s := New()
	s.Apply(batches[0])
	s.Apply(batches[2])
	if err := s.Import(Pack(batches[1:2])[0]); err != nil {
		t.Fatal(err)
	}
	if _, ok := s.TouchedLately(h.held); ok {
		t.Error("a record that came in a parcel has a list")
	}
	for range 3 * keysPerRun {
		h.write(op)
	}
	if _, ok := h.TouchedLately(h.held); ok || h.recent.weight > 2*keysPerRun+100 {
		t.Errorf("a store of one key keeps %d hashes", h.recent.weight)
	}
}
