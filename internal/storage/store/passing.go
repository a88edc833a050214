package store

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A loser that a reader has seen stays. But a merge may bring a log in order, so a value can lose for a moment and then be
// replaced by its own island's next write. A reader therefore gets a new loser only once the rest of its island's logs have come.

// news is what a node knows of the logs that it is taking in.
type news struct {
	accounted, unfinished frontier.Frontier // accounted has none of own
	own                   frontier.Origin
}

// Await takes the records of whose logs the node knows the end, those that a merge has yet to bring the rest of, and the log of its epoch.
// It takes no lock, and allocates only if they have changed.
func (s *Store) Await(accounted, unfinished frontier.Frontier, own frontier.Origin) {
	var room [32]frontier.Range
	others := slices.DeleteFunc(append(room[:0], accounted...), func(r frontier.Range) bool { return r.Origin == own })
	t := &s.history.orphans
	if last := t.news.Load(); last == nil || last.own != own || !slices.Equal(last.accounted, others) || !slices.Equal(last.unfinished, unfinished) {
		t.news.Store(&news{append(frontier.Frontier(nil), others...), slices.Clone(unfinished), own})
	}
}

// holdsBack reports whether a loser is new, and the rest of its log is on its way or unheard of.
func (i *Inspection) holdsBack(loser frontier.Dot) bool {
	t := &i.store.history.orphans
	n := t.news.Load()
	if i.part.Count || i.part.Snapshot != 0 { // a backup must have all that its moment had
		return false
	} else if n == nil || t.merged.Has(loser) && (t.fresh[loser] == 0 || !t.ahead.Has(loser)) {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.listed[loser] != 0 {
		return false
	} else if n.unfinished.Has(loser) {
		return true
	}
	unheard := loser.Origin != n.own && !n.accounted.Has(loser)
	i.Early = i.Early || unheard
	return unheard
}

// withoutPassing is s as if such losers had yet to come. No record may carry the result.
func (i *Inspection) withoutPassing(s record.State) record.State {
	for _, loser := range s.Losing() {
		if i.holdsBack(loser.Dot) {
			s = s.WithoutSiblings(func(d frontier.Dot) bool { return d == loser.Dot })
		}
	}
	return s
}
