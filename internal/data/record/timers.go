package record

import (
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// The timers of some lives merge as a state's writes do. Each log's changes to one life form a chain, and a change
// replaces all that it has seen. Of those that are left, the longest counts. A life with no timer at all lasts for ever.
// Only a change of deadline writes one, so an increment never undoes another island's deadline.
//
// They are sorted by birth and origin, and never changed in place.
type timers []timer

// A timer is one log's last word on the deadline of one life.
type timer struct {
	birth    frontier.Dot
	origin   frontier.Origin
	changes  uint64 // 0 for the deadline that the life began with
	deadline int64  // or one of the two below
	setting  uint16 // of the clock that it was read from
	by       signer // of the change that gave it; zero for the first, and once it is replaced
}

const replaced, forever = 0, -1

// compareDeadlines puts replaced before all others, and forever after.
func compareDeadlines(a, b int64) int { return cmp.Compare(uint64(a), uint64(b)) }

func compareTimers(a, b timer) int {
	return cmp.Or(CompareDots(a.birth, b.birth), cmp.Compare(a.origin, b.origin))
}

// firstTimers are those of a life that op begins.
func firstTimers(birth frontier.Dot, op *Op) timers {
	if op.Timing.Rule() != At {
		return nil
	}
	return timers{firstTimer(birth, op.Delta, op.setting)}
}

func firstTimer(birth frontier.Dot, deadline int64, setting uint16) timer {
	return timer{birth: birth, origin: birth.Origin, deadline: deadline, setting: setting}
}

func (ts timers) join(other timers) timers {
	if len(other) == 0 || slices.Equal(ts, other) {
		return ts
	}
	all := sortedTogether(ts, other, func(a, b timer) int {
		return cmp.Or(compareTimers(a, b), cmp.Compare(b.changes, a.changes), compareDeadlines(a.deadline, b.deadline))
	})
	return slices.CompactFunc(all, func(a, b timer) bool { return compareTimers(a, b) == 0 })
}

func (ts timers) has(birth frontier.Dot) bool {
	return slices.ContainsFunc(ts, func(t timer) bool { return t.birth == birth })
}

// changed gives some lives, which the write w fuses, the deadline of op in the place of all that they had.
func (ts timers) changed(births []frontier.Dot, op *Op, w Write) timers {
	next := append(make(timers, 0, len(ts)+len(births)+1), ts...)
	for i, t := range next {
		if slices.Contains(births, t.birth) {
			next[i] = timer{birth: t.birth, origin: t.origin, changes: t.changes}
		}
	}
	for _, birth := range births {
		if !ts.has(birth) {
			next = append(next, firstTimer(birth, replaced, 0))
		}
	}
	own := timer{birth: births[0], origin: w.Dot.Origin, changes: 1, deadline: forever, by: op.signer(w)}
	if op.Timing.Rule() == At {
		own.deadline, own.setting = op.Delta, op.setting
	}
	own.by.stamp = max(own.by.stamp, op.Floor)
	if op.Cond == IfDeadline { // a chore, which keeps the app's name
		own.by = ts.longest(births, nil).by
	}
	if i := slices.IndexFunc(next, func(t timer) bool { return compareTimers(t, own) == 0 }); i >= 0 {
		own.changes += next[i].changes
		next[i] = own
	} else {
		next = append(next, own)
	}
	slices.SortFunc(next, compareTimers)
	return next
}

// overruled is changed by a pin, under an origin that no log has.
func (ts timers) overruled(births []frontier.Dot, by pin) timers {
	given := Op{Delta: by.timer.deadline, setting: by.timer.setting}
	if given.Delta != 0 {
		given.Timing = At
	}
	return ts.changed(births, &given, Write{Dot: frontier.Dot{Origin: originNamed(2)}})
}

// longest is the timer that counts for some fused lives, or the zero timer if they have no deadline.
func (ts timers) longest(births []frontier.Dot, pinned pins) (longest timer) {
	if len(ts) == 1 && len(births) == 1 && len(pinned) == 0 && ts[0].birth == births[0] && ts[0].deadline > replaced {
		return ts[0] // as a rule
	}
	for _, birth := range births {
		if !ts.has(birth) {
			return timer{}
		}
	}
	var changedAt int64
	for i := 0; i < len(ts) && len(pinned) > 0; i++ {
		if slices.Contains(births, ts[i].birth) {
			changedAt = max(changedAt, ts[i].by.stamp)
		}
	}
	for _, t := range ts {
		if t.deadline == replaced || !slices.Contains(births, t.birth) {
			continue
		}
		if t = pinned.overrule(t, changedAt); compareDeadlines(t.deadline, longest.deadline) > 0 {
			longest = t
		}
	}
	if longest.deadline == forever {
		return timer{}
	}
	return longest
}

// The encoding is
//
//	timers = count, then for each: place of its birth, origin number, changes × 4 + form,
//	         if it is running: deadline, setting (2 bytes), and if it is a change that is not replaced: signer
//
// where times are distances from a stamp.
const (
	timerReplaced = iota
	timerForever
	timerRunning
)

func (t *timer) form() uint64 {
	switch t.deadline {
	case replaced:
		return timerReplaced
	case forever:
		return timerForever
	}
	return timerRunning
}

// appendTimers takes sorted births, which must have those of all the timers.
func (c *Coder) appendTimers(b []byte, ts timers, births []frontier.Dot, stamp int64) []byte {
	b = wire.AppendUint(b, uint64(len(ts)))
	for _, t := range ts {
		b = wire.AppendUint(wire.AppendUint(b, uint64(slices.Index(births, t.birth))), c.number(t.origin))
		if b = wire.AppendUint(b, t.changes<<2|t.form()); t.form() == timerRunning {
			b = t.appendDeadline(b, stamp)
		}
		if t.isSigned() {
			b = c.appendSigner(b, t.by, stamp)
		}
	}
	return b
}

func (c *Coder) readTimers(r *wire.Reader, births []frontier.Dot, stamp int64) timers {
	first := len(c.timers)
	var last timer
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		place := r.Uint()
		t := timer{origin: c.origin(r, r.Uint())}
		form := r.Uint()
		switch t.changes = form >> 2; form & 3 {
		case timerReplaced:
		case timerForever:
			t.deadline = forever
		case timerRunning:
			t.readDeadline(r, stamp)
		default:
			r.Fail()
		}
		if t.isSigned() {
			t.by = c.readSigner(r, stamp)
		}
		if place < uint64(len(births)) {
			t.birth = births[place]
		}
		if t.origin == 0 || t.birth.Origin == 0 || compareTimers(t, last) <= 0 {
			r.Fail()
		}
		last, c.timers = t, append(c.timers, t)
	}
	if len(c.timers) == first {
		return nil
	}
	return slices.Clip(c.timers[first:])
}

func (t *timer) isSigned() bool { return t.changes > 0 && t.deadline != replaced }

func (t *timer) appendDeadline(b []byte, stamp int64) []byte {
	return append(wire.AppendInt(b, t.deadline-stamp), byte(t.setting), byte(t.setting>>8))
}

func (t *timer) readDeadline(r *wire.Reader, stamp int64) {
	t.deadline, t.setting = stamp+r.Int(), uint16(r.Byte())|uint16(r.Byte())<<8
	if t.deadline <= 0 {
		r.Fail()
	}
}

func (d Digest) withTimers(ts timers) Digest {
	for _, t := range ts {
		d = d.withDot(t.birth).With(uint64(t.origin)).With(t.changes).With(uint64(t.deadline)).With(uint64(t.setting))
	}
	return d
}
