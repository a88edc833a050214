package store

import (
	"bytes"
	"iter"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
)

const (
	sortTurn = 4096 // rows that one turn deals into piles
	pileRows = 1024 // on average; one turn sorts a pile
)

// sorted lists the rows in the order of their keys, in 4 bytes each. Writes never
// touch it: a scan first sorts the rows that are new or reused.
// A store that nobody scans has none of it.
type sorted struct {
	mu   sync.Mutex // taken before the store's lock
	runs []run      // the oldest first; each was over twice all after it
	rows int        // those before this are in the runs, unless they are unused or reused
	job  *sortJob
}

// A run is rows in the order of their keys.
type run []uint32

// A sortJob replaces the last runs with one that also has the new rows. It deals
// them into piles between sample keys, then sorts each pile. Both steps fetch many
// keys at once, where a merge would wait for memory at each.
type sortJob struct {
	keptRuns int
	end      int // for sorted.rows
	undealt  run
	samples  []keyed // in order
	piles    []run   // yet to be sorted
	done     run
}

type keyed struct {
	key []byte
	row uint32
}

// Sort does one short turn of the work that a Keys or Conflicted query needs,
// and reports whether none is left.
func (s *Store) Sort() (done bool) {
	o := &s.sorted
	o.mu.Lock()
	defer o.mu.Unlock()
	fresh := o.job == nil
	if fresh && !s.planSort() {
		return true
	}
	j := o.job
	if len(j.undealt) > 0 {
		if s.deal(j); len(j.piles) > 1 {
			return false
		}
	}
	for _, k := range s.sortKeys(j.piles[0]) {
		j.done = append(j.done, k.row)
	}
	if j.piles[0], j.piles = nil, j.piles[1:]; len(j.piles) > 0 {
		return false
	}
	o.runs, o.rows, o.job = append(slices.Clip(o.runs[:j.keptRuns]), j.done), j.end, nil
	return fresh // more rows may have come during a long job
}

// planSort starts a job, if there are new rows.
func (s *Store) planSort() bool {
	o, stripe := &s.sorted, s.mu.read()
	j := &sortJob{end: s.states.rows.len, undealt: s.states.unsorted(o.rows)}
	stripe.RUnlock()
	later := len(j.undealt)
	if later == 0 {
		o.rows = j.end
		return false
	}
	for _, r := range o.runs {
		later += len(r)
	}
	for _, r := range o.runs {
		if later -= len(r); len(r) <= 2*later {
			break
		}
		j.keptRuns++
	}
	j.undealt = append(j.undealt, slices.Concat(o.runs[j.keptRuns:]...)...)
	samples, random := make(run, len(j.undealt)/pileRows), rand.New(rand.NewPCG(0, 0))
	for i := range samples {
		samples[i] = j.undealt[random.IntN(len(j.undealt))]
	}
	j.samples, j.piles, j.done = s.sortKeys(samples), make([]run, len(samples)+1), make(run, 0, len(j.undealt))
	o.job = j
	return true
}

// unsorted takes the rows with a key that is new since the first so many were sorted.
func (t *states) unsorted(sorted int) run {
	rows := make(run, 0, t.rows.len-sorted)
	for row := t.reused.next(0); row >= 0 && row < sorted; row = t.reused.next(row + 1) {
		if !t.members.has(row) {
			rows = append(rows, uint32(row))
		}
	}
	t.reused = t.reused[:0]
	for row := sorted; row < t.rows.len; row++ {
		if !t.unused.has(row) && !t.members.has(row) {
			rows = append(rows, uint32(row))
		}
	}
	return rows
}

// forget takes out rows that have lost their keys.
func (o *sorted) forget(rows rowSet) {
	without := func(r run) run { return slices.DeleteFunc(r, func(row uint32) bool { return rows.has(int(row)) }) }
	for i := range o.runs {
		o.runs[i] = without(o.runs[i])
	}
	if j := o.job; j != nil {
		j.undealt, j.done = without(j.undealt), without(j.done)
		for i := range j.piles {
			j.piles[i] = without(j.piles[i])
		}
	}
}

func (s *Store) deal(j *sortJob) {
	rows := j.undealt[:min(len(j.undealt), sortTurn)]
	j.undealt = j.undealt[len(rows):]
	for _, k := range s.copyKeys(rows) {
		n := sort.Search(len(j.samples), func(i int) bool { return bytes.Compare(j.samples[i].key, k.key) > 0 })
		j.piles[n] = append(j.piles[n], k.row)
	}
	s.findSuspects(rows)
}

func (s *Store) sortKeys(rows run) []keyed {
	keys := s.copyKeys(rows)
	slices.SortFunc(keys, func(a, b keyed) int { return bytes.Compare(a.key, b.key) })
	return keys
}

// copyKeys lets the work on them go on without the lock. Its loops are apart so
// that the waits for memory in each overlap.
func (s *Store) copyKeys(rows run) []keyed {
	defer s.mu.read().RUnlock()
	t, keys, size := &s.states, make([]keyed, len(rows)), 0
	places, cells, split := make([]place, len(rows)), make([]cell, len(rows)), make([]splitKey, len(rows))
	for i, row := range rows {
		places[i] = t.rows.at(int(row)).at
	}
	for i, at := range places {
		cells[i] = t.cell(at)
	}
	for i, c := range cells {
		split[i], _ = t.key(c)
		size += split[i].len()
	}
	room := make([]byte, 0, size)
	for i, key := range split {
		room = key.append(room)
		keys[i] = keyed{room[len(room)-key.len():], rows[i]}
	}
	return keys
}

// between is the parts of the runs whose keys have the prefix, and are not below from.
func (t *states) between(runs []run, from, prefix []byte) (parts []run) {
	if bytes.Compare(from, prefix) < 0 {
		from = prefix
	}
	room := make([]byte, 0, 128)
	for _, r := range runs {
		r = r[sort.Search(len(r), func(i int) bool { return bytes.Compare(t.keyAt(room, r[i]), from) >= 0 }):]
		if len(prefix) > 0 {
			r = r[:sort.Search(len(r), func(i int) bool { return !bytes.HasPrefix(t.keyAt(room, r[i]), prefix) })]
		}
		parts = append(parts, r)
	}
	return parts
}

// inOrder walks several runs in one order, under the store's lock. It passes
// over the rows that are unwanted without a look at their keys.
func (t *states) inOrder(runs []run, unwanted func(row int) bool) iter.Seq[int] {
	return func(yield func(int) bool) {
		keys, read := make([][]byte, len(runs)), make([]bool, len(runs)) // of each run's first row
		for {
			least := -1
			for i, r := range runs {
				if !read[i] {
					for len(r) > 0 && unwanted(int(r[0])) {
						r = r[1:]
					}
					if runs[i] = r; len(r) == 0 {
						continue
					}
					if len(r)%groupSize == 0 {
						t.prefetchRows(r[:groupSize])
					}
					keys[i], read[i] = t.keyAt(keys[i], r[0]), true
				}
				if least < 0 || bytes.Compare(keys[i], keys[least]) < 0 {
					least = i
				}
			}
			if least < 0 || !yield(int(runs[least][0])) {
				return
			}
			runs[least], read[least] = runs[least][1:], false
		}
	}
}

// prefetchRows lets the waits for up to groupSize rows' cells overlap.
func (t *states) prefetchRows(rows []uint32) {
	var places [groupSize]place
	for i, row := range rows {
		places[i] = t.rows.at(int(row)).at
	}
	t.prefetchCells(make([]cell, groupSize), places[:len(rows)])
}
