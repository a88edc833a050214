package store

import (
	"bytes"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// An export gives the history, and then the keys by their lots, which are the same on every node.
// So a few words say what its first chunks hold, and any other store can give the rest.

// Lots is how many there are.
const Lots = 4096

// leastStage is the bytes of cells in an export's first stages. Each later one is a quarter of all before it, so a cut wastes
// under a fifth. Within a stage keys go by their rows, in which order they pack best. Members go by their names,
// so that the paths of their index stay in each taker's cache.
const leastStage = 256 << 10

// A Start is what the first chunks of an export give its taker: all the history and notes of Records,
// and all that they made of the keys of the first Lots. It gives nothing if Lots is 0.
type Start struct {
	Records frontier.Frontier
	Lots    int
}

// Begun is the records whose history and notes a holder of have has, with starts.
func Begun(have frontier.Frontier, starts []Start) frontier.Frontier {
	for _, s := range starts {
		have = have.Union(s.Records)
	}
	return have
}

// collectionLots are the neighbouring lots that one collection's members take. A small one then comes in one stage or two.
const collectionLots = 128

// lotOf leaves out a key's last byte, so that runs of numbered keys and members stay together.
// Members come after all heads: those that wait for their head are judged in one turn when it comes.
func lotOf(key []byte) int {
	run := record.DigestOf(key[:max(len(key)-1, 0)])
	if !record.IsRow(key) {
		return int(run % (Lots / 2))
	}
	return Lots/2 + int(record.DigestOf(record.Owner(key))%(Lots/2-collectionLots)+run%collectionLots)
}

// ExportRest is Export for a holder of have and of starts. With each chunk it says how many lots are then whole.
func (s *Store) ExportRest(have frontier.Frontier, starts []Start, emit func(chunk []byte, lots int) error) error {
	stripe := s.mu.read()
	since := s.marks.firstUnseen(have)
	stripe.RUnlock()
	whole := 0
	x := export{store: s, have: Begun(have, starts), emit: func(chunk []byte) error { return emit(chunk, whole) }}
	defer x.out.release()
	rows, err := x.history(true)
	if err != nil {
		return err
	}
	x.have = have
	if err := x.outlivedWrites(); err != nil {
		return err
	}
	for _, stage := range x.stages(rows, since, starts) {
		if err := x.listedRows(append(stage.rows, x.byName(stage.members)...), (*export).stateLocked); err != nil {
			return err
		}
		whole = stage.end
	}
	return x.flush()
}

// A stage is the rows of some lots.
type stage struct {
	rows, members []uint32
	end           int // the first lot after them
}

// byName sorts rows by their keys, and leaves out any that have been freed.
func (x *export) byName(rows []uint32) []uint32 {
	t, keys := &x.store.states, make([]keyed, 0, len(rows))
	var room []byte
	_ = x.listedRows(rows, func(_ *export, row int) { // it adds nothing to a chunk, so it emits none and cannot fail
		key, _ := t.key(t.cell(t.rows.at(row).at))
		if cap(room)-len(room) < key.len() {
			room = make([]byte, 0, max(key.len(), 64<<10))
		}
		room = key.append(room)
		keys = append(keys, keyed{room[len(room)-key.len():], uint32(row)})
	})
	slices.SortFunc(keys, func(a, b keyed) int { return bytes.Compare(a.key, b.key) })
	for i, k := range keys {
		rows[i] = k.row
	}
	return rows[:len(keys)]
}

// stages lists the rows that have changed since a generation, and that no start has.
func (x *export) stages(rows int, since generation, starts []Start) (stages []stage) {
	t := &x.store.states
	changed, total := x.changedRows(rows, since)
	if total < leastStage {
		return []stage{{rows: changed, end: Lots}}
	}
	type lotted struct{ row, lot uint32 }
	var sizes [Lots]int64
	all := make([]lotted, 0, len(changed))
	_ = x.listedRows(changed, func(x *export, row int) {
		c := t.cell(t.rows.at(row).at)
		key, rest := t.key(c)
		x.key = key.append(x.key[:0])
		lot := lotOf(x.key)
		if !slices.ContainsFunc(starts, func(s Start) bool { return lot < s.Lots && x.decode(rest).Within(s.Records) }) {
			all, sizes[lot] = append(all, lotted{uint32(row), uint32(lot)}), sizes[lot]+int64(len(c))
		}
	}) // it adds nothing to a chunk, so it emits none and cannot fail
	var stageOf [Lots]uint8
	var before, size int64
	for lot := range Lots {
		stageOf[lot], size = uint8(len(stages)), size+sizes[lot]
		if size >= max(leastStage, before/4) || lot == Lots-1 {
			stages, before, size = append(stages, stage{end: lot + 1}), before+size, 0
		}
	}
	for _, r := range all {
		if s := &stages[stageOf[r.lot]]; r.lot < Lots/2 {
			s.rows = append(s.rows, r.row)
		} else {
			s.members = append(s.members, r.row)
		}
	}
	return stages
}
