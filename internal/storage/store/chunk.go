package store

import (
	"bytes"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// A chunk is a set of entries that stands alone:
//
//	chunk = plain or compressed (1 byte), then: origin table, columns, entries
//	entry = key, state, count of losers, and if there are any: archiving dot, losers
//
// Keys, and most fields of the entries, are in the columns.
const (
	oldPlain = iota + 1 // these two are from the disk formats before 8, and convert as they are read
	oldCompressed
	plain
	compressed
)

const (
	chunkBytes = 56 << 10 // before compression, which leaves about 32 KiB of random values
	// Outside these sizes a chunk stays plain. The upper one bounds what a reader
	// allocates, yet lets through a key with any number of large siblings.
	minCompressed, maxCompressed = 256, 1 << 20
)

var (
	compressors = sync.Pool{New: func() any {
		return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(128<<10)))
	}}
	decompressors = sync.Pool{New: func() any {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxCompressed)))
	}}
)

// must is for errors that only a wrong constant could cause.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A chunkWriter gathers entries into one chunk after another.
type chunkWriter struct {
	coder   record.Coder
	columns record.Columns
	shapes  []byte
	buf     bytes.Buffer
	// zstd is kept until release. On a busy node the pool is emptied between one
	// chunk and the next, and a new encoder takes over a megabyte.
	zstd *zstd.Encoder
}

// release lets other writers use w's encoder.
func (w *chunkWriter) release() {
	if w.zstd != nil {
		compressors.Put(w.zstd)
		w.zstd = nil
	}
}

func (w *chunkWriter) add(e record.Entry) {
	w.coder.Columns = &w.columns
	w.columns.PutKey(e.Key)
	b := wire.AppendUint(w.coder.AppendState(w.shapes, e.State), uint64(len(e.Hidden)))
	if len(e.Hidden) > 0 {
		b = w.coder.AppendDot(b, e.Dot)
	}
	for i := range e.Hidden {
		b = w.coder.AppendSibling(b, &e.Hidden[i])
	}
	w.shapes = b
}

func (w *chunkWriter) size() int   { return len(w.shapes) + w.columns.Size() }
func (w *chunkWriter) empty() bool { return len(w.shapes) == 0 }
func (w *chunkWriter) full() bool  { return w.size() >= chunkBytes }

// finish returns the chunk in new memory, and starts the next.
func (w *chunkWriter) finish() []byte {
	w.buf.Reset()
	if size := w.size() + 8*w.coder.Origins.Len(); size < minCompressed || size > maxCompressed/2 {
		w.buf.WriteByte(plain)
		w.writeBody(&w.buf, func() error { return nil })
	} else {
		w.buf.WriteByte(compressed)
		if w.zstd == nil {
			w.zstd = compressors.Get().(*zstd.Encoder)
		}
		w.zstd.Reset(&w.buf)
		w.writeBody(w.zstd, w.zstd.Flush)
		_ = w.zstd.Close()
	}
	w.coder, w.shapes = record.Coder{}, w.shapes[:0]
	w.columns.Reset()
	return bytes.Clone(w.buf.Bytes())
}

// writeBody writes to memory, so it cannot fail. A flush after each long column
// gives it a Huffman code of its own.
func (w *chunkWriter) writeBody(to io.Writer, flush func() error) {
	head := w.coder.Origins.Append(nil)
	for _, part := range w.columns.Parts() {
		_, _ = to.Write(wire.AppendUint(head, uint64(len(part))))
		_, _ = to.Write(part)
		if head = head[:0]; len(part) >= minCompressed/4 {
			_ = flush()
		}
	}
	_, _ = to.Write(w.shapes)
}

// A chunkReader is memory in which to decode one chunk after another.
type chunkReader struct {
	coder   record.Coder
	columns record.Columns
	buf     []byte
	entries []record.Entry
}

var chunkReaders = sync.Pool{New: func() any { return new(chunkReader) }}

// read returns all the entries of chunk or none. They are valid until the next call.
func (c *chunkReader) read(chunk []byte) ([]record.Entry, error) {
	body, err := c.open(chunk)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(body)
	c.coder.Origins, c.coder.Stamp, c.entries = record.ReadTable(r), 0, c.entries[:0]
	c.coder.Columns = &c.columns
	c.columns.Open(r)
	c.coder.Recycle()
	old, readHistory := chunk[0] < plain, c.coder.ReadSiblings
	if old {
		readHistory = c.coder.ReadOldHistory
	}
	for r.Len() > 0 {
		e := record.Entry{Key: c.columns.TakeKey(r)}
		e.State = readState(&c.coder, r, e.Key, old)
		if n := r.Count(); n > 0 {
			e.Dot, e.Hidden = c.coder.ReadDot(r), readHistory(r, n)
		}
		if isNoOp(&e) {
			r.Fail()
		}
		c.entries = append(c.entries, e)
	}
	if c.columns.Close(r); r.Err() != nil {
		return nil, r.Err()
	}
	return c.entries, nil
}

func readState(c *record.Coder, r *wire.Reader, key []byte, old bool) record.State {
	if old {
		return c.ReadOldState(r, key)
	}
	return c.ReadState(r)
}

func (c *chunkReader) open(chunk []byte) (body []byte, err error) {
	r := wire.NewReader(chunk)
	switch format := r.Byte(); format {
	case plain, oldPlain:
		return r.Rest(), nil
	case compressed, oldCompressed:
		z := decompressors.Get().(*zstd.Decoder)
		defer decompressors.Put(z)
		c.buf, err = z.DecodeAll(r.Rest(), c.buf[:0])
		return c.buf, err
	default:
		return nil, fmt.Errorf("unknown format %d", format)
	}
}

func isNoOp(e *record.Entry) bool { return e.State.IsZero() && len(e.Hidden) == 0 }
