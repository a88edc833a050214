package record

import "atoll/internal/data/frontier"

// Increments must add up whether or not their host still had the marker. So those of a key that has long
// been missing have a blank base, which is a delete at the floor's time. It takes in the increments on
// any base that a host which was up to two rounds behind can have chosen in its place.
//
// Its dot has an origin that no log has. The seq is the earliest time of such a base × 2, plus
// 1, plus 1 more if it follows a value that has ended. It then has the era that reborn gives.
const blankOrigin = startOrigin - 1

// baseFor is the sibling that an increment of s builds on. f may be nil.
func (f *Floor) baseFor(s *Sibling) *Sibling {
	if s.exists() {
		return s
	}
	if s.base.kind != TypeString {
		return s.reborn()
	}
	if f == nil {
		f = NoFloor
	}
	since, reach := f.Times[countsFrom], f.Times[missingSince]
	blank := base{dot: frontier.Dot{Origin: blankOrigin, Seq: uint64(reach)*2 + 1}, stamp: since}
	switch {
	case !s.life.did(ended) && s.Stamp >= since:
		return s
	case !s.life.did(ended):
	case s.Stamp >= reach: // a blank base would take in another island's increments of the value that has ended
		return s.reborn()
	default:
		blank.dot.Seq, blank.era = blank.dot.Seq+1, s.reborn().base.era
	}
	return &Sibling{base: blank}
}

// absorbs reports whether the increments on a lesser base count on a.
func (a *base) absorbs(lesser *base) bool {
	switch {
	case a.dot.Origin != blankOrigin || lesser.exists:
		return false
	case lesser.era != 0:
		return lesser.era >= a.era
	case lesser.dot == a.dot && lesser.stamp == a.stamp: // it has ended
		return false
	}
	return lesser.stamp >= int64(a.dot.Seq-1)/2
}

// absorb folds in a group on a base that its own absorbs.
func (s *Sibling) absorb(lesser *Sibling) {
	own := s.base
	s.fold(lesser)
	s.base = own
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
