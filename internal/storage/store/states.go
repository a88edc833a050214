package store

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"runtime"
	"sync"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// states holds every key's state, each in one cell of the arena:
//
//	row number (4 bytes), key (see stems), value length + 1 (0 if none), value, when it is due, state
//
// The value is what a read gives, so Get decodes no state; the state refers to it
// and does not repeat it. A key keeps its row until it is freed, and a new key takes the first unused one.
// That order owes nothing to the hash, which can so have a secret seed.
// A checkpoint holds cells as they are, so a change to their layout is a change of the disk format.
type states struct {
	seed  maphash.Seed
	index index
	arena arena
	rows  list[row]
	stems stems

	coder    record.Coder // its Origins serve every cell
	baseline int64        // cells hold stamps as distances from this, the first one seen
	encoded  []byte
	joiner   record.Joiner
	number   [20]byte // room for a counter's text

	live  int         // keys that have a value
	sum   fingerprint // see replace
	leads Leads
	past  past

	deadlines deadlines
	idle      idleKeys

	members     rowSet    // the rows that are members of collections. No listing has them
	liveMembers int       // their part of live
	changedRow  int       // by the last join that changed any, or -1 if its key was new
	joined      joinedRow // by the last join, with no key. Its row is -1 if that changed nothing

	markers, unused         rowSet // rows whose keys have no value; rows with no key
	reused                  rowSet // have got another key since Sort last looked; it clears this under a read lock and its own
	markersMade             uint64
	unusedRows, firstUnused int // none before that is unused
	reaper                  reaper

	snapshots snapshots
	log       changeLog
	suspects  rowSet // may have conflicts; Sort adds to it too, under a read lock and its own
}

type row struct {
	at      place
	changed generation
}

// A cell is the bytes of one key, and perhaps some slack after them.
type cell []byte

const rowBytes = 4

func (c cell) row() int { return int(binary.LittleEndian.Uint32(c)) }

// set clears the slack, or an image would carry the end of an old value.
func (c cell) set(to cell) { clear(c[copy(c, to):]) }

// key is the key of c, and what follows it.
func (t *states) key(c cell) (key splitKey, rest []byte) { return t.stems.cutKey(c[rowBytes:]) }

// cutValue splits what follows a cell's key.
func cutValue(b []byte) (value []byte, ok bool, state []byte) {
	n, rest := cutLength(b)
	if n == 0 {
		return nil, false, rest
	}
	return rest[: n-1 : n-1], true, rest[n-1:]
}

func cutLength(b []byte) (int, []byte) {
	if b[0] < 0x80 {
		return int(b[0]), b[1:]
	}
	n, size := binary.Uvarint(b)
	return int(n), b[size:]
}

func (t *states) cell(at place) cell     { return t.arena.cell(at) }
func (t *states) hash(key []byte) uint64 { return maphash.Bytes(t.seed, key) }

// keyAt is a row's key, in the memory of room if it fits.
func (t *states) keyAt(room []byte, row uint32) []byte {
	key, _ := t.key(t.cell(t.rows.at(int(row)).at))
	return key.append(room[:0])
}

func (t *states) hashAt(at place) uint64 {
	key, _ := t.key(t.cell(at))
	return t.hash(key.append(make([]byte, 0, 128)))
}

// hashAll touches the cells first, so that the waits for them overlap.
func (t *states) hashAll(places []place) (hashes [bucketSlots]uint64) {
	t.prefetchCells(make([]cell, bucketSlots), places)
	for i, at := range places {
		hashes[i] = t.hashAt(at)
	}
	return hashes
}

// find returns the index's slot for key and what follows the key in its cell, or nils.
func (t *states) find(hash uint64, key []byte) (slot *place, rest []byte) {
	slot = t.index.find(hash, func(at place) bool {
		held, after := t.key(t.cell(at))
		if !held.equals(key) {
			return false
		}
		rest = after
		return true
	})
	return slot, rest
}

// value points into the arena.
func (t *states) value(key []byte) (value []byte, ok bool) {
	if _, rest := t.find(t.hash(key), key); rest != nil {
		value, ok, _ = cutValue(rest)
	}
	return value, ok
}

// state shares no memory with the store.
func (t *states) state(key []byte) record.State { return t.lend(new(Loan), key) }

func (t *states) lend(l *Loan, key []byte) record.State {
	_, rest := t.find(t.hash(key), key)
	if rest == nil {
		return record.State{}
	}
	if l.cell == nil {
		l.coder.Reserve()
	}
	l.cell = append(l.cell[:0], rest...)
	s, _ := t.decode(&l.coder, l.cell)
	return s
}

var cellReaders = sync.Pool{New: func() any { return new(record.Coder) }}

func (t *states) appendState(dst, key []byte) []byte {
	t.show(key, func(s record.State) { dst = s.Append(dst) })
	return dst
}

func (t *states) isStock(key []byte) (is bool) {
	t.show(key, func(s record.State) { is = s.Ledger() != nil })
	return is
}

// show gives use a state that is valid only during the call.
func (t *states) show(key []byte, use func(record.State)) {
	_, rest := t.find(t.hash(key), key)
	if rest == nil {
		use(record.State{})
		return
	}
	c := cellReaders.Get().(*record.Coder)
	defer cellReaders.Put(c)
	s, _ := t.decode(c, rest)
	c.Known = nil // or the pool would keep a page alive
	use(s)
}

// decode reads what follows a cell's key, recycling c.
func (t *states) decode(c *record.Coder, rest []byte) (s record.State, exists bool) {
	c.Recycle()
	c.Known, exists, rest = cutValue(rest)
	_, rest = t.cutDeadline(rest)
	c.Origins, c.Short, c.Stamp = t.coder.Origins, true, t.baseline
	r := wire.NewReader(rest)
	s = c.ReadState(r)
	if r.Err() != nil {
		panic("store: a key's state is damaged in memory")
	}
	return s, exists
}

// encode completes the cell for s from b, which is its row and key in t.encoded.
func (t *states) encode(b []byte, s record.State) (c cell, exists bool) {
	value, exists := s.Value(t.number[:0])
	if exists {
		b = append(wire.AppendUint(b, uint64(len(value))+1), value...)
	} else {
		b = append(b, 0)
	}
	t.coder.Known, t.coder.Short, t.coder.Stamp = value, true, t.baseline
	t.encoded = t.coder.AppendState(t.appendDeadline(b, s.Due()), s)
	return t.encoded, exists
}

// prefetch brings the buckets, cells and perhaps rows of up to groupSize keys into the cache.
// A join waits for those three in turn; here the waits of all the keys overlap.
func (t *states) prefetch(hashes []uint64, rows bool) {
	if t.index.depth == 0 {
		return // a single table's keys are in the cache already
	}
	// Each loop has one load that may miss, and no branch on it. A longer one would overlap only a few keys.
	var (
		buckets [groupSize]*bucket
		places  [groupSize]place
		cells   [groupSize]cell
		found   int
		touched byte
	)
	for i, hash := range hashes {
		buckets[i] = t.index.tableFor(hash).bucket(hash, 0)
	}
	for _, b := range buckets[:len(hashes)] {
		touched += b.used
	}
	for i, hash := range hashes {
		m := buckets[i].matches(tagOf(hash))
		places[found] = buckets[i].places[bits.TrailingZeros(m|1<<(bucketSlots-1))]
		found += count(m != 0)
	}
	t.prefetchCells(cells[:found], places[:found])
	if rows {
		for _, c := range cells[:found] {
			touched += byte(t.rows.at(c.row()).changed) + byte(t.markers.word(c.row()))
		}
	}
	runtime.KeepAlive(touched) // or the compiler would drop the loads
}

// prefetchCells brings the cells at some places into the cache, and puts them in cells.
func (t *states) prefetchCells(cells []cell, places []place) {
	var touched byte
	for i, at := range places {
		cells[i] = t.cell(at)
	}
	for _, c := range cells[:len(places)] {
		touched += c[0] + c[len(c)/2] + c[len(c)-1]
	}
	runtime.KeepAlive(touched)
}

// join merges s into the state of key, whose hashes are given. It tells forked of a change to a state that is forked or mayHaveLost,
// and returns the writes that have lost to a freed delete.
func (t *states) join(hash uint64, digest record.Digest, key []byte, s record.State, under *floors, now generation, mayHaveLost bool, forked func(before, after record.State)) (outlived []record.Sibling) {
	if s.IsZero() {
		return nil
	}
	t.past.add(s)
	slot, rest := t.find(hash, key)
	var old record.State
	var existed bool
	if slot != nil {
		old, existed = t.decode(&t.coder, rest)
	}
	s, outlived = under.outlived(key, under.get().Above(s, old), old)
	under.lift(key, s, old)
	switch {
	case s.IsZero():
		return nil
	case slot == nil:
		t.sum.replace(digest, old, s)
		t.insert(hash, key, s, now)
		return outlived
	case old.Covers(s):
		t.log.noteLate(t.cell(*slot).row(), old, s)
		return nil
	}
	if s = t.joiner.Join(s, old); old.Forked() || mayHaveLost {
		forked(old, s)
	}

	// Both states may point into the cell, so read them before it changes.
	t.sum.replace(digest, old, s)
	under.freed.note(key, old, s)
	held := t.cell(*slot)
	t.snapshots.save(held.row(), rest)
	t.note(held.row(), old, s)
	next, exists := t.encode(append(t.encoded[:0], held[:len(held)-len(rest)]...), s)
	t.live += count(exists) - count(existed)
	if exists != existed && record.IsRow(key) {
		t.liveMembers += count(exists) - count(existed)
	}
	t.noteMarker(next.row(), existed, exists)

	// Some slack saves moving a key each time that its value's length wavers.
	if slack := len(held) - len(next); slack >= 0 && slack <= max(len(held)/4, 8) {
		held.set(next)
		t.rows.at(next.row()).changed = now
		return outlived
	}
	hole := *slot
	*slot = t.put(next, now)
	t.free(hole)
	return outlived
}

func (t *states) insert(hash uint64, key []byte, s record.State, now generation) {
	if t.rows.len == 0 {
		t.baseline = s.Stamp()
	}
	number := binary.LittleEndian.AppendUint32(t.encoded[:0], uint32(t.newRow()))
	c, exists := t.encode(t.stems.appendKey(number, key), s)
	t.index.insert(hash, t.put(c, now), t.hashAll)
	t.live += count(exists)
	if record.IsRow(key) {
		t.members.add(c.row())
		t.liveMembers += count(exists)
	}
	t.noteMarker(c.row(), !exists, exists)
	t.note(c.row(), record.State{}, s)
}

// note keeps what queries need to know of a change.
func (t *states) note(row int, before, after record.State) {
	t.joined.row, t.joined.state = row, after
	if t.changedRow = row; before.IsZero() {
		t.changedRow = -1
	}
	t.deadlines.note(row, before.Due(), after.Due())
	if after.Forked() {
		t.suspects.add(row)
	}
	if t.log.rowChanged = t.members.has(row); t.log.rowChanged {
		t.log.rowGained = after.HasNewCell(before) || t.log.importing
	} else if t.log.ring != nil {
		t.log.note(row, before, after)
	}
}

// suspect notes that key has history. Sort looks for that of a key with no row yet.
func (t *states) suspect(hash uint64, key []byte) {
	if slot, _ := t.find(hash, key); slot != nil {
		t.suspects.add(t.cell(*slot).row())
	}
}

// put copies c to a new place, and points its row there.
func (t *states) put(c cell, now generation) place {
	at := t.arena.allocate(len(c))
	t.cell(at).set(c)
	*t.rows.at(c.row()) = row{at, now}
	return at
}

func (t *states) free(hole place) { t.arena.free(hole, t.fillHoles) }

// fillHoles moves cells together, so that the waits for their buckets and rows overlap.
func (t *states) fillHoles(moves [groupSize]move, n int) {
	var hashes [groupSize]uint64
	for _, m := range moves[:n] {
		copy(t.cell(m.to), t.cell(m.from))
	}
	for i, m := range moves[:n] {
		hashes[i] = t.hashAt(m.to)
	}
	var touched byte
	for i, m := range moves[:n] {
		touched += t.index.tableFor(hashes[i]).bucket(hashes[i], 0).used
		t.rows.at(t.cell(m.to).row()).at = m.to
	}
	runtime.KeepAlive(touched)
	for i, m := range moves[:n] {
		*t.index.find(hashes[i], func(at place) bool { return at == m.from }) = m.to
	}
}

func (t *states) bytes() int64 {
	return t.arena.bytes + int64(t.index.buckets)*64 + int64(t.rows.kept()+len(t.deadlines.blocks))*8
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
