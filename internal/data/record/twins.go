package record

import (
	"bytes"
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// Two islands cannot know that each has run an increment under one ID. Those are twins, and a host that
// has both notes takes all but one back. It does so in a tally that is named after the twin, so the
// same correction by two hosts joins as one. A twin that went to the history with its base needs none.

// A Count is what the note of an ID keeps of an increment.
type Count struct {
	Key   []byte
	Delta int64
	base  uint32 // see base.digest
	floor int64  // of its tally
}

// A twin is one run of an ID's increment.
type twin struct {
	Count
	dot  frontier.Dot
	time int64
}

func digestOfDot(d frontier.Dot) Digest { return Digest(d.Origin).With(0).With(d.Seq) }

func (a *base) digest() uint32 { return uint32(digestOfDot(a.dot).With(uint64(a.era))) }

// CountOf describes an increment, given the state that it has left. It leaves the key out of the feed; see nameCounter.
func (s State) CountOf(op Op) Count {
	w := s.winner()
	return Count{nil, op.Delta, w.base.digest(), w.floorFor(0)}
}

func (c Count) append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendInt(wire.AppendUint(wire.AppendInt(b, c.Delta), uint64(c.base)), c.floor), c.Key)
}

func readCount(r *wire.Reader) Count {
	return Count{Delta: r.Int(), base: uint32(r.Uint()), floor: r.Int(), Key: r.Bytes()}
}

// nameCounter completes an entry of a batch if it is the note of an increment. previous is the key of the entry before it.
func (e *Entry) nameCounter(previous []byte) {
	if len(e.Hidden) == 1 && TopicOf(e.Key) == OfID && e.Hidden[0].Counts() {
		note := &e.Hidden[0].base.value
		*note = wire.AppendBytes(slices.Clip((*note)[:len(*note)-1]), previous) // in the place of its empty key
	}
}

func (t twin) append(b []byte) []byte { return wire.AppendInt(t.dot.Append(t.Count.append(b)), t.time) }

func readTwin(r *wire.Reader) twin { return twin{readCount(r), frontier.ReadDot(r), r.Int()} }

// UncountOp returns the Op that takes back the twins among an ID's notes, if it has any.
// Ops of one key can be made into one by appending their Match.
func UncountOp(notes []Note) (op Op, ok bool) {
	first := First(notes, Done)
	var twins []twin
	for _, n := range notes {
		// After its window an ID may stand for a new increment.
		if n.Count != nil && bytes.Equal(n.Command, first.Command) && n.Time-first.Time < KeepTime.Milliseconds() {
			t := twin{*n.Count, frontier.Dot{Origin: n.Dot.Origin, Seq: n.Dot.Seq - 1}, n.Time} // a note follows its write
			op.Key, t.Key = t.Key, nil
			twins = append(twins, t)
		}
	}
	op.Kind, op.Match = Uncount, wire.AppendList(nil, twins, twin.append)
	return op, len(twins) > 1
}

// corrections are the tallies that the winner of s needs for an Uncount, and lacks.
func (s State) corrections(op Op, winner *Sibling) (missing []tally) {
	for r := wire.NewReader(op.Match); r.Len() > 0; {
		twins := slices.DeleteFunc(wire.ReadList(r, readTwin), func(t twin) bool { return !s.counts(t, winner) })
		if r.Err() != nil {
			return nil
		}
		// Every host spares the same one. With the highest floor, it counts wherever a correction does.
		slices.SortFunc(twins, func(a, b twin) int { return cmp.Or(cmp.Compare(b.floor, a.floor), CompareDots(a.dot, b.dot)) })
		twins = slices.CompactFunc(twins, func(a, b twin) bool { return a.dot == b.dot })
		for _, t := range twins[min(1, len(twins)):] {
			back := tally{origin: originNamed(digestOfDot(t.dot)), count: 1, sum: wide{}.minus(wide{low: t.Delta})}
			if t.floor > winner.base.stamp {
				back.floor = t.floor
			}
			if _, has := slices.BinarySearchFunc(winner.tallies, back, compareTallies); !has {
				missing = append(missing, back)
			}
		}
	}
	return missing
}

// counts reports whether the value of s includes t.
func (s State) counts(t twin, winner *Sibling) bool {
	if len(winner.tallies) == 0 || winner.life.did(ended) || !s.hasSeen(t.dot) {
		return false
	}
	return winner.base.digest() == t.base || winner.base.hasAbsorbed(t) || winner.base.era <= overText && t.floor > winner.base.stamp ||
		slices.ContainsFunc(winner.shares, func(sh share) bool { return winner.owes(sh) && sh.origin == t.dot.Origin && sh.first <= t.dot.Seq })
}

// hasAbsorbed reports whether t is from another base that a stands for; see blank.go. A host chooses a blank base only if
// its key was missing by that base's stamp, so a twin from before then was deleted. One from before its era has ended.
func (a *base) hasAbsorbed(t twin) bool {
	firstEra := base{dot: a.dot}
	return a.dot.Origin == blankOrigin && t.time >= max(a.stamp, a.era) && t.base != firstEra.digest()
}

// NeedsUncount reports whether an Uncount would change s.
func (s State) NeedsUncount(op Op) bool { return len(s.corrections(op, s.winner())) > 0 }

// Uncount runs an Op of that kind as the write w, with results like Apply's. It is an increment of 0 that brings the corrections.
func (s State) Uncount(op Op, w Write) (next State, hidden []Sibling, r Result) {
	winner := s.winner()
	missing := s.corrections(op, winner)
	if len(missing) == 0 {
		return s, nil, Result{Status: Skipped}
	}
	w.Stamp = max(w.Stamp, s.Stamp())
	nothing := Op{Kind: Incr}
	corrected := winner.incremented(&nothing, w, nil)
	corrected.tallies, corrected.ties = mergeTallies(corrected.tallies, missing), s.tiesAfter(&nothing, w.Dot, winner)
	return State{mergeContexts(nil, s.context, []frontier.Dot{w.Dot}), []Sibling{corrected}}, s.Losing(), Result{}
}
