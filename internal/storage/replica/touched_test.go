package replica

import (
	"hash/crc32"
	"testing"
	"time"

	"atoll/internal/storage/store"
	"atoll/test/sim/memfs"
)

func TestAListOfKeysDoesNotWaitForAnImport(t *testing.T) {
	h := newHistory(1, 20)
	g := newRig(t, memfs.New(1), h, 0)
	g.addAll(h[:10])
	g.stuck[BulkLane] = true
	g.AddParcel(g.now, h.parcel(10, 20))
	g.wait(time.Second)

	var list []uint32
	g.Touched(h[:10].records(), func(key []byte, _ store.Touch) uint32 { return crc32.ChecksumIEEE(key) },
		func(_ time.Duration, hashes []uint32, _ error) { list = hashes })
	for g.advance(ReadLane) {
	}
	if len(list) == 0 || g.Held().Covers(h.records()) {
		t.Errorf("%d keys were listed, with %v held", len(list), g.Held())
	}
}
