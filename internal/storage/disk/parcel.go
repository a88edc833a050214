package disk

import (
	"bytes"
	"io"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// After its header, each frame of a parcel or checkpoint starts with one of these.
const (
	chunkFrame = 1
	oldEnd     = 2 // before format 5
	endFrame   = 3 // a gap and the parity of all so far follow it
	// secondFrame comes between, since format 7, if the frames are longer than a parity. It has their second parity.
	secondFrame = 4
)

const secondFrameBytes = headBytes + 1 + parityBytes

// stepBytes is how much of a long file is written between syncs. It bounds
// memory, and the dirty data that a log's sync can find ahead of it.
const stepBytes = 512 << 10

// A Claim says what the chunks of a parcel or checkpoint add, and to whom.
type Claim struct {
	Requires, Gives frontier.Frontier
	History         []byte // the part of the history file that belongs with the chunks, if any; in a Part, how many there are
}

// A Source passes chunks to emit. It returns an upper bound of the records in
// them, which for a checkpoint taken beside live writes exceeds its claim.
type Source func(emit func(chunk []byte) error) (seen frontier.Frontier, err error)

// WriteParcel streams a parcel or checkpoint into a durable file, and returns
// its size.
func (f Folder) WriteParcel(name Name, claim Claim, source Source) (size int64, err error) {
	w := frameWriter{
		salt:   f.salt(name.String()),
		buffer: f.header(name.String(), append(claim.Gives.Append(claim.Requires.Append(nil)), claim.History...), 0),
	}
	err = f.write(name, func(file File) error {
		w.file = file
		seen, err := source(w.addChunk)
		if err != nil {
			return err
		}
		w.add(endFrame, seen.Append(nil))
		if err := w.flush(); err != nil {
			return err
		}
		if w.written > parityBytes {
			w.add(secondFrame, w.second)
			if err := w.flush(); err != nil {
				return err
			}
		}
		return writeAt(file, w.parity, w.written+GapBytes)
	})
	return w.written, err
}

// A frameWriter writes a long file in steps.
type frameWriter struct {
	file    File
	salt    uint32
	written int64
	buffer  []byte
	parity  parity       // of what is written
	second  secondParity // of the same, or nil if that of its start is unknown
}

func (w *frameWriter) add(kind byte, body []byte) {
	start := len(w.buffer)
	w.buffer = append(append(beginFrame(w.buffer), kind), body...)
	finishFrame(w.buffer[start:], w.salt, w.written+int64(start), 0)
}

func (w *frameWriter) addChunk(chunk []byte) error {
	w.add(chunkFrame, chunk)
	if len(w.buffer) < stepBytes {
		return nil
	}
	return w.sync()
}

func (w *frameWriter) sync() error {
	if err := w.flush(); err != nil {
		return err
	}
	return w.file.Sync()
}

func (w *frameWriter) flush() error {
	err := writeAt(w.file, w.buffer, w.written)
	w.parity.add(w.buffer, w.written)
	if w.written == 0 || w.second != nil {
		w.second.add(w.buffer, w.written)
	}
	w.written += int64(len(w.buffer))
	w.buffer = w.buffer[:0]
	return err
}

// A ParcelFile is what ReadParcel found.
type ParcelFile struct {
	Claim
	Seen frontier.Frontier // as the Source returned it
	Size int64             // of the frames
	// Mended says that the file is damaged, though all that it held could be read.
	Mended  bool
	Version uint64
}

// ReadParcel reads a parcel or checkpoint. If want likes its claim, it passes
// every chunk to each, which copies what it keeps, and says if it is malformed.
// ErrDamaged may come after some chunks were passed: the caller must then discard them.
func (f Folder) ReadParcel(name Name, want func(Claim) bool, each func(chunk []byte) error) (p ParcelFile, err error) {
	err = f.read(name.String(), func(r *frameReader) error {
		size := FramesEnd(r.size)
		r.repair = func() *patched { return mendParcel(r.file, size, f.salt(name.String())) }
		body, err := f.readHeader(r, name.String())
		if err != nil {
			return err
		}
		in := wire.NewReader(body)
		p.Version = r.version
		p.Claim, p.Size = Claim{frontier.Read(in), frontier.Read(in), in.Rest()}, size
		if err := in.Done(); err != nil {
			return damaged(err)
		}
		if p.Mended = r.patch != nil; !want(p.Claim) {
			return nil
		}
		var hasParity bool
		if p.Seen, hasParity, err = readChunks(r, each); err != nil {
			return err
		}
		p.Size = r.at
		p.Mended = r.patch != nil || hasParity && (r.at != size && r.at != size-secondFrameBytes || !endsWithParity(r.file, size))
		return nil
	})
	return p, err
}

// mendParcel returns the frames of a parcel or checkpoint as they were written, or nil.
func mendParcel(file io.ReaderAt, size int64, salt uint32) *patched {
	stored := make(parity, min(size, parityBytes))
	readOrZeros(file, stored, size+GapBytes)
	at := size - secondFrameBytes
	if mended := stored.mend(file, size, salt); mended != nil || at <= parityBytes {
		return mended
	}
	frame := make([]byte, secondFrameBytes)
	readOrZeros(file, frame, at)
	stored.add(frame, at)
	return mendTwoRuns(stored, frame[headBytes+1:], file, at, salt)
}

// endsWithParity checks the gap too: a fault there loses nothing, but tells of a bad disk.
func endsWithParity(file io.ReaderAt, size int64) bool {
	want := append(make([]byte, GapBytes), parityOf(file, size)...)
	found := make([]byte, len(want))
	return !readOrZeros(file, found, size) && bytes.Equal(found, want)
}

func readChunks(r *frameReader, each func([]byte) error) (seen frontier.Frontier, hasParity bool, err error) {
	for {
		payload, err := r.need()
		if err != nil {
			return nil, false, err
		}
		in := wire.NewReader(payload)
		switch kind := in.Byte(); kind {
		case chunkFrame:
			err = each(in.Rest())
		case endFrame, oldEnd:
			seen = frontier.Read(in)
			if err = in.Done(); err == nil {
				return seen, kind == endFrame, nil
			}
		default:
			err = wire.ErrMalformed
		}
		if err != nil {
			return nil, false, damaged(err)
		}
	}
}
