package store

import (
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A run counts as runOverhead hashes more than it has.
const keysPerRun, runOverhead = 4096, 16

// Hash is what a list of keys has for one Touch of a key.
func (t Touch) Hash(key []byte) uint32 { return uint32(record.DigestOf(key)) + uint32(t)<<30 }

// untouched stands for a record that has neither state nor losers, such as a refusal.
var untouched = Carried.Hash(nil)

// recentKeys has a Hash for each of the latest records that came in batches. At a heal, every
// increment waits for the list of their keys, and finding them among a large store's rows is slow.
type recentKeys struct {
	runs   []keyRun // oldest first
	weight int
}

type keyRun struct {
	frontier.Range
	hashes []uint32
}

// note takes an entry of a batch, and keeps about so many of the latest.
func (k *recentKeys) note(e *record.Entry, batch frontier.Range, most int) {
	own, hash := frontier.Range{Origin: e.Dot.Origin, First: e.Dot.Seq, Last: e.Dot.Seq}, untouched
	if len(e.Hidden) > 0 || e.State.Touches(frontier.Frontier{batch}) {
		hash = Changed.Hash(e.Key)
	} else if !e.State.IsZero() {
		hash = Carried.Hash(e.Key)
	}
	if n := len(k.runs) - 1; n < 0 || k.runs[n].Origin != own.Origin || k.runs[n].Last+1 != own.First || len(k.runs[n].hashes) == keysPerRun {
		var room []uint32
		if n >= 0 && len(k.runs[n].hashes) == keysPerRun { // so this one will most likely fill too
			room = make([]uint32, 0, keysPerRun)
		}
		for k.weight > most {
			k.weight -= len(k.runs[0].hashes) + runOverhead
			k.runs[0], k.runs = keyRun{}, k.runs[1:]
		}
		k.runs, k.weight = append(k.runs, keyRun{own, room}), k.weight+runOverhead
	}
	run := &k.runs[len(k.runs)-1]
	run.Last, run.hashes, k.weight = own.Last, append(run.hashes, hash), k.weight+1
}

// TouchedLately gives the hashes of all that some records have done, in parts that nobody may change.
// It is quick, but reports false unless all of them came lately, and in batches. Touched always knows.
func (s *Store) TouchedLately(records frontier.Frontier) (parts [][]uint32, ok bool) {
	defer s.mu.read().RUnlock()
	var found frontier.Frontier
	for _, run := range s.recent.runs {
		for _, r := range records.Intersect(frontier.Frontier{run.Range}) {
			parts, found = append(parts, run.hashes[r.First-run.First:r.Last-run.First+1]), found.Add(r)
		}
	}
	return parts, found.Covers(records)
}
