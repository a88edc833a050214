package record

import (
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A life is what has become of a base's deadline. Most siblings have none. It is never changed in place.
//
// Its timers merge as a state's writes do: each origin's form a chain, and a change replaces all that
// it has seen. Of those that are left, the longest counts. An increment changes no timer,
// so it never undoes another island's deadline.
type life struct {
	timers []timer // sorted by origin
	last   deed    // of the sibling's own write
}

// A timer is one origin's last word on a deadline.
type timer struct {
	origin   frontier.Origin
	changes  uint64 // 0 for the deadline that the base was set with
	deadline int64  // or one of the two below
	setting  uint16 // of the clock that it was read from
	setAt    int64  // the stamp of the Expire that gave it, from feature level 2; or else 0
}

// As unsigned numbers these are the least and the greatest deadline.
const replaced, forever = 0, -1

type deed byte

const (
	wrote      deed = iota // a value
	wroteTimed             // and a deadline with it
	retimed                // only the deadline
	ended                  // and so the sibling has no value
)

// A lifeRoom is memory for a usual life.
type lifeRoom struct {
	life
	room [1]timer
}

func newLife(last deed, timers ...timer) *life {
	l := new(lifeRoom)
	l.life = life{append(l.room[:0], timers...), last}
	return &l.life
}

func (l *life) clone() *life {
	if l == nil {
		return nil
	}
	return newLife(l.last, l.timers...)
}

// after is l as a later write on the same base has it.
func (l *life) after(last deed) *life {
	if l == nil {
		return nil
	}
	return newLife(last, l.timers...)
}

func (l *life) did(d deed) bool { return l != nil && l.last == d }

// longest is the timer that counts, or the zero timer if there is no deadline.
func (l *life) longest() (longest timer) {
	if l == nil {
		return timer{}
	}
	for _, t := range l.timers {
		if uint64(t.deadline) > uint64(longest.deadline) {
			longest = t
		}
	}
	if longest.deadline == forever {
		return timer{}
	}
	return longest
}

// changes rises with every write or join that changes l.
func (l *life) changes() (sum uint64) {
	if l != nil {
		for _, t := range l.timers {
			sum += t.changes
		}
	}
	return sum
}

// changed is l with own in the place of every timer.
func (l *life) changed(own timer, last deed) *life {
	next := newLife(last)
	if l != nil {
		for _, t := range l.timers {
			next.timers = append(next.timers, timer{origin: t.origin, changes: t.changes})
		}
	}
	i, found := slices.BinarySearchFunc(next.timers, own, compareTimers)
	if !found {
		next.timers = slices.Insert(next.timers, i, timer{})
	}
	own.changes = next.timers[i].changes + 1
	next.timers[i] = own
	return next
}

// stepped is l with one more change, and the same deadline. It leaves the log's own timer alone, so it undoes no other island's change.
func (l *life) stepped(log frontier.Origin) *life {
	by := originNamed(Digest(1).With(uint64(log)))
	next := cmp.Or(l.clone(), newLife(wrote))
	i, found := slices.BinarySearchFunc(next.timers, timer{origin: by}, compareTimers)
	if !found {
		next.timers = slices.Insert(next.timers, i, timer{origin: by})
	}
	next.timers[i].changes++
	return next
}

func compareTimers(a, b timer) int { return cmp.Compare(a.origin, b.origin) }

// foldLife adds the life of other, which has the same base, to that of s. The
// value has ended only if it has in both, since an end does not beat a write that it has not seen.
func (s *Sibling) foldLife(other *Sibling) {
	var timers []timer
	for _, l := range []*life{s.life, other.life} {
		if l != nil {
			timers = append(timers, l.timers...)
		}
	}
	if timers == nil {
		return
	}
	if s.life.did(ended) && !other.life.did(ended) {
		s.Write, s.base, s.life = other.Write, other.base, other.life
	}
	slices.SortFunc(timers, func(a, b timer) int {
		return cmp.Or(compareTimers(a, b), cmp.Compare(b.changes, a.changes), cmp.Compare(uint64(a.deadline), uint64(b.deadline)))
	})
	folded := &life{timers: slices.CompactFunc(timers, func(a, b timer) bool { return a.origin == b.origin })}
	if s.life != nil {
		folded.last = s.life.last
	}
	s.life = folded
}

// The encoding is
//
//	life  = count × 4 + deed, then for each timer: origin number, changes × 4 + form, and if it is running: deadline, setting (2 bytes)
//
// where a deadline is a distance from the sibling's stamp. So is setAt, which comes before the changes, after timerDated.
const (
	timerDated = iota
	timerReplaced
	timerForever
	timerRunning
)

func (c *Coder) appendLife(b []byte, of *Sibling) []byte {
	b = wire.AppendUint(b, uint64(len(of.life.timers))<<2|uint64(of.life.last))
	for _, t := range of.life.timers {
		if b = wire.AppendUint(b, c.number(t.origin)); t.setAt != 0 {
			b = wire.AppendInt(append(b, timerDated), t.setAt-of.Stamp)
		}
		switch t.deadline {
		case replaced:
			b = wire.AppendUint(b, t.changes<<2|timerReplaced)
		case forever:
			b = wire.AppendUint(b, t.changes<<2|timerForever)
		default:
			b = wire.AppendInt(wire.AppendUint(b, t.changes<<2|timerRunning), t.deadline-of.Stamp)
			b = append(b, byte(t.setting), byte(t.setting>>8))
		}
	}
	return b
}

func (c *Coder) readLife(r *wire.Reader, into *Sibling) {
	head, first := r.Uint(), len(c.timers)
	var last frontier.Origin
	for n := head >> 2; n > 0 && r.Err() == nil; n-- {
		t := timer{origin: c.origin(r, r.Uint())}
		changes := r.Uint()
		if changes == timerDated {
			t.setAt, changes = into.Stamp+r.Int(), r.Uint()
		}
		switch t.changes = changes >> 2; changes & 3 {
		case timerReplaced:
		case timerForever:
			t.deadline = forever
		case timerRunning:
			if t.deadline, t.setting = into.Stamp+r.Int(), uint16(r.Byte())|uint16(r.Byte())<<8; t.deadline <= 0 {
				r.Fail()
			}
		default:
			r.Fail()
		}
		if t.origin <= last {
			r.Fail()
		}
		last, c.timers = t.origin, append(c.timers, t)
	}
	if head>>2 == 0 {
		r.Fail()
	}
	c.lives = append(c.lives, life{slices.Clip(c.timers[first:]), deed(head & 3)})
	into.life = &c.lives[len(c.lives)-1]
}

func (d Digest) withLife(l *life) Digest {
	for _, t := range l.timers {
		d = d.With(uint64(t.origin)).With(t.changes).With(uint64(t.deadline)).With(uint64(t.setting)<<8 | uint64(l.last))
	}
	return d
}
