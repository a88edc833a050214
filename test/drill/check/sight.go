package check

import (
	"sort"
	"time"
)

// sight is what an answer reveals: that the key held a value, or any other.
type sight struct {
	value Value
	other bool
}

func (s sight) fits(v Value) bool { return (v == s.value) != s.other }

// sightOf returns what an answered operation found.
func sightOf(op *Op) (sight, bool) {
	switch op.Kind {
	case Get:
		return sight{value: op.Value}, true
	case SetIf:
		return sight{op.Arg, op.Outcome == Skipped}, true
	case Del:
		return sight{Absent, op.Outcome != Skipped}, true
	}
	return sight{}, false
}

// identify returns the write that a step found. It returns none if there are
// several that it could be, as with nil after two deletes, or if it reports
// that there are none.
func (r *register) identify(i int32, view sight) int32 {
	s := &r.steps[i]
	if !view.other && view.value != Absent {
		switch sender, w := r.source(view.value); {
		case sender == none && w == none:
			r.violate(NoPhantom, s.End, "%v found a value that nobody wrote", r.tell(i))
		case w == none:
			r.violate(NoPhantom, s.End, "%v found the value of %v", r.tell(i), r.tell(sender))
		case r.arrival(w, s.cohort) > s.End:
			r.violate(NoPhantom, s.End, "%v found %v, which cannot have reached it by then", r.tell(i), r.tell(sender))
		default:
			return w
		}
		return none
	}
	switch nearest, blame := r.choose(view, s.cohort, s.End, 2); {
	case len(r.choices) == 1:
		return r.choices[0]
	case len(r.choices) > 1:
	case blame == nil:
		r.violate(NoPhantom, s.End, "no write explains %v", r.tell(i))
	default:
		r.violate(reasons[blame.why].promise, s.End, "%v missed %v (%s); the last write that would explain it, %v, is older",
			r.tell(i), r.tellWrite(blame.latest), reasons[blame.why].floor, r.tellWrite(nearest))
	}
	return none
}

// choose puts in choices up to limit writes that would explain a sight. It also
// returns the latest write that a floor ruled out, and that floor.
func (r *register) choose(view sight, cohort int32, by time.Duration, limit int) (nearest int32, blame *floor) {
	r.choices = r.choices[:0]
	horizon := always // writes that ended before it are below a floor by their stamps
	for _, f := range r.floors {
		if r.stamped(f.latest) {
			horizon = max(horizon, r.writes[f.latest].start-r.limits.ClockError)
		}
	}
	try := func(w int32) {
		if !view.fits(r.writes[w].value) || r.arrival(w, cohort) > by {
			return
		}
		for k := range r.floors {
			if f := &r.floors[k]; r.below(w, f.latest) {
				if blame == nil {
					nearest, blame = w, f
				}
				return
			}
		}
		r.choices = append(r.choices, w)
	}
	w := int32(sort.Search(len(r.writes), func(i int) bool { return r.writes[i].start > by })) - 1
	for ; w >= 0 && len(r.choices) < limit && (r.lastEnd[w] >= horizon || len(r.choices) == 0 && blame == nil); w-- {
		if r.writes[w].end != never {
			try(w)
		}
	}
	for _, w := range r.open {
		if len(r.choices) == limit || r.writes[w].start > by {
			break
		}
		try(w)
	}
	return nearest, blame
}

// stamped reports whether a write's stamp is known to follow true time.
func (r *register) stamped(w int32) bool {
	return r.clockUntil == never || r.writes[w].end < r.clockUntil
}

// sawFirst reports whether b, if it took effect, must have seen a.
func (r *register) sawFirst(b, a int32) bool {
	if a == b || a == 0 || b == 0 {
		return a != b && a == 0
	}
	wa, wb := &r.writes[a], &r.writes[b]
	sa, sb := &r.steps[wa.step], &r.steps[wb.step]
	return wa.stretch != none && wa.stretch == wb.stretch && wa.end < wb.start ||
		wa.saved && wb.saved && sa.session == sb.session && wa.step < wb.step ||
		sb.Kind == SetIf && sb.Arg != Absent && sb.Arg == wa.value ||
		r.heldAt(a, sb.cohort) < wb.start
}

// below reports whether a certainly ranks below b, if b took effect.
func (r *register) below(a, b int32) bool {
	return r.sawFirst(b, a) || r.overtakes(b, a) || r.stamped(b) && r.writes[a].end+r.limits.ClockError < r.writes[b].start
}
