package record

import (
	"cmp"
	"math"
)

// A deadline that was set below a floor may be that of the write in doubt. It gives way to what the session has saved since.

// setAt is when the deadline was last changed, or 0 if that is not known.
func (l *life) setAt() (stamp int64) {
	for i := 0; l != nil && i < len(l.timers); i++ {
		stamp = max(stamp, l.timers[i].setAt)
	}
	return stamp
}

// dateOfTimer is the setAt of the timer that op gives s.
func (op *Op) dateOfTimer(s *Sibling, w Write) int64 {
	switch {
	case !op.Pins || IsRow(op.Key):
		return 0
	case op.Cond == IfDeadline: // a chore
		return s.life.setAt()
	}
	return max(w.Stamp, op.Floor)
}

// deletes reports whether l is that of a deadline which had passed when it was set. Later increments count on that as on a DEL.
func (l *life) deletes() bool { return l.did(ended) && l.changes() == 0 && l.setAt() != 0 }

// timedBy is the latest that s can have got its deadline.
func (s *Sibling) timedBy() int64 { return cmp.Or(s.life.setAt(), s.Stamp) }

// yieldDeadline has s take on the life that an Expire has pinned, if its own deadline is from below that floor.
func (s *Sibling) yieldDeadline(to *life, floor int64) {
	switch {
	case s.life.did(ended):
	case s.Stamp < floor:
		s.life = to
	case s.timedBy() < floor: // it must end anew, so that a write past the deadline becomes a conflict
		s.life = to.after(s.life.last)
	}
}

// mayHaveBecome reports whether the write in doubt may have put a value of another type in the place of the head s, with no deadline since.
func (s *Sibling) mayHaveBecome(other *Sibling) bool {
	p := s.base.pinned()
	return other.base.kind != s.base.kind && other.exists() && s.base.stamp < other.base.stamp &&
		max(other.base.stamp, other.life.setAt()) < p.anyType && p.by.mayHaveSet(other)
}

// takeDeadline is one more change of the life of s, so its version rises. A real change from the floor on takes the place of that.
func (s *Sibling) takeDeadline(of *life) {
	given := of.longest()
	given.origin, given.deadline, given.setAt = originNamed(Digest(2)), cmp.Or(given.deadline, forever), of.setAt()
	s.life = s.life.changed(given, retimed)
}

// prolong keeps such a deadline of the other siblings from ending the members or increments of s.
func (s *Sibling) prolong(siblings []Sibling) {
	if s.base.pin == nil && len(s.tallies) == 0 {
		return
	}
	own := s.life.longest()
	for i := range siblings {
		other := &siblings[i]
		switch theirs := other.life.longest(); {
		case !Due(theirs.deadline, cmp.Or(own.deadline, math.MaxInt64)-1) || other.base.compare(&s.base) != 0:
		case s.base.kind != TypeString && other.timedBy() < s.base.pinned().rank:
			other.life = s.life
		case theirs.setAt != 0 && other.timedBy() < s.floorFor(0) && theirs.deadline <= s.Stamp:
			other.life = other.life.until(own)
		}
	}
}

// until is l with the deadline of another timer. It has as many changes, since a counter's version counts those.
func (l *life) until(other timer) *life {
	next := l.clone()
	for i := range next.timers {
		if t := &next.timers[i]; t.deadline != replaced {
			t.deadline, t.setting = cmp.Or(other.deadline, forever), other.setting
		}
	}
	return next
}
