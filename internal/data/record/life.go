package record

import (
	"cmp"
	"math"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// Each period in which a string exists is a life. It is named by its birth: the dot of a Set, or of the first
// increment that found the key missing. Cells that share a birth share their timers, and end together.
//
// A write replaces only the lives that run, and fuses those that it shows. The cells of an ended life stay beside it,
// and count again if another island has renewed that life. They go once no island can; see Gone.

// A life is what a cell knows of its own. It is never changed in place.
type life struct {
	births []frontier.Dot // sorted; nil if they are those that its base and tallies imply
	timers timers
	pins   pins
	step   uint64 // 0, or above that of every cell that its write had seen; see version.go
	lift   int64  // 0, or the stamp of its version, if that is above its base's
	last   deed   // of the cell's own write
	end    end

	earlier earlierLives // only from a disk format before 8
}

var noLife life

type deed byte

const (
	wrote      deed = iota // a value
	wroteTimed             // and a deadline with it
	retimed                // only the deadline
	expired                // a deadline that had passed, which deletes the key
)

// An end is a host's mark on a cell. It says only that a deadline has passed, and so beats no renewal.
// It is the one part of a sibling that changes under the same dot. So whatever replaces the cell takes the mark along.
type end struct {
	marks    uint64       // rises with each mark, and a join keeps the last. It is even if the life had a cell from past its deadline
	notice   frontier.Dot // the record that made this one
	deadline int64        // of the cell's life, or archived
}

// archived is the deadline of a cell that has gone to the history, and stays only to keep the version from falling.
const archived = math.MaxInt64

func (l *life) isMarked() bool   { return l != nil && l.end.marks != 0 }
func (l *life) isArchived() bool { return l != nil && l.end.deadline == archived }
func (l *life) did(d deed) bool  { return l != nil && l.last == d }

// orNone lets a caller read the fields of a life that may be nil.
func (l *life) orNone() *life { return cmp.Or(l, &noLife) }

// decidingNotice is zero unless the value depends on which record made the mark; see hasEnded. Two islands' ends otherwise have one version.
func (e end) decidingNotice() frontier.Dot {
	if e.marks%2 != 0 {
		return frontier.Dot{}
	}
	return e.notice
}

// markedLaterThan compares two copies of one cell's life.
func (l *life) markedLaterThan(other *life) bool {
	if !l.isMarked() {
		return false
	}
	a, b := l.end, other.orNone().end
	return cmp.Or(cmp.Compare(a.marks, b.marks), cmp.Compare(a.deadline, b.deadline), CompareDots(a.notice, b.notice)) > 0
}

// marked is s with one more mark. A text goes, since any renewal has a copy.
func (s Sibling) marked(deadline int64, notice frontier.Dot) Sibling {
	l := *s.life.orNone()
	l.end = end{(l.end.marks + 1) | 1, notice, deadline}
	if s.life = &l; s.base.isText() {
		s.base.value = nil
	}
	return s
}

// isHusk reports whether s has lost its value to a mark, and so can never show again.
func (s *Sibling) isHusk() bool { return s.life.isMarked() && s.base.isText() }

// A lifeRoom is memory for a usual life.
type lifeRoom struct {
	life
	room [1]timer
}

// timedLife is that of a Set with a deadline.
func timedLife(first timer) *life {
	in := new(lifeRoom)
	in.timers, in.last = append(in.room[:0], first), wroteTimed
	return &in.life
}

func (l *life) cloneIn(in *lifeRoom) *life {
	in.life = *l
	in.births, in.pins, in.timers = slices.Clone(l.births), slices.Clone(l.pins), append(in.room[:0], l.timers...)
	return &in.life
}

// births are those of the lives that s has fused. A delete has none. They may be appended to an empty slice.
func (s *Sibling) births(room []frontier.Dot) []frontier.Dot {
	if s.life != nil && s.life.births != nil {
		return s.life.births
	}
	return s.impliedBirths(room)
}

func (s *Sibling) impliedBirths(births []frontier.Dot) []frontier.Dot {
	for i := 0; i < len(s.tallies) && !s.base.exists; i++ {
		if t := &s.tallies[i]; t.born {
			births = append(births, frontier.Dot{Origin: t.origin, Seq: t.first})
		}
	}
	if len(births) == 0 && (s.base.exists || len(s.tallies) > 0) { // the second is for increments that a floor has carried to a delete
		return append(births, cmp.Or(s.base.dot, frontier.Dot{Origin: blankOrigin, Seq: 1}))
	}
	if len(births) > 1 {
		slices.SortFunc(births, CompareDots)
	}
	return births
}

// setLife gives s a copy of l, with no more in it than it needs.
func (s *Sibling) setLife(l life) {
	var room [2]frontier.Dot
	if l.births != nil && slices.Equal(l.births, s.impliedBirths(room[:0])) {
		l.births = nil
	}
	if s.life = nil; l.births != nil || len(l.timers)+len(l.pins) > 0 || l.step != 0 || l.lift != 0 || l.last != wrote || l.earlier != "" {
		s.life = l.cloneIn(new(lifeRoom))
	}
}

// timer is the one that counts for s alone.
func (s *Sibling) timer() timer {
	if s.life == nil || len(s.life.timers) == 0 {
		return timer{}
	}
	if only := s.onlyTimer(); only != nil {
		return *only
	}
	var room [2]frontier.Dot
	return s.life.timers.longest(s.births(room[:0]), s.life.pins)
}

// onlyTimer is the running timer of a cell that has one life, one timer and no pin, as most have. Or else it is nil.
func (s *Sibling) onlyTimer() *timer {
	l := s.life
	if len(l.timers) != 1 || l.births != nil || len(l.pins) > 0 || l.timers[0].deadline <= replaced {
		return nil
	}
	birth := s.base.dot
	if !s.base.exists && len(s.tallies) == 1 && s.tallies[0].born {
		birth = frontier.Dot{Origin: s.tallies[0].origin, Seq: s.tallies[0].first}
	} else if !s.base.exists {
		return nil
	}
	if l.timers[0].birth != birth {
		return nil
	}
	return &l.timers[0]
}

// deadline is 0 if s has none, or no value.
func (s *Sibling) deadline() int64 {
	if s.life.isMarked() {
		return 0
	}
	return s.timer().deadline
}

// A Gone reports whether no island can bring back a life that has these births, and that a record has noticed as over.
// That is so if each known node either was never told of them, or has been heard from with that record. With no births, all nodes must have been.
type Gone func(births []frontier.Dot, notice frontier.Dot) bool

// The encoding is
//
//	life = deed, and a bit for each part; then those parts, in the order of their bits
//	end  = marks × 2 + (1 if it is archived), notice, and if not the deadline
const (
	deedBits      = 3
	hasFirstTimer = 2 << iota // the only timer is the one that its Set gave: deadline, setting
	hasEnd
	hasStep
	hasBirths
	hasTimers
	hasLift
	hasPins
	hasEarlier
	lifeParts
)

func (s *Sibling) lifeParts() (parts uint64) {
	l := s.life
	first := len(l.timers) == 1 && l.timers[0] == firstTimer(s.base.dot, l.timers[0].deadline, l.timers[0].setting) && l.timers[0].deadline > 0
	for i, has := range [...]bool{first, l.isMarked(), l.step != 0, l.births != nil, len(l.timers) > 0 && !first, l.lift != 0, len(l.pins) > 0, l.earlier != ""} {
		if has {
			parts |= hasFirstTimer << i
		}
	}
	return parts | uint64(l.last)
}

func (c *Coder) appendLife(b []byte, of *Sibling) []byte {
	l, parts := of.life, of.lifeParts()
	b = wire.AppendUint(b, parts)
	if parts&hasFirstTimer != 0 {
		b = l.timers[0].appendDeadline(b, of.Stamp)
	}
	if parts&hasEnd != 0 {
		if b = c.AppendDot(wire.AppendUint(b, l.end.marks<<1|flag(l.isArchived(), 1)), l.end.notice); !l.isArchived() {
			b = wire.AppendInt(b, l.end.deadline-of.Stamp)
		}
	}
	if parts&hasStep != 0 {
		b = wire.AppendUint(b, l.step)
	}
	if parts&hasBirths != 0 {
		b = c.appendDots(b, l.births)
	}
	if parts&hasTimers != 0 {
		var room [2]frontier.Dot
		b = c.appendTimers(b, l.timers, of.births(room[:0]), of.Stamp)
	}
	if parts&hasLift != 0 {
		b = wire.AppendInt(b, of.Stamp-l.lift)
	}
	if parts&hasPins != 0 {
		b = c.appendPins(b, l.pins, of.Stamp)
	}
	if parts&hasEarlier != 0 {
		b = wire.AppendBytes(b, string(l.earlier))
	}
	return b
}

func (c *Coder) readLife(r *wire.Reader, into *Sibling) {
	parts := r.Uint()
	c.lives = append(c.lives, life{last: deed(parts & deedBits)})
	l := &c.lives[len(c.lives)-1]
	if into.life = l; parts >= lifeParts {
		r.Fail()
	}
	if parts&hasFirstTimer != 0 {
		t := firstTimer(into.base.dot, 0, 0)
		t.readDeadline(r, into.Stamp)
		c.timers = append(c.timers, t)
		l.timers = slices.Clip(c.timers[len(c.timers)-1:])
	}
	if parts&hasEnd != 0 {
		marks := r.Uint()
		if l.end = (end{marks >> 1, c.ReadDot(r), archived}); marks&1 == 0 {
			l.end.deadline = into.Stamp + r.Int()
		}
		if l.end.marks == 0 {
			r.Fail()
		}
	}
	if parts&hasStep != 0 {
		l.step = r.Uint()
	}
	if parts&hasBirths != 0 {
		l.births = c.readDots(r)
	}
	if parts&hasTimers != 0 {
		var room [2]frontier.Dot
		l.timers = c.readTimers(r, into.births(room[:0]), into.Stamp)
	}
	if parts&hasLift != 0 {
		l.lift = into.Stamp - r.Int()
	}
	if parts&hasPins != 0 {
		l.pins = c.readPins(r, into.Stamp)
	}
	if parts&hasEarlier != 0 {
		l.earlier = earlierLives(r.Text())
	}
}

func (d Digest) withLife(l *life) Digest {
	for _, birth := range l.births {
		d = d.withDot(birth)
	}
	d = d.With(l.step).With(uint64(l.lift)).With(uint64(l.last)).With(l.end.marks).withDot(l.end.notice).With(uint64(l.end.deadline))
	return d.withTimers(l.timers).withPins(l.pins)
}
