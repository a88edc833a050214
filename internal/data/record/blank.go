package record

import "atoll/internal/data/frontier"

// Increments must add up whether or not their host still had the key's marker, and a version must not fall when that is freed.
// So a count from nothing on a key that has long been missing has a blank base, which ranks at the floor's time.
// It stands for the last Set or Del that its host may have known of, and adds to whatever is on that.
//
// Its dot has an origin that no log has. The seq is 1 more than its reach: the stamp of that write, or a bound if it was freed.
const blankOrigin = startOrigin - 1

func (a *base) isBlank() bool { return a.dot.Origin == blankOrigin }

// reach is the stamp of the write that a stands for.
func (a *base) reach() int64 {
	if a.isBlank() {
		return int64(a.dot.Seq - 1)
	}
	return a.stamp
}

// standsFor reports whether a is another base, or a blank one in its place.
func (a *base) standsFor(other *base) bool {
	return a.dot == other.dot || a.isBlank() && a.reach() == other.stamp
}

// baseFor is the base of a count that finds its key missing, where top ranks highest. f may be nil.
func (f *Floor) baseFor(top *base, freed bool) base {
	next := top.bare()
	if top.isText() { // if that is renewed, nothing can add to it
		next.branch = overText
	}
	if f == nil || top.stamp >= f.Times[countsFrom] {
		return next
	}
	reach := top.reach()
	if freed {
		reach = f.Times[missingSince]
	}
	return base{dot: frontier.Dot{Origin: blankOrigin, Seq: uint64(reach) + 1}, stamp: f.Times[countsFrom]}
}

// follows reports whether s, which has a blank base, adds to a cell with a lesser one.
func (s *Sibling) follows(lesser *Sibling) bool {
	if lesser.base.exists {
		return !lesser.base.isText() && (lesser.base.stamp == s.base.reach() || s.hadSeen(lesser.base.dot))
	}
	// A row's count that has outlasted the floor began after that write, though a DEL or an expiry may have hidden it.
	return lesser.base.stamp >= s.base.reach() || lesser.in != membership{} && lesser.saw != nil && lesser.Stamp >= s.base.reach()
}

// GoneSince is the earliest stamp of a base that has none of the counts which the marker s has ended.
func (s State) GoneSince() (stamp int64, isMarker bool) {
	winner := s.winner()
	if stamp = winner.base.stamp; winner.life.isMarked() {
		stamp++
	}
	return stamp, s.Written() && !s.exists()
}

// Since is f for an increment of a key with no sibling, and no freed delete later than freedAt.
// Its blank base then also takes in what a forgotten node has counted since that time.
func (f *Floor) Since(freedAt int64) *Floor {
	if freedAt >= f.Times[missingSince] {
		return f
	}
	wider := *f
	wider.Times[missingSince] = freedAt
	return &wider
}
