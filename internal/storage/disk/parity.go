package disk

import (
	"bufio"
	"crypto/subtle"
	"io"
)

// A checkpoint, parcel or history file is of no use with a part missing, and no peer has the same bytes.
// So one bad sector on each keeper would lose the store. Each such file therefore has a parity,
// from which any one run of bad bytes, up to half that long, can be worked out again.
const parityBytes = 64 << 10

// GapBytes lie between the frames of a checkpoint or parcel and their parity, so that no such run hits both.
// They are never written, so they take no room.
const GapBytes = parityBytes / 2

// FramesEnd is where the gap starts in a checkpoint or parcel of this size.
func FramesEnd(fileSize int64) int64 {
	return max(0, (fileSize-GapBytes)/2, fileSize-GapBytes-parityBytes)
}

// sectorBytes is the most that one failed read gives up.
const sectorBytes = 4 << 10

// A parity is the XOR of all a file's pieces of parityBytes. That of a shorter file is a copy of it.
type parity []byte

// add takes in bytes that lie at an offset.
func (p *parity) add(b []byte, at int64) {
	if size := int(min(at+int64(len(b)), parityBytes)); size > len(*p) {
		*p = append(*p, make([]byte, size-len(*p))...)
	}
	for len(b) > 0 {
		part := (*p)[at%parityBytes:]
		n := subtle.XORBytes(part, part, b)
		b, at = b[n:], at+int64(n)
	}
}

// parityOf reads the first size bytes of a file.
func parityOf(file io.ReaderAt, size int64) (p parity) {
	eachPiece(file, size, p.add)
	return p
}

func eachPiece(file io.ReaderAt, size int64, use func(piece []byte, at int64)) {
	piece := make([]byte, min(size, parityBytes))
	for at := int64(0); at < size; at += parityBytes {
		piece = piece[:min(size-at, parityBytes)]
		readOrZeros(file, piece, at)
		use(piece, at)
	}
}

// readOrZeros leaves zeros for the sectors that cannot be read, and reports whether there were any.
func readOrZeros(file io.ReaderAt, b []byte, at int64) (gaps bool) {
	if n, _ := file.ReadAt(b, at); n == len(b) {
		return false
	}
	for len(b) > 0 {
		sector := b[:min(int64(len(b)), sectorBytes-at%sectorBytes)]
		n, _ := file.ReadAt(sector, at)
		clear(sector[n:])
		b, at, gaps = b[len(sector):], at+int64(len(sector)), gaps || n < len(sector)
	}
	return gaps
}

// A patched file has other bytes in some places, and zeros where it cannot be read.
type patched struct {
	file    io.ReaderAt
	patches []patch
	gaps    bool // a read has failed
}

type patch struct {
	at    int64
	bytes []byte
}

// onto changes what it covers of b, which lies at an offset.
func (p patch) onto(b []byte, at int64) {
	if from := max(at, p.at); from < min(at+int64(len(b)), p.at+int64(len(p.bytes))) {
		copy(b[from-at:], p.bytes[from-p.at:])
	}
}

func (f *patched) ReadAt(b []byte, at int64) (int, error) {
	f.gaps = readOrZeros(f.file, b, at) || f.gaps
	for _, p := range f.patches {
		p.onto(b, at)
	}
	return len(b), nil
}

// mend returns the first size bytes of a file as they were written, or nil if too much of it is bad.
// The parity says what the wrong bytes should be, and each frame's checksum says which of them are its own.
// So it mends any number of faults that lie at different places within their pieces.
func (p parity) mend(file io.ReaderAt, size int64, salt uint32) *patched {
	mended := &patched{file: file}
	wrong := parityOf(file, size)
	wrong.add(p, 0)
	for at, end := firstBadFrame(file, size, salt, 0); at != end; at, end = firstBadFrame(mended, size, salt, at) {
		found, ok := wrong.mendFrame(mended, size, salt, at, end)
		if !ok {
			return nil
		}
		before := make([]byte, len(found.bytes))
		readOrZeros(mended, before, found.at)
		wrong.add(before, found.at)
		wrong.add(found.bytes, found.at)
		mended.patches = append(mended.patches, found)
	}
	return mended
}

// mendFrame looks for the run of wrong bytes that makes a bad frame good. It tries the longest first, since most files have one fault.
func (wrong parity) mendFrame(file io.ReaderAt, size int64, salt uint32, at, end int64) (patch, bool) {
	cells, width := wrong.cells()
	start := func(i int) int64 { return int64(i/len(cells))*parityBytes + cells[i%len(cells)] } // over all the file's pieces
	for count := len(cells); count > 0; count-- {
		for i := int(at/parityBytes) * len(cells); start(i) < max(end, at+headBytes); i++ {
			from, to := max(start(i), at), min(start(i+count-1)+width, size)
			if start(i)+width <= at || from >= to {
				continue
			}
			try := patch{from, make([]byte, to-from)}
			readOrZeros(file, try.bytes, from)
			n := subtle.XORBytes(try.bytes, try.bytes, wrong[from%parityBytes:])
			subtle.XORBytes(try.bytes[n:], try.bytes[n:], wrong) // a run is at most one piece long
			r := readFrames(&patched{file: file, patches: []patch{try}}, size)
			if r.check(at, salt) == nil && from < r.at {
				return patch{from, try.bytes[:min(to, r.at)-from]}, true
			}
		}
	}
	return patch{}, false
}

// maxCells bounds the search, which tries each run of cells.
const maxCells = 16

// cells gives the offsets of the parts of a parity that are not blank, as narrow as maxCells allows.
func (p parity) cells() (cells []int64, width int64) {
	for width = 1; ; width *= 2 {
		cells = cells[:0]
		for at := int64(0); at < int64(len(p)) && len(cells) <= maxCells; at += width {
			if !blank(p[at:min(at+width, int64(len(p)))]) {
				cells = append(cells, at)
			}
		}
		if len(cells) <= maxCells {
			return cells, width
		}
	}
}

func readFrames(file io.ReaderAt, size int64) *frameReader {
	return &frameReader{file: &patched{file: file}, in: bufio.NewReader(nil), size: size}
}

// check reads the frame at an offset, of a file with that salt.
func (r *frameReader) check(at int64, salt uint32) error {
	if r.salt = salt; at == 0 {
		r.salt = 0
	}
	r.seek(at)
	_, err := r.need()
	return err
}

// firstBadFrame checks the frames from an offset on. The span that it gives is
// empty if all are good, and is only the start of a frame whose head is bad.
func firstBadFrame(file io.ReaderAt, size int64, salt uint32, at int64) (start, end int64) {
	for r := readFrames(file, size); at < size; at = r.at {
		if r.check(at, salt) != nil {
			return at, max(r.at, at+1)
		}
	}
	return 0, 0
}
