package record

import "fmt"

// A version is a rank and, for a counter, its total. The rank is the base and the
// count of increments on it, and rises whenever a write or a join changes the value.
// A base has one value, but two islands can each make as many increments on it.
// So it takes the total to tell those apart, and their order does not matter:
// neither can follow the other. A change of deadline counts as an increment does.

// Version is text that names one value, and sorts in the order in which a key may move.
// Neither Apply nor Join lowers it. It is empty for a key that was never written.
func (s State) Version() string {
	if !s.Written() {
		return ""
	}
	switch winner := s.winner(); {
	case winner.base.kind != TypeString:
		return s.headVersion()
	case winner.base.isRaisedString(): // see tieBreak
		return fmt.Sprintf("%016x-%016x-%016x-%016x-%s", winner.base.rank(), 0, 0, s.Past().Len(), winner.version())
	case winner.base.pin != nil: // it may overrule timers, and a SET that it outranks may replace increments that it has counted
		return winner.versionAt(s.Past().Len())
	case s.mayAddWindows(winner):
		return s.windowsVersion(winner)
	default:
		return winner.version()
	}
}

// Written is false for the zero State, and for a key that only has conflicts from a backup.
func (s State) Written() bool { return len(s.siblings) > 0 }

// SameVersion compares the versions of s and t, as a rule without making their text.
func (s State) SameVersion(t State) bool {
	winner, other := s.winner(), t.winner()
	if winner.base.kind != TypeString && (s.Forked() || t.Forked()) || winner.base.pin != nil || other.base.pin != nil || s.mayAddWindows(winner) || t.mayAddWindows(other) {
		return s.Version() == t.Version()
	}
	return winner.sameVersion(other)
}

func (s *Sibling) sameVersion(t *Sibling) bool {
	switch {
	case s.base.compare(&t.base) != 0 || s.steps() != t.steps():
		return false
	case s.life.did(ended) || t.life.did(ended):
		return s.life.did(ended) == t.life.did(ended)
	case len(s.tallies) == 0 || len(t.tallies) == 0:
		return len(s.tallies) == len(t.tallies)
	}
	return s.total() == t.total()
}

func (s *Sibling) steps() uint64 {
	if s.base.kind != TypeString {
		return s.base.extent().steps()
	}
	return s.increments() + s.life.changes()
}

func (s *Sibling) version() string { return s.versionAt(s.steps()) }

func (s *Sibling) versionAt(steps uint64) string {
	if s.life.did(ended) {
		return s.rankAt(steps) + "-ended"
	}
	if len(s.tallies) == 0 {
		return s.rankAt(steps)
	}
	return s.rankAt(steps) + "-" + string(s.total().appendText(nil))
}

func (s *Sibling) rank() string { return s.rankAt(s.steps()) }

func (s *Sibling) rankAt(steps uint64) string {
	var era string
	if s.base.era != 0 {
		era = fmt.Sprintf(".%016x", s.base.era) // a full stop sorts after a hyphen
	}
	return fmt.Sprintf("%016x-%016x-%016x%s-%016x", s.base.rank(), uint64(s.base.dot.Origin), s.base.dot.Seq, era, steps)
}
