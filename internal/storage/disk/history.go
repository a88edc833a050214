package disk

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"
)

// A HistoryFile is a run of blocks that only grows. The checkpoint says where
// its synced blocks end; whatever a crash left after that is written over.
// One goroutine at a time may write, and any may read.
type HistoryFile struct {
	folder Folder
	name   Name
	salt   uint32
	out    frameWriter
	end    int64        // of the synced blocks; 0 until the file exists
	parity parity       // of the file up to end. The checkpoint keeps it.
	second secondParity // the same, or nil
	mended bool
	failed atomic.Int64 // the offset of a block that a Read could not give, or 0
}

// NewHistory is a history file that is created by its first Add.
func (f Folder) NewHistory(number uint64) *HistoryFile {
	name := Name{History, number}
	return &HistoryFile{folder: f, name: name, salt: f.salt(name.String())}
}

// OpenHistory opens a history file whose blocks end at end, and checks those from
// the offset checkFrom on. A file that is missing or cut short is ErrDamaged, as is one
// that its Parity cannot mend. A file from before format 5 has none yet.
func (f Folder) OpenHistory(number uint64, end, checkFrom int64, sum []byte) (*HistoryFile, error) {
	h := f.NewHistory(number)
	var patch *patched
	err := f.read(h.name.String(), func(r *frameReader) error {
		h.takeParities(sum, r.file, min(end, r.size))
		r.repair = func() *patched { return h.mend(r.file, min(end, r.size)) }
		if _, err := f.readHeader(r, h.name.String()); err != nil {
			return err
		}
		if r.size < end {
			return damaged("cut short")
		}
		r.seek(max(checkFrom, r.at))
		for r.at < end {
			if _, err := r.need(); err != nil {
				return err
			}
		}
		patch = r.patch
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := h.reopen(end); err != nil || patch == nil {
		return h, err
	}
	h.mended = true
	_ = h.rewrite(patch) // failing that, a Read will find the damage again
	return h, nil
}

// takeParities works out those that an earlier format did not keep.
func (h *HistoryFile) takeParities(sum []byte, file io.ReaderAt, size int64) {
	if h.parity = sum[:min(len(sum), parityBytes)]; len(sum) == 0 {
		h.parity = parityOf(file, size)
	}
	switch {
	case len(sum) == 2*parityBytes:
		h.second = sum[parityBytes:]
	case size == int64(len(h.parity)): // they are the same for one piece
		h.second = secondParity(h.parity)
	case slices.Equal(h.parity, parityOf(file, size)): // the format may rise in this run
		h.second = secondParityOf(file, size)
	}
}

func (h *HistoryFile) mend(file io.ReaderAt, size int64) *patched {
	if mended := h.parity.mend(file, size, h.salt); mended != nil {
		return mended
	}
	return mendTwoRuns(h.parity, h.second, file, size, h.salt)
}

// Mended reports whether OpenHistory found damage.
func (h *HistoryFile) Mended() bool { return h.mended }

// Parity is what OpenHistory needs beside End.
func (h *HistoryFile) Parity() []byte {
	if h.end > parityBytes {
		return slices.Concat(h.parity, parity(h.second))
	}
	return h.parity
}

func (h *HistoryFile) reopen(end int64) error {
	file, err := h.folder.FS.Reopen(h.name.String())
	if err == nil {
		h.out, h.end = frameWriter{file: file, salt: h.salt, written: end, parity: slices.Clone(h.parity), second: slices.Clone(h.second)}, end
	}
	return err
}

func (h *HistoryFile) create() error {
	header := h.folder.header(h.name.String(), nil, 0)
	if err := h.folder.write(h.name, func(file File) error { return writeAt(file, header, 0) }); err != nil {
		return err
	}
	h.parity, h.second = header, header
	return h.reopen(int64(len(header)))
}

// Number is the number in the file's name.
func (h *HistoryFile) Number() uint64 { return h.name.Number }

// Lost reports whether the folder's inventory has lost the file. Its blocks may still be readable.
func (h *HistoryFile) Lost() bool { return h.end > 0 && h.folder.Inventory.get(h.name) == nil }

// End is where the synced blocks end, or 0 if the file does not exist yet.
func (h *HistoryFile) End() int64 { return h.end }

// Add appends a block, and returns its offset. An error from Add or Sync gives up
// all since the last good Sync. The next blocks are written over it, so they never
// rest on bytes that a failed sync has missed.
func (h *HistoryFile) Add(block []byte) (at int64, err error) {
	if h.end == 0 {
		if err := h.create(); err != nil {
			return 0, err
		}
	}
	at = h.out.written + int64(len(h.out.buffer))
	return at, h.rewindOn(h.out.addChunk(block))
}

// Sync makes the added blocks durable.
func (h *HistoryFile) Sync() error {
	err := h.rewindOn(h.out.sync())
	h.end, h.parity, h.second, h.out.buffer = h.out.written, slices.Clone(h.out.parity), slices.Clone(h.out.second), nil
	h.folder.Inventory.grow(h.name, h.end)
	return err
}

func (h *HistoryFile) rewindOn(err error) error {
	if err != nil {
		h.out.written, h.out.parity, h.out.second = h.end, slices.Clone(h.parity), slices.Clone(h.second)
	}
	return err
}

// Read returns the synced block at an offset.
func (h *HistoryFile) Read(at int64) ([]byte, error) {
	block, err := h.read(at)
	if err != nil {
		h.failed.Store(at)
		return nil, fmt.Errorf("file %s at %d: %w", h.name, at, err)
	}
	return block, nil
}

func (h *HistoryFile) read(at int64) ([]byte, error) {
	// A frame's head has its own checksum, so its length needs no other bound.
	in := bufio.NewReaderSize(io.NewSectionReader(h.out.file, at, math.MaxInt32), headBytes)
	payload, err := (&frameReader{in: in, salt: h.salt, at: at, size: at + math.MaxInt32}).need()
	if err != nil {
		return nil, err
	}
	if len(payload) == 0 || payload[0] != chunkFrame {
		return nil, damaged("not a block")
	}
	return payload[1:], nil
}

// Failed reports whether a Read has failed, and Mend has not dealt with that.
func (h *HistoryFile) Failed() bool { return h.failed.Load() != 0 }

// Mend reads the block that failed again, and rewrites its bad bytes if it still has any. It counts as a write.
func (h *HistoryFile) Mend() error {
	at := h.failed.Load()
	_, err := h.read(at)
	if err != nil {
		if patch := h.mend(h.out.file, h.end); patch != nil {
			err = h.rewrite(patch)
		}
	}
	if err == nil {
		h.failed.CompareAndSwap(at, 0)
	}
	return err
}

// rewrite writes whole sectors, since a disk cannot change part of one that it cannot read.
func (h *HistoryFile) rewrite(mended *patched) error {
	for _, p := range mended.patches {
		from, to := p.at/sectorBytes*sectorBytes, p.at+int64(len(p.bytes))
		sectors := make([]byte, min((to+sectorBytes-1)/sectorBytes*sectorBytes, h.end)-from)
		readOrZeros(mended, sectors, from)
		if err := writeAt(h.out.file, sectors, from); err != nil {
			return err
		}
	}
	return h.out.file.Sync()
}

// Close releases the file.
func (h *HistoryFile) Close() error {
	if h.end == 0 {
		return nil
	}
	return h.out.file.Close()
}
