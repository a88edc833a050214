package disk_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"atoll/internal/storage/disk"
)

func openLog(t *testing.T, dir string) (disk.Folder, *disk.LogWriter) {
	fs, err := disk.OS(dir)
	must(t, err)
	t.Cleanup(func() { fs.Close() })
	folder := folderOn(fs)
	folder.Inventory = new(disk.Inventory)
	w, err := folder.CreateLog(1)
	must(t, err)
	t.Cleanup(func() { w.Close() })
	return folder, w
}

func TestARealLogNoticesItsLoss(t *testing.T) {
	for name, harm := range map[string]func(dir, log string, older []byte) error{
		"unlinked": func(_, log string, _ []byte) error { return os.Remove(log) },
		"renamed":  func(_, log string, _ []byte) error { return os.Rename(log, log+".old") },
		"emptied":  func(_, log string, _ []byte) error { return os.Truncate(log, 0) },
		"replaced": func(_, log string, older []byte) error {
			return errors.Join(os.Remove(log), os.WriteFile(log, older, 0o600))
		},
		"overwritten":    func(_, log string, older []byte) error { return os.WriteFile(log, older, 0o600) },
		"folder removed": func(dir, _ string, _ []byte) error { return os.RemoveAll(dir) },
		"folder moved":   func(dir, _ string, _ []byte) error { return os.Rename(dir, dir+".old") },
		"parent moved":   func(dir, _ string, _ []byte) error { return os.Rename(filepath.Dir(dir), filepath.Dir(dir)+".old") },
	} {
		// The larger frame makes the log grow, which hides a cut from its size.
		for _, size := range []int{10, 100 << 10} {
			t.Run(name, func(t *testing.T) {
				dir := filepath.Join(t.TempDir(), "parent", "data")
				folder, w := openLog(t, dir)
				older, err := os.ReadFile(filepath.Join(dir, logName))
				must(t, err)
				must(t, w.Append([]disk.Entry{entry(1, 10)}))
				must(t, harm(dir, filepath.Join(dir, logName), older))
				if err := w.Append([]disk.Entry{entry(2, size)}); !errors.Is(err, disk.ErrLost) {
					t.Fatalf("the append gave %v", err)
				}
				_, err = folder.Reclaim()
				must(t, errors.Join(err, folder.WriteMeta(nil), folder.Audit()))
				if _, err := disk.OS(dir); !errors.Is(err, disk.ErrLocked) {
					t.Errorf("opening the reclaimed folder gave %v", err)
				}
			})
		}
	}
}

func TestAFolderThatTookOursPlaceIsLeftAlone(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	ours, _ := openLog(t, dir)
	must(t, os.RemoveAll(dir))
	fs, err := disk.OS(dir)
	must(t, err)
	theirs := disk.Folder{FS: fs, Mesh: "mesh", Node: "another"}
	must(t, theirs.WriteMeta([]byte("theirs")))
	for _, want := range []error{disk.ErrLocked, disk.ErrOtherNode} {
		if _, err := ours.Reclaim(); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
		if err := ours.WriteMeta([]byte("ours")); !errors.Is(err, disk.ErrLost) {
			t.Errorf("a write gave %v", err)
		}
		if meta, err := theirs.ReadMeta(); string(meta.Body) != "theirs" {
			t.Fatalf("their meta is %q: %v", meta.Body, err)
		}
		_ = fs.Close() // the other node stops
	}
}
