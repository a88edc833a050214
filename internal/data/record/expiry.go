package record

import (
	"math"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// No read consults a clock. A value is there until a host logs its end, which is a write on
// the value's own base. So it loses to a new base and to a longer deadline, and beats nothing.

// A Clock is a host's reading of the time that deadlines go by.
type Clock struct {
	Now       int64  // in milliseconds. It is the mesh time, less Corrected
	Corrected int64  // the sum of the steps by which the mesh clock has been put right
	SetBack   int64  // how far stamps are ahead of the mesh time
	Setting   uint16 // differs between two clocks unless only boot clocks have moved one to the other
	// A deadline before Sure that was read from another setting may not really have passed.
	Sure int64
	// Revives says that the mesh's feature level lets a collection that ends now come back whole; see revival.go.
	Revives bool
	// Unseen is as in an Op, for the key that ends. Those rows become conflicts, since their island may not know of the deadline.
	Unseen *frontier.Frontier
}

func (c Clock) stampOf(deadline int64) int64 { return deadline + c.Corrected + c.SetBack }

// Timing is what a Set or an Expire does to its key's deadline.
type Timing uint8

// The timings.
const (
	NoDeadline Timing = iota
	KeepDeadline
	After      // Delta milliseconds
	At         // Delta, as a Clock's Now
	AtMeshTime // Delta

	passed // only from Op.On. It deletes the key
)

// An Expire takes effect only if all that its Timing has of these holds. No deadline counts as the latest.
const (
	IfUntimed Timing = 8 << iota
	IfTimed
	IfLater
	IfSooner

	timingConds = IfUntimed | IfTimed | IfLater | IfSooner
)

// Rule is t without its conditions.
func (t Timing) Rule() Timing { return t &^ timingConds }

// On readies op for Apply on a host whose clock reads c.
func (op *Op) On(c Clock) {
	rule := op.Timing.Rule()
	if rule == After {
		op.Delta = c.Now + min(op.Delta, math.MaxInt64-c.Now)
	} else if rule == AtMeshTime {
		op.Delta -= max(c.Corrected, op.Delta-math.MaxInt64)
	} else if rule != At {
		return
	}
	if op.Cond == IfDeadline { // it must end like any value, since a delete would beat another island's renewal
		op.Delta = max(op.Delta, c.Now+1)
	}
	if rule, op.setting = At, c.Setting; op.Delta <= c.Now {
		rule = passed
	}
	op.Timing = op.Timing&timingConds | rule
}

// Deadline is when the value of s is to end, as a Clock's Now, or 0 if it has no value or no deadline.
func (s State) Deadline() int64 {
	for i := range s.siblings {
		if s.siblings[i].life != nil {
			return s.winner().deadline()
		}
	}
	return 0
}

func (s *Sibling) deadline() int64 {
	if s.life.did(ended) || s.base.empty {
		return 0
	}
	return s.life.longest().deadline
}

// Due reports whether a deadline has come, if there is one.
func Due(deadline, now int64) bool { return deadline != 0 && deadline <= now }

// retimes reports whether an Expire changes a key with this deadline.
func (op *Op) retimes(deadline int64) bool {
	switch t := op.Timing; {
	case t.Rule() == KeepDeadline, t&IfUntimed != 0 && deadline != 0, op.Cond == IfDeadline && wire.NewReader(op.Match).Int() != deadline:
		return false
	case t.Rule() == NoDeadline, t&IfTimed != 0 && deadline == 0:
		return deadline != 0
	}
	return (op.Timing&IfLater == 0 || deadline != 0 && op.Delta > deadline) && (op.Timing&IfSooner == 0 || deadline == 0 || op.Delta < deadline)
}

// firstLife is that of the base which op puts in the place of s.
func (s *Sibling) firstLife(op *Op, w Write) *life {
	switch rule := op.Timing.Rule(); {
	case rule == At:
		return newLife(wroteTimed, timer{origin: w.Dot.Origin, deadline: op.Delta, setting: op.setting})
	case rule == passed:
		return newLife(ended, timer{origin: w.Dot.Origin, deadline: max(w.Stamp, 1), setAt: op.dateOfTimer(s, w)})
	case rule == KeepDeadline && s.deadline() != 0:
		kept := s.life.longest()
		kept.origin, kept.changes = w.Dot.Origin, 0
		return newLife(wrote, kept)
	}
	return nil
}

// retimed is s with the deadline of op. It still names the value's writer.
func (s *Sibling) retimed(op *Op, w Write) Sibling {
	own := timer{origin: w.Dot.Origin, deadline: forever, setAt: op.dateOfTimer(s, w)}
	if op.Timing.Rule() == At {
		own.deadline, own.setting = op.Delta, op.setting
	}
	next := *s
	next.Dot, next.Stamp, next.life = w.Dot, w.Stamp, s.life.changed(own, retimed)
	next.pinDeadline(op.pinFloor(), op.ValueFloor, op.doubter())
	return next
}

// reborn is the base on which counting goes on once s has ended. Islands that have
// ended the same deadline derive the same one, so their new counts add up.
func (s *Sibling) reborn() *Sibling {
	next := base{dot: s.base.dot, stamp: s.base.stamp, era: max(s.base.era+1, overText+1, s.life.longest().deadline)}
	if next.raisePin(s.base.pinned().rank, 0); s.base.pinned().counter != 0 {
		next.joinPin(pin{counter: s.base.pin.counter, by: s.base.pin.by})
	}
	born := &Sibling{base: next, tallies: mergeTallies(s.floored(&next), nil), ties: s.ties, shares: s.shares}
	born.unpark()
	return born
}

// End is the record at dot that ends the value of s, which must be Due. The result shares no memory with s.
// The marker keeps its tallies, which count again if another island has kept the value.
func (s State) End(c Clock, dot frontier.Dot) (next State, hidden []Sibling) {
	winner := s.winner()
	own := winner.life.longest()
	leaptOver := own.setting != c.Setting && own.deadline < c.Sure
	early := leaptOver || s.countedPast(winner, c.stampOf(own.deadline)) || s.Forked() && (s.endedEarly(own.deadline) || s.endsLastingCount(winner))
	if hidden = s.Losing(); early {
		hidden = append(hidden, winner.losing(&base{dot: dot, stamp: c.stampOf(c.Now)}, lapsed))
	}
	own.origin = dot.Origin
	marker := winner.ending(own)
	marker.Dot, marker.Stamp, marker.ties = dot, s.Stamp(), s.TiesAt(dot, false)
	if marker.base.kind != TypeString {
		marker.base.endHead(c, early)
	}
	s.touch(&marker, false)
	if s.passOn(&marker, nil); marker.base.kind != TypeString && c.Revives { // see chore.go
		hidden = slices.DeleteFunc(hidden, func(a Sibling) bool { return a.base.kind == TypeString })
		return s.leaving(dot, append(s.beatenSiblings(), marker)...), hidden
	}
	return State{mergeContexts(nil, s.context, []frontier.Dot{dot}), []Sibling{marker.Clone()}}, hidden
}

// ending is s once its value has ended.
func (s *Sibling) ending(own timer) Sibling {
	marker := *s
	marker.life = s.life.changed(own, ended)
	if _, isNumber := marker.base.number(); isNumber { // see carry, which must take the same increments as before
		marker.base.exists = false
	}
	if marker.base.kind == TypeString {
		marker.base.value = nil
	}
	return marker
}

// countedPast reports whether an island that knew nothing of the winner's deadline wrote the value after it.
// Every sibling that has not lost is part of that value, whatever its base.
func (s State) countedPast(winner *Sibling, stamp int64) bool {
	return s.Forked() && slices.ContainsFunc(s.without(s.Losing()).siblings, func(a Sibling) bool {
		return a.Stamp > stamp && a.exists() && a.deadline() != winner.deadline()
	})
}

// endsLastingCount reports whether a count that began after an expiry, with no deadline, ends by that of an earlier one which was added to it.
func (s State) endsLastingCount(winner *Sibling) bool {
	own := slices.DeleteFunc(slices.Clone(s.siblings), func(a Sibling) bool { return a.base.compare(&winner.base) != 0 })
	return winner.base.kind == TypeString && winner.base.spent != nil && len(own) > 0 &&
		!slices.ContainsFunc(own, func(a Sibling) bool { return !a.exists() || a.deadline() != 0 })
}

// EndOps asks a host to end as many of some keys as fit in a request, if their deadlines have come by its clock.
func EndOps(keys [][]byte) (ops []Op) {
	size := 0
	for _, key := range keys[:min(len(keys), MaxOps)] {
		if size += len(key); size <= MaxRequestBytes {
			ops = append(ops, Op{Kind: End, Key: key})
		}
	}
	return ops
}

// TimedBy is the setting of the clock that the deadline of s was read from, or 0 if it has none.
func (s State) TimedBy() (setting uint16) {
	if s.Deadline() == 0 {
		return 0
	}
	return s.winner().life.longest().setting
}

// HastenOp brings a key's deadline forward by some milliseconds, unless the key has got another.
func HastenOp(key []byte, deadline, by int64) Op {
	return Op{Kind: Expire, Key: key, Cond: IfDeadline, Match: wire.AppendInt(nil, deadline), Timing: At, Delta: deadline - by}
}
