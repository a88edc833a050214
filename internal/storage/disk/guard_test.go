package disk_test

import (
	"bytes"
	"errors"
	"testing"

	"atoll/internal/storage/disk"
	"atoll/test/sim/memfs"
)

const sectorBytes = 4096

// eachAppend calls check after each of some appends to a log with guards, with where the last frame starts and ends.
func eachAppend(t *testing.T, check func(fs *memfs.FS, count, size, start, end int)) {
	for _, size := range []int{30, 700, 4073, 9000} {
		fs := memfs.New(1)
		w, err := folderOn(fs).CreateLog(1)
		must(t, err)
		must(t, w.Append([]disk.Entry{entry(1, size)}))
		for count := 2; count < 15; count++ {
			start := int(w.Synced())
			must(t, w.Append([]disk.Entry{entry(count, size)}))
			check(fs, count, size, start, int(w.Synced()))
		}
	}
}

// fillSectors overwrites the log's sectors that have any of the bytes from first to last.
func fillSectors(fs *memfs.FS, first, last int, fill byte) *memfs.FS {
	log := fs.Bytes(logName)
	from := first / sectorBytes * sectorBytes
	copy(log[from:], bytes.Repeat([]byte{fill}, (last/sectorBytes+1)*sectorBytes-from))
	fs.Replace(logName, log)
	return fs
}

func TestOneBadSectorOfAnUnsealedFrameLosesNothing(t *testing.T) {
	eachAppend(t, func(fs *memfs.FS, count, size, start, end int) {
		for _, at := range []int{start, (start + end) / 2, end - 1} {
			for harm, bad := range map[string]disk.FS{"zeroed": fillSectors(fs.Synced(), at, at, 0), "garbled": fillSectors(fs.Synced(), at, at, 0xa5),
				"unreadable": badSector{fs.Synced(), int64(at / sectorBytes * sectorBytes)}} {
				if found, err := readLog(t, bad, size); len(found) != count || errors.Is(err, disk.ErrEndLost) || errors.Is(err, disk.ErrEndUnsealed) {
					t.Fatalf("%d entries of %d bytes, %s at %d: found %v, %v", count, size, harm, at, found, err)
				}
			}
		}
	})
}

// The power cut ruins all that is being written: the sector that the new frame shares with saved ones, and its guard.
func TestATornSectorCostsNoSavedFrame(t *testing.T) {
	eachAppend(t, func(fs *memfs.FS, count, size, _, end int) {
		nextGuard := disk.GuardsStart + (count+1)%2*2*sectorBytes
		for _, fill := range []byte{0, 0xa5} {
			torn := fillSectors(fillSectors(fs.Synced(), end, end, fill), nextGuard, nextGuard+sectorBytes, fill)
			if found, err := readLog(t, torn, size); len(found) != count || errors.Is(err, disk.ErrEndLost) {
				t.Fatalf("%d entries of %d bytes, filled with %d: found %v, %v", count, size, fill, found, err)
			}
		}
	})
}

func TestAZeroedEndOfALogIsNoticed(t *testing.T) {
	eachAppend(t, func(fs *memfs.FS, count, size, start, end int) {
		for _, bad := range []*memfs.FS{fillSectors(fs.Clone(), start, end+headBytes, 0), fillSectors(fs.Synced(), start-1, end, 0)} {
			if found, err := readLog(t, bad, size); len(found) < count-1 && !errors.Is(err, disk.ErrEndLost) || err == nil {
				t.Fatalf("%d entries of %d bytes: found %v, %v", count, size, found, err)
			}
		}
	})
}

func TestATornLogWithGuardsIsNotDamaged(t *testing.T) {
	for _, size := range []int{10, 700, 9000} {
		for op := 1; op < 60; op++ {
			fs, synced := memfs.New(uint64(op)), 0
			w, err := folderOn(fs).CreateLog(1)
			must(t, err)
			for fs.CrashAt(op); w.Append([]disk.Entry{entry(synced+1, size)}) == nil; {
				synced++
			}
			for range 8 {
				if found, err := readLog(t, fs.Crash(), size); err != nil || len(found) < synced || len(found) > synced+1 {
					t.Fatalf("size %d, crash at %d: synced %d, found %v, %v", size, op, synced, found, err)
				}
			}
		}
	}
}

func TestEveryCutOrFlipThatCostsALogWithGuardsAnEntryIsNoticed(t *testing.T) {
	whole := memfs.New(1)
	w, err := folderOn(whole).CreateLog(1)
	must(t, err)
	for i := range 20 {
		must(t, w.Append([]disk.Entry{entry(i+1, 300)}))
	}
	for at := int64(0); at < w.Synced(); at += 37 {
		cut, flipped := whole.Clone(), whole.Clone()
		must(t, errors.Join(cut.Truncate(logName, at), flipped.FlipBit(logName, uint64(at*8))))
		if found, err := readLog(t, cut, 300); !errors.Is(err, disk.ErrEndLost) {
			t.Fatalf("cut at %d: found %d, %v", at, len(found), err)
		}
		if found, err := readLog(t, flipped, 300); len(found) < 19 || inFrame(whole.Bytes(logName), int(at)) && !errors.Is(err, disk.ErrDamaged) {
			t.Fatalf("flip at %d: found %d, %v", at, len(found), err)
		}
	}
}

// A power cut takes the seals. Damage then fills any run of the last frame's sectors, and perhaps its guard.
func TestNoDamageToASyncedFramePassesForATear(t *testing.T) {
	eachAppend(t, func(fs *memfs.FS, count, size, start, end int) {
		guard := disk.GuardsStart + count%2*2*sectorBytes
		for first := start; first < end; first += sectorBytes {
			for last := first; last < end+sectorBytes; last += sectorBytes {
				for _, fill := range []byte{0, 0xff, 0xa5} {
					bad := fillSectors(fs.Synced(), first, min(last, end-1), fill)
					for _, bad := range []*memfs.FS{bad, fillSectors(bad.Clone(), guard, guard+sectorBytes, fill)} {
						if found, err := readLog(t, bad, size); len(found) < count && !errors.Is(err, disk.ErrEndUnsealed) && !errors.Is(err, disk.ErrEndLost) {
							t.Fatalf("%d entries of %d bytes, %d from %d to %d: found %v, %v", count, size, fill, first, last, found, err)
						}
					}
				}
			}
		}
	})
}

func TestZerosInAValueDoNotMakeDamagePassForATear(t *testing.T) {
	const size = 4 * sectorBytes
	fs := memfs.New(1)
	w, err := folderOn(fs).CreateLog(1)
	must(t, err)
	must(t, w.Append([]disk.Entry{entry(0, size)}))
	last := int(w.Synced()) - 1
	if found, err := readLog(t, fillSectors(fs.Synced(), last-sectorBytes, last, 0xa5), size); !errors.Is(err, disk.ErrEndUnsealed) {
		t.Fatalf("found %v, %v", found, err)
	}
}

func TestFillerInAValueDoesNotMakeDamagePassForATear(t *testing.T) {
	for shift := range len(disk.Filler) {
		fs := memfs.New(1)
		w, err := folderOn(fs).CreateLog(1)
		must(t, err)
		must(t, w.Append([]disk.Entry{{Data: bytes.Repeat([]byte(disk.Filler), sectorBytes/3)[shift:]}}))
		last := int(w.Synced()) - 1
		err = folderOn(fillSectors(fs.Synced(), last-sectorBytes, last, 0xa5)).ReadLog(1, func(disk.Entry) error { return nil })
		if !errors.Is(err, disk.ErrDamaged) {
			t.Errorf("shifted by %d, it gives %v", shift, err)
		}
	}
}

// The frames end at every place in a piece. A false alarm on every keeper would leave a mesh with no whole copy.
func TestNoTearFromAnyByteOnIsReported(t *testing.T) {
	for size := 100; size < 164; size++ {
		fs := memfs.New(1)
		w, err := folderOn(fs).CreateLog(1)
		must(t, err)
		must(t, w.Append([]disk.Entry{entry(1, size)}))
		start, befores := w.Synced(), [][]byte{fs.Bytes(logName), fs.Synced().Bytes(logName)}
		must(t, w.Append([]disk.Entry{entry(2, size)}))
		after := fs.Bytes(logName)
		for _, before := range befores {
			clear(before[disk.GuardsStart:][:2*sectorBytes]) // its guard is torn too
			for at := start; at < w.Synced(); at++ {
				before[at] = after[at]
				if found, err := readLog(t, put(t, logName, before), size); err != nil || len(found) == 0 {
					t.Fatalf("size %d, torn at %d: found %v, %v", size, at-start, found, err)
				}
			}
		}
	}
}
