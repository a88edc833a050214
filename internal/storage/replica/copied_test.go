package replica

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"atoll/internal/storage/disk"
)

func TestACopiedFolderIsDoubtedAndARenamedOneIsNot(t *testing.T) {
	root := t.TempDir()
	open := func(name string, use func(*Replica, disk.FS)) {
		t.Helper()
		fs, err := disk.OS(filepath.Join(root, name))
		if err != nil {
			t.Fatal(err)
		}
		defer fs.Close()
		r, err := Open(Config{FS: fs, Mesh: "mesh", Node: "node"})
		if err != nil {
			t.Fatal(err)
		}
		use(r, fs)
	}
	open("first", func(_ *Replica, fs disk.FS) {
		if fs.Born("meta") == 0 {
			t.Skip("this file system has no birth times")
		}
	})
	time.Sleep(30 * time.Millisecond)
	if err := os.CopyFS(filepath.Join(root, "copy"), os.DirFS(filepath.Join(root, "first"))); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(filepath.Join(root, "first"), filepath.Join(root, "renamed")); err != nil {
		t.Fatal(err)
	}
	open("renamed", func(r *Replica, _ disk.FS) {
		if r.Damaged() {
			t.Error("a renamed folder is doubted")
		}
	})
	open("copy", func(r *Replica, _ disk.FS) {
		if !r.Damaged() || r.Regained(false) || !r.Regained(true) {
			t.Errorf("a copy: doubted %v; whole while a node is absent %v, and with none absent %v", r.Damaged(), r.Regained(false), r.Regained(true))
		}
	})
}
