package store

import (
	"fmt"
	"slices"
	"sync"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// One turn with the lock handles this many entries, or passes over this many rows.
const entriesPerTurn, rowsPerTurn = 256, 16 << 10

// Export emits, as chunks that emit may keep, all that a holder of have lacks: the
// history entries and states that came from records outside have. It calls emit
// without the lock, and stops at its first error, or at an ErrHistory.
//
// Export runs beside Apply. It sends everything that the store held when it began,
// and perhaps some of what was applied since. The same calls in the same order give
// the same chunks.
func (s *Store) Export(have frontier.Frontier, emit func(chunk []byte) error) error {
	return s.ExportRest(have, nil, func(chunk []byte, _ int) error { return emit(chunk) })
}

// ExportUnsealed gives what ExportImage does, in about half the bytes and ten times the time.
func (s *Store) ExportUnsealed(emit func(chunk []byte) error) error {
	return s.export(nil, 0, false, (*export).stateLocked, emit)
}

// export emits the history that have lacks, and then gives each row that has changed since a generation to visit, unless that is nil.
func (s *Store) export(have frontier.Frontier, since generation, withSealed bool, visit func(x *export, row int), emit func([]byte) error) error {
	x := export{store: s, have: have, emit: emit}
	defer x.out.release()
	rows, err := x.history(withSealed)
	if err == nil && withSealed {
		err = x.outlivedWrites()
	}
	if err == nil && visit != nil {
		changed, _ := x.changedRows(rows, since)
		err = x.listedRows(changed, visit)
	}
	if err != nil {
		return err
	}
	return x.flush()
}

// history goes first, so that a receiver never hides a loser before it has archived it. It tells how many rows there were at its start.
func (x *export) history(withSealed bool) (rows int, _ error) {
	s := x.store
	stripe := s.mu.read()
	archive, pools, rows := s.history.archive, s.history.pools, s.states.rows.len
	var sizes []int
	for _, p := range pools {
		sizes = append(sizes, p.entries.len)
	}
	stripe.RUnlock()
	if withSealed && archive != nil {
		if err := x.sealedLosers(archive); err != nil {
			return 0, err
		}
	}
	for n, p := range pools {
		if err := x.pass(sizes[n], func(i int) bool { return x.loserLocked(p, i) }); err != nil {
			return 0, err
		}
	}
	return rows, nil
}

func (x *export) flush() error {
	if x.out.empty() {
		return nil
	}
	return x.emit(x.out.finish())
}

type export struct {
	store         *Store
	have          frontier.Frontier
	emit          func([]byte) error
	cells, losers record.Coder
	key           []byte
	out           chunkWriter
}

// outlivedWrites passes on the writes that this store took out of their states as they came, until a record has archived them.
// They go before those states, so that the receiver finds them lost too, and they are not on one disk only.
func (x *export) outlivedWrites() error {
	stripe, t := x.store.mu.read(), &x.store.history.orphans
	keys := slices.Clone(t.keys)
	stripe.RUnlock()
	return x.pass(len(keys), func(i int) bool {
		for _, loser := range t.byKey[keys[i]] {
			if state := loser.AsItCame(); !state.Within(x.have) {
				x.out.add(record.Entry{Key: []byte(keys[i]), State: state})
			}
		}
		return true
	})
}

// pass calls visit for 0 to n-1, in short turns. visit reports whether it had work to do.
func (x *export) pass(n int, visit func(i int) bool) error {
	for i := 0; i < n; {
		stripe, work := x.store.mu.read(), 0
		for end := min(n, i+rowsPerTurn); i < end && work < entriesPerTurn && !x.out.full(); i++ {
			work += count(visit(i))
		}
		stripe.RUnlock()
		x.store.work.read.Add(uint64(work))
		if err := x.emitIfFull(); err != nil {
			return err
		}
	}
	return nil
}

// changedRows lists those of the first rows that have changed since a generation, and adds up their cells. It reads none of those.
func (x *export) changedRows(rows int, since generation) (changed []uint32, bytes int) {
	t := &x.store.states
	for first := 0; first < rows; first += rowsPerTurn {
		stripe := x.store.mu.read()
		for row := first; row < min(rows, first+rowsPerTurn); row++ {
			if !t.unused.has(row) && t.rows.at(row).changed >= since {
				changed, bytes = append(changed, uint32(row)), bytes+len(t.cell(t.rows.at(row).at))
			}
		}
		stripe.RUnlock()
	}
	return changed, bytes
}

// listedRows is pass for some rows of states. It fetches the cells of a group together.
func (x *export) listedRows(rows []uint32, visit func(x *export, row int)) error {
	t := &x.store.states
	return x.pass(len(rows), func(i int) bool {
		if i%groupSize == 0 {
			var group [groupSize]uint32
			t.prefetchRows(slices.DeleteFunc(group[:copy(group[:], rows[i:])], func(row uint32) bool { return t.unused.has(int(row)) }))
		}
		if !t.unused.has(int(rows[i])) {
			visit(x, int(rows[i]))
		}
		return true
	})
}

func (x *export) emitIfFull() error {
	if !x.out.full() {
		return nil
	}
	chunk := x.out.finish()
	x.store.work.exported.Add(uint64(len(chunk)))
	return x.emit(chunk)
}

// sealedLosers reads only the blocks that may hold what the receiver lacks.
func (x *export) sealedLosers(a *archive) error {
	var c chunkReader
	for i, b := range a.blocks {
		if x.have.HasRange(b.span) {
			continue
		}
		entries, _, err := a.read(&c, uint32(i+1))
		if err != nil {
			return err
		}
		for _, e := range entries {
			if !x.have.Has(e.Dot) {
				x.out.add(e)
			}
		}
		if err := x.emitIfFull(); err != nil {
			return err
		}
	}
	return nil
}

func (x *export) loserLocked(p *pool, i int) bool {
	if x.have.Has(p.entries.at(i).by) {
		return false
	}
	x.out.add(p.entry(&x.losers, i))
	return true
}

func (x *export) stateLocked(i int) {
	t := &x.store.states
	key, rest := t.key(t.cell(t.rows.at(i).at))
	if state := x.decode(rest); !state.Within(x.have) {
		x.key = key.append(x.key[:0])
		x.out.add(record.Entry{Key: x.key, State: state})
	}
}

func (x *export) decode(rest []byte) record.State {
	state, _ := x.store.states.decode(&x.cells, rest)
	return state
}

// Pack returns chunks whose Import has the same effect as applying batches.
func Pack(batches []record.Batch) [][]byte {
	var (
		chunks [][]byte
		in     record.Coder
		out    chunkWriter
	)
	defer out.release()
	for _, b := range batches {
		b.Walk(&in, func(e record.Entry) bool {
			if !isNoOp(&e) {
				out.add(e)
			}
			if out.full() {
				chunks = append(chunks, out.finish())
			}
			in.Recycle()
			return true
		})
	}
	if !out.empty() {
		chunks = append(chunks, out.finish())
	}
	return chunks
}

// Import joins a chunk from Export or Pack. A malformed chunk changes nothing.
func (s *Store) Import(chunk []byte) error { return s.ImportUnder(new(sync.Mutex), chunk) }

// ImportUnder is Import, holding outer while it changes the store, and never for long.
func (s *Store) ImportUnder(outer sync.Locker, chunk []byte) error {
	return readChunk(chunk, func(entries []record.Entry) {
		outer.Lock()
		s.Join(entries)
		outer.Unlock()
		s.keepOnlySurvivors(outer)
	})
}

// Join joins entries in short turns, so readers may see only some. It keeps none of their memory.
func (s *Store) Join(entries []record.Entry) {
	for turn := range slices.Chunk(s.withoutKnown(entries), entriesPerTurn) {
		s.mu.lock()
		s.states.log.importing = true
		for group := range slices.Chunk(turn, groupSize) {
			s.joinLocked(group)
		}
		s.states.log.importing = false
		s.mu.unlock()
	}
}

// Sift returns the part of a chunk that Export would give a holder of have, or nil for none.
func Sift(chunk []byte, have frontier.Frontier) (news []byte, err error) {
	known := func(e record.Entry) bool {
		switch record.TopicOf(e.Key) {
		case record.NoTopic, record.OfRow, record.OfID, record.OfName, record.OfTaking:
			return e.State.Within(have) && (len(e.Hidden) == 0 || have.Has(e.Dot))
		}
		return false // the other notes stand for many records
	}
	err = readChunk(chunk, func(entries []record.Entry) {
		if !slices.ContainsFunc(entries, known) {
			news = chunk
			return
		}
		var out chunkWriter
		defer out.release()
		for _, e := range entries {
			if !known(e) {
				out.add(e)
			}
		}
		if !out.empty() {
			news = out.finish()
		}
	})
	return news, err
}

// CheckChunk returns the error that Import would, and changes no store.
func CheckChunk(chunk []byte) error { return readChunk(chunk, func([]record.Entry) {}) }

func readChunk(chunk []byte, use func([]record.Entry)) error {
	c := chunkReaders.Get().(*chunkReader)
	defer chunkReaders.Put(c)
	entries, err := c.read(chunk)
	if err != nil {
		return fmt.Errorf("chunk: %w", err)
	}
	use(entries)
	return nil
}
