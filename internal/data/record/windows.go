package record

import (
	"cmp"
	"slices"
	"strings"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// Islands that end different deadlines of one counter go on in different eras. The greater must replace a window
// of counts that it has ended, and add one that it never saw. So a base in a later era says what has been spent before it.
// One that does not is from before feature level 2, and replaces all. See journal/decisions/windows.md.

// spent has, for each origin, the last era in which its counts have ended. Origin 0 stands for all.
// The latest come first. It is never changed in place, and a history does not keep it.
type spent struct {
	eras [maxSpent + 1]spentEra
	len  int

	dormant []dormant // sorted; see dormant.go
	parting uint32    // the Op.Parting under which the last of them was kept
}

type spentEra struct {
	origin  frontier.Origin
	era     int64
	changes uint64 // of its timer in that era; see renewed_count.go
}

// maxSpent origins are told apart. A window that is older than the rest is a conflict.
const maxSpent = 4

func (s *spent) all() []spentEra {
	if s == nil {
		return nil
	}
	return s.eras[:s.len]
}

// with is never nil.
func (s *spent) with(more []spentEra) *spent {
	all, next := slices.Concat(s.all(), more), new(spent)
	if s != nil {
		next.dormant, next.parting = s.dormant, s.parting
	}
	slices.SortFunc(all, func(a, b spentEra) int {
		return cmp.Or(cmp.Compare(b.era, a.era), cmp.Compare(a.origin, b.origin), cmp.Compare(b.changes, a.changes))
	})
	for _, e := range all {
		if !next.has(e) {
			if next.len == maxSpent {
				e.origin, e.changes = 0, 0
			}
			next.eras[next.len], next.len = e, next.len+1
		}
	}
	return next
}

func (s *spent) has(e spentEra) bool {
	return slices.ContainsFunc(s.all(), func(own spentEra) bool {
		return own.era >= e.era && (own.origin == 0 || own.origin == e.origin && (own.era > e.era || own.changes >= e.changes))
	})
}

// eraOf is the one in which a tally on a was counted.
func (a *base) eraOf(t tally) int64 {
	if t.window == 0 {
		return a.era
	}
	return t.window - 1
}

// taken is a tally on a, as a greater era has it.
func (a *base) taken(t tally) tally {
	t.window = a.eraOf(t) + 1
	return t
}

// spentAtEnd is that of the era which follows s.
func (s *Sibling) spentAtEnd() *spent {
	ended := s.spentTimers()
	if s.base.spent == nil && s.base.era != 0 {
		ended = append(ended, spentEra{era: s.base.era - 1})
	}
	for _, t := range s.tallies {
		ended = append(ended, spentEra{origin: t.origin, era: s.base.eraOf(t)})
	}
	return s.base.spent.with(ended)
}

// baseFor is the sibling that the increment op of s builds on, in some log.
func (op *Op) baseFor(s *Sibling, log frontier.Origin) *Sibling {
	under := op.Under
	if op.Windows && op.Parting != 0 && under.cannotFree(s, log) { // a blank base would beat another island's renewal
		under = NoFloor
	}
	next := under.baseFor(s)
	if op.Windows && s.base.precedes(&next.base) {
		next.base.spent = op.spentAfter(s)
	}
	if met := op.expiredUnder(&s.base, true); met != nil && next.base.spent != nil { // a merge has brought them
		own := *next
		own.base.spent, next = next.base.spent.keeping(met), &own
	}
	return next
}

// precedes reports whether a is a lesser era of the base of b.
func (a *base) precedes(b *base) bool { return a.dot == b.dot && a.stamp == b.stamp && a.era < b.era }

// addWindows gives the winner s the running windows, among some lesser groups, that it has not ended. If s has ended, they take its place.
func (s *Sibling) addWindows(groups, siblings []Sibling) {
	if s.base.spent == nil || s.base.pin != nil {
		return
	}
	s.gatherDormant(siblings)
	top, known := s.base, s.base.spent
	if s.life.did(ended) {
		known = s.spentAtEnd().keeping(s.expiredCounts())
	}
	var renewed []int64
	for i := range groups {
		g := &groups[i]
		if !g.base.precedes(&top) {
			continue
		} else if g.life.did(ended) {
			known = known.with(g.base.spent.all())
			continue
		}
		into := s
		if s.life.did(ended) {
			into = s.reborn()
		}
		if !g.isPlainCount() || Due(g.deadline(), into.base.era) {
			continue
		} else if g.isSpent(known, into) {
			if g.life = g.renewal(known, into.base.era, siblings); g.life == nil {
				continue
			}
			renewed = append(renewed, g.base.era+1)
		}
		*s, known = *into, known.with(g.base.spent.all())
		s.tallies, s.base.spent = mergeTallies(s.tallies, g.asWindow()), known
		s.foldLife(g)
		s.restOn(g)
	}
	if !s.life.did(ended) {
		s.wakeKept(renewed)
	}
}

// isPlainCount reports whether s is a number that follows no uncertain write.
func (s *Sibling) isPlainCount() bool {
	_, isNumber := s.base.number()
	return s.base.kind == TypeString && s.exists() && (isNumber || !s.base.exists) && s.base.era != overText && s.base.pin == nil &&
		!slices.ContainsFunc(s.shares, s.owes) && !slices.ContainsFunc(s.tallies, func(t tally) bool { return t.floor != 0 })
}

// isSpent reports whether any part of the value of s, which is in a lesser era, has ended for the winner.
func (s *Sibling) isSpent(known *spent, winner *Sibling) bool {
	return s.base.exists && !winner.hasWoken(s.base.era, s) || slices.ContainsFunc(s.tallies, func(t tally) bool {
		era := s.base.eraOf(t)
		return known.has(spentEra{origin: t.origin, era: era}) && !winner.hasWoken(era, s)
	})
}

// hasAdded reports whether the winner s has the whole value of a sibling in a lesser era.
func (s *Sibling) hasAdded(a *Sibling) bool {
	return s.base.spent != nil && a.base.precedes(&s.base) && a.exists() && !s.life.did(ended) && !slices.ContainsFunc(a.asWindow(), func(t tally) bool {
		i, found := slices.BinarySearchFunc(s.tallies, t, compareTallies)
		return !found || s.tallies[i].count < t.count
	})
}

// hasWindowOf reports whether s has added the window in which t was counted.
func (s *Sibling) hasWindowOf(t twin) bool {
	i, _ := slices.BinarySearchFunc(s.tallies, tally{origin: t.tallied(), window: 1}, compareTallies)
	for ; i < len(s.tallies) && s.tallies[i].origin == t.tallied(); i++ {
		if (&base{dot: s.base.dot, era: s.base.eraOf(s.tallies[i])}).digest() == t.base {
			return s.tallies[i].count >= t.nth // a renewed value lacks what expired in the other island
		}
	}
	return false
}

// inPlace puts a correction in the window in which s has an earlier stage of it.
func (s *Sibling) inPlace(t tally) tally {
	t.window = s.tally(t.origin, t.floor).window
	return t
}

// mayAddWindows reports whether the version of s must be windowsVersion.
func (s State) mayAddWindows(winner *Sibling) bool {
	return s.Forked() && winner.base.spent != nil && winner.base.pin == nil
}

// windowsVersion is that of the greatest era alone, the ranks of the lesser ones, and the sum. So it does not fall when one of them ends.
func (s State) windowsVersion(winner *Sibling) string {
	top := s.topCount(group(s.siblings))
	var lesser []string
	for i := range s.siblings {
		if s.siblings[i].base.precedes(&top.base) {
			lesser = append(lesser, s.siblings[i].rank())
		}
	}
	if lesser == nil {
		return top.version()
	}
	slices.Sort(lesser)
	lesser = append(lesser, top.version())
	slices.Reverse(lesser)
	return strings.Join(lesser, "_") + "-" + string(winner.total().appendText(nil))
}

// The encoding is
//
//	spent = count, plus hasDormant; then for each: origin number + 1, or 0 for all; the era's distance from the base's; changes
func (c *Coder) appendSpent(b []byte, of *base) []byte {
	head := uint64(of.spent.len)
	if len(of.spent.dormant) > 0 || of.spent.parting != 0 {
		head |= hasDormant
	}
	b = wire.AppendUint(b, head)
	for _, e := range of.spent.all() {
		var number uint64
		if e.origin != 0 {
			number = c.number(e.origin) + 1
		}
		b = wire.AppendUint(wire.AppendInt(wire.AppendUint(b, number), of.era-e.era), e.changes)
	}
	if head&hasDormant != 0 {
		b = c.appendDormant(b, of)
	}
	return b
}

// hasDormant says that those follow.
const hasDormant = 8

func (c *Coder) readSpent(r *wire.Reader, into *base) {
	s, head := new(spent), r.Uint()
	for n := head &^ hasDormant; n > 0; n-- {
		if s.len == len(s.eras) {
			r.Fail()
			return
		}
		e := &s.eras[s.len]
		if number := r.Uint(); number != 0 {
			e.origin = c.origin(r, number-1)
		}
		e.era, e.changes, s.len = into.era-r.Int(), r.Uint(), s.len+1
	}
	if into.spent = s; head&hasDormant != 0 {
		c.readDormant(r, into)
	}
}

func (d Digest) withSpent(s *spent) Digest {
	for _, e := range s.all() {
		d = d.With(uint64(e.origin)).With(uint64(e.era)).With(e.changes)
	}
	for _, t := range s.asleep() {
		d = d.With(uint64(t.origin)).With(uint64(t.window)).With(t.count)
	}
	return d
}
