package record

import (
	"slices"
	"strconv"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A deleted key's marker goes in two steps. A host frees it, by a write that leaves no sibling.
// Once that write is in the Floor, each store drops the empty state, since the floor says as much.

// A Floor stands in for the markers that are gone. Hosts raise it in rounds, each of which ends
// when every known node has the last one's result, and the host has all that those nodes wrote.
// It is never changed in place.
type Floor struct {
	// Records are held by every known node, with all that was written without knowledge of them.
	// So a sibling among them that a holder's state lacks has been replaced.
	Records frontier.Frontier
	// Era rises when the mesh takes a clock that is behind its own, which voids the times.
	Era uint64
	// Times has a mesh time from each of the last rounds, the latest first.
	Times [rungs]int64
	// Size counts the records of the whole floor, of which Records may be only a part.
	Size uint64
	Late Late
	// Lag is for a holder that has the times but not all the records, and so may yet get keys from before those times.
	// A key of which it has not heard keeps a version that is earlier by so much. No logged floor has a lag.
	Lag int64
	// Partial is nil, or has Records and more: what all the nodes of one island have held while others were away. See unseen.go.
	Partial frontier.Frontier
}

// No version may fall when a marker goes, so a key with no sibling has one that is above every freed
// marker's, and below that of every write still to come. Nodes learn of a round at different moments, so
// each use of a time is safe only two rounds after the last: one for all to know, one for their earlier writes to come.
const (
	stampsAbove  = 0 // a write to a missing key is stamped later than this
	countsFrom   = 2 // increments of a missing key have a base of this time
	missingSince = 4 // this is the version of a key with no sibling
	freesBefore  = 6 // only markers from before this are freed
	rungs        = 7
)

// NoFloor is the floor of a mesh that has freed nothing.
var NoFloor = &Floor{}

// Next is what one more round adds to f.
func (f *Floor) Next(records frontier.Frontier, time int64) *Floor {
	next := &Floor{Records: records.Minus(f.Records), Era: f.Era}
	next.Records = next.Records[:min(len(next.Records), FloorRanges)]
	next.Size = f.Records.Len() + next.Records.Len()
	next.Times[0] = max(time, f.Times[0])
	copy(next.Times[1:], f.Times[:])
	return next
}

// Join is the floor that has all of f and g.
func (f *Floor) Join(g *Floor) *Floor {
	if f.Era < g.Era {
		f, g = g, f
	}
	joined := &Floor{f.Records.Union(g.Records), f.Era, f.Times, max(f.Size, g.Size), f.Late.join(g.Late), f.Lag, nil}
	joined.SetPartial(f.Partial.Union(g.Partial))
	if f.Era == g.Era {
		for i := range rungs {
			joined.Times[i] = max(f.Times[i], g.Times[i])
		}
		joined.Lag = joined.Times[missingSince] - max(f.MissingSince(), g.MissingSince())
	}
	return joined
}

// MissingSince is the time in the version of a key of which the holder has no state.
func (f *Floor) MissingSince() int64 { return f.Times[missingSince] - f.Lag }

// Latest is the time of the last round, and FreesBefore that before which markers may be freed.
func (f *Floor) Latest() int64      { return f.Times[stampsAbove] }
func (f *Floor) FreesBefore() int64 { return f.Times[freesBefore] }

// whole reports whether f has all its records. Its holder then has all that known nodes wrote so long ago.
func (f *Floor) whole() bool { return f.Records.Len() >= f.Size }

// hasLate is added to Era in the encoding, where Late then follows Size. Floors from before disk format 7 lack it.
// With hasPartial, that comes last.
const hasLate, hasPartial = 1 << 32, 1 << 33

// Append appends the encoding of f.
func (f *Floor) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(f.Records.Append(b), f.Era+hasLate+flag(len(f.Partial) > 0, hasPartial)), f.Size)
	b = wire.AppendInt(f.Late.Records.Append(b), f.Late.Until)
	var last int64
	for _, t := range f.Times {
		b, last = wire.AppendInt(b, last-t), t
	}
	if len(f.Partial) > 0 {
		b = f.Partial.Append(b)
	}
	return b
}

// ReadFloor is the reverse of Append.
func ReadFloor(r *wire.Reader) *Floor {
	f := &Floor{Records: frontier.Read(r), Era: r.Uint(), Size: r.Uint()}
	partial := f.Era&hasPartial != 0
	if f.Era &^= hasPartial; f.Era >= hasLate {
		f.Era, f.Late = f.Era-hasLate, Late{frontier.Read(r), r.Int()}
	}
	var last int64
	for i := range f.Times {
		if last -= r.Int(); last < 0 || last > lastStamp {
			r.Fail()
		}
		f.Times[i] = last
	}
	if partial {
		f.SetPartial(frontier.Read(r))
	}
	return f
}

// FloorRanges is the most ranges of a Floor that fit in one note.
const FloorRanges = 2048

// Op returns the Op that joins f to the mesh's floor.
func (f *Floor) Op() Op { return Op{Kind: RaiseFloor, Key: OfFloor.Key(), Value: f.Append(nil)} }

// NamesNoWrite reports whether a version is that of a key with no sibling, under some floor.
func NamesNoWrite(version string) bool { return len(version) == 0 || len(version) == 16 }

// atVersion reports whether a condition on a version holds. A missing key's rises with the floor, though nobody writes it.
func (s State) atVersion(version []byte) bool {
	if !s.Written() {
		return NamesNoWrite(string(version))
	}
	return s.Version() == unlifted(string(version))
}

// FirstMissing is a missing key's version before any floor, for a WATCH. The empty one holds for a freed key too.
const FirstMissing = "0000000000000000"

// FreedSince reports whether a key that was missing at some version may have been written, deleted and freed since.
// No freed delete of the key is later than freedAt.
func (f *Floor) FreedSince(version []byte, freedAt int64) bool {
	missingAt, err := strconv.ParseInt(string(version), 16, 64)
	return err == nil && min(freedAt, f.FreesBefore()) > missingAt
}

// Stamps is s.Stamps, with a bound in the place of a marker that may have been freed.
func (f *Floor) Stamps(s State) Stamps {
	if s.Written() {
		return s.Stamps(nil)
	}
	return Stamps{f.FreesBefore(), f.FreesBefore()}
}

// LeastStamp is the earliest that a write to a key in this state may have.
func (f *Floor) LeastStamp(s State) int64 {
	if f.Latest() == 0 || s.exists() {
		return 0
	}
	return f.Latest() + 1
}

// Shows reports whether s has a value, a held one, or a loser.
func (s State) Shows() bool {
	return s.exists() || s.HasOpenHold() || len(s.Losing()) > 0
}

// Frees reports whether s is a marker that no write can meet any more, and that has no loser.
func (f *Floor) Frees(s State) bool {
	return s.Written() && s.Stamp() < f.FreesBefore() && !s.Shows() && !s.HasLives() && f.holdsPast(s)
}

// KeepHead is the record at dot that writes a head anew, if the record before it has put a string beside that head,
// and a host with a later floor may be freeing it. The string's version lists the head, and would fall without it.
func (f *Floor) KeepHead(s State, dot frontier.Dot) (next State, ok bool) {
	if !s.HasHead() {
		return s, false
	}
	isNew := func(a Sibling) bool { return a.isBase() && a.Dot == frontier.Dot{Origin: dot.Origin, Seq: dot.Seq - 1} }
	if s.lastHead().Stamp >= f.Times[countsFrom] || !slices.ContainsFunc(s.siblings, isNew) || s.HasLives() {
		return s, false
	}
	n := new(s.Head()).chore(s, dot)
	n.unseen = true
	next, _ = n.state()
	return next, true
}

// Replaces reports whether s says nothing that f does not.
func (f *Floor) Replaces(s State) bool { return !s.Written() && f.Lag == 0 && f.holdsPast(s) }

func (f *Floor) holdsPast(s State) bool {
	return !f.Late.liftsAbove(s, f.FreesBefore()) && !slices.ContainsFunc(s.context(), func(d frontier.Dot) bool { return !f.Records.HasRange(upTo(d)) })
}

// Freed is what the record at dot makes of a marker. It shares no memory with s.
func (s State) Freed(dot frontier.Dot) State {
	return stateOf(mergeContexts(nil, s.context(), []frontier.Dot{dot}), nil)
}

// Above is s as it must be joined to held, which is the key's state at a holder of the floor.
// It leaves out the writes in the floor that held no longer names.
func (f *Floor) Above(s, held State) State {
	if f == nil || len(f.Records)+len(f.Partial) == 0 {
		return s
	}
	taken := f.OfRows()
	gone := func(d frontier.Dot) bool { return !held.hasSeen(d) && taken.Has(d) }
	some := slices.ContainsFunc(s.context(), gone)
	for d := range s.Writes {
		some = some || gone(d)
	}
	if !some {
		return s
	}
	return stateOf(slices.DeleteFunc(slices.Clone(s.context()), func(d frontier.Dot) bool { return gone(d) && taken.HasRange(upTo(d)) }), s.WithoutSiblings(gone).siblings)
}

// WithoutSiblings is s once some of its writes have been replaced.
func (s State) WithoutSiblings(replaced func(frontier.Dot) bool) State {
	is := func(a Sibling) bool { return replaced(a.Dot) }
	if slices.ContainsFunc(s.siblings, is) {
		s.siblings = slices.DeleteFunc(slices.Clone(s.siblings), is)
	}
	return s
}

// Writes yields the dots of the siblings.
func (s State) Writes(yield func(frontier.Dot) bool) {
	for i := range s.siblings {
		if !yield(s.siblings[i].Dot) {
			return
		}
	}
}
