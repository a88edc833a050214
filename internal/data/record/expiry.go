package record

import (
	"math"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// No read consults a clock. A value is there until a host logs that its deadline has passed. That record
// only marks the cells of its life. So it loses to a new base and to a longer deadline, and beats nothing.

// A Clock is a host's reading of the time that deadlines go by.
type Clock struct {
	Now       int64  // in milliseconds. It is the mesh time, less Corrected
	Corrected int64  // the sum of the steps by which the mesh clock has been put right
	SetBack   int64  // how far stamps are ahead of the mesh time
	Setting   uint16 // differs between two clocks unless only boot clocks have moved one to the other
	// A deadline before Sure that was read from another setting may not really have passed.
	Sure int64
}

// Lead is how far stamps are ahead of Now.
func (c Clock) Lead() int64 { return c.Corrected + c.SetBack }

func (c Clock) stampOf(deadline int64) int64 { return deadline + c.Lead() }

// leaptOver reports whether a timer may have come due only by a leap of the clock.
func (c Clock) leaptOver(t timer) bool { return t.setting != c.Setting && t.deadline < c.Sure }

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
	if op.now = c.Now; rule == After {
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

// Deadline is when the last of the value of s is to end, as a Clock's Now, or 0 if it has no value or no deadline.
func (s State) Deadline() int64 {
	if s.showsHead() {
		return s.headView().deadline
	}
	if !s.mayBeTimed() {
		return 0
	}
	return s.winner().deadline()
}

// Due is the next deadline that a host must log, or 0. It is before Deadline if values that were begun apart have yet to be fused.
func (s State) Due() (due int64) {
	if s.mayBeTimed() {
		v := s.view()
		due = v.due()
	}
	if s.HasHead() {
		if ofHead := s.headView().due; due == 0 || Due(ofHead, due) {
			due = ofHead
		}
	}
	return due
}

func (s State) mayBeTimed() bool {
	for i := range s.siblings {
		if s.siblings[i].life != nil || s.siblings[i].isOpaque() && s.Forked() { // a head's pin can give a deadline
			return true
		}
	}
	return false
}

// Due reports whether a deadline has come, if there is one.
func Due(deadline, now int64) bool { return deadline != 0 && deadline <= now }

// retimes reports whether an Expire changes a key with this deadline. partly says that some of its value has a sooner one.
func (op *Op) retimes(deadline int64, partly bool) bool {
	if op.Timing == NoDeadline && partly {
		return true
	}
	switch t := op.Timing; {
	case t.Rule() == KeepDeadline, t&IfUntimed != 0 && deadline != 0, op.Cond == IfDeadline && wire.NewReader(op.Match).Int() != deadline:
		return false
	case t.Rule() == NoDeadline, t&IfTimed != 0 && deadline == 0:
		return deadline != 0
	}
	return (op.Timing&IfLater == 0 || deadline != 0 && op.Delta > deadline) && (op.Timing&IfSooner == 0 || deadline == 0 || op.Delta < deadline)
}

// End is the record at dot that marks the cells of s whose deadline has come. The result shares no memory with s.
// ok is false if there is none. It leaves a collection to Head.Ended.
func (s State) End(c Clock, dot frontier.Dot) (next State, hidden []Sibling, ok bool) {
	v := s.view()
	if !Due(v.due(), c.Now) {
		return s, nil, false
	}
	if v.cells == nil {
		v = s.fullView()
	}
	siblings := slices.Clone(s.siblings)
	for i := range v.lives {
		l := &v.lives[i]
		if l.ended || !Due(l.timer.deadline, c.Now) {
			continue
		}
		var shown []Sibling
		late := false
		for cell := range v.cellsOf(l) {
			if late = late || Due(l.timer.deadline, cell.Stamp); cell.shows() {
				shown = append(shown, *cell.Sibling)
			}
		}
		if len(shown) == 0 {
			continue
		}
		// The value is a conflict if it may have ended early, or if an island that did not know the deadline wrote it afterwards.
		if c.leaptOver(l.timer) || slices.ContainsFunc(shown, func(a Sibling) bool { return a.wrotePast(l.timer.deadline, c) }) {
			for _, a := range group(shown) {
				hidden = append(hidden, a.Clone().lapsed(rank{c.stampOf(c.Now), dot}, l.births[0]))
			}
		}
		for cell := range v.cellsOf(l) {
			at := slices.IndexFunc(siblings, func(a Sibling) bool { return a.Dot == cell.Dot })
			if cell.beaten && !cell.base.aged && !cell.isHusk() { // it shares the life by increments that a floor has carried
				hidden = append(hidden, cell.Clone().losing(v.victor(), outranked))
			}
			siblings[at] = cell.marked(l.timer.deadline, dot)
			siblings[at].life.end.marks += flag(late, 1)
		}
	}
	return s.with(dot, siblings...), hidden, true
}

func (s *Sibling) wrotePast(deadline int64, c Clock) bool {
	return s.Stamp >= c.stampOf(deadline) && s.timer().deadline != deadline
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
	} else if s.showsHead() {
		return s.headView().setting
	}
	return s.winner().timer().setting
}

// HastenOp brings a key's deadline forward by some milliseconds, unless the key has got another.
func HastenOp(key []byte, deadline, by int64) Op {
	return Op{Kind: Expire, Key: key, Cond: IfDeadline, Match: wire.AppendInt(nil, deadline), Timing: At, Delta: deadline - by}
}
