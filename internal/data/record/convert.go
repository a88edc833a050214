package record

import (
	"cmp"
	"math"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// Each old sibling becomes one of today's, with the same dot, and by nothing but its own bytes. So it does not matter whether
// states are joined before or after they convert, nor which node converts them, when or how often. See journal/decisions/converting-old-data.md.
//
// What today's rules need to know of such siblings is in converted_counts.go and converted_rows.go.

func (s *oldSibling) converted(inRow bool) Sibling {
	switch {
	case s.isOpaque():
		return s.convertedHead()
	case inRow && s.deed == oldEnd: // what a chore or a withdrawal had left, which beat nothing
		return husk(s.Write)
	}
	next := s.Sibling
	next.base = convertedBase(s.base)
	if s.era == overText {
		next.base.branch = overText
	} else if s.era != 0 && s.base.dot.Origin != 0 && s.base.dot.Origin != blankOrigin {
		next.saw = &[]frontier.Dot{s.base.dot} // so it beats a text that is renewed, and does not take its place
	}
	s.convertCounts(&next)
	s.convertLife(&next)
	return next
}

// convertedLoser keeps its era as a branch, so it has the same version, and its dismissal still holds.
func (s *oldSibling) convertedLoser() Sibling {
	next := Sibling{Write: s.Write, base: convertedBase(s.base), loss: s.loss, node: s.node}
	if next.base.branch = s.era; s.isOpaque() {
		next.base.value = anyHead
	}
	for _, t := range s.counts {
		next.tallies = append(next.tallies, s.named(t, s.era))
	}
	slices.SortFunc(next.tallies, compareTallies)
	return next
}

// convertedBase changes only a blank one. Its seq was twice its reach plus 1, or plus 4 if it followed an end.
// It gains a millisecond, so that its version rises.
func convertedBase(a base) base {
	const strict = 1 << 55
	if a.isBlank() {
		seq := max(a.dot.Seq&^strict, 1) - 1
		a.dot.Seq, a.stamp = max(seq/2, seq%2)-seq%2+1, a.stamp+1
	}
	return a
}

// oldFloored is the first of a tally with a floor, which has one name on any base.
const oldFloored = 1

// named gives a tally a name that is the same in every sibling that has it, and that the notes of IDs know it by.
func (s *oldSibling) named(t oldTally, branch int64) tally {
	opposite := originNamed(Digest(t.origin).With(1).With(uint64(t.floor)))
	switch {
	// One that had ended with its era went on to the next with an opposite. It is then that era's own.
	case t.floor != 0 && !slices.ContainsFunc(s.counts, func(o oldTally) bool { return o.origin == opposite }):
		t.first = oldFloored
	case t.floor != 0 || t.era != branch:
		t.first = 1<<32 | uint64((&base{dot: s.base.dot, branch: t.era}).digest())
	}
	return t.tally
}

// valueOrigin is that of a tally which stood for the number that a lesser era was set to.
var valueOrigin = originNamed(Digest(3).With(0))

func (s *oldSibling) convertCounts(next *Sibling) {
	for _, t := range s.counts {
		if t.origin == valueOrigin {
			next.base.value, next.base.exists, next.saw = t.sum.appendText(nil), true, nil
		} else {
			next.tallies = append(next.tallies, s.named(t, next.base.branch))
		}
	}
	slices.SortFunc(next.tallies, compareTallies)
}

// birthOfEra names the life that was an era of a base. No absent node counts as untold of such a name.
func birthOfEra(of frontier.Dot, era int64) frontier.Dot {
	if era <= overText {
		return cmp.Or(of, frontier.Dot{Origin: blankOrigin, Seq: 1})
	}
	return frontier.Dot{Origin: originNamed(digestOfDot(of)), Seq: uint64(era)}
}

func (s *oldSibling) convertLife(next *Sibling) {
	if s.timers == nil && s.era == 0 && s.pin == (oldPin{}) {
		return
	}
	if s.deed == oldEnd && s.isBase() && !s.base.exists && len(s.counts) == 0 && s.changes() == 0 { // a deadline that had passed when it was set
		next.setLife(life{last: expired, step: 1})
		return
	}
	// The step rises with each later write of the old release, as the version must.
	l := life{births: []frontier.Dot{birthOfEra(next.base.dot, s.era)}, step: uint64(s.era)<<12 + s.changes() + 1}
	for _, t := range s.counts {
		l.births = append(l.births, birthOfEra(next.base.dot, t.era))
	}
	slices.SortFunc(l.births, CompareDots)
	l.births = slices.Compact(l.births)
	l.timers = s.timersOf(l.births)
	kept := l.timers.longest(l.births, nil)
	l.pins = s.pins(kept)
	if top := max(s.pin.rank, s.pin.counter); top > s.base.stamp || s.era > overText {
		l.lift = max(top, next.base.stamp) + 1
	}
	if s.era > overText {
		l.earlier = s.earlierLives(next.base.dot)
	}
	if s.deed != oldEnd {
		l.last = s.deed
	}
	if next.setLife(l); s.deed == oldEnd {
		*next = next.marked(kept.deadline, s.Dot)
	}
}

func (s *oldSibling) changes() (sum uint64) {
	for _, t := range s.timers {
		sum += t.changes
	}
	return sum
}

// timersOf gives each of some sorted births all the timers.
func (s *oldSibling) timersOf(births []frontier.Dot) (all timers) {
	for _, birth := range births {
		for _, t := range s.timers {
			if t.birth = birth; !t.isSigned() {
				t.by = signer{}
			}
			all = append(all, t)
		}
	}
	return all
}

// pins name no author, since an old one knew at most the nodes of its session.
func (s *oldSibling) pins(kept timer) (all pins) {
	p := pin{nodes: cmp.Or(s.pin.nodes, math.MaxUint64), timer: timer{deadline: kept.deadline, setting: kept.setting}}
	if p.Floor, p.values = max(s.pin.rank, s.pin.timed), s.pin.rank; p.Floor > s.base.stamp {
		if s.pin.timed != 0 {
			p.kind = afterRetime
		}
		all = pins{p}
	}
	if s.pin.counter > s.base.stamp {
		p.Floor, p.values, p.kind, p.counted = s.pin.counter, s.pin.counter, afterCount, s.Stamp
		all = all.join(pins{p})
	}
	return all
}

func (s *oldSibling) earlierLives(of frontier.Dot) earlierLives {
	e := earlierEras{base: of, era: s.era, spent: s.spent}
	if e.spent == nil { // release 0.4.0 replaced them all
		e.spent = []spentEra{{era: s.era - 1}}
	}
	for _, t := range s.dormant {
		e.dormant = append(e.dormant, oldTally{s.named(t, 0), t.era, t.write})
	}
	return earlierLives(e.append(nil))
}

// birthBefore names the life that stands for the rows which had expired before a head's base began.
func birthBefore(of frontier.Dot) frontier.Dot {
	return frontier.Dot{Origin: originNamed(digestOfDot(of).With(1)), Seq: 1}
}

// convertedHead has a life that adopts the rows which the head showed, and one for those that had expired.
// Each that shows nothing has its notice, so that no host need write the head again: that copy would outlast the old release's later writes.
func (s *oldSibling) convertedHead() Sibling {
	e, kind := readExtent(s.base.value), s.base.kind
	top := rank{max(s.base.stamp, s.pin.rank) + min(s.era, 1), s.base.dot}
	h := Head{facts: facts{top: top, topBy: signer{stamp: s.base.stamp, node: s.Writer}, before: oldFacts{deleted: e.deleted, renewed: e.renewed, shortened: e.shortened, at: e.deletedAt, endedAt: e.endedAt, lapsed: e.lapsed}}, Sure: !e.vacated}
	if kind != TypeHash && e.upgraded {
		h.before.wroteAt = s.Stamp
	}
	if h.tops[kind] = s.base.rank(); kind == TypeHash && e.deletedAt != 0 {
		h.tops[TypeString] = rank{stamp: e.deletedAt}
	}
	if ended := e.expired.Minus(e.deleted).Minus(e.apart.Intersect(e.live)); len(ended) > 0 {
		h.lives = append(h.lives, s.placeholder(ended, ended.Minus(e.live)))
	}
	if len(e.live) > 0 {
		l := s.convertedLife(&e)
		h.lives, h.pins = append(h.lives, l), s.pins(l.longest(nil))
	}
	h.settle()
	switch h.event = e.event; {
	case s.deed == oldEnd:
		h.event = WasExpired
	case s.deed == retimed && h.Deadline() != 0:
		h.event = WasTimed
	case s.deed == retimed:
		h.event = WasPersisted
	}
	said := word{h.view(), h.Sure, step{count: e.live.Union(e.deleted).Union(e.expired).Len() + 1}}
	said.timed = s.deed == wroteTimed
	value := encodeHead(&said, &h.facts, s.Write)
	return Sibling{Write: s.Write, base: base{dot: s.base.dot, stamp: s.base.stamp, kind: kind, exists: true, value: value}, ties: s.ties}
}

// placeholder is a life that ended long ago.
func (s *oldSibling) placeholder(records, adopts frontier.Frontier) headLife {
	birth := birthBefore(s.base.dot)
	return headLife{kind: s.base.kind, births: []rank{{dot: birth}}, records: records, adopts: adopts,
		timers: timers{firstTimer(birth, 1, 0)}, passed: 1, notice: s.Dot}
}

func (s *oldSibling) convertedLife(e *extent) headLife {
	birth := s.base.rank()
	l := headLife{kind: s.base.kind, births: []rank{birth}, latest: birth, records: e.live, adopts: e.live, idle: e.chores.Intersect(e.live),
		timers: s.timersOf([]frontier.Dot{birth.dot}), wrote: s.Stamp, shows: !s.empty && s.deed != oldEnd}
	if len(e.adds.Intersect(e.live)) > 0 {
		l.idle = e.live.Minus(e.adds)
	}
	if s.pin.rank > birth.stamp {
		l.pinned = s.pin.rank
	}
	deadline := l.longest(nil).deadline
	if deadline != 0 {
		l.wrote = min(l.wrote, deadline-1)
	}
	if s.deed == oldEnd {
		l.passed = deadline
	}
	if !l.shows && !e.vacated {
		l.notice = s.Dot
	}
	return l
}

// A shelf was a row that kept a member's expired write, which a later one had replaced.
func isShelf(key []byte) bool {
	if !IsRow(key) {
		return false
	}
	t, _, _ := SplitRowKey(key)
	return t == TypeString
}

// convertShelf makes a cell of that write, under the shelf's dot. Its node is the key of its own row, and it has seen only its own dot.
func convertShelf(r *wire.Reader, shelf *Sibling) Sibling {
	in := wire.NewReader(shelf.base.value)
	dot, _, key, value, _, body := frontier.ReadDot(in), in.Uint(), in.Bytes(), in.Bytes(), in.Int(), wire.NewReader(in.Bytes()) // the dot, and a RescueOp
	c := Coder{Origins: ReadTable(body), Known: value}
	kept := c.ReadOldHistory(body, 1)
	if in.Done() != nil || body.Done() != nil || dot.Origin == 0 || !IsRow(key) {
		r.Fail()
		return *shelf
	}
	return Sibling{Write: Write{shelf.Dot, kept[0].Stamp, kept[0].Writer}, base: kept[0].base, tallies: kept[0].tallies,
		saw: &[]frontier.Dot{dot}, node: new(string(key))}
}
