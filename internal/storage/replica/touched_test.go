package replica

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/storage/store"
	"atoll/test/sim/memfs"
)

func TestAListOfRecentKeysWaitsForNoImportAndMissesNoKey(t *testing.T) {
	for seed := range uint64(20) {
		h := newHistory(seed, 30)
		g := newRig(t, memfs.New(1), h, 0)
		g.addAll(h[:20])
		g.addUnjoined(h.parcel(20, 30))
		var list []uint32
		g.Touched(g.Held(), func(_ time.Duration, hashes []uint32, _ error) { list = hashes })
		for g.advance(ReadLane) {
		}
		if len(list) == 0 || !slices.IsSorted(list) {
			t.Fatalf("seed %d: the list is %v", seed, list)
		}
		err := g.Store().Touched(g.Held(), g.Held(), g.Seen, func(key []byte, touch store.Touch) {
			if !slices.Contains(list, touch.Hash(key)) {
				t.Errorf("seed %d: it lacks %s", seed, key)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
