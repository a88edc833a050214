package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// Any node can write a key by its name, and only the marker tells whether that write was before a delete. So those wait for absent nodes.
// But nobody can name a stream's entry or a list's item without having been told of it. The marker of one, or of its delivery, names the write that added it.
// It may go once each node either was never told of that, or has been heard with the marker.
//
// The floor cannot rise meanwhile, so its Partial stands in for such markers. That has no times, since a row has no version.
// See journal/decisions/freeing-while-nodes-are-away.md.

// Birth is the write that added the entry whose row is s, or zero if s does not say. A restore or a copy may have an ID that others know.
func (s State) Birth() frontier.Dot {
	if len(s.siblings) != 1 {
		return frontier.Dot{}
	}
	switch a := &s.siblings[0]; {
	case s.NamesBirth():
		return a.seen()[0]
	case a.exists() && a.isBase() && !a.base.dated && len(s.context()) == 1:
		return a.Dot
	}
	return frontier.Dot{}
}

// NameBirth has the removal that the record at dot makes in s name a birth, unless that is zero.
func (s State) NameBirth(dot, birth frontier.Dot) {
	for i := range s.siblings {
		if a := &s.siblings[i]; a.Dot == dot && !a.exists() && birth != (frontier.Dot{}) {
			a.saw = &[]frontier.Dot{birth}
		}
	}
}

// NamesBirth reports whether s has only such removals.
func (s State) NamesBirth() bool {
	for i := range s.siblings {
		if a := &s.siblings[i]; len(a.seen()) != 1 || a.base.exists || len(a.tallies) > 0 || a.isOpaque() {
			return false
		}
	}
	return s.Written()
}

// Unmissed reports whether s is such a marker, and no node can need it. gone may be nil.
func (s State) Unmissed(gone Gone) bool {
	return gone != nil && s.NamesBirth() && !slices.ContainsFunc(s.siblings, func(a Sibling) bool { return !gone(a.seen(), a.Dot) })
}

// SetPartial keeps f.Partial in its form. It is for a floor that nobody else has yet.
func (f *Floor) SetPartial(records frontier.Frontier) {
	if f.Partial = nil; !f.Records.Covers(records) {
		f.Partial = records.Union(f.Records)
	}
}

// OfRows is the records for whose rows f may stand in.
func (f *Floor) OfRows() frontier.Frontier {
	if f.Partial != nil {
		return f.Partial
	}
	return f.Records
}

// ReplacesRow reports whether a row's state says nothing that f.Partial does not.
func (f *Floor) ReplacesRow(s State) bool {
	return !s.Written() && f.Partial != nil && f.Partial.Covers(s.Past())
}
