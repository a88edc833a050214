package fresh

import "atoll/internal/data/frontier"

// A copy shows each batch as it comes, so after a change of parent it may have a write and lack an
// earlier one. Each key is then in a state that it really had, but several together may not be.

// A Gate takes over where this leaves off: for a merge's backlog, and for a gap that a split has left open.

// torn reports whether a copy may have a record without one that was ordered before it, real splits and listed records apart.
func (b *Barrier) torn(shown, listed frontier.Frontier) bool {
	own := b.opening.Own()
	known := b.named.Union(own)
	if !known.Covers(shown) || !own.Covers(b.Owed(shown).Minus(listed)) { // it has a later epoch's records, or lacks an earlier one's
		return true
	}
	return len(gapsIn(shown).Intersect(known).Minus(b.exempt).Minus(b.waived).Minus(listed)) > 0
}

// gapsIn is the records that come before a shown one in its log, and are not shown.
func gapsIn(shown frontier.Frontier) (before frontier.Frontier) {
	for _, r := range shown {
		if r.First > 1 {
			before = before.Add(frontier.Range{Origin: r.Origin, First: 1, Last: r.First - 1})
		}
	}
	return before.Minus(shown)
}

// SetUnaccounted says whether a folder that is not written off may be running out of reach, though no known node is absent.
func (b *Barrier) SetUnaccounted(some bool) {
	if some != b.unaccounted {
		b.unaccounted, b.changes = some, b.changes+1
	}
}

// parted reports whether the rest of a write may exist out of reach. A copy shows part of a file long before it has its records.
func (b *Barrier) parted() bool { return !b.entire || b.unaccounted || b.Carrying() }

// noteHoles adds what the island has, and a copy may show later records without. A hole outlasts a split.
func (l *Lease) noteHoles(b *Barrier, shown frontier.Frontier) {
	own := b.opening.Own()
	l.holes = l.holes.Union(b.named.Minus(own).Union(gapsIn(shown).Intersect(own)).Minus(shown).Minus(b.waived))
}

// OpenGaps is those in a copy's logs that a split has left open, for the node's next run.
func (l *Lease) OpenGaps(held frontier.Frontier) frontier.Frontier {
	if g := l.Gate(); g != nil {
		return gapsIn(held).Intersect(g.gaps)
	}
	return gapsIn(held).Intersect(l.holes)
}

// ResumeGaps takes the last run's. It may have had no time to save those of its last epoch.
func (l *Lease) ResumeGaps(b *Barrier, held, saved frontier.Frontier) {
	l.holes = saved.Union(b.excuses.mayHaveOwed(gapsIn(held)).Minus(b.unmerged()))
}

// listedHoles is those that the Gate can judge key by key.
func (l *Lease) listedHoles() frontier.Frontier { return l.Gate().Listed().Intersect(l.holes) }

// Holes is the records that the copy lacks, and may show later ones without.
func (l *Lease) Holes() frontier.Frontier { return l.holes }

// Showing must come before a copy that has held takes in more records, at once or key by key.
func (l *Lease) Showing(b *Barrier, held, records frontier.Frontier, atOnce bool) {
	if !atOnce {
		l.joining = l.joining.Union(records)
	}
	// A node with no whole copy can bring a later part of its island's log, and nobody names the rest. An older gap may be a recovery's.
	opens := l.CaughtUp() && !held.Covers(gapsIn(records))
	if opens {
		l.holes = l.holes.Union(gapsIn(held.Union(records)).Minus(gapsIn(held)))
	}
	if !atOnce || b.torn(held.Union(records), l.listedHoles()) {
		l.setTorn(true)
		l.noteHoles(b, held.Union(records))
	} else if opens || l.judgedAt != b.changes { // a merge may have begun since the last Step
		l.noteHoles(b, held.Union(records))
		l.setGate(b, held)
	}
}

func (l *Lease) judgeTears(b *Barrier, held frontier.Frontier) {
	l.joining, l.holes = l.joining.Minus(held), l.holes.Minus(held)
	if l.noteHoles(b, held); !b.parted() {
		l.holes = l.holes.Intersect(b.reach)
	}
	l.setGate(b, held)
	l.setTorn(len(l.joining) > 0 || b.torn(held, l.listedHoles()) && !b.atStandstill(held))
}

func (l *Lease) setTorn(torn bool) {
	if _, intact := l.Intact(); intact == torn {
		l.tears.Add(1)
	}
}

// Intact reports whether the copy is in a state that its island had, but for what its Gate is about. It has been so between two calls that give one mark.
func (l *Lease) Intact() (mark uint64, ok bool) {
	mark = l.tears.Load()
	return mark, mark%2 == 0
}

// IntactWith is Intact, for keys that also have all that some records have made of them.
func (l *Lease) IntactWith(b *Barrier, held, carried frontier.Frontier) bool {
	_, intact := l.Intact()
	return intact || len(carried) > 0 && carried.Covers(l.joining.Minus(held)) && !b.torn(held, l.listedHoles().Union(carried))
}
