package record

import (
	"math"
	"slices"

	"atoll/internal/frontier"
)

// A Conflict is a value that lost to a write which had not seen it.
type Conflict struct {
	Value   []byte // nil only if Deleted
	Deleted bool
	Version string
	Stamp   int64 // for a counter, Stamp and Writer are its last increment's
	Writer  Writer
}

// History only grows, so a dismissal is one more entry of it: a counter on the
// loser's base, with one tally under an origin that no log has. Its count is one
// more than the increments that were dismissed. A horizon is the same with no count.
const dismissalOrigin frontier.Origin = math.MaxUint64

func (s *Sibling) dismisses() bool {
	return len(s.tallies) == 1 && s.tallies[0].origin == dismissalOrigin
}

// Horizon stands, among archived losers, for the removal of all that were written before stamp.
func Horizon(stamp int64) Sibling {
	return Sibling{Write: Write{Stamp: stamp}, tallies: []tally{{origin: dismissalOrigin}}}
}

// losers has one group for each losing base, the greatest first.
func (s State) losers(archived []Sibling) []Sibling {
	var horizon int64
	dismissed := map[frontier.Dot]uint64{}
	for i := range archived {
		switch a := &archived[i]; {
		case !a.dismisses():
		case a.increments() == 0:
			horizon = a.Stamp
		default:
			dismissed[a.base.dot] = max(dismissed[a.base.dot], a.increments())
		}
	}
	winner := s.winner()
	all := slices.DeleteFunc(slices.Concat(s.siblings, archived), func(a Sibling) bool {
		// In the middle of a merge, history may arrive before the write that beat it.
		return a.dismisses() || a.Stamp < horizon || a.base.compare(&winner.base) >= 0
	})
	// A counter that has gained increments since it was dismissed is news again.
	return slices.DeleteFunc(group(withoutStandIns(all)), func(g Sibling) bool { return g.increments() < dismissed[g.base.dot] })
}

func (s *Sibling) conflict() Conflict {
	c := Conflict{Deleted: true, Version: s.version(), Stamp: s.Stamp, Writer: s.Writer}
	if value, ok := s.value(nil); ok {
		c.Value, c.Deleted = append([]byte{}, value...), false
	}
	return c
}

// Conflicts lists the losers of s together with those archived from it, one for
// each base, the greatest version first. Archiving a loser does not change the list.
func (s State) Conflicts(archived []Sibling) (conflicts []Conflict) {
	for _, g := range s.losers(archived) {
		conflicts = append(conflicts, g.conflict())
	}
	return conflicts
}

// Dismiss finds the conflict that has this version. The record w must archive the dismissal.
func (s State) Dismiss(archived []Sibling, version string, w Write) (c Conflict, dismissal Sibling, found bool) {
	for _, g := range s.losers(archived) {
		if g.version() == version {
			w.Stamp = max(w.Stamp, g.Stamp) // so that no horizon falls between them
			tallies := []tally{{origin: dismissalOrigin, count: g.increments() + 1}}
			return g.conflict(), Sibling{w, base{dot: g.base.dot, stamp: g.base.stamp}, tallies}, true
		}
	}
	return Conflict{}, Sibling{}, false
}
