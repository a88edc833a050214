package memfs

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"testing"

	"atoll/internal/storage/disk"
)

var block = bytes.Repeat([]byte{1}, 4*sectorBytes)

// withFile is a disk with one durable block in the file "a".
func withFile(t *testing.T, seed uint64) (*FS, disk.File) {
	fs := New(seed)
	file, _ := fs.Create("a")
	_, err := file.WriteAt(block, 0)
	if err := errors.Join(err, file.Sync(), fs.SyncDir()); err != nil {
		t.Fatal(err)
	}
	return fs, file
}

func TestCrashKeepsWhatIsSyncedAndASeededShareOfTheRest(t *testing.T) {
	outcome := func(seed uint64) string {
		fs, file := withFile(t, seed)
		_, _ = file.WriteAt(block, int64(len(block)))
		_ = fs.Rename("a", "b")
		after := fs.Crash()
		names, _ := after.List()
		if len(names) != 1 || !bytes.HasPrefix(after.Bytes(names[0]), block) {
			t.Fatalf("seed %d lost synced data: %v", seed, names)
		}
		rest := after.Bytes(names[0])[len(block):]
		return fmt.Sprint(names, " empty ", len(rest) == 0, " whole ", bytes.Equal(rest, block), " holes ", bytes.Contains(rest, []byte{0}))
	}
	outcomes := map[string]bool{}
	for seed := range uint64(300) {
		first := outcome(seed)
		if outcomes[first] = true; outcome(seed) != first {
			t.Fatalf("seed %d does not replay", seed)
		}
	}
	if len(outcomes) != 2*4 { // either name; empty, whole, cut or with holes
		t.Fatalf("outcomes: %v", outcomes)
	}
}

func TestFailedSyncIsNotMadeGoodByTheNext(t *testing.T) {
	for seed := range uint64(20) {
		fs, file := withFile(t, seed)
		_, _ = file.WriteAt(block, int64(len(block)))
		fs.FailSyncs(true)
		failed := file.Sync()
		fs.FailSyncs(false)
		if failed == nil || file.Sync() != nil || len(fs.Bytes("a")) != 2*len(block) {
			t.Fatal("only the first sync should fail, and leave its bytes readable")
		}
		if len(fs.Crash().Bytes("a")) < 2*len(block) {
			return
		}
	}
	t.Fatal("no seed lost the bytes")
}

func TestFaults(t *testing.T) {
	fs, file := withFile(t, 1)
	old := fs.Clone()
	fs.SetCapacity(fs.Used() + 10)
	if n, err := file.WriteAt(block, fs.Used()); n != 10 || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("full disk: %d, %v", n, err)
	}
	fs.CrashAt(2)
	if first, second := file.Sync(), file.Sync(); first != nil || second != ErrCrashed || !fs.Crashed() {
		t.Errorf("armed crash: %v, then %v", first, second)
	}
	if err := errors.Join(old.Truncate("a", 2), old.FlipBit("a", 17)); err != nil || !bytes.Equal(old.Crash().Bytes("a"), []byte{3, 1}) {
		t.Errorf("rot: %v, %v", old.Bytes("a"), err)
	}
}
