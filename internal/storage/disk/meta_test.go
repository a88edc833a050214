package disk_test

import (
	"fmt"
	"strings"
	"testing"

	"atoll/internal/storage/disk"
	"atoll/test/sim/memfs"
)

func TestNoCrashLosesTheLastMeta(t *testing.T) {
	crashWhileSavingMeta(t, func(i int) []byte { return []byte(strings.Repeat(fmt.Sprintf("%04d", i), 50+i*37%200)) })
}

// largeMeta has a first sector that always changes, and later ones that seldom do.
func largeMeta(i int) []byte {
	return fmt.Appendf(nil, "%04d%s%s", i, strings.Repeat(fmt.Sprintf("%04d", i/3), 2500), strings.Repeat("peer", 4000))
}

func TestNoCrashLosesALargeMetaOfWhichOnlyPartsAreWritten(t *testing.T) {
	crashWhileSavingMeta(t, largeMeta)
}

func TestASaveWritesOnlyTheSectorsThatChangeButNowAndThenAll(t *testing.T) {
	const saves = 300
	fs := memfs.New(1)
	folder, whole, writes := folderOn(fs), 0, 0
	folder.Inventory = new(disk.Inventory)
	must(t, folder.WriteMeta(largeMeta(0)))
	sectors := len(largeMeta(0))/sectorBytes + 1
	for i := range saves {
		before := fs.Ops()
		must(t, folder.WriteMeta(largeMeta(1+i)))
		each := (fs.Ops()-before)/2 - 1 // less its sync
		if writes += each; each == sectors {
			whole++
		}
	}
	if whole == 0 || writes > 2*saves {
		t.Errorf("%d saves wrote %d sectors of each file, and %d of them all %d", saves, writes, whole, sectors)
	}
}

// A spareFailingFS fails the syncs that follow the opening of the spare meta file.
type spareFailingFS struct{ *memfs.FS }

func (f spareFailingFS) Reopen(name string) (disk.File, error) {
	f.FailSyncs(name == "meta.spare")
	return f.FS.Reopen(name)
}

// A failed sync leaves sectors that read as written, and are not on the disk.
func TestASaveAfterAFailedOneWritesEverySector(t *testing.T) {
	for seed := range uint64(20) {
		fs := memfs.New(seed)
		folder := folderOn(fs)
		folder.Inventory = new(disk.Inventory)
		must(t, folder.WriteMeta(largeMeta(0)))
		failing := folder
		if failing.FS = (spareFailingFS{fs}); failing.WriteMeta(largeMeta(3)) == nil {
			t.Fatal("the sync did not fail")
		}
		fs.FailSyncs(false)
		must(t, folder.WriteMeta(largeMeta(4)))
		if meta, err := folderOn(fs.Synced()).ReadMeta(); err != nil || meta.Alone || string(meta.Body) != string(largeMeta(4)) {
			t.Fatalf("seed %d: alone: %v; %v; %v", seed, meta.Alone, meta.Fault, err)
		}
	}
}

// Each run is cut short by a crash, and some have a failed sync before it.
func crashWhileSavingMeta(t *testing.T, body func(i int) []byte) {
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
