package store

import (
	"fmt"
	"testing"

	"atoll/internal/data/record"
)

func TestAKeyAfterDeletedOnesIsDrawnNoMoreOften(t *testing.T) {
	h, drawn := newHost(1), map[string]int{}
	for i := range 300 {
		h.write(set(fmt.Sprint(i)))
		h.write(record.Op{Kind: record.Del, Key: fmt.Append(nil, i)})
	}
	h.write(set("first"), set("second"))
	for seed := range uint64(400) {
		drawn[string(must(h.Query(Query{Listing: Sample, Match: everything, At: Position{Next: seed}})).Entries[0].Key)]++
	}
	if min(drawn["first"], drawn["second"]) < 160 {
		t.Errorf("drawn: %v", drawn)
	}
}
