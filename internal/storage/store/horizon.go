package store

import (
	"bytes"
	"math"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// The horizon is made of notes that hosts write, so it is the same on all nodes. A loser
// that it removes is out of sight at once, and Prune gets its room back.
// Its slices are never changed in place, so a copy may outlive the lock.
type horizon struct {
	record.Horizon
	notes    []record.Sibling // one for each of Held
	upgrades []record.Sibling // and of Upgraded
	stamped  record.Sibling   // the note that gave Stamp
}

// raiseHorizon keeps the notes that no other covers.
func (h *history) raiseHorizon(note *record.Sibling) {
	old, next := h.horizon, h.horizon
	if r := wire.NewReader(note.Held()); r.Len() == 0 {
		if note.Stamp > old.Stamp {
			next.Stamp, next.stamped = note.Stamp, record.Holding(note.Write, nil)
		}
	} else if held := frontier.Read(r); r.Len() > 0 {
		if u := (record.Upgrade{Held: held, Stamp: r.Int()}); r.Done() == nil && !old.Has(u) {
			next.Upgraded, next.upgrades = []record.Upgrade{u}, []record.Sibling{record.Holding(note.Write, bytes.Clone(note.Held()))}
			for i, other := range old.Upgraded {
				if !u.Covers(other) {
					next.Upgraded, next.upgrades = append(next.Upgraded, other), append(next.upgrades, old.upgrades[i])
				}
			}
		}
	} else if r.Done() == nil && !slices.ContainsFunc(old.Held, func(f frontier.Frontier) bool { return f.Covers(held) }) {
		next.Held, next.notes = []frontier.Frontier{held}, []record.Sibling{record.Holding(note.Write, bytes.Clone(note.Held()))}
		for i, f := range old.Held {
			if !held.Covers(f) {
				next.Held, next.notes = append(next.Held, f), append(next.notes, old.notes[i])
			}
		}
	}
	if h.horizon = next; h.entries == 0 {
		h.pruned = next.mark()
	}
}

// mark tells one horizon from another. It is 0 for none, and never negative.
func (h *horizon) mark() int64 {
	mark := h.Stamp
	for _, note := range slices.Concat(h.notes, h.upgrades) {
		mark ^= int64(record.DigestOf(note.Held()) & math.MaxInt64)
	}
	return mark
}

// export adds the notes that a holder of have may lack.
func (h *horizon) export(x *export) {
	for _, note := range append(slices.Concat(h.notes, h.upgrades), h.stamped) {
		if note.Dot.Origin != 0 && !x.have.Has(note.Dot) {
			x.addNote(record.OfHorizon, note)
		}
	}
}

// Horizon says which losers have been removed by age.
func (s *Store) Horizon() record.Horizon {
	defer s.mu.read().RUnlock()
	return s.history.horizon.Horizon
}
