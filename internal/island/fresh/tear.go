package fresh

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// A Tear judges a read of several keys, from their states at one instant. The read is torn if one key
// is ahead of a missing record, and that record may yet change another. A key is ahead
//
//   - of the writes of several keys that its value rests on, if the copy lacks them. The state alone tells that;
//   - of all that came before its writes in their logs, while that is in reach;
//   - of a gap before the writes that make up its value, even after a split;
//   - of all that came before such a write in its log, if no merge has named that: a cache has brought the value across a split.
//
// A split that cuts a merge short leaves only the first, or one increment would refuse its key until the heal.
type Tear struct {
	// Carried are records that the copy may lack, and that can add nothing to any of the states.
	Carried frontier.Frontier

	gate  *Gate
	ahead frontier.Frontier
	keys  []tornKey
	dots  []frontier.Dot   // the keys' contexts, one after another
	ties  []frontier.Range // and their ties

	borrowed frontier.Frontier
}

type tornKey struct {
	key              []byte
	dotsEnd, tiesEnd int
}

// Tear is nil unless a read is of several keys, and some keys of the copy may be out of step.
func (g *Gate) Tear(several bool) *Tear {
	if !several || g == nil {
		return nil
	}
	return &Tear{gate: g}
}

// Add takes one key of the read, and keeps it.
func (t *Tear) Add(key []byte, state record.State) {
	if g := t.gate; len(g.coming)+len(g.gaps) > 0 {
		t.ahead = t.ahead.Union(state.Past().Intersect(g.coming)).Union(state.Basis().Intersect(g.gaps))
	}
	if g := t.gate; g.split && !state.Within(g.known) {
		for _, r := range state.Basis() {
			if !g.known.Has(frontier.Dot{Origin: r.Origin, Seq: r.Last}) {
				t.ahead = t.ahead.Union(frontier.Of(r).Minus(g.known))
			}
		}
	}
	t.borrowed = t.borrowed.Union(state.BorrowedTies())
	t.dots, t.ties = state.AppendContext(t.dots), append(t.ties, state.Ties()...)
	t.keys = append(t.keys, tornKey{key, len(t.dots), len(t.ties)})
}

// Witness is Add, or nil if t is.
func (t *Tear) Witness() store.Witness {
	if t == nil {
		return nil
	}
	return t.Add
}

// Torn reports whether the keys may show a write without an earlier one, or half of an MSET. seen covers the copy that they are from.
func (t *Tear) Torn(seen frontier.Frontier) bool {
	ahead, from := t.ahead.Union(t.gate.unheld(t.borrowed, seen)), 0
	for _, k := range t.keys {
		ahead, from = ahead.Union(t.gate.Lacked(k.key, t.ties[from:k.tiesEnd], seen)), k.tiesEnd
	}
	ahead, from = ahead.Minus(t.Carried), 0
	return len(ahead) > 0 && slices.ContainsFunc(t.keys, func(k tornKey) bool {
		past := record.PastOf(t.dots[from:k.dotsEnd])
		from = k.dotsEnd
		return len(t.gate.lists.Touching(k.key, ahead.Minus(past))) > 0
	})
}

// Lacked is the part of a key's ties that a copy is without, and may yet get. A list of keys can only make it smaller.
func (g *Gate) Lacked(key []byte, ties, seen frontier.Frontier) frontier.Frontier {
	if g == nil {
		return nil
	}
	if lacked := g.unheld(ties, seen); len(lacked) > 0 {
		return g.lists.Touching(key, lacked)
	}
	return nil
}

// unheld is Lacked, whichever keys the records have changed.
func (g *Gate) unheld(ties, seen frontier.Frontier) (lacked frontier.Frontier) {
	if len(g.coming) > 0 {
		lacked = ties.Intersect(g.coming)
	}
	if g.split {
		lacked = lacked.Union(ties.Minus(seen).Minus(g.lost))
	}
	return lacked
}

// Parts tells which states of a copy rest on a write of several keys that it may have only in part.
// It is nil if none can. seen covers the copy.
func (g *Gate) Parts(seen frontier.Frontier) func(key []byte, s record.State) bool {
	if g == nil {
		return nil
	}
	return func(key []byte, s record.State) bool {
		return len(g.Lacked(key, s.Ties(), seen))+len(g.unheld(s.BorrowedTies(), seen)) > 0
	}
}

// Coming is the records that a merge is bringing to the copy.
func (g *Gate) Coming() frontier.Frontier {
	if g == nil {
		return nil
	}
	return g.coming
}

// LacksRows reports whether a copy has the head of a key without all the rows that it names. The key's version
// would then stand for members that no read here shows, and would not move as they come. seen covers the copy.
// If so, coming says whether any of them is in reach.
func (g *Gate) LacksRows(s *store.Store, key []byte, seen frontier.Frontier) (lacks, coming bool) {
	if g == nil {
		return false, false
	}
	head := s.State(key).Head()
	if !head.Exists {
		return false, false
	}
	lacked := g.Lacked(key, s.Needed(key, head.Live), seen)
	return len(lacked) > 0, len(lacked.Intersect(g.coming)) > 0
}

// Mending reports whether a torn read has anything to wait for.
func (t *Tear) Mending() bool { return len(t.ahead.Intersect(t.gate.coming)) > 0 }
