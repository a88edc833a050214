package record

import "slices"

// One island may end a counter and count anew, while another renews it. Expiring is no delete, so the renewed value
// is added as a window is. It takes a change of deadline that the first island had not seen: an old, longer one is no renewal.

// spentTimers names the changes of deadline that end with s.
func (s *Sibling) spentTimers() (ended []spentEra) {
	for i := 0; s.life != nil && i < len(s.life.timers); i++ {
		ended = append(ended, s.base.spending(s.life.timers[i]))
	}
	return ended
}

func (a *base) spending(t timer) spentEra { return spentEra{t.origin, a.era, t.changes} }

// renewal has the timers of s that an app has set and that no end has seen. It is nil if none lasts into an era.
func (s *Sibling) renewal(known *spent, era int64, siblings []Sibling) *life {
	l := s.life.after(wrote)
	if l == nil {
		return nil
	}
	l.timers = slices.DeleteFunc(l.timers, func(t timer) bool {
		return t.setAt == 0 || t.deadline != forever && t.deadline <= era || known.has(s.base.spending(t)) || s.base.hasRunOut(t, siblings)
	})
	if len(l.timers) == 0 {
		return nil
	}
	return l
}

// hasRunOut reports whether one of some siblings is an end of a that has seen t. Another's later increment hides that end from their group.
func (a *base) hasRunOut(t timer, siblings []Sibling) bool {
	return slices.ContainsFunc(siblings, func(end Sibling) bool {
		return end.life.did(ended) && end.base.compare(a) == 0 &&
			slices.ContainsFunc(end.life.timers, func(seen timer) bool { return seen.origin == t.origin && seen.changes >= t.changes })
	})
}

// valueOrigin is that of a tally which stands for the number that a lesser era was set to.
var valueOrigin = originNamed(Digest(3).With(0))

// asWindow is the whole value of s, as a greater era has it.
func (s *Sibling) asWindow() (taken []tally) {
	for _, t := range s.tallies {
		taken = append(taken, s.base.taken(t))
	}
	if start, _ := s.base.number(); s.base.exists {
		taken = append(taken, s.base.taken(tally{origin: valueOrigin, count: 1, sum: start}))
	}
	return taken
}
