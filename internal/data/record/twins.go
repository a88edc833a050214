package record

import (
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
)

// Two islands cannot know that each has run a command under one ID. Their increments are twins. One run counts, and
// answers the ID's repeats. A host that has its note takes back all that the others have counted; see recount.go.
// The order of runs rests on their notes alone, so a host that knows only some never takes back the best of all.

// compareRuns puts the one that counts first.
func compareRuns(a, b *Note) int {
	if order := cmp.Compare(b.standing(), a.standing()); order != 0 {
		return order
	}
	switch {
	case a.ranked:
		// Units that an app was given must stay taken, and an increment on a base that has lost is in no value.
		// Else it is the last, since an app resends only for want of an answer.
		return cmp.Or(cmp.Compare(b.taken(), a.taken()), b.applied()-a.applied(), cmp.Compare(b.outlasts(), a.outlasts()),
			cmp.Compare(b.Time, a.Time), CompareDots(a.Dot, b.Dot))
	case len(a.Counts) > 0: // as near as can be to compareTwins
		return cmp.Or(b.applied()-a.applied(), cmp.Compare(b.outlasts(), a.outlasts()), CompareDots(a.Dot, b.Dot))
	}
	return cmp.Or(b.applied()-a.applied(), cmp.Compare(a.Time, b.Time), CompareDots(a.Dot, b.Dot))
}

func (n *Note) standing() int {
	if n.ranked {
		return 2
	}
	return min(len(n.Counts), 1)
}

func (n *Note) applied() (ops int) {
	for _, r := range n.Results {
		if r.Status == Applied {
			ops++
		}
	}
	return ops
}

func (n *Note) taken() (units int64) {
	for _, c := range n.Counts {
		for _, m := range c.moves {
			units += max(-m.units, 0)
		}
	}
	return units
}

// outlasts is the stamp up to which no SET replaces the latest of the run's counts.
func (n *Note) outlasts() int64 {
	stamp := n.since
	for _, c := range n.Counts {
		stamp = max(stamp, c.floor)
	}
	return stamp
}

// A twin is what one run has counted of one key.
type twin struct {
	*Count
	run *Note
}

func (t twin) dot() frontier.Dot {
	return frontier.Dot{Origin: t.run.Dot.Origin, Seq: t.run.Dot.Seq - 1 - t.gap}
}

// tallied is the origin of its tally.
func (t twin) tallied() frontier.Origin { return cmp.Or(t.Count.name, t.run.Dot.Origin) }

// compareTwins follows release 0.4.0 for notes that are not ranked, since such a host may have corrected them. It chose key by key.
func compareTwins(a, b twin) int {
	if a.run.ranked || b.run.ranked {
		return b.run.standing() - a.run.standing()
	}
	return cmp.Or(cmp.Compare(b.floor, a.floor), CompareDots(a.dot(), b.dot()))
}

// A litter is the twins of one ID and key, the best first.
type litter struct {
	twins []twin
	// spares says that the run which counts has counted this key. So a value keeps one twin, even if a SET has replaced that run's.
	spares bool
}

// littersOf takes the notes of an ID. It leaves out the runs that have not wholly come.
func littersOf(notes []Note, hasCome func(*Note) bool) (all []litter) {
	var runs []*Note
	for i := range notes {
		if n := &notes[i]; len(n.Counts) > 0 && !slices.ContainsFunc(runs, func(o *Note) bool { return o.Dot == n.Dot }) && hasCome(n) {
			runs = append(runs, n)
		}
	}
	slices.SortFunc(runs, compareRuns)
	for len(runs) > 1 {
		best, byKey := runs[0], map[string]int{}
		runs = slices.DeleteFunc(runs, func(n *Note) bool {
			// After its window an ID may stand for a new increment.
			if !SameCommand(n.Command, best.Command) || max(n.Time-best.Time, best.Time-n.Time) >= KeepTime.Milliseconds() {
				return false
			}
			for i := range n.Counts {
				c := &n.Counts[i]
				at, met := byKey[string(c.Key)]
				if !met {
					at, all = len(all), append(all, litter{spares: n == best || !best.ranked})
					byKey[string(c.Key)] = at
				}
				all[at].twins = append(all[at].twins, twin{c, n})
			}
			return true
		})
	}
	for _, l := range all {
		slices.SortStableFunc(l.twins, compareTwins)
	}
	return all
}

// surplus lists those to take back from a value that has some of them.
func (l litter) surplus(has func(twin) bool) (twins []twin) {
	spare := l.spares
	for _, t := range l.twins {
		if has(t) {
			if !spare {
				twins = append(twins, t)
			}
			spare = false
		}
	}
	return twins
}

// carries reports whether t is in the value of s, if s has seen it. A tally is never cut short or renamed, so its count tells.
func (s *Sibling) carries(t twinName) bool {
	if t.tally == stockDigest {
		return s.base.isStock()
	}
	own, _ := s.talliesOf(t.origin, t.floor)
	hasIt := func(a tally) bool { return (s.nameOf(a) == t.tally || s.hasOldTwin(a, t)) && a.count >= t.nth }
	repeatsIt := func(sh share) bool { return s.owes(sh) && sh.origin == t.dot.Origin && sh.first <= t.dot.Seq }
	return s.exists() && (slices.ContainsFunc(own, hasIt) || slices.ContainsFunc(s.shares, repeatsIt))
}
