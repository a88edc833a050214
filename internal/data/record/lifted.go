package record

import (
	"fmt"
	"strings"

	"atoll/internal/data/frontier"
)

// A missing key's version is the floor's time, which has gone on without a node that was written off. If that node
// returns, its new keys have earlier stamps. So the floor names its logs, and lifts the versions of the keys that they wrote.
//
//	lifted version = the time just before Late.Until, liftMark, version
const liftMark = "~"

// Late is the records that have come after the floor's time had passed them.
type Late struct {
	Records frontier.Frontier // each log to its end, since a state names only its last write of each
	Until   int64             // their keys' versions from before this are lifted
}

func (l Late) join(m Late) Late { return Late{l.Records.Union(m.Records), max(l.Until, m.Until)} }

// Covers reports whether l says all that m does.
func (l Late) Covers(m Late) bool { return l.Until >= m.Until && l.Records.Covers(m.Records) }

// liftsAbove reports whether the version of s is above a time for its lift alone.
func (l Late) liftsAbove(s State, time int64) bool { return l.Until > time && s.Touches(l.Records) }

// missingAt is the time in the version of s, which has no sibling.
func (f *Floor) missingAt(s State) int64 {
	if f.Late.liftsAbove(s, f.Times[missingSince]) {
		return f.Late.Until
	}
	if s.IsZero() {
		return f.MissingSince()
	}
	return f.Times[missingSince]
}

// Version is s.Version as apps see it, which neither freeing nor a late record lowers.
func (f *Floor) Version(s State) string {
	switch {
	case f == nil:
	case !s.Written() && f.missingAt(s) != 0:
		return fmt.Sprintf("%016x", f.missingAt(s))
	case f.Late.Until != 0 && f.Late.liftsAbove(s, s.versionStamp()):
		return fmt.Sprintf("%016x%s%s", f.Late.Until-1, liftMark, s.Version())
	}
	return s.Version()
}

func unlifted(version string) string { return version[strings.Index(version, liftMark)+1:] }

// Lift is what f must gain before s follows held, which has no sibling. It is nil if the version rises anyway.
func (f *Floor) Lift(s, held State) *Floor {
	if !s.Written() {
		return nil
	}
	winner, missing := s.winner(), f.missingAt(held)
	if s.versionStamp() >= missing || f.Late.liftsAbove(s, missing) || !f.whole() {
		return nil
	}
	log := frontier.Of(frontier.Range{Origin: winner.Dot.Origin, First: 1, Last: endOfLog})
	return &Floor{Late: Late{log.Minus(f.Records), max(f.Times[countsFrom], missing+1)}}
}
