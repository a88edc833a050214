package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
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

func TestARestartedCopyFindsItsLastRecordsWithoutReadingEveryKey(t *testing.T) {
	var h history
	for i := range uint64(1000) {
		builder := record.NewBuilder(frontier.Dot{Origin: 1, Seq: i + 1})
		op := record.Op{Kind: record.Set, Key: fmt.Append(nil, "key", i)}
		state, hidden, _ := record.State{}.Apply(op, record.Write{Dot: builder.Next(), Stamp: 1})
		builder.Add(op.Key, state, hidden)
		h = append(h, builder.Finish())
	}
	g := newRig(t, memfs.New(1), h, 0)
	g.addAll(h[:500])
	g.checkpointNow()
	g.addAll(h[500:])
	g = newRig(t, g.fs.Crash(), h, 0)
	for _, lacked := range []int{3, 100, 500} {
		have, before := h[:len(h)-lacked].records(), g.Store().Work().Read
		peer := h.join(have)
		for _, chunk := range g.build(have).Chunks {
			if err := peer.Import(chunk); err != nil {
				t.Fatal(err)
			}
		}
		g.wantStore(peer, h.records())
		if read := int(g.Store().Work().Read - before); read > lacked+framesPerMark {
			t.Errorf("a parcel of %d records took the reading of %d keys", lacked, read)
		}
	}
}
