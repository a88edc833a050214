package store

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// blockBytes is a block's size before compression. Inspect decodes a whole
// block for one entry, and each block takes 32 bytes of memory.
const blockBytes = 6 << 10

// Seal moves the history entries of the records in held, all of which the store
// must have joined, from memory to the end of file. It returns the index that
// Restore needs, or nil if no entry was ever sealed. After an error nothing has
// moved. Calls must not overlap, and must all pass the same file. It runs beside
// all other methods.
func (s *Store) Seal(held frontier.Frontier, file HistoryFile) (index []byte, err error) {
	s.mu.lock()
	old, pools := s.history.archive, s.history.pools
	for _, p := range pools {
		p.frozen = true
	}
	s.mu.unlock()

	due, kept := sortOut(pools, held)
	if len(due) == 0 {
		if old != nil {
			index = old.appendIndex(nil)
		}
		return index, nil
	}
	w := blockWriter{moved: map[chain]uint32{}}
	if old != nil {
		w.archive = *old
	}
	w.file, w.sealed = file, w.sealed.Union(held)
	if err := w.write(pools, due); err != nil {
		return nil, err
	}
	next := w.archive

	s.mu.lock()
	s.history.archive, s.history.pools = &next, append(kept, s.history.pools[len(pools):]...)
	s.mu.unlock()
	return next.appendIndex(nil), nil
}

// An entryRef names an entry in a list of pools.
type entryRef struct{ pool, entry int32 }

// sortOut lists the entries of held by archiving dot, and copies the others to a new pool.
func sortOut(pools []*pool, held frontier.Frontier) (due []entryRef, kept []*pool) {
	rest := newPool()
	var c record.Coder
	for n, p := range pools {
		for i := range p.entries.len {
			if held.Has(p.entries.at(i).by) {
				due = append(due, entryRef{int32(n), int32(i)})
				continue
			}
			e := p.entry(&c, i)
			rest.add(digestOfEntry(e.Key, &e.Hidden[0], e.Dot), e.Key, &e.Hidden[0], e.Dot)
		}
	}
	by := func(r entryRef) frontier.Dot { return pools[r.pool].entries.at(int(r.entry)).by }
	slices.SortFunc(due, func(a, b entryRef) int { return record.CompareDots(by(a), by(b)) })
	if rest.frozen = true; rest.entries.len > 0 {
		kept = []*pool{rest}
	}
	return due, kept
}

// A blockWriter makes the next archive.
type blockWriter struct {
	archive
	moved map[chain]uint32 // heads that differ from the last archive's
	out   chunkWriter
	span  frontier.Range // of the block in out
	steps []uint64
	buf   []byte
}

func (w *blockWriter) write(pools []*pool, due []entryRef) error {
	defer w.out.release()
	var c record.Coder
	for _, ref := range due {
		if err := w.put(pools[ref.pool].entry(&c, int(ref.entry))); err != nil {
			return err
		}
	}
	if err := w.flush(); err != nil {
		return err
	}
	if w.moveHeads(); w.outlines == nil {
		w.outlines = new(outlines)
	}
	return w.file.Sync()
}

// put starts a new block where the dots step back, as they can in a copy of several seals.
func (w *blockWriter) put(e record.Entry) (err error) {
	if !w.out.empty() && (e.Dot.Origin != w.span.Origin || e.Dot.Seq < w.span.Last || w.out.size() >= blockBytes) {
		err = w.flush()
	}
	w.add(e)
	return err
}

func (w *blockWriter) add(e record.Entry) {
	if w.out.empty() {
		w.span = frontier.Range{Origin: e.Dot.Origin, First: e.Dot.Seq}
	}
	w.span.Last = e.Dot.Seq
	link, this := chainOf(e.Key), uint32(len(w.blocks)+1)
	previous, ok := w.moved[link]
	if !ok {
		previous = w.lastBlock(link)
	}
	var step uint64
	if previous != 0 {
		step = uint64(this - previous)
	}
	w.steps, w.moved[link] = append(w.steps, step), this
	w.out.add(e)
	w.entries++
	w.sum.add(digestOfEntry(e.Key, &e.Hidden[0], e.Dot))
}

func (w *blockWriter) flush() error {
	w.buf = wire.AppendList(w.buf[:0], w.steps, func(step uint64, b []byte) []byte { return wire.AppendUint(b, step) })
	w.buf, w.steps = append(w.buf, w.out.finish()...), w.steps[:0]
	at, err := w.file.Add(w.buf)
	w.blocks = append(w.blocks, block{at, w.span}) // readers of the last archive stop short of it
	return err
}

// moveHeads merges moved into a copy of heads.
func (w *blockWriter) moveHeads() {
	moved, added := make([]head, 0, len(w.moved)), 0
	for link, n := range w.moved {
		moved, added = append(moved, head{link, n}), added+count(w.lastBlock(link) == 0)
	}
	slices.SortFunc(moved, compareHeads)
	old, merged := w.heads, make([]head, 0, len(w.heads)+added)
	for _, h := range moved {
		i, found := slices.BinarySearchFunc(old, h, compareHeads)
		merged, old = append(append(merged, old[:i]...), h), old[i+count(found):]
	}
	w.heads = append(merged, old...)
}
