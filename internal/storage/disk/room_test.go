package disk_test

import (
	"errors"
	"slices"
	"testing"

	"atoll/internal/storage/disk"
	"atoll/test/sim/memfs"
)

// swelling is the sizes of frames for which an unhurried log's room goes bare, and is then filled again.
var swelling = slices.Concat(slices.Repeat([]int{45_000}, 8), []int{300_000, 45_000}, slices.Repeat([]int{100}, 8), []int{200_000, 9000})

// appendUnhurried calls synced after each entry, and counts them until one fails.
func appendUnhurried(w *disk.LogWriter, sizes []int, synced func(count, start int)) (count int) {
	w.Unhurried = true
	for ; count < len(sizes); count++ {
		start := max(int(w.Synced()), disk.GuardsEnd)
		if w.Append([]disk.Entry{entry(count+1, sizes[count])}) != nil {
			break
		}
		synced(count+1, start)
	}
	return count
}

func countEntries(fs disk.FS) (count int, err error) {
	err = folderOn(fs).ReadLog(1, func(disk.Entry) error { count++; return nil })
	return count, err
}

// A meteredFS counts the bytes that are written to its files, and crashes at a sync.
type meteredFS struct {
	*memfs.FS
	bytes, syncs, crashAt int
}

type meteredFile struct {
	disk.File
	fs *meteredFS
}

func (m *meteredFS) Create(name string) (disk.File, error) {
	f, err := m.FS.Create(name)
	return meteredFile{f, m}, err
}

func (f meteredFile) WriteAt(p []byte, at int64) (int, error) {
	f.fs.bytes += len(p)
	return f.File.WriteAt(p, at)
}

func (f meteredFile) Sync() error {
	if f.fs.syncs++; f.fs.syncs == f.fs.crashAt {
		f.fs.CrashAt(1)
	}
	return f.File.Sync()
}

func TestLargeFramesAreWrittenOnceAndSmallOnesSyncedOnce(t *testing.T) {
	const frames = 100
	for _, c := range []struct {
		size              int
		unhurried, isBare bool
	}{{45_000, true, true}, {45_000, false, false}, {9000, true, false}, {200_000, false, true}} {
		fs := &meteredFS{FS: memfs.New(1)}
		w, err := folderOn(fs).CreateLog(1)
		must(t, err)
		w.Unhurried = c.unhurried
		for i := -20; i < frames; i++ {
			if i == 0 {
				fs.bytes, fs.syncs = 0, 0
			}
			must(t, w.Append([]disk.Entry{entry(1, c.size)}))
		}
		if c.isBare && fs.bytes > frames*(c.size+2*sectorBytes) || !c.isBare && fs.syncs != frames {
			t.Errorf("%+v: %d bytes and %d syncs for %d frames", c, fs.bytes, fs.syncs, frames)
		}
	}
}

func TestATearIsNoDamageAsTheRoomChanges(t *testing.T) {
	for sync, count := 2, 0; count < len(swelling); sync++ {
		fs := &meteredFS{FS: memfs.New(uint64(sync)), crashAt: sync}
		w, err := folderOn(fs).CreateLog(1)
		must(t, err)
		count = appendUnhurried(w, swelling, func(int, int) {})
		for range 6 {
			if found, err := countEntries(fs.Crash()); err != nil || found < count || found > count+1 {
				t.Fatalf("crash at sync %d: synced %d, found %d, %v", sync, count, found, err)
			}
		}
	}
}

// A power cut takes what is not synced. Damage then zeroes the last frame, so that it looks like bare room, and perhaps a guard.
func TestNoDamagePassesForATearAsTheRoomChanges(t *testing.T) {
	fs := memfs.New(1)
	w, err := folderOn(fs).CreateLog(1)
	must(t, err)
	count := appendUnhurried(w, swelling, func(count, start int) {
		zeroed := fillSectors(fs.Synced(), start, int(w.Synced())-1, 0)
		for _, guard := range []int{start, disk.GuardsStart, disk.GuardsStart + 2*sectorBytes} {
			found, err := countEntries(fillSectors(zeroed.Clone(), guard, guard, 0))
			if found < count && !errors.Is(err, disk.ErrEndUnsealed) && !errors.Is(err, disk.ErrEndLost) {
				t.Fatalf("%d entries, zeroed at %d too: found %d, %v", count, guard, found, err)
			}
		}
	})
	if count < len(swelling) {
		t.Fatalf("appended only %d", count)
	}
}
