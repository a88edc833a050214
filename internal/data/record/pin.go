package record

import (
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A change of deadline, or of a member, keeps its key's base. So an uncertain write of its app, which another island
// has saved, would undo it. A new base would prevent that, but would also beat the other side's increments and later writes.
//
// A pin keeps the base, and only ranks it at the floor of the doubt. A history does not keep it, and it is never
// changed in place. It needs feature level 2. See journal/decisions/pins.md.
type pin struct {
	rank  int64 // the base beats those that are stamped below this
	timed int64 // its deadline holds for the siblings that are stamped below this
	// A string ranks here too, but beats only what its increments cannot count on; see doubted_count.go.
	counter int64

	anyType int64   // and a head's for those of other types below this
	by      Doubter // of that, or of a string's rank
	retyped int64   // a head has beaten a string below this, so increments with no higher floor keep their count

	// A row's increments with a floor from counted on, or a hash's edits, began with the write first, which replaced the write before.
	counted       int64
	before, first frontier.Dot
}

var noPin pin

func (a *base) pinned() *pin { return cmp.Or(a.pin, &noPin) }

// rank is the stamp by which a wins or loses.
func (a *base) rank() int64 { return max(a.overwrites(), a.pinned().counter) }

// raisePin leaves an unpinned base so, if both are 0.
func (a *base) raisePin(rank, timed int64) { a.joinPin(pin{rank: rank, timed: timed}) }

// joinPin takes all of another pin that holds for any write on its base.
func (a *base) joinPin(other pin) {
	p := *a.pinned()
	if a.needsDoubter(&other) && a.needsDoubter(&p) {
		p.by = p.by.or(other.by)
	} else if a.needsDoubter(&other) {
		p.by = other.by
	}
	p.anyType, p.counter = max(p.anyType, other.anyType), max(p.counter, other.counter)
	if p.rank, p.timed, p.retyped = max(p.rank, other.rank), max(p.timed, other.timed), max(p.retyped, other.retyped); p != *a.pinned() {
		a.pin = new(p)
	}
}

func (a *base) needsDoubter(p *pin) bool {
	return p.anyType != 0 || p.counter != 0 || a.kind == TypeString && p.rank != 0
}

// pinFloor is Floor, if op may pin.
func (op *Op) pinFloor() int64 {
	if op.Pins {
		return op.Floor
	}
	return 0
}

// pinDeadline follows an Expire. A head needs no rank for that: a delete that it outranked would still take its members.
// A string needs one only against a new value, and would otherwise just undo other apps' writes.
func (s *Sibling) pinDeadline(floor, valueFloor int64, by Doubter) {
	if floor <= max(s.base.stamp, 0) {
		return
	}
	if s.Stamp = max(s.Stamp, floor); s.base.kind == TypeString && valueFloor > s.base.stamp {
		s.base.joinPin(pin{rank: min(floor, valueFloor), by: by})
	} else if valueFloor > s.base.stamp {
		s.base.joinPin(pin{anyType: min(floor, valueFloor), by: by})
	}
	s.base.raisePin(0, floor)
}

// sharePins applies each sibling's pin to the others, before they are grouped.
func sharePins(siblings []Sibling) {
	var latest pin
	var timed *Sibling
	for i := range siblings {
		if p := siblings[i].base.pinned(); p.timed > latest.timed {
			latest, timed = *p, &siblings[i]
		}
		siblings[i].prolong(siblings)
	}
	for i := range siblings {
		s := &siblings[i]
		if timed != nil && timed.base.mergesWith(&s.base) {
			s.yieldDeadline(timed.life, latest.timed)
		}
		for j := 0; s.base.pin != nil && j < len(siblings); j++ {
			if other := &siblings[j]; s.yieldsTo(other) {
				other.base.joinPin(pin{rank: s.base.pin.rank, counter: s.base.pin.counter, by: s.base.pin.by})
			} else if s.countYieldsTo(other, siblings) {
				other.base.joinPin(pin{counter: s.base.pin.counter, by: s.base.pin.by})
			} else if s.beatsString(other) {
				s.base.joinPin(pin{retyped: s.base.pin.rank})
			} else if s.mayHaveBecome(other) {
				other.takeDeadline(s.life)
			}
		}
	}
	for i := range siblings {
		for j := 0; siblings[i].base.pin != nil && j < len(siblings); j++ {
			if other := &siblings[j].base; other.compare(&siblings[i].base) == 0 {
				other.joinPin(*siblings[i].base.pin)
			}
		}
	}
}

// beatsString reports whether s is a head whose pin outranks a value that has replaced its collection.
func (s *Sibling) beatsString(other *Sibling) bool {
	return s.base.kind != TypeString && other.base.kind == TypeString && other.base.rank() < s.base.pin.rank &&
		other.deletedRows != nil && other.deletedRows.Has(s.base.dot)
}

// mergesWith reports whether writes on the two bases can make one value.
func (a *base) mergesWith(b *base) bool {
	return a.kind == b.kind && (a.kind != TypeString || a.compare(b) == 0)
}

// deletedHash reports whether the deletes in e beat a head of s that ranks below first. A hash that has been made again
// does not say when it was deleted. That may have been the write in doubt, so it beats no pinned edit that it has not seen.
func (s State) deletedHash(e *extent, first, other *base) bool {
	return e.deleted.Has(other.dot) && (e.deleted.Has(first.dot) || !slices.ContainsFunc(s.siblings, func(a Sibling) bool {
		return a.base.pinned().counted != 0 && a.base.id() == other.id() && !e.deleted.Has(a.base.pin.first)
	}))
}

// pinEdit follows the write s of a head, which has replaced before.
func (s *Sibling) pinEdit(floor int64, before *Sibling) {
	p := pin{rank: floor, timed: s.base.pinned().timed, retyped: s.base.pinned().retyped}
	if s.base.kind == TypeHash {
		p.counted, p.before, p.first = floor, before.Dot, s.Dot
	}
	s.Stamp, s.base.pin = max(s.Stamp, floor), &p
}

// cameBackWithout reports whether a pin has made the base of s win again, after a had lost with increments that s lacks.
func (s *Sibling) cameBackWithout(a *Sibling) bool {
	return s.base.rank() > s.base.stamp && a.base.compare(&s.base) == 0 && s.lacksCountsOf(a)
}

func (s *Sibling) lacksCountsOf(a *Sibling) bool {
	return !slices.Equal(mergeTallies(s.tallies, a.tallies), s.tallies)
}

// pinCount follows the increment s of a row, which has replaced before.
func (s *Sibling) pinCount(floor int64, before *Sibling) {
	if before.exists() && before.floorFor(floor) > before.floorFor(0) {
		s.base.pin = &pin{counted: floor, before: before.Dot, first: s.Dot}
	}
}

// recounts reports whether a delete of the collection has taken the count that a's pinned increments were added to, and has not seen them.
func (h *Head) recounts(a Sibling) bool {
	p := a.base.pin
	return p != nil && p.counted > h.retyped && h.deleted.Has(p.before) && !h.deleted.Has(p.first)
}

// recounted has such increments count from nothing, on the base that the deleting island would give them.
func (h *Head) recounted(row State) State {
	if !slices.ContainsFunc(row.siblings, h.recounts) {
		return row
	}
	row.siblings = slices.Clone(row.siblings)
	for i, a := range row.siblings {
		if h.recounts(a) {
			row.siblings[i].base = base{dot: a.base.dot, stamp: a.base.stamp, era: a.reborn().base.era}
			row.siblings[i].tallies = slices.DeleteFunc(slices.Clone(a.tallies), func(t tally) bool { return t.floor < a.base.pin.counted })
		}
	}
	return row
}

const pinHasMore, pinHasCounter = -1, -2 // these are no ranks

// The encoding is
//
//	pin = unless it is 0: pinHasCounter, counter
//	      unless they are all 0: pinHasMore, session, nodes, retyped, anyType
//	      rank, timed, counted, and unless that is 0: before, first
func (c *Coder) appendPin(b []byte, p *pin) []byte {
	if p.counter != 0 {
		b = wire.AppendInt(wire.AppendInt(b, pinHasCounter), p.counter)
	}
	if p.by != (Doubter{}) || p.retyped != 0 || p.anyType != 0 {
		b = wire.AppendInt(b, pinHasMore)
		b = wire.AppendInt(wire.AppendInt(wire.AppendUint(wire.AppendUint(b, p.by.session), p.by.nodes), p.retyped), p.anyType)
	}
	if b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, p.rank), p.timed), p.counted); p.counted != 0 {
		b = c.AppendDot(c.AppendDot(b, p.before), p.first)
	}
	return b
}

func (c *Coder) readPin(r *wire.Reader) *pin {
	p := &pin{rank: r.Int()}
	if p.rank == pinHasCounter {
		p.counter, p.rank = r.Int(), r.Int()
	}
	if p.rank == pinHasMore {
		*p = pin{counter: p.counter, by: Doubter{r.Uint(), r.Uint()}, retyped: r.Int(), anyType: r.Int(), rank: r.Int()}
	}
	if p.timed, p.counted = r.Int(), r.Int(); p.counted != 0 {
		p.before, p.first = c.ReadDot(r), c.ReadDot(r)
	}
	return p
}

func (d Digest) withPin(p *pin) Digest {
	return d.With(uint64(p.rank + p.counter<<1)).With(uint64(p.timed)).With(uint64(p.counted)).With(p.before.Seq).With(p.first.Seq)
}
