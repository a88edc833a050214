package replica

import (
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/storage/disk"
	"atoll/test/sim/memfs"
)

// FuzzOpen puts bad bytes behind good checksums: in the ledger, and in a
// checkpoint's note of its history file.
func FuzzOpen(f *testing.F) {
	f.Add(ledger{}.encode(nil), []byte{})
	f.Add(ledger{1, 1, 1, frontier.Of(frontier.Range{Origin: 1, First: 1, Last: 2}), 0, bounded, true, false}.encode([]byte("blob")), []byte{1, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, meta, note []byte) {
		fs := memfs.New(1)
		folder := disk.Folder{FS: fs, Mesh: "mesh", Node: "node"}
		history := folder.NewHistory(1)
		_, _ = history.Add([]byte("block"))
		_ = history.Sync()
		_ = folder.WriteMeta(meta)
		_, _ = folder.WriteParcel(disk.Name{Kind: disk.Checkpoint, Number: 1}, disk.Claim{History: note},
			func(func([]byte) error) (frontier.Frontier, error) { return nil, nil })
		if g := newRig(t, fs, nil, 0); g.Held() != nil {
			t.Fatalf("holds %v from nowhere", g.Held())
		}
	})
}
