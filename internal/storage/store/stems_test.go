package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"atoll/internal/data/record"
)

// Keys with a stem, with none, and with one that came after the table was full.
func TestKeysOfEveryShapeReadBackSortAndTravel(t *testing.T) {
	keys := []string{"", ":", "a:", "ab:", "ab:1", "ab/1", "ab:c:", "ab:c:1", "ab:1:c", "ab", strings.Repeat("k:", 500)}
	for i := range 20 * maxStems {
		stem := fmt.Sprintf("%c%c:", 'a'+i%26, 'a'+i/26%26)
		keys = append(keys, fmt.Sprint(stem, i, strings.Repeat("x", i%150)))
	}
	h, copied := newHost(1), New()
	for _, size := range []int{1, 200, 1} { // so that cells move
		for _, key := range keys {
			h.write(record.Op{Key: []byte(key), Value: []byte(strings.Repeat("v", size) + key)})
		}
	}
	if err := h.Store.Export(nil, copied.Import); err != nil {
		t.Fatal(err)
	}
	slices.Sort(keys)
	for _, s := range []*Store{h.Store, copied} {
		if got, _ := listed(s, Query{Listing: Keys, Match: everything, Limit: 100}); !slices.Equal(got, keys) {
			t.Fatalf("the %d keys listed are not the %d written", len(got), len(keys))
		}
		for _, key := range keys {
			if value, _ := s.Get(nil, []byte(key)); string(value) != "v"+key {
				t.Fatalf("%q has %q", key, value)
			}
		}
	}
}

func TestAStemIsKeptOnce(t *testing.T) {
	var s stems
	s.appendKey(nil, []byte("bed:north:1"))
	if held := s.appendKey(nil, []byte("bed:north:2:free")); len(held) != 2+len("2:free") || len(s.list) != 1 {
		t.Fatalf("the key is held as %q, with the stems %q", held, s.list)
	}
}
