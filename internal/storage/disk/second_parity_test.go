package disk_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"atoll/internal/storage/disk"
	"atoll/test/sim/memfs"
)

const pieceBytes = 64 << 10

// spoilAlike makes two bad runs among a file's first size bytes, which share a place within their pieces.
func spoilAlike(random *rand.Rand, fs *memfs.FS, name string, size int) {
	place := random.IntN(pieceBytes)
	for _, piece := range random.Perm(size/pieceBytes - 1)[:2] {
		length := 1 << random.IntN(16)
		spoilRun(random, fs, name, max(0, piece*pieceBytes+place-random.IntN(length)), length)
	}
}

func TestAnyTwoRunsInAParcelAreMended(t *testing.T) {
	random, whole := rand.New(rand.NewPCG(1, 6)), memfs.New(1)
	pieces := noise(random)
	must(t, writeParcelIn(folderOn(whole), asChunks(pieces)...))
	sound, _, err := readParcel(whole)
	if err != nil || sound.Mended {
		t.Fatalf("with no fault: %v; mended: %v", err, sound.Mended)
	}
	for try := range 24 {
		fs, name := whole.Clone(), parcelName.String()
		if at := random.IntN(int(sound.Size)-sectorBytes) / sectorBytes * sectorBytes; try%4 == 0 { // the second is in the parity
			spoilRun(random, fs, name, at, sectorBytes)
			spoilRun(random, fs, name, int(disk.FramesEnd(fs.Used()))+disk.GapBytes+at%pieceBytes, sectorBytes)
		} else {
			spoilAlike(random, fs, name, int(sound.Size))
		}
		if p, chunks, err := readParcel(fs); err != nil || !p.Mended || !same(chunks, pieces) {
			t.Fatalf("try %d: %v; mended: %v", try, err, p.Mended)
		}
	}
}

func TestAnyTwoRunsInTheHistoryAreRewritten(t *testing.T) {
	const name = "history-0000000001"
	random, whole, blocks := rand.New(rand.NewPCG(1, 7)), memfs.New(1), map[int64]string{}
	h := folderOn(whole).NewHistory(1)
	for i, piece := range noise(random) {
		if addBlock(t, h, blocks, piece); i == 2 { // an upgrade
			var err error
			h, err = folderOn(whole).OpenHistory(1, h.End(), 0, h.Parity()[:64<<10]) // format 6 had one parity
			must(t, err)
		}
	}
	for try := range 12 {
		fs := whole.Clone()
		spoilAlike(random, fs, name, int(h.End()))
		if _, err := folderOn(fs).OpenHistory(1, h.End(), 0, h.Parity()); err != nil || !bytes.Equal(fs.Crash().Bytes(name), whole.Bytes(name)) {
			t.Fatalf("try %d: the file is not as it was: %v", try, err)
		}
	}
}
