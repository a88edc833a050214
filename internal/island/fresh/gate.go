package fresh

import (
	"slices"
	"sync/atomic"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/mesh/view"
	"atoll/internal/storage/store"
)

// A Gate says which keys a fresh copy may not show, because of records that it lacks. A whole mesh
// at rest has none. It is never changed, so goroutines may share one.
type Gate struct {
	lists  KeyLists
	listed frontier.Frontier // all that the copy lacks and has a list for
	late   frontier.Frontier // the part of that which no read may miss

	// These are for a Tear.
	coming frontier.Frontier // the copy's holes that are in reach
	gaps   frontier.Frontier // those of its own island that a split has left open
	split  bool              // absent nodes may have records that nobody here has heard of
	known  frontier.Frontier // what the copy has, is sent, or was to get in a merge, and what is lost
	lost   frontier.Frontier // see losses

	island *atomic.Pointer[view.View] // its lease's
}

func (g *Gate) equal(h *Gate) bool {
	return g == h || g != nil && h != nil && g.split == h.split && slices.Equal(g.coming, h.coming) && slices.Equal(g.known, h.known) &&
		slices.Equal(g.lists, h.lists) && slices.Equal(g.listed, h.listed) && slices.Equal(g.late, h.late) && slices.Equal(g.gaps, h.gaps) &&
		slices.Equal(g.lost, h.lost)
}

// Late is the records that the copy lacks, and no read may miss. A listing may have any key, so it needs them all.
func (g *Gate) Late() frontier.Frontier {
	if g == nil {
		return nil
	}
	return g.late
}

// Here reports whether a node is in the copy's island.
func (g *Gate) Here(node record.Writer) bool {
	return g == nil || slices.ContainsFunc(g.island.Load().Members, func(m *view.Advert) bool { return record.WriterOf(m.ID) == node })
}

// Bars reports whether a read of keys, and perhaps of their histories, would miss a write with no excuse.
func (g *Gate) Bars(s *store.Store, keys [][]byte, history bool) bool {
	return !g.spared(s, keys, history, g.Late()).Covers(g.Late())
}

// Listed is the records that the copy lacks, and whose keys it knows.
func (g *Gate) Listed() frontier.Frontier {
	if g == nil {
		return nil
	}
	return g.listed
}

// Spared is the part of Listed that would change nothing in a read.
func (g *Gate) Spared(s *store.Store, keys [][]byte, history bool) frontier.Frontier {
	return g.spared(s, keys, history, g.Listed())
}

// Unshown is the part of Listed that can have shown an app nothing of these keys. A record can also carry
// the state that another has made, so there is none unless the lists clear the keys of all the records in known.
func (g *Gate) Unshown(s *store.Store, keys [][]byte, history bool, known frontier.Frontier) frontier.Frontier {
	spared := g.Spared(s, keys, history)
	if len(spared) == 0 || !spared.Covers(known) || slices.ContainsFunc(keys, func(key []byte) bool { return g.lists.Name(key, store.Carried, spared) }) {
		return nil
	}
	return spared
}

func (g *Gate) spared(s *store.Store, keys [][]byte, history bool, records frontier.Frontier) frontier.Frontier {
	for i := 0; i < len(keys) && len(records) > 0; i++ {
		missed := g.lists.Touching(keys[i], records)
		if len(missed) > 0 && !history { // a later write brings the whole state, but not the losers
			if state := s.State(keys[i]); !state.HasHead() { // nor a collection's rows
				missed = missed.Minus(state.Past())
			}
		}
		records = records.Minus(missed)
	}
	return records
}

// Gate may be nil. A change of it changes the mark that Intact gives.
func (l *Lease) Gate() *Gate { return l.gate.Load() }

// setGate must come before the copy shows what the new Gate is about.
func (l *Lease) setGate(b *Barrier, held frontier.Frontier) {
	var g *Gate
	l.island.Store(b.absent.view)
	// A keeper that lacks the followed epoch's records serves all keys through another, so their list waits for a split.
	if listed := l.lists.Records().Minus(held).Minus(b.opening.Own()); len(listed)+len(l.holes) > 0 || b.parted() {
		late := listed.Intersect(b.Unexcused()).Minus(b.waived)
		g = &Gate{l.lists, listed, late, l.holes.Intersect(b.reach), l.holes.Minus(b.reach).Minus(b.exempt), b.parted(),
			held.Union(b.opening.Own()).Union(b.unmerged()).Union(b.Lost()), b.Lost(), &l.island}
	}
	if !g.equal(l.Gate()) {
		l.gate.Store(g)
		l.tears.Add(2)
	}
}
