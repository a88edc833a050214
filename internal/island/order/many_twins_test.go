package order

import (
	"fmt"
	"runtime"
	"testing"

	"atoll/internal/data/record"
)

// correctedAndForked is an island that has corrected so many twins of each key, and has then merged one more increment of each.
func correctedAndForked(t *testing.T, keys, twins int) island {
	north, south := newIsland(t, 1), newIsland(t, 2)
	both := func(ops ...record.Op) {
		north.do(ops...)
		south.do(ops...)
	}
	count := func(i int) record.Op { return record.Op{Kind: record.Incr, Key: fmt.Append(nil, i%keys), Delta: 1} }
	for i := range keys * twins {
		both(record.Once(nil, fmt.Append(nil, i), []record.Op{count(i)})...)
	}
	north.learnFrom(south)
	north.uncount()
	south.learnFrom(north)
	for i := range keys {
		both(count(i))
	}
	north.learnFrom(south)
	if got, _ := north.store.Get(nil, []byte("0")); string(got) != fmt.Sprint(twins+2) {
		t.Fatalf("the total is %s, not %d", got, twins+2)
	}
	return north
}

// Memory stands for time here, since joining a key's siblings copies all their corrections.
func TestLookingForTwinsJoinsAKeyOnce(t *testing.T) {
	in := correctedAndForked(t, 1, 3000)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	ops, _ := in.store.BeginRecount().Next(nil)
	if runtime.ReadMemStats(&after); len(ops) > 0 || after.TotalAlloc-before.TotalAlloc > 8<<20 {
		t.Errorf("one look gave %d ops, and took %d bytes", len(ops), after.TotalAlloc-before.TotalAlloc)
	}
}
