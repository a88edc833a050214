package record

import "atoll/internal/data/frontier"

// Increments must add up whether or not their host still had the marker. So those of a key that has long
// been missing have a blank base, which is a delete at the floor's time. It takes in the increments on
// any base since the key's last marker, such as one that a host which was behind has chosen in its place.
//
// Its dot has an origin that no log has. The seq is the earliest time of such a base × 2, plus
// 1, plus 1 more if it follows a value that has ended. It then has the era that reborn gives.
const blankOrigin = startOrigin - 1

// strictBlank is added to the seq under a strict floor. That time then holds for bases with an era too.
const strictBlank = 1 << 55

// goneSince is the earliest stamp of a base that has none of the counts which the marker s has ended.
func (s *Sibling) goneSince() int64 {
	if s.life.did(ended) {
		return s.base.stamp + 1
	}
	return s.base.stamp
}

// Gone bounds what a key's markers have ended: the bases before Stamp, but for counts from Era on, on the last of them.
type Gone struct{ Stamp, Era int64 }

func (g Gone) ends(a *base) bool {
	return a.stamp < g.Stamp && (a.stamp+1 < g.Stamp || a.era < max(g.Era, 1))
}

// Gone is that of the winner of s, if it is a marker.
func (s State) Gone() (g Gone, ok bool) {
	winner := s.winner()
	if g.Stamp = winner.goneSince(); winner.base.era != 0 {
		g.Era = winner.base.era + 1
	}
	return g, s.Written() && !winner.exists()
}

// blank is the blank base that follows s.
func (f *Floor) blank(s *Sibling) base {
	reach := f.Times[missingSince]
	if s != &neverWritten {
		reach = s.goneSince()
	}
	seq := uint64(reach)*2 + 1
	if f.Strict && reach > 0 {
		seq += strictBlank
	}
	return base{dot: frontier.Dot{Origin: blankOrigin, Seq: seq}, stamp: f.Times[countsFrom]}
}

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
	blank := f.blank(s)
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

// cannotFree reports whether s is an expiry's marker that no island can have freed, however old its value. Another
// host's floor may be ahead of f, but has a record of this log only if its own host, which has f, has put it there.
func (f *Floor) cannotFree(s *Sibling, log frontier.Origin) bool {
	return f != nil && s.life.did(ended) && s.Dot.Origin == log && f.whole() && !f.Records.Has(s.Dot)
}

// absorbs reports whether the increments on a lesser base count on a.
func (a *base) absorbs(lesser *base) bool {
	seq := int64(a.dot.Seq &^ strictBlank)
	switch {
	case a.stamp < lesser.stamp && a.pin != nil: // only its pin has made it the greater
		return lesser.absorbs(a)
	case a.dot.Origin != blankOrigin || lesser.exists:
		return false
	case lesser.era != 0: // it may go on from the very value that has ended, and so be one before that time
		return lesser.era >= a.era && (a.dot.Seq < strictBlank || lesser.stamp >= (seq-1)/2-(seq-1)%2)
	case lesser.dot == a.dot && lesser.stamp == a.stamp: // it has ended
		return false
	}
	return lesser.stamp >= (seq-1)/2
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
