package record

import (
	"slices"
	"strings"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// Before disk format 8, a count that followed an expiry took the place of the ended value, and kept notes on it.
// Another island may still have that value. So the count's life keeps those notes, which say whether the value adds to it.

// earlierLives is any number of encoded earlierEras.
type earlierLives string

// earlierEras are the notes of one converted cell.
type earlierEras struct {
	base    frontier.Dot
	era     int64 // the cell's own
	spent   []spentEra
	dormant []oldTally // these had expired, and count again with their life
}

func (e earlierLives) join(other earlierLives) earlierLives {
	if strings.Contains(string(e), string(other)) {
		return e
	} else if strings.Contains(string(other), string(e)) {
		return other
	}
	return e + other
}

func (e *earlierEras) append(b []byte) []byte {
	appendDot := func(b []byte, d frontier.Dot) []byte {
		return wire.AppendUint(wire.AppendUint(b, uint64(d.Origin)), d.Seq)
	}
	b = wire.AppendInt(appendDot(b, e.base), e.era)
	b = wire.AppendList(b, e.spent, func(s spentEra, b []byte) []byte {
		return wire.AppendUint(wire.AppendInt(wire.AppendFixed(b, uint64(s.origin)), e.era-s.era), s.changes)
	})
	return wire.AppendList(b, e.dormant, func(t oldTally, b []byte) []byte {
		b = wire.AppendUint(wire.AppendUint(wire.AppendFixed(b, uint64(t.origin)), t.first), t.count)
		return appendDot(wire.AppendInt(t.sum.appendRest(wire.AppendInt(b, t.sum.low)), e.era-t.era), t.write)
	})
}

func (e earlierLives) all(yield func(*earlierEras) bool) {
	readDot := func(r *wire.Reader) frontier.Dot {
		return frontier.Dot{Origin: frontier.Origin(r.Uint()), Seq: r.Uint()}
	}
	for r := wire.NewReader([]byte(e)); r.Len() > 0; {
		one := earlierEras{base: readDot(r), era: r.Int()}
		one.spent = wire.ReadList(r, func(r *wire.Reader) spentEra {
			return spentEra{frontier.Origin(r.Fixed()), one.era - r.Int(), r.Uint()}
		})
		one.dormant = wire.ReadList(r, func(r *wire.Reader) oldTally {
			return oldTally{tally{origin: frontier.Origin(r.Fixed()), first: r.Uint(), count: r.Uint(), sum: readWide(r.Int(), r)}, one.era - r.Int(), readDot(r)}
		})
		if r.Err() != nil || !yield(&one) {
			return
		}
	}
}

// eraOf is the reverse of birthOfEra. It is false unless that era is an earlier one.
func (e *earlierEras) eraOf(birth frontier.Dot) (era int64, ok bool) {
	if birth != birthOfEra(e.base, 0) {
		era = int64(birth.Seq)
	}
	return era, era < e.era && birth == birthOfEra(e.base, era)
}

func (e *earlierEras) hasSpent(origin frontier.Origin, era int64, changes uint64) bool {
	return slices.ContainsFunc(e.spent, func(s spentEra) bool {
		return s.era >= era && (s.origin == 0 || s.origin == origin && (s.era > era || s.changes >= changes))
	})
}

// beats reports whether a cell has a part that had expired, and no deadline that its end had missed. One that has expired too needs only its mark.
func (e *earlierEras) beats(c *cell) bool {
	return !c.life.ended && !Due(c.life.timer.deadline, e.era) && slices.ContainsFunc(c.life.births, func(birth frontier.Dot) bool {
		era, isEarlier := e.eraOf(birth)
		hadExpired := func(t tally) bool { return e.hasSpent(t.origin, era, 0) }
		renews := func(t timer) bool {
			return t.by.stamp != 0 && compareDeadlines(t.deadline, e.era) > 0 && !e.hasSpent(t.origin, era, t.changes)
		}
		return isEarlier && (c.base.exists || slices.ContainsFunc(c.tallies, hadExpired)) && !slices.ContainsFunc(c.life.timers, renews)
	})
}

// voidSpent makes conflicts of the cells that converted counts beat.
func (v *view) voidSpent() {
	for i := range v.lives {
		if v.lives[i].earlier == "" {
			continue
		}
		for e := range v.lives[i].earlier.all {
			for j := range v.cells {
				c := &v.cells[j]
				c.void = c.void || c.life != &v.lives[i] && e.beats(c)
			}
		}
	}
}

// wakeDormant gives the winner of a string the increments that converted counts have kept, if it has a part of their value.
func (v *view) wakeDormant() {
	for i := range v.lives {
		if v.lives[i].earlier == "" {
			continue
		}
		for e := range v.lives[i].earlier.all {
			for _, t := range e.dormant {
				_, has := slices.BinarySearchFunc(v.winner.tallies, t.tally, compareTallies)
				if t.write.Seq == 0 && v.winner.base.dot == e.base && (has || t.era == 0 && v.winner.base.exists) {
					e.wake(v.winner, t.era)
				}
			}
		}
	}
}

// wake adds the dormant tallies of an era to s.
func (e *earlierEras) wake(s *Sibling, era int64) {
	for _, t := range e.dormant {
		if t.era == era && t.origin == valueOrigin {
			s.base.value, s.base.exists = t.sum.appendText(nil), true
		} else if t.era == era {
			s.tallies = mergeTallies(s.tallies, []tally{t.tally})
		}
	}
}

// woken gives each of the rivals of a row the first count that it has replaced, if a renewal has brought that back. Any later one has expired by itself.
func (h *Head) woken(rivals State) State {
	if len(h.before.renewed) == 0 {
		return rivals
	}
	rivals.siblings = slices.Clone(rivals.siblings)
	for i := range rivals.siblings {
		a := &rivals.siblings[i]
		for e := range a.life.orNone().earlier.all {
			if first := slices.IndexFunc(e.dormant, func(t oldTally) bool { return h.renews(t.write) }); first >= 0 {
				era, l := e.dormant[first].era, *a.life
				l.births = slices.Compact(sortedTogether(a.births(nil), []frontier.Dot{birthOfEra(e.base, era)}, CompareDots))
				e.wake(a, era)
				a.setLife(l)
			}
		}
	}
	return rivals
}

func (h *Head) renews(write frontier.Dot) bool {
	return h.before.renewed.Has(write) && h.fateOfOldWrite(&Sibling{Write: Write{Dot: write, Stamp: h.before.at}}) == rival
}

// hasWoken reports whether s counts with the era of a shelved write.
func (s *Sibling) hasWoken(shelved *Sibling) bool {
	return s.base.dot == shelved.base.dot && s.life.orNone().earlier != "" && slices.Contains(s.births(nil), birthOfEra(s.base.dot, shelved.base.branch))
}

// hasOldTwin reports whether a converted tally of s, which has the origin and floor of t, is the one that t was counted in.
// The note of t names a base that the tally may have left, or that has changed its dot.
func (s *Sibling) hasOldTwin(a tally, t twinName) bool {
	return a.floor != 0 && a.first == oldFloored || a.first == 0 && s.base.isBlank() && t.time >= s.base.stamp
}

// inPlace gives a correction the name under which s has an earlier stage of it. Only a converted one has any.
func (s *Sibling) inPlace(t tally) tally {
	t.first = s.tally(t.origin, t.floor).first
	return t
}

// coversOld is covers for a converted pin. A converted timer names no node.
func (p *pin) coversOld(by signer) bool {
	hash := Digest(1).With(uint64(by.node)) >> 32
	bits := uint64(1)<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64)
	return by.stamp != 0 && by.stamp < p.Floor && (by.node == 0 || p.nodes&bits == bits)
}
