package record

import (
	"cmp"
	"math"
	"slices"

	"atoll/internal/data/frontier"
)

// A Conflict is a value that lost to a write which had not seen it.
type Conflict struct {
	Value   []byte // nil only if Deleted
	Deleted bool
	Version string
	Stamp   int64 // for a counter, Stamp and Writer are its last increment's
	Writer  Writer
	Node    string // "", unless it came from a backup, whose mesh may have had other nodes
}

// lastStamp is the end of the year 9999, the last time that RFC 3339 can write.
const lastStamp = 253_402_300_799_999

// History only grows, so a dismissal is one more entry of it: a counter on the loser's
// base, with the loser's tallies and a last one under an origin that no log has. Its count
// is one more than the increments that were dismissed. Before disk format 5 it stood alone.
const dismissalOrigin frontier.Origin = math.MaxUint64

func (s *Sibling) dismisses() bool {
	return len(s.tallies) > 0 && s.tallies[len(s.tallies)-1].origin == dismissalOrigin
}

// dismissedCount is how many increments a dismissal has seen.
func (s *Sibling) dismissedCount() uint64 { return s.tallies[len(s.tallies)-1].count - 1 }

// dismissed reports whether these dismissals of its base have seen all of s, between them.
// A counter that has gained increments since is news again.
func (s *Sibling) dismissed(dismissals []*Sibling) bool {
	var seen []tally
	for _, d := range dismissals {
		last := len(d.tallies) - 1
		switch count := d.dismissedCount(); {
		case d.base.branch == afterLapse && s.base.exists:
		case last > 0 && d.tallies[0].origin != standInOrigin && !s.standsIn():
			seen = mergeTallies(seen, d.tallies)
		case last > 0 && s.base.dot.Origin == 0: // one of the two is foreign
			if s.increments() == count && s.total() == d.total() {
				return true
			}
		case s.increments() <= count && s.Stamp <= d.Stamp: // there are no origins to compare
			return true
		}
	}
	return len(seen) > 0 && !slices.ContainsFunc(s.tallies, func(t tally) bool {
		return !slices.ContainsFunc(seen, func(d tally) bool { return compareTallies(d, t) == 0 && d.count >= t.count })
	})
}

// losers has one group for each losing base, the greatest first.
func (s State) losers(archived []Sibling) []Sibling {
	dismissals := map[baseID][]*Sibling{}
	for i := range archived {
		if a := &archived[i]; a.dismisses() {
			dismissals[a.base.written()] = append(dismissals[a.base.written()], a)
		}
	}
	winner := s.winner()
	all := slices.DeleteFunc(slices.Concat(s.Losing(), archived), func(a Sibling) bool {
		if a.isOpaque() { // from a disk format before 8. Its rows are listed in its place
			return true
		}
		if a.loss.cause == adopted { // its stamp is another clock's, and may be later than the key's
			return !winner.life.isMarked() && !s.showsHead() && a.sameVersion(winner)
		}
		if !s.Written() && !s.IsZero() { // its marker was freed before this loser was archived
			return a.dismisses()
		}
		if a.loss.cause == overran { // a renewal may have brought it back
			return s.HasSibling(a.Dot)
		}
		if a.lostToFreed() { // no sibling shows what beat it. An overdraft looks the same, but the sibling at its dot is the stock
			own := s.sibling(a.Dot)
			return own != nil && !own.base.isStock()
		}
		if a.loss.cause == lapsed { // it stays if another island brings the value back, or it would return with the next write
			return !s.hasSeen(a.loss.dot)
		}
		// In the middle of a merge, history may arrive before the write that beat it. Once that has come, a DEL of its collection may hide it.
		// A member that has come back stays listed, or it would return with the next write.
		order := a.base.compare(&winner.base)
		hiddenSince := s.hasSeen(a.loss.dot) && (order > 0 || winner.lacksCountsOf(&a) || winner.isMember())
		return a.dismisses() || order >= 0 && !hiddenSince
	})
	branchAfterLapses(all)
	return slices.DeleteFunc(groupWithStandIns(all), func(g Sibling) bool { return g.dismissed(dismissals[g.base.written()]) })
}

// afterLapse is the branch under which a count is listed, if it began after the Set under it had expired and that is listed too.
const afterLapse = 1 << 48

// branchAfterLapses keeps such counts from being added to that Set. If a renewal had brought the Set back, they do add up.
func branchAfterLapses(losers []Sibling) {
	if !slices.ContainsFunc(losers, func(a Sibling) bool { return a.base.exists && a.loss.cause == lapsed }) {
		return
	}
	onlyLapsed := map[baseID]bool{}
	for i := range losers {
		if a := &losers[i]; a.base.exists {
			soFar, met := onlyLapsed[a.base.id()]
			onlyLapsed[a.base.id()] = a.loss.cause == lapsed && (soFar || !met)
		}
	}
	for i := range losers {
		if a := &losers[i]; !a.base.exists && a.base.branch == 0 && a.loss.cause != lapsed && !a.standsIn() && onlyLapsed[a.base.id()] {
			a.base.branch = afterLapse
		}
	}
}

// written is the ID that a listed base has in its cell.
func (a *base) written() baseID {
	if a.branch == afterLapse {
		return baseID{dot: a.dot}
	}
	return a.id()
}

func (s *Sibling) conflict() Conflict {
	c := Conflict{Deleted: true, Version: s.version(), Stamp: min(s.Stamp, lastStamp), Writer: s.Writer, Node: *cmp.Or(s.node, new(string))}
	if len(s.tallies) == 0 { // its last write may only have moved its deadline
		c.Stamp = min(s.base.stamp, lastStamp)
	}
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
			w.Stamp = max(w.Stamp, g.Stamp)
			tallies := append(slices.Clip(g.tallies), tally{origin: dismissalOrigin, count: g.increments() + 1})
			return g.conflict(), Sibling{Write: w, base: g.base.bare(), tallies: tallies}, true
		}
	}
	return Conflict{}, Sibling{}, false
}
