package record

import (
	"cmp"
	"math"
	"slices"

	"atoll/internal/data/frontier"
)

// A view is what the cells of a state come to. It depends on the state alone: no clock, and no order of merging.
type view struct {
	siblings []Sibling
	// winner has the cells that show, folded into one. If none does, it has only the base that ranks highest. Do not change it.
	winner *Sibling
	// cells is sorted from the greatest base down. It is nil if any other sibling has simply ended; see lastOfLives.
	cells []cell
	lives []lifeView
	// underHead says that a collection outranks them all.
	underHead bool
	// overrulesHead says that one would, but for a pin.
	overrulesHead bool
	// deletedAt is 0, unless the collection is below a DEL; see outlastsDelete.
	deletedAt int64
}

// A cell is a sibling of a string or a row, with what has become of it.
type cell struct {
	*Sibling
	life   *lifeView
	void   bool // a pin has beaten it
	beaten bool // by that, or by a greater base
}

func (c *cell) runs() bool  { return !c.life.ended && !c.isHusk() }
func (c *cell) shows() bool { return c.runs() && !c.beaten }

// A lifeView is the lives that some cells have fused.
type lifeView struct {
	life
	timer    timer
	ended    bool
	from, to int // its cells are among these
}

var neverWritten Sibling

func (s State) view() view {
	switch {
	case len(s.siblings) == 0:
		return view{winner: &neverWritten}
	case len(s.siblings) == 1 && !s.siblings[0].isOpaque():
		return view{siblings: s.siblings, winner: &s.siblings[0]}
	}
	if last := s.lastOfLives(); last != nil {
		return view{siblings: s.siblings, winner: last}
	}
	return s.fullView()
}

func (s State) fullView() view {
	v := view{siblings: s.siblings, cells: make([]cell, 0, len(s.siblings))}
	for i := range s.siblings {
		if a := &s.siblings[i]; !a.isOpaque() && !a.life.isArchived() {
			v.cells = append(v.cells, cell{Sibling: a})
		}
	}
	slices.SortFunc(v.cells, func(a, b cell) int { return compareCells(a.Sibling, b.Sibling) })
	headTop, headBy, headPins := s.headTop()
	v.foldLives(headPins)
	v.applyPins(headPins)
	v.voidSpent()
	top := v.settle()
	outranked := headTop.compare(top.rank()) > 0
	if !outranked && headTop != (rank{}) && s.outlastsDelete(&v.cells[0]) && !slices.ContainsFunc(v.cells, func(c cell) bool { return c.shows() && c.exists() }) {
		outranked, v.deletedAt = true, top.stamp
	}
	if v.overrulesHead = outranked && v.beatsHead(headBy); outranked && !v.overrulesHead {
		v.yieldTo(headTop)
	} else {
		v.fold(top)
	}
	return v
}

func (s State) winner() *Sibling { return s.view().winner }

// foldLives finds the cells that share a life, and whether that has ended.
func (v *view) foldLives(headPins pins) {
	v.lives = make([]lifeView, len(v.cells))
	timed := len(headPins) > 0 || slices.ContainsFunc(v.cells, func(c cell) bool { return c.Sibling.life != nil })
	fuses := timed && State{siblings: v.siblings}.sharesBirths()
	for i := range v.cells {
		c := &v.cells[i]
		c.life = &v.lives[i]
		if c.life.from, c.life.to = i, i+1; !timed {
			continue
		}
		own := c.Sibling.life.orNone()
		c.life.life = life{births: c.births(nil), timers: own.timers, pins: own.pins, earlier: own.earlier}
		for j := 0; fuses && j < i; j++ {
			if other := v.cells[j].life; other != c.life && slices.ContainsFunc(other.births, c.life.has) {
				v.fuse(c.life, other)
			}
		}
	}
	all := headPins
	for i := range v.lives {
		all = all.join(v.lives[i].pins)
	}
	for i := range v.lives {
		if l := &v.lives[i]; len(l.births) > 0 {
			v.retime(l, all)
			l.timer = l.timers.longest(l.births, l.pins)
			l.ended = v.hasEnded(l)
		}
	}
}

func (l *life) has(birth frontier.Dot) bool { return slices.Contains(l.births, birth) }

func (l *life) add(other *life) {
	l.births = slices.Compact(sortedTogether(l.births, other.births, CompareDots))
	l.timers, l.pins, l.earlier = l.timers.join(other.timers), l.pins.join(other.pins), l.earlier.join(other.earlier)
}

func (v *view) fuse(into, other *lifeView) {
	into.add(&other.life)
	into.from = min(into.from, other.from)
	*other = lifeView{}
	for i := range v.cells {
		if v.cells[i].life == other {
			v.cells[i].life = into
		}
	}
}

// cellsOf yields those of one life.
func (v *view) cellsOf(l *lifeView) func(yield func(*cell) bool) {
	return func(yield func(*cell) bool) {
		for i := l.from; i < l.to; i++ {
			if v.cells[i].life == l && !yield(&v.cells[i]) {
				return
			}
		}
	}
}

// retime gives a life that writes in doubt have begun the deadline that their app has since given the key.
// That is for a count that adds to the app's own, and for a value that has taken the members of its collection.
func (v *view) retime(l *lifeView, all pins) {
	for _, p := range all {
		inDoubt := p.kind == afterRetime
		for c := range v.cellsOf(l) {
			inDoubt = inDoubt && p.mayHaveBegun(c.Sibling)
		}
		if inDoubt {
			l.timers = l.timers.overruled(l.births, p)
		}
	}
}

// hasEnded reports whether the marks on the cells of l say all that its deadline does. A host must look again if a merge has
// brought a cell with none. So it must if one may have been written past the deadline, until a single record has archived them all.
func (v *view) hasEnded(l *lifeView) bool {
	var notice frontier.Dot
	passed, late, apart, onlyHusks := false, false, false, true
	for c := range v.cellsOf(l) {
		if !c.Sibling.life.isMarked() {
			return false
		}
		mark := c.Sibling.life.end
		notice = cmp.Or(notice, mark.notice)
		passed, late = passed || Due(l.timer.deadline, mark.deadline), late || Due(l.timer.deadline, c.Stamp)
		apart, onlyHusks = apart || mark.notice != notice, onlyHusks && c.isHusk()
	}
	return passed && !(late && apart) || onlyHusks
}

// applyPins finds the cells that are writes in doubt, and have been overruled.
func (v *view) applyPins(headPins pins) {
	if len(headPins) == 0 && !slices.ContainsFunc(v.cells, func(c cell) bool { return len(c.Sibling.life.orNone().pins) > 0 }) {
		return
	}
	for i := range v.cells {
		c := &v.cells[i]
		c.void = slices.ContainsFunc(headPins, func(p pin) bool { return p.voids(c.signer()) })
		for _, lesser := range v.cells[i+1:] {
			c.void = c.void || lesser.base.compare(&c.base) < 0 && slices.ContainsFunc(lesser.Sibling.life.orNone().pins, c.losesTo)
		}
	}
}

// losesTo is for the pin of a cell with a lesser base. Increments count on a value in doubt, and so beat it only if it had expired by then.
func (c *cell) losesTo(p pin) bool {
	if p.kind == afterCount {
		t, by := c.life.timer, signer{c.base.stamp, c.Writer, c.base.author}
		if len(c.tallies) > 0 { // it names only the node of its last increment
			by.node = p.Node
		}
		return c.base.exists && p.beats(by) && t.by.stamp < p.values && Due(t.deadline, p.counted)
	}
	return p.beats(c.signer())
}

// beatsHead reports whether the collection that ranks highest is a write in doubt, and has been overruled.
func (v *view) beatsHead(by signer) bool {
	return slices.ContainsFunc(v.cells, func(c cell) bool {
		return !c.beaten && slices.ContainsFunc(c.Sibling.life.orNone().pins, func(p pin) bool { return p.beats(by) })
	})
}

// settle gives the greatest base, and finds the cells that do not count with it. An ended cell has its place too,
// so a string's value is picked first, and then its deadline applies. A row comes here without its ended cells.
func (v *view) settle() (top base) {
	var first, set *cell // with the greatest base; with the greatest that counts and is not blank
	for i := range v.cells {
		c := &v.cells[i]
		switch {
		case c.void, c.base.isText() && slices.ContainsFunc(v.cells, func(count cell) bool { return count.hadSeen(c.base.dot) }):
			c.beaten = true
		case first == nil:
			first, top = c, c.base.bare()
		case set != nil:
			c.beaten = c.base.compare(&set.base) != 0 && !c.hadSeen(set.base.dot)
		default:
			c.beaten = c.base.compare(&top) != 0 && !slices.ContainsFunc(v.cells[:i], func(blank cell) bool { return !blank.beaten && blank.follows(c.Sibling) })
		}
		if set == nil && !c.beaten && !c.base.isBlank() {
			set = c
		}
	}
	return top
}

// yieldTo follows settle if a collection ranks higher.
func (v *view) yieldTo(head rank) {
	v.underHead, v.winner = true, &Sibling{Write: Write{Dot: head.dot, Stamp: head.stamp}, base: base{dot: head.dot, stamp: head.stamp}}
	v.beatAll()
	for i := range v.siblings {
		if a := &v.siblings[i]; a.isOpaque() {
			v.winner.ties = v.winner.ties.Union(a.ties)
		}
	}
}

func (v *view) beatAll() {
	for i := range v.cells {
		v.cells[i].beaten = true
	}
}

// fold makes the winner.
func (v *view) fold(top base) {
	var last *cell // the latest write that shows
	var fused life
	for i := range v.cells {
		c := &v.cells[i]
		if !c.shows() {
			continue
		}
		if last == nil {
			v.winner = new(*c.Sibling)
			if !c.base.exists && c.base.compare(&top) != 0 {
				v.winner.base = top
			}
		} else {
			v.winner.fold(c.Sibling)
			v.winner.seeAlso(c.Sibling)
		}
		if fused.add(&c.life.life); v.winner.Dot == c.Dot {
			last = c
		}
	}
	if last == nil {
		v.showNothing(top)
	} else {
		fused.last = last.Sibling.life.orNone().last
		v.wakeDormant()
	}
	if v.winner.base.aged = false; v.winner.base.exists {
		v.winner.saw = nil
	}
	folded := v.winner.base
	if last != nil {
		v.winner.life = nil
	}
	v.countAfterDoubts()
	switch {
	case v.winner.base.compare(&folded) != 0: // a counter has taken the place of the text
		v.beatAll()
		v.winner.life = nil
	case last != nil && (fused.last != expired || !v.winner.exists()):
		v.winner.setLife(fused)
	}
}

func (s *Sibling) seeAlso(other *Sibling) {
	if other.saw != nil {
		s.saw = new(mergeContexts(nil, s.seen(), other.seen()))
	}
}

// showNothing has the winner stand for the cells that have ended.
func (v *view) showNothing(top base) {
	v.winner = &Sibling{base: top}
	for _, c := range v.cells {
		if c.beaten {
			continue
		}
		if c.rank().compare(v.winner.rank()) > 0 {
			v.winner.Write, v.winner.life = c.Write, c.Sibling.life
		}
		if c.isHusk() && c.base.compare(&top) == 0 {
			v.winner.base = c.base
		}
		v.winner.ties = v.winner.ties.Union(c.ties)
	}
}

// due is the soonest deadline of the lives that show, or 0.
func (v *view) due() (due int64) {
	if v.cells == nil {
		return v.winner.deadline()
	}
	for i := range v.cells {
		if c := &v.cells[i]; c.shows() && c.life.timer.deadline != 0 {
			due = min(cmp.Or(due, math.MaxInt64), c.life.timer.deadline)
		}
	}
	return due
}

// stringRank is what the members of a collection under this key must be above.
func (s State) stringRank() rank {
	v := s.view()
	if !v.underHead {
		top, _, _ := s.headTop()
		return v.winner.base.rank().max(top)
	}
	if v.deletedAt != 0 {
		return rank{}
	}
	if i := slices.IndexFunc(v.cells, func(c cell) bool { return !c.void }); i >= 0 {
		return v.cells[i].base.rank()
	}
	return rank{}
}
