package record

import (
	"bytes"
	"slices"

	"atoll/internal/data/frontier"
)

// Apply runs op as the write w, whose dot must be later than any of its origin in s. hidden are the losers
// that the write replaces, which the caller must archive with it. Unless the status is Applied, next is s.
// The new state keeps op.Value, so the caller must not change it.
//
// It writes only a string or a row. The caller must first take the members of a collection that op replaces.
func (s State) Apply(op Op, w Write) (next State, hidden []Sibling, r Result) {
	return s.apply(new(room), &op, w)
}

// A Place is memory for one state at a time.
type Place struct{ room }

// ApplyIn is Apply for a host, whose s is on loan. The new state shares nothing with s, and is valid until p is used again.
func (s State) ApplyIn(p *Place, op *Op, w Write) (next State, hidden []Sibling, r Result) {
	switch next, hidden, r = s.apply(&p.room, op, w); {
	case r.Status != Applied, !next.HasSibling(w.Dot), op.Kind > Incr, op.Merging == Amends:
		next = next.Clone()
	case op.Kind == Incr && len(next.siblings) == 1: // all else of it is new
		own := &next.siblings[0]
		own.base.value, own.ties = bytes.Clone(own.base.value), slices.Clone(own.ties)
	}
	return next, hidden, r
}

func (s State) apply(in *room, op *Op, w Write) (next State, hidden []Sibling, r Result) {
	v := s.view()
	if r = s.check(&v, op); r.Status != Applied && (r.Status != Skipped || !op.mustOutrank(&v)) {
		return s, nil, r
	}
	if v.winner.base.isStock() {
		r.Status = WrongType
		return s, nil, r
	}
	if op.Timing == passed && !r.Existed { // like a Del of no key, it beats nothing
		return s, nil, r
	}
	w.Stamp = max(w.Stamp, s.Stamp())
	own, replacesAll := &in.siblings[0], false
	switch {
	case op.Merging == Withdraws && len(op.Doubts) == 0:
		return s.with(w.Dot, s.heads()...), v.losing(), r
	case op.Kind == Incr:
		*own = s.counted(&v, op, w, in.tallies[:0])
	case op.Kind == Expire && op.Timing.Rule() != passed:
		*own = v.retimed(op, w)
	case op.Merging == Amends && r.Existed:
		*own = Sibling{Write: w, base: v.winner.base}
		own.base.value = op.Value
		v.goOn(own, op, w, v.winner.life.orNone())
	default:
		v.overwrite(own, op, w.above(s.highest(&v)))
		replacesAll = true
	}
	own.ties = s.tiesAfter(op, w.Dot, v.winner)
	left := s.heads()
	if !replacesAll {
		left = v.appendEnded(left, op.Gone)
	}
	if len(left) > 0 {
		left = append(left, *own)
		detachAll(left)
		return s.withOwn(w.Dot, left), v.losing(), r
	}
	return State{in.keep(s.context(), []frontier.Dot{w.Dot}), in.siblings[:]}, v.losing(), r
}

// check gives the result of op, as far as it depends on what the key shows.
func (s State) check(v *view, op *Op) (r Result) {
	var text [20]byte
	old, existed := v.winner.value(text[:0])
	if v.underHead {
		old, existed = s.Value(nil)
	}
	r.Existed = existed
	if existed && v.underHead && (op.WantOld || op.Kind == Incr || op.Kind == Expire || op.Cond == IfEqual) {
		r.Status = OtherType
		return r
	}
	if op.WantOld && existed {
		r.Old = append([]byte{}, old...)
	}
	switch {
	case s.outdates(op):
		r.Status = Outdated
	case !op.allowed(old, existed), op.Kind == Expire && !op.retimes(v.winner.deadline(), v.due() != 0):
		r.Status = Skipped
	case op.Kind == Incr && op.Cond != Derived && !v.winner.base.isStock(): // CountTo has checked a derived one
		r.Number, r.Status = add(old, existed, op.Delta)
	}
	return r
}

// mustOutrank reports whether a plain DEL or PERSIST that finds nothing to do is a write even so.
// It is if nothing yet outranks a write in doubt, which another island may have saved.
func (op *Op) mustOutrank(v *view) bool {
	if op.Cond != Always && op.Cond != Derived || op.Floor <= v.winner.base.stamp {
		return false
	}
	return op.Kind == Del || op.Kind == Expire && op.Timing == NoDeadline && v.winner.exists() && v.winner.life.orNone().pins.lack(op)
}

// Meets reports whether the condition of a Require holds.
func (s State) Meets(op *Op) bool {
	return op.allowed(s.Value(nil)) && !s.outdates(op)
}

func (s State) outdates(op *Op) bool {
	return op.Cond == IfVersion && (op.Freed || !s.atVersion(op.Match))
}

func (op *Op) allowed(old []byte, existed bool) bool {
	switch {
	case !existed:
		return op.Kind != Del && op.Kind != Expire && op.Cond != IfPresent && op.Cond != IfEqual
	case op.Cond == IfEqual:
		return bytes.Equal(old, op.Match)
	}
	return op.Cond != IfAbsent
}

func add(old []byte, existed bool, delta int64) (int64, Status) {
	n, ok := ParseInt(old)
	if existed && !ok {
		return 0, NotInteger
	}
	sum := wide{low: n}.plusParts(wide{low: delta})
	if sum.wraps != 0 {
		return 0, Overflow
	}
	return sum.low, Applied
}

// highest is the greatest rank that anything of s has, even if it has lost.
func (s State) highest(v *view) rank {
	top := v.top()
	if v.cells == nil {
		return top.rank()
	}
	head, _, _ := s.headTop()
	return head.max(top.rank())
}

// overwrite makes the cell of a Set or a Del. A Set begins a life.
func (v *view) overwrite(next *Sibling, op *Op, w Write) {
	*next = Sibling{}
	next.Write, next.base.dot, next.base.stamp, next.base.author, next.base.dated = w, w.Dot, w.Stamp, op.Author, op.Merging == Dated
	if op.Kind == Set && op.Timing != passed {
		next.base.value, next.base.exists = op.Value, true
	}
	var l life
	switch op.Timing.Rule() {
	case NoDeadline:
		if !op.Merging.Pins() {
			return
		}
	case At:
		next.life = timedLife(firstTimer(w.Dot, op.Delta, op.setting))
		return
	case passed:
		l.last = expired
	case KeepDeadline:
		if kept := v.winner.timer(); kept.deadline != 0 && v.winner.exists() {
			l.timers = timers{firstTimer(w.Dot, kept.deadline, kept.setting)}
		}
	}
	if op.Merging.Pins() {
		l.pins = l.pins.after(op, timer{}, nil)
		next.Stamp = max(next.Stamp, l.pins.floor())
		next.base.stamp = next.Stamp
	}
	next.setLife(l)
}

// counted is the cell of an increment. One that finds the key missing begins a life.
func (s State) counted(v *view, op *Op, w Write, tallies []tally) (next Sibling) {
	from, isRow := v.winner, IsRow(op.Key)
	if from.exists() {
		next = from.incremented(op, w, s.isUpToDate(v, w.Dot.Origin, isRow), tallies)
		v.goOn(&next, op, w, from.life.orNone())
		return next
	}
	nothing := Sibling{base: op.Under.baseFor(&from.base, !s.Written() && !isRow)}
	if nothing.base.dot == from.base.dot && !from.life.isMarked() {
		nothing.base.author, nothing.shares = from.base.author, from.shares
	}
	if isRow && !s.IsZero() {
		nothing.saw = new(slices.Clone(s.context()))
	}
	next = nothing.incremented(op, w, false, tallies)
	v.goOn(&next, op, w, &life{pins: from.life.orNone().pins})
	return next
}

// isUpToDate reports whether the winner surely has the last that a log has counted on its base. A string's has, unless a pin has brought
// it back after a Set. A row's may be another island's older copy, since a delete of the collection takes only the cells that it has.
func (s State) isUpToDate(v *view, log frontier.Origin, isRow bool) bool {
	if !isRow && v.top().stamp == v.winner.base.stamp {
		return true
	}
	i := slices.IndexFunc(s.context(), func(d frontier.Dot) bool { return d.Origin == log })
	if i < 0 || s.context()[i] == v.winner.Dot || s.context()[i] == v.winner.base.dot {
		return true
	}
	return slices.ContainsFunc(v.cells, func(c cell) bool { return c.Dot == s.context()[i] && c.shows() })
}

// retimed is the winner with the deadline of op. It still names the value's writer. It is a copy, so a Set that has missed it makes a conflict of it.
func (v *view) retimed(op *Op, w Write) Sibling {
	next := *v.winner
	next.Dot, next.Stamp, next.life = w.Dot, w.Stamp, nil
	v.goOn(&next, op, w, v.winner.life.orNone())
	return next
}

// goOn gives a cell that keeps its base what follows from a life: with the deadline and the pins of op, and a version above that of v.
func (v *view) goOn(next *Sibling, op *Op, w Write, from *life) {
	if v.cells == nil && v.winner.life == nil && len(op.Doubts) == 0 && op.Kind != Expire {
		return
	}
	l := *from
	if l.last, l.end, l.step = wrote, (end{}), 0; l.births == nil {
		l.births = next.impliedBirths(nil)
	}
	if op.Kind == Expire {
		l.last, l.timers = retimed, l.timers.changed(l.births, op, w)
	}
	held := l.pins
	l.pins = held.after(op, l.timers.longest(l.births, held), l.timers)
	if v.overrulesHead {
		l.pins = l.pins.join(held)
	}
	next.Stamp = max(next.Stamp, l.pins.floor())
	if l.lift = v.liftAbove(&next.base, l.pins); l.lift <= next.base.stamp {
		l.lift = 0
	}
	if len(l.timers)+len(l.pins) > 0 || l.lift != 0 || !v.hasPlainVersion() {
		l.step = v.lastStep() + 1
	}
	next.setLife(l)
}

// appendEnded appends the cells that a write leaves: those of ended lives which another island may yet renew.
func (v *view) appendEnded(left []Sibling, gone Gone) []Sibling {
	if len(v.siblings) > 1 {
		left = slices.Grow(left, len(v.siblings))
	}
	for i := 0; v.cells == nil && i < len(v.siblings); i++ {
		if a := &v.siblings[i]; a.life.isMarked() && a.mayCountAgain() && (gone == nil || !gone.has(a, a.births(nil))) {
			left = append(left, *a)
		}
	}
	for i := range v.lives {
		l, stays := &v.lives[i], false
		for c := range v.cellsOf(l) {
			stays = stays || l.ended && !gone.has(c.Sibling, l.births)
		}
		for c := range v.cellsOf(l) {
			carried := c.beaten && c.followsDoubt() && v.winner.exists()
			if stays && c.mayCountAgain() && !c.void && !carried {
				left = append(left, *c.Sibling)
			}
		}
	}
	return left
}

// mayCountAgain is for a marked cell.
func (s *Sibling) mayCountAgain() bool {
	return !s.life.isArchived() && (!s.isHusk() || s.followsDoubt())
}

// has is for a marked cell. Increments after a doubt may count on the Set of a node that was never told of their life.
func (g Gone) has(a *Sibling, births []frontier.Dot) bool {
	if a.followsDoubt() {
		births = nil
	}
	return g != nil && g(births, a.life.end.notice)
}

// stringsLeft is for the write at dot of a collection whose rank is top. It gives the cells that stay, and the losers to archive.
func (s State) stringsLeft(op *Op, top rank, dot frontier.Dot) (left, hidden []Sibling) {
	if !s.hasCell() {
		return nil, nil
	}
	v := s.view()
	left = v.appendEnded(nil, op.Gone)
	for _, a := range s.siblings {
		own := a.top()
		switch {
		case a.isOpaque(), own.rank().compare(top) < 0, slices.ContainsFunc(left, a.Is):
		case a.life.isArchived():
			left = append(left, a)
		default:
			left = append(left, a.marked(archived, dot))
		}
	}
	return left, v.losing()
}
