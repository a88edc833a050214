package disk_test

import (
	"errors"
	"fmt"
	"testing"

	"atoll/internal/storage/disk"
	"atoll/test/sim/memfs"
)

func addBlock(t *testing.T, h *disk.HistoryFile, blocks map[int64]string, text string) {
	t.Helper()
	at, err := h.Add([]byte(text))
	must(t, errors.Join(err, h.Sync()))
	blocks[at] = text
}

func wantBlocks(t *testing.T, fs disk.FS, end int64, blocks map[int64]string) *disk.HistoryFile {
	t.Helper()
	h, err := folderOn(fs).OpenHistory(1, end, 0, nil)
	must(t, err)
	for at, want := range blocks {
		if got, err := h.Read(at); err != nil || string(got) != want {
			t.Fatalf("at %d: %q, %v", at, got, err)
		}
	}
	return h
}

func TestHistoryGrowsAcrossOpens(t *testing.T) {
	fs, err := disk.OS(t.TempDir())
	must(t, err)
	defer fs.Close()
	h, blocks := folderOn(fs).NewHistory(1), map[int64]string{}
	for i := range 3 {
		addBlock(t, h, blocks, fmt.Sprint("block ", i))
		end := h.End()
		addBlock(t, h, map[int64]string{}, "no checkpoint ever names this one")
		must(t, h.Close())
		h = wantBlocks(t, fs, end, blocks)
	}
	if _, err := h.Read(h.End() - 3); !errors.Is(err, disk.ErrDamaged) || !h.Failed() {
		t.Errorf("a read between blocks: %v", err)
	}
	must(t, h.Close())
}

func TestHistoryWritesOverAFailedSync(t *testing.T) {
	for seed := range uint64(20) {
		fs := memfs.New(seed)
		h, blocks := folderOn(fs).NewHistory(1), map[int64]string{}
		addBlock(t, h, blocks, "before")
		fs.FailSyncs(true)
		if _, err := h.Add(make([]byte, 500)); err != nil || h.Sync() == nil {
			t.Fatalf("the sync did not fail: %v", err)
		}
		fs.FailSyncs(false)
		addBlock(t, h, blocks, "after")
		wantBlocks(t, fs.Crash(), h.End(), blocks)
	}
}
