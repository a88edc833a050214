package disk_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"atoll/internal/storage/disk"
	"atoll/test/sim/memfs"
)

// noise is pieces of many sizes, one of them longer than a parity.
func noise(random *rand.Rand) (pieces []string) {
	for _, size := range []int{10, 56 << 10, 300 << 10, 56 << 10, 3000, 56 << 10} {
		piece := make([]byte, size)
		for i := range piece {
			piece[i] = byte(random.Uint32())
		}
		pieces = append(pieces, string(piece))
	}
	return pieces
}

// spoil overwrites up to 32 KiB of a file, from some byte among its first size, and at times its very start.
func spoil(random *rand.Rand, fs *memfs.FS, name string, size int) {
	spoilRun(random, fs, name, random.IntN(size)*min(1, random.IntN(10)), 1+random.IntN(32<<10))
}

func spoilRun(random *rand.Rand, fs *memfs.FS, name string, at, length int) {
	data := fs.Bytes(name)
	for i := range data[at:min(len(data), at+length)] {
		data[at+i] ^= 1 + byte(random.IntN(255))
	}
	fs.Replace(name, data)
}

func asChunks(pieces []string) (chunks [][]byte) {
	for _, piece := range pieces {
		chunks = append(chunks, []byte(piece))
	}
	return chunks
}

func wholeParcel(t *testing.T, pieces []string) *memfs.FS {
	fs := memfs.New(1)
	must(t, writeParcel(fs, asChunks(pieces)...))
	return fs
}

func TestOneRunOfBadBytesInAParcelIsMended(t *testing.T) {
	if testing.Short() {
		t.Skip("slow, and runs in one goroutine")
	}
	random := rand.New(rand.NewPCG(1, 1))
	pieces := noise(random)
	whole := wholeParcel(t, pieces)
	size := int(whole.Used())
	for try := range 200 {
		fs := whole.Clone()
		spoil(random, fs, parcelName.String(), size)
		if p, chunks, err := readParcel(fs); err != nil || !p.Mended || !same(chunks, pieces) {
			t.Fatalf("try %d: %v; mended: %v", try, err, p.Mended)
		}
		// More may be past mending, and must never pass for other chunks.
		spoil(random, fs, parcelName.String(), size)
		if _, chunks, err := readParcel(fs); !errors.Is(err, disk.ErrDamaged) && (err != nil || !same(chunks, pieces)) {
			t.Fatalf("try %d, with a second run: %v", try, err)
		}
	}
}

func TestARunAtTheEndOfAParcelsFramesIsMended(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 4))
	for _, length := range []int{3, 3000, 20 << 10, 40 << 10, 63 << 10, 70 << 10, 200 << 10} {
		pieces := []string{noise(random)[2][:length]}
		whole := wholeParcel(t, pieces)
		sound, _, err := readParcel(whole)
		must(t, err)
		for _, before := range []int{1, 2000, 16 << 10, 32<<10 - 1} {
			fs := whole.Clone()
			spoilRun(random, fs, parcelName.String(), max(0, int(sound.Size)-before), 32<<10)
			if p, chunks, err := readParcel(fs); err != nil || !p.Mended || !same(chunks, pieces) {
				t.Errorf("a chunk of %d bytes, bad from %d before the end: %v; mended: %v", length, before, err, p.Mended)
			}
		}
	}
}

// A badSector disk fails every read that touches one sector.
type badSector struct {
	*memfs.FS
	at int64
}

type badSectorFile struct {
	disk.File
	at int64
}

func (f badSector) Open(name string) (disk.File, error) {
	file, err := f.FS.Open(name)
	return badSectorFile{file, f.at}, err
}

func (f badSectorFile) ReadAt(b []byte, at int64) (int, error) {
	if at < f.at+4096 && f.at < at+int64(len(b)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, at)
}

func TestASectorThatCannotBeReadIsMended(t *testing.T) {
	pieces := noise(rand.New(rand.NewPCG(1, 2)))
	fs := wholeParcel(t, pieces)
	for at := int64(0); at < fs.Used(); at += 7 * 4096 {
		if p, chunks, err := readParcel(badSector{fs, at}); err != nil || !p.Mended || !same(chunks, pieces) {
			t.Fatalf("at %d: %v; mended: %v", at, err, p.Mended)
		}
	}
}

func TestOneRunOfBadBytesInTheHistoryIsRewritten(t *testing.T) {
	const name = "history-0000000001"
	random, whole, blocks := rand.New(rand.NewPCG(1, 3)), memfs.New(1), map[int64]string{}
	h := folderOn(whole).NewHistory(1)
	for _, piece := range noise(random) {
		addBlock(t, h, blocks, piece)
		whole.FailSyncs(true) // what this leaves is written over, and must not stay in the parity
		_, _ = h.Add([]byte("never synced"))
		_ = h.Sync()
		whole.FailSyncs(false)
	}
	want := whole.Bytes(name)[:h.End()]
	for try := range 200 {
		fs, checkFrom := whole.Clone(), int64(try%2)*h.End() // found by the start, or by a read
		spoil(random, fs, name, len(want))
		opened, err := folderOn(fs).OpenHistory(1, h.End(), checkFrom, h.Parity())
		must(t, err)
		for at := range blocks {
			if _, err := opened.Read(at); err != nil {
				must(t, opened.Mend())
			}
		}
		if opened.Failed() || !bytes.HasPrefix(fs.Crash().Bytes(name), want) {
			t.Fatalf("try %d: the file is not as it was", try)
		}
	}
}

func same(chunks [][]byte, pieces []string) bool {
	return slices.EqualFunc(chunks, pieces, func(chunk []byte, piece string) bool { return string(chunk) == piece })
}

func TestASectorThatCannotBeReadCostsALogOnlyItsOwnFrames(t *testing.T) {
	fs := memfs.New(1)
	w, err := folderOn(fs).CreateLog(1)
	must(t, err)
	for i := range 40 {
		must(t, w.Append([]disk.Entry{entry(i, 1000)}))
	}
	last := int64(len(bytes.TrimRight(fs.Bytes("log-0000000001"), disk.Filler)) - 500)
	log := fs.Bytes(logName)
	clear(log[disk.GuardsStart:disk.GuardsEnd]) // or they would mend the last
	fs.Replace(logName, log)
	for at, endLost := range map[int64]bool{disk.GuardsEnd + 8192: false, last / 4096 * 4096: true} {
		found := 0
		err := folderOn(badSector{fs, at}).ReadLog(1, func(disk.Entry) error { found++; return nil })
		if !errors.Is(err, disk.ErrDamaged) || errors.Is(err, disk.ErrEndLost) != endLost || found < 34 {
			t.Errorf("at %d: %d entries, and %v", at, found, err)
		}
	}
}

// spoilApart makes faults of up to a sector, no two of which lie at one place within their pieces of 64 KiB.
func spoilApart(random *rand.Rand, fs *memfs.FS, name string, size, faults int) {
	const sector, piece = 4 << 10, 64 << 10
	// The frames of noise that these fall in differ, as do those of a real file.
	for i, place := range random.Perm(piece / sector)[:faults] {
		at := []int{2, 4, 6}[i]*piece + place*sector
		if length := 1 << random.IntN(13); at+sector <= size {
			spoilRun(random, fs, name, at+random.IntN(sector-length+1), length)
		}
	}
}

func TestSeveralFaultsInAParcelAreMended(t *testing.T) {
	if testing.Short() {
		t.Skip("slow, and runs in one goroutine")
	}
	random := rand.New(rand.NewPCG(1, 5))
	pieces := noise(random)
	pieces[2] = pieces[2][:200<<10]
	pieces = append(pieces, pieces[1], pieces[3])
	whole := wholeParcel(t, pieces)
	for try := range 100 {
		fs := whole.Clone()
		spoilApart(random, fs, parcelName.String(), int(disk.FramesEnd(whole.Used())), 2+try%2)
		if p, chunks, err := readParcel(fs); err != nil || !p.Mended || !same(chunks, pieces) {
			t.Fatalf("try %d: %v; mended: %v", try, err, p.Mended)
		}
	}
}
