package disk_test

import (
	"fmt"
	"strings"
	"testing"

	"atoll/internal/storage/disk"
	"atoll/test/sim/memfs"
)

// Each run is cut short by a crash, and some have a failed sync before it.
func TestNoCrashLosesTheLastMeta(t *testing.T) {
	body := func(i int) []byte { return []byte(strings.Repeat(fmt.Sprintf("%04d", i), 50+i*37%200)) }
	for seed := range 300 {
		fs, saved, tried := memfs.New(uint64(seed)), 0, 0
		must(t, folderOn(fs).WriteMeta(body(0)))
		for run := range 4 {
			folder := folderOn(fs)
			folder.Inventory = new(disk.Inventory)
			must(t, folder.TakeInventory())
			fs.CrashAt(1 + (seed*7+run*13)%40)
			for !fs.Crashed() {
				tried++
				fs.FailSyncs((seed+tried)%5 == 0)
				if folder.WriteMeta(body(tried)) == nil {
					saved = tried
				}
			}
			fs = fs.Crash()
			meta, err := folderOn(fs).ReadMeta()
			var found int
			if _, scanErr := fmt.Sscanf(string(meta.Body), "%4d", &found); err != nil || scanErr != nil || found < saved || string(meta.Body) != string(body(found)) {
				t.Fatalf("seed %d, run %d: %d was saved, and a start finds %.8q: %v", seed, run, saved, meta.Body, err)
			}
		}
	}
}

func TestEitherMetaFileHasTheLastWrite(t *testing.T) {
	whole := memfs.New(1)
	folder := folderOn(whole)
	folder.Inventory = new(disk.Inventory)
	for _, body := range []string{"the first, which is longer", "the second", "the last"} {
		must(t, folder.WriteMeta([]byte(body)))
		for _, lost := range []string{"meta", "meta.spare"} {
			fs := whole.Synced()
			fs.Unlink(lost)
			if meta, err := folderOn(fs).ReadMeta(); err != nil || string(meta.Body) != body || !meta.Alone {
				t.Errorf("without %s: %+v, %v", lost, meta, err)
			}
		}
	}
}

func BenchmarkWriteMeta(b *testing.B) {
	fs, err := disk.OS(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer fs.Close()
	folder, body := disk.Folder{FS: fs, Inventory: new(disk.Inventory)}, make([]byte, 20<<10)
	for b.Loop() {
		if err := folder.WriteMeta(body); err != nil {
			b.Fatal(err)
		}
	}
}
