package record

import (
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A new count replaces the marker of the one that has expired, which a cut-off island may have renewed. So it keeps the
// old tallies, dormant, and they count again if that renewal comes. See journal/decisions/dormant-counts.md.

// A dormant tally has its window. A row's is renewed by its head, and so names the write that has expired.
type dormant struct {
	tally
	write frontier.Dot
	stamp int64
}

// maxDormant windows are kept, one for each parting while some node stays away. Half are the oldest, for that node.
const maxDormant = 32

func compareDormant(a, b dormant) int {
	return cmp.Or(cmp.Compare(a.window, b.window), cmp.Compare(a.origin, b.origin), CompareDots(a.write, b.write))
}

func (s *spent) asleep() []dormant {
	if s == nil {
		return nil
	}
	return s.dormant
}

// keeping is s, which is not nil, with more dormant tallies.
func (s *spent) keeping(more []dormant) *spent {
	if len(more) == 0 {
		return s
	}
	next := *s
	next.dormant = sortedTogether(s.dormant, more, func(a, b dormant) int {
		return cmp.Or(compareDormant(a, b), cmp.Compare(b.count, a.count), cmp.Compare(a.sum.low, b.sum.low), cmp.Compare(a.sum.fraction, b.sum.fraction), cmp.Compare(b.stamp, a.stamp))
	})
	next.dormant = slices.CompactFunc(next.dormant, func(a, b dormant) bool { return compareDormant(a, b) == 0 })
	return &next
}

// folded is for two writes in one era. s may be nil.
func (s *spent) folded(other *spent) *spent {
	next := s.with(other.all())
	if s == nil {
		next.parting = other.parting
	} else if s.parting != other.parting {
		next.parting = 0
	}
	return next.keeping(other.dormant)
}

// asDormant is the value of s, or what its marker has of that.
func (s *Sibling) asDormant(write frontier.Dot, stamp int64) (all []dormant) {
	for _, t := range s.asWindow() {
		if t.floor != 0 { // a window has none
			t.origin, t.floor = originNamed(Digest(t.origin).With(4).With(uint64(t.floor))), 0
		}
		all = append(all, dormant{t, write, stamp})
	}
	return all
}

// spentAfter is that of the era which op begins after the marker s. An island that is away has only the window
// that was running as it left, so only the first to end after a parting is kept. So is the last, for a split that is still unnoticed.
func (op *Op) spentAfter(s *Sibling) *spent {
	next := s.spentAtEnd()
	if op.Parting == 0 {
		next.dormant = nil
	}
	if op.Parting == 0 || next.parting != op.Parting {
		next = next.keeping(slices.Concat(s.expiredCounts(), op.expiredUnder(&s.base, false)))
	}
	next.dormant, next.parting = thinned(next.dormant), op.Parting
	return next
}

func thinned(all []dormant) []dormant {
	var starts []int
	for i := range all {
		if i == 0 || all[i].window != all[i-1].window {
			starts = append(starts, i)
		}
	}
	if len(starts) <= maxDormant {
		return all
	}
	return slices.Concat(all[:starts[maxDormant/2]], all[starts[len(starts)-maxDormant/2]:])
}

// gatherDormant gives s, which has a later era, all that has expired under some siblings in lesser ones.
func (s *Sibling) gatherDormant(siblings []Sibling) {
	for i := range siblings {
		if a := &siblings[i]; a.base.precedes(&s.base) {
			s.base.spent = s.base.spent.keeping(slices.Concat(a.base.spent.asleep(), a.expiredCounts()))
		}
	}
}

// expiredCounts are those of a string's marker. A row's marker has no deadline, and a loser that was only unlisted has a loss.
func (s *Sibling) expiredCounts() []dormant {
	if !s.life.did(ended) || s.base.exists || s.life.longest().deadline == 0 || s.loss != (loss{}) {
		return nil
	}
	return s.asDormant(frontier.Dot{}, 0)
}

// wake adds the dormant tallies that count again. They stay dormant too, which adds nothing twice.
func (s *Sibling) wake(counts func(dormant) bool) {
	var woken []tally
	for _, d := range s.base.spent.asleep() {
		if counts(d) {
			woken = append(woken, d.tally)
		}
	}
	if woken != nil {
		s.tallies = mergeTallies(s.tallies, woken)
	}
}

// wakeKept wakes the windows of which s has a part, or that were renewed, as a marker's tallies count beside a value that was kept.
func (s *Sibling) wakeKept(renewed []int64) {
	for _, t := range s.tallies {
		if t.window != 0 && !slices.Contains(renewed, t.window) && (t.origin == valueOrigin ||
			slices.ContainsFunc(s.base.spent.asleep(), func(d dormant) bool { return compareTallies(d.tally, t) == 0 })) {
			renewed = append(renewed, t.window)
		}
	}
	s.wake(func(d dormant) bool { return slices.Contains(renewed, d.window) })
}

// hasWoken reports whether an era that has ended counts again in s, for a lesser value g.
// That of a row has no timer to show its renewal: its head has woken it.
func (s *Sibling) hasWoken(era int64, g *Sibling) bool {
	return g.life == nil && slices.ContainsFunc(s.tallies, func(t tally) bool { return t.window == era+1 })
}

// ExpiredCounts is for Op.Expired: the numbers in a row that only a deadline hides.
func (h *Head) ExpiredCounts(t Type, row State) *State {
	return new(row.only(func(a *Sibling) bool {
		_, isNumber := a.base.number()
		return h.onlyExpired(t, a) && !h.beats(t, a) && (isNumber || !a.base.exists)
	}))
}

// expiredUnder lists those of Op.Expired that are in the era of a base, or else in lesser ones.
func (op *Op) expiredUnder(a *base, lesser bool) (all []dormant) {
	for i := 0; op.Expired != nil && i < len(op.Expired.siblings); i++ {
		if e := &op.Expired.siblings[i]; lesser && e.base.precedes(a) {
			all = slices.Concat(all, e.base.spent.asleep(), e.asDormant(e.Dot, e.Stamp))
		} else if !lesser && e.base.id() == a.id() {
			all = append(all, e.asDormant(e.Dot, e.Stamp)...)
		}
	}
	return all
}

// HasDormant reports whether what a head shows of a row may change with its renewal.
func (s State) HasDormant() bool {
	for i := range s.siblings {
		if len(s.siblings[i].base.spent.asleep()) > 0 {
			return true
		}
	}
	return false
}

// Wakes reports whether h has brought back a count that a row has yet to take in.
func (h *Head) Wakes(t Type, row State) bool {
	return row.HasDormant() && slices.ContainsFunc(row.siblings, func(a Sibling) bool {
		return a.exists() && slices.ContainsFunc(a.base.spent.asleep(), func(d dormant) bool { return h.renews(t, d) })
	})
}

// Woken is a row with those counts. No record may carry its siblings, whose dots stand for less.
func (h *Head) Woken(t Type, row State) State {
	if h.Wakes(t, row) {
		row.siblings = slices.Clone(row.siblings)
		for i := range row.siblings {
			if a := &row.siblings[i]; a.exists() {
				a.wake(h.wakes(t, a))
			}
		}
	}
	return row
}

// dropWoken is for a new write that has those counts. The later windows go too, or the first of them would wake.
func (h *Head) dropWoken(t Type, s *Sibling) {
	if len(s.base.spent.asleep()) > 0 {
		next := *s.base.spent
		next.dormant = slices.DeleteFunc(slices.Clone(next.dormant), func(d dormant) bool { return h.renews(t, d) })
		s.base.spent = &next
	}
}

// HasAdded reports whether what h shows of a row has the whole count of an earlier write.
func (h *Head) HasAdded(t Type, row State, earlier *Sibling) bool {
	return h.Shown(t, row).winner().hasAdded(earlier)
}

// The encoding is
//
//	dormant = parting, count, then for each: origin number, the window's distance from the era, count, sum,
//	          the seq of its write, and unless that is 0: its origin number, its stamp's distance from the base's
func (c *Coder) appendDormant(b []byte, of *base) []byte {
	b = wire.AppendUint(wire.AppendUint(b, uint64(of.spent.parting)), uint64(len(of.spent.dormant)))
	for _, d := range of.spent.dormant {
		b = wire.AppendUint(wire.AppendInt(wire.AppendUint(b, c.number(d.origin)), of.era-d.window), d.count)
		if b = wire.AppendUint(d.sum.appendRest(wire.AppendInt(b, d.sum.low)), d.write.Seq); d.write.Seq != 0 {
			b = wire.AppendInt(wire.AppendUint(b, c.number(d.write.Origin)), d.stamp-of.stamp)
		}
	}
	return b
}

func (c *Coder) readDormant(r *wire.Reader, of *base) {
	s := of.spent
	s.parting = uint32(r.Uint())
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		d := dormant{tally: tally{origin: c.origin(r, r.Uint()), window: of.era - r.Int(), count: r.Uint(), sum: readWide(r.Int(), r)}}
		if d.write.Seq = r.Uint(); d.write.Seq != 0 {
			d.write.Origin, d.stamp = c.origin(r, r.Uint()), of.stamp+r.Int()
		}
		if d.origin == 0 || d.window <= 0 || d.count == 0 {
			r.Fail()
		}
		s.dormant = append(s.dormant, d)
	}
}
