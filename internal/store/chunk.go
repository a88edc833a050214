package store

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"atoll/internal/record"
	"atoll/internal/wire"
)

// A chunk is a set of entries that stands alone:
//
//	chunk = plain or compressed (1 byte), then: origin table, entries
//	entry = key, state, count of losers, and if there are any: archiving dot, losers
const (
	plain = iota + 1
	compressed
)

const (
	chunkBytes = 44 << 10 // before compression, which leaves about 32 KiB of random values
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
	coder        record.Coder
	entries, buf []byte
}

func (w *chunkWriter) add(e record.Entry) {
	b := w.coder.AppendState(wire.AppendBytes(w.entries, e.Key), e.State)
	b = wire.AppendUint(b, uint64(len(e.Hidden)))
	if len(e.Hidden) > 0 {
		b = w.coder.AppendDot(b, e.Dot)
	}
	for i := range e.Hidden {
		b = w.coder.AppendSibling(b, &e.Hidden[i])
	}
	w.entries = b
}

func (w *chunkWriter) size() int   { return len(w.entries) }
func (w *chunkWriter) empty() bool { return len(w.entries) == 0 }
func (w *chunkWriter) full() bool  { return len(w.entries) >= chunkBytes }

// finish returns the chunk in new memory, and starts the next.
func (w *chunkWriter) finish() []byte {
	body := append(w.coder.Origins.Append(w.buf[:0]), w.entries...)
	format, payload := byte(plain), body
	if len(body) >= minCompressed && len(body) <= maxCompressed {
		z := compressors.Get().(*zstd.Encoder)
		w.entries = z.EncodeAll(body, w.entries[:0])
		compressors.Put(z)
		format, payload = compressed, w.entries
	}
	chunk := append(append(make([]byte, 0, 1+len(payload)), format), payload...)
	*w = chunkWriter{entries: w.entries[:0], buf: body}
	return chunk
}

// A chunkReader is memory in which to decode one chunk after another.
type chunkReader struct {
	coder   record.Coder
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
	c.coder.Recycle()
	for r.Len() > 0 {
		e := record.Entry{Key: r.Bytes(), State: c.coder.ReadState(r)}
		if n := r.Count(); n > 0 {
			e.Dot, e.Hidden = c.coder.ReadDot(r), c.coder.ReadSiblings(r, n)
		}
		if len(e.Key) > record.MaxKeyBytes || isNoOp(&e) {
			r.Fail()
		}
		c.entries = append(c.entries, e)
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	return c.entries, nil
}

func (c *chunkReader) open(chunk []byte) (body []byte, err error) {
	r := wire.NewReader(chunk)
	switch format := r.Byte(); format {
	case plain:
		return r.Rest(), nil
	case compressed:
		z := decompressors.Get().(*zstd.Decoder)
		defer decompressors.Put(z)
		c.buf, err = z.DecodeAll(r.Rest(), c.buf[:0])
		return c.buf, err
	default:
		return nil, fmt.Errorf("unknown format %d", format)
	}
}

func isNoOp(e *record.Entry) bool { return e.State.IsZero() && len(e.Hidden) == 0 }
