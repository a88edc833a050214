package store

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A loser that a reader has seen stays. But a merge may bring a log in order, so a value can lose for a moment and then be
// replaced by its own island's next write. A reader therefore gets a new loser only once the rest of its log has come.

// news is what a node knows of the logs that it is taking in.
type news struct {
	named, coming frontier.Frontier // named has none of own
	own           frontier.Origin
}

// Await takes the records of whose logs the node knows the end, those that a merge has yet to bring, and the log of its epoch.
// It takes no lock, and allocates only if they have changed.
func (s *Store) Await(named, coming frontier.Frontier, own frontier.Origin) {
	var room [32]frontier.Range
	others := slices.DeleteFunc(append(room[:0], named...), func(r frontier.Range) bool { return r.Origin == own })
	t := &s.history.orphans
	if last := t.news.Load(); last == nil || last.own != own || !slices.Equal(last.named, others) || !slices.Equal(last.coming, coming) {
		t.news.Store(&news{append(frontier.Frontier(nil), others...), slices.Clone(coming), own})
	}
}

// passing reports whether a loser is new, and the rest of its log is on its way or unheard of.
func (t *orphans) passing(loser frontier.Dot) bool {
	n := t.news.Load()
	if n == nil || t.merged.Has(loser) && (t.fresh[loser] == 0 || !t.ahead.Has(loser)) {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.listed[loser] == 0 && (loser.Origin != n.own && !n.named.Has(loser) ||
		slices.ContainsFunc(n.coming, func(r frontier.Range) bool { return r.Origin == loser.Origin && r.Last > loser.Seq }))
}

// withoutPassing is s as if such losers had yet to come. No record may carry the result.
func (t *orphans) withoutPassing(s record.State) record.State {
	for _, loser := range s.Losing() {
		if t.passing(loser.Dot) {
			s = s.WithoutSiblings(func(d frontier.Dot) bool { return d == loser.Dot })
		}
	}
	return s
}

// holdsBack is false for a backup, which must have all that its moment had.
func (i *Inspection) holdsBack() bool { return !i.part.Count && i.part.Snapshot == 0 }
