package disk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// Every file is a run of frames, little-endian:
//
//	| length 4 | payload CRC 4 | synced size 8 | head CRC 4 | payload |
//
// The head CRC also covers the frame's offset and a salt that names the file.
// So a reader can look for the next frame after damage without mistaking a
// value, or a block left over from another file, for one. The synced size is a
// size that the file is known to have reached, or 0.
const headBytes = 20

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

var le = binary.LittleEndian

// ErrDamaged marks a file that is not as it was written.
var ErrDamaged = errors.New("damaged")

func damaged(cause any) error { return fmt.Errorf("%w: %v", ErrDamaged, cause) }

func headSum(head []byte, salt uint32, at int64) uint32 {
	return crc32.Update(salt^uint32(at), castagnoli, head[:headBytes-4])
}

// beginFrame appends room for a head, which finishFrame fills in.
func beginFrame(b []byte) []byte { return append(b, make([]byte, headBytes)...) }

// finishFrame completes a frame that will lie at offset at.
func finishFrame(frame []byte, salt uint32, at, syncedSize int64) {
	le.PutUint32(frame, uint32(len(frame)-headBytes))
	le.PutUint32(frame[4:], crc32.Checksum(frame[headBytes:], castagnoli))
	le.PutUint64(frame[8:], uint64(syncedSize))
	le.PutUint32(frame[16:], headSum(frame, salt, at))
}

// A frameReader reads one file from its start.
type frameReader struct {
	file       io.ReaderAt
	in         *bufio.Reader
	salt       uint32
	version    uint64 // once the header is read
	at, size   int64
	syncedSize int64 // the greatest that a frame has named
	lastHead   int64 // where the last frame with a good head starts
	payload    []byte
	filled     bool // it is a log with filler, whose frames are padded
	// repair, if not nil, gets one try at a frame that need finds bad.
	repair func() *patched
	patch  *patched // what it gave
}

var errBadFrame = damaged("bad checksum")

// next returns the next payload, which is valid until the next call. After
// errBadFrame it has moved past some bad bytes and may be called again. It
// returns io.EOF when there is no room for another frame.
func (r *frameReader) next() ([]byte, error) {
	if r.size-r.at < headBytes {
		return nil, io.EOF
	}
	head, err := r.in.Peek(headBytes)
	if err != nil {
		return nil, damaged(err)
	}
	length, sum, syncedSize := int64(le.Uint32(head)), le.Uint32(head[4:]), int64(le.Uint64(head[8:]))
	// No head is zeros or filler, whatever its checksum would be.
	unused := length == 0 && syncedSize == 0 || string(head[:len(Filler)]) == Filler
	if unused || headSum(head, r.salt, r.at) != le.Uint32(head[16:]) {
		r.skip(1)
		r.skipInLog(-r.at & (pieceBytes - 1))
		return nil, errBadFrame
	}
	r.skip(headBytes)
	r.syncedSize = max(r.syncedSize, syncedSize)
	if length > r.size-r.at {
		return nil, io.EOF
	}
	r.lastHead = r.at - headBytes
	r.payload = slices.Grow(r.payload[:0], int(length))
	payload := r.payload[:length]
	if _, err := io.ReadFull(r.in, payload); err != nil {
		return nil, damaged(err)
	}
	r.at += length
	r.skipInLog(padding(headBytes + length))
	if crc32.Checksum(payload, castagnoli) != sum {
		return nil, errBadFrame
	}
	return payload, nil
}

// skip passes over bytes. A failure shows at the next read.
func (r *frameReader) skip(n int) {
	_, _ = r.in.Discard(n)
	r.at += int64(n)
}

// skipInLog passes over bytes that start no frame, if this is a log with filler.
func (r *frameReader) skipInLog(n int64) {
	if r.filled {
		r.skip(int(min(n, r.size-r.at)))
	}
}

// seek moves to the start of another frame.
func (r *frameReader) seek(at int64) {
	r.in.Reset(io.NewSectionReader(r.file, at, r.size-at))
	r.at = at
}

// need is next, for a place where only a good frame will do.
func (r *frameReader) need() ([]byte, error) {
	at := r.at
	payload, err := r.next()
	if repair := r.repair; err != nil && repair != nil {
		if r.repair, r.patch = nil, repair(); r.patch != nil {
			r.file = r.patch
			r.seek(at)
			return r.need()
		}
	}
	if err == io.EOF {
		err = damaged("cut short")
	}
	return payload, err
}
