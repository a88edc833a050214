package store

import (
	"slices"

	"github.com/klauspost/compress/s2"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// An image is a store's cells as they lie in memory, so writing one decodes nothing. It is for
// the store's own disk, and no peer is sent it. Its chunks must be reloaded in order.
//
//	tables = baseline, number of keys, then the stems and origins that are new since the last such chunk
//	cells  = for each key in the order of the rows, its cell without the row number (bytes)
const (
	tablesChunk   = orphanChunk + 1 + iota
	oldCellsChunk // these two are from the disk formats before 8
	oldPackedCellsChunk
	cellsChunk
	packedCellsChunk // one S2 block
)

// packRetry is how many chunks stay plain after one that compressed by less than a third.
const packRetry = 31

// ExportImage emits all that is in memory, as chunks for Reload that are valid only during the call.
// With the index from Seal, it gives the whole store. It runs beside Apply, as Export does.
func (s *Store) ExportImage(emit func(chunk []byte) error) error {
	err := s.export(nil, 0, false, nil, emit)
	stripe := s.mu.read()
	rows := s.states.rows.len
	stripe.RUnlock()
	w := imageWriter{states: &s.states}
	for row := 0; row < rows && err == nil; {
		stripe := s.mu.read()
		row = w.copyCells(row, rows)
		tables := w.newTables()
		stripe.RUnlock()
		s.work.copied.Add(uint64(len(w.cells)))
		if tables != nil {
			err = emit(tables)
		}
		if err == nil {
			err = emit(w.pack())
		}
	}
	return err
}

type imageWriter struct {
	states         *states
	stems, origins int // that earlier chunks have
	cells, packed  []byte
	plainFor       int // chunks
}

// copyCells fills a chunk with the rows from one on, and gives the first that it left out.
func (w *imageWriter) copyCells(row, end int) int {
	t, first := w.states, row
	for w.cells = append(w.cells[:0], cellsChunk); row < end && len(w.cells) < chunkBytes; row++ {
		if (row-first)%groupSize == 0 {
			t.prefetchFrom(row)
		}
		if !t.unused.has(row) {
			w.cells = wire.AppendBytes(w.cells, []byte(t.cell(t.rows.at(row).at)[rowBytes:]))
		}
	}
	return row
}

// prefetchFrom is prefetchRows for a walk in the order of the rows.
func (t *states) prefetchFrom(first int) {
	var rows [groupSize]uint32
	n := 0
	for row := first; row < min(first+groupSize, t.rows.len); row++ {
		rows[n] = uint32(row)
		n += count(!t.unused.has(row))
	}
	t.prefetchRows(rows[:n])
}

// newTables is the chunk that must come before the cells copied so far, or nil.
func (w *imageWriter) newTables() []byte {
	t := w.states
	if w.stems == len(t.stems.list) && w.origins == t.coder.Origins.Len() {
		return nil
	}
	b := wire.AppendUint(wire.AppendInt([]byte{tablesChunk}, t.baseline), uint64(t.rows.len-t.unusedRows))
	b = wire.AppendList(b, t.stems.list[w.stems:], func(stem string, b []byte) []byte { return wire.AppendBytes(b, stem) })
	b = t.coder.Origins.AppendFrom(b, w.origins)
	w.stems, w.origins = len(t.stems.list), t.coder.Origins.Len()
	return b
}

// pack compresses only where that pays, since it takes far longer than the copy.
func (w *imageWriter) pack() []byte {
	if w.plainFor--; w.plainFor >= 0 {
		return w.cells
	}
	w.packed = append(slices.Grow(w.packed[:0], 1+s2.MaxEncodedLen(len(w.cells))), packedCellsChunk)
	size := len(s2.Encode(w.packed[1:cap(w.packed)], w.cells[1:]))
	if 3*size > 2*len(w.cells) || len(w.cells) > maxCompressed {
		w.plainFor = packRetry
		return w.cells
	}
	return w.packed[:1+size]
}

// An imageReader has the tables of the image that is being reloaded. The store numbers
// its own afresh, so that each start drops the stems and origins that no key uses any more.
type imageReader struct {
	stems    stems
	baseline int64
	coder    record.Coder
	unpacked []byte
	group    [groupSize]record.Entry
}

// reloadImage joins one chunk of an image. One that is malformed may be joined in part.
func (s *Store) reloadImage(kind byte, body []byte) (err error) {
	s.mu.lock()
	defer s.mu.unlock()
	in := &s.image
	if kind == packedCellsChunk || kind == oldPackedCellsChunk {
		if size, err := s2.DecodedLen(body); err != nil || size > maxCompressed {
			return wire.ErrMalformed
		}
		if in.unpacked, err = s2.Decode(in.unpacked[:cap(in.unpacked)], body); err != nil {
			return err
		}
		body = in.unpacked
	}
	r := wire.NewReader(body)
	if kind == tablesChunk {
		s.states.index.reserve(in.readTables(r))
		return r.Done()
	}
	for r.Len() > 0 {
		in.coder.Recycle()
		n := 0
		for ; n < groupSize && r.Len() > 0; n++ {
			if !in.readCell(&in.group[n], r.Bytes(), kind < cellsChunk) {
				return wire.ErrMalformed
			}
		}
		s.joinLocked(in.group[:n])
	}
	return nil
}

func (in *imageReader) readTables(r *wire.Reader) (keys uint64) {
	in.baseline, keys = r.Int(), r.Uint()
	for n := r.Count(); n > 0; n-- {
		if !in.stems.add(r.Bytes()) {
			r.Fail()
		}
	}
	in.coder.Origins.Extend(record.ReadTable(r))
	return keys
}

// readCell reuses the memory of e's key. Unlike the readers of cells in memory, it trusts nothing.
func (in *imageReader) readCell(e *record.Entry, b []byte, old bool) bool {
	r, c := wire.NewReader(b), &in.coder
	e.Key, c.Known = in.stems.readKey(e.Key[:0], r), nil
	if length := r.Uint(); length > 0 {
		c.Known = r.Take(int(length - 1))
	}
	if r.Len() > 0 && b[len(b)-r.Len()] == hasDeadline { // the state has it too
		r.Byte()
		r.Int()
	}
	c.Short, c.Stamp = true, in.baseline
	e.State = readState(c, r, e.Key, old)
	return r.Err() == nil && !e.State.IsZero()
}
