package check

import (
	"cmp"
	"slices"
	"time"
)

// register checks a key that is set and deleted.
//
// The merge rule ranks all of a key's writes in one order, a write outranks all
// that it has seen, and a node shows the best that it holds. So each promise
// comes down to facts of the form "this write ranks no lower than that one",
// and a history is right only if some ranking fits them all. The facts form a
// graph, in which a cycle is a violation.
type register struct {
	*judge
	graph graph

	ids     []named         // sorted
	open    []int32         // the writes with no end
	lastEnd []time.Duration // by write: the latest end up to it, open ones aside
	floors  []floor
	loans   []loan // by node, and then by time
	choices []int32
}

// named ties an ID to the attempt that sent it.
type named struct {
	id   Value
	step int32
}

// floor is a set of writes that an operation must have taken into account.
type floor struct {
	vertex int32 // a write, or a rung
	latest int32 // the one that started last
	why    reason
	since  int32 // for a session's floor, the step that set it
}

// past is what a session has seen of the key.
type past struct {
	write, step int32
	replaced    int32 // a later step that showed the write to be gone, or none
}

func (r *register) check() {
	r.nameWrites()
	r.noteFirstReads()
	r.noteLoans()
	r.spreadWrites()
	r.graph.reset(len(r.writes), len(r.steps))
	var seen past
	for i := range r.steps {
		if i == 0 || r.steps[i].session != r.steps[i-1].session {
			seen = past{0, none, none}
		}
		r.checkStep(int32(i), &seen)
	}
	r.checkSwaps()
	r.eachFinal(r.checkFinal)
	if len(r.writes) > 1 {
		r.checkRanking()
		if len(r.writes) <= r.limits.Linearize {
			r.linearize()
		}
	}
}

func (r *register) nameWrites() {
	r.ids = r.ids[:0]
	for i, s := range r.steps {
		if s.Kind == Set || s.Kind == SetIf {
			r.ids = append(r.ids, named{s.Value, int32(i)})
		}
	}
	slices.SortFunc(r.ids, func(a, b named) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.step, b.step)) })
	for i := 1; i < len(r.ids); i++ {
		if a, b := r.ids[i-1], r.ids[i]; a.id == b.id {
			r.violate(WellFormed, r.steps[b.step].Start, "%v and %v send the same value", r.tell(a.step), r.tell(b.step))
		}
	}
}

// source returns the step that sent a value and its write. Either may be none.
func (r *register) source(v Value) (step, write int32) {
	if v == Preload && r.writes[0].value == Preload {
		return none, 0
	}
	i, ok := slices.BinarySearchFunc(r.ids, v, func(n named, v Value) int { return cmp.Compare(n.id, v) })
	if !ok {
		return none, none
	}
	return r.ids[i].step, r.steps[r.ids[i].step].write
}

// noteFirstReads uses the fact that a write has been ordered once anyone reads it.
func (r *register) noteFirstReads() {
	for _, s := range r.steps {
		if s.Kind != Get || s.Value < FirstID {
			continue
		}
		_, i := r.source(s.Value)
		if i == none || r.arrival(i, s.cohort) > s.End {
			continue
		}
		w := &r.writes[i]
		if r.noteShowing(&s, w); s.End < w.end {
			w.end = s.End
			if !w.saved {
				w.holder, w.heldFrom = s.cohort, s.End
			}
		}
	}
	r.open, r.lastEnd = r.open[:0], r.lastEnd[:0]
	last := always
	for i, w := range r.writes {
		if w.end == never {
			r.open = append(r.open, int32(i))
		} else {
			last = max(last, w.end)
		}
		r.lastEnd = append(r.lastEnd, last)
	}
}

func (r *register) checkStep(i int32, seen *past) {
	s := &r.steps[i]
	if !answered(s.Op) && s.write == none {
		return
	}
	r.findFloors(s, seen)
	if view, ok := sightOf(s.Op); ok && answered(s.Op) {
		r.found.constrain(NoPhantom)
		switch w := r.identify(i, view); {
		case w != none:
			r.rankAbove(w, i)
			r.rankOvertaken(w)
			if w == seen.write && seen.replaced != none {
				r.violate(SessionForward, s.End, "%v returned in %v, after %v", r.tellWrite(w), r.tell(i), r.tell(seen.replaced))
			}
			if s.write != none {
				r.graph.link(s.write, edge{to: w, why: matched, step: i})
			}
			*seen = past{w, i, none}
		case !view.fits(r.writes[seen.write].value):
			seen.replaced = i
		}
	} else if s.Kind == SetIf && s.Arg != Absent && r.writes[s.write].end != never {
		if _, w := r.source(s.Arg); w != none { // uncertain, but read since
			r.rankAbove(w, i)
			r.graph.link(s.write, edge{to: w, why: matched, step: i})
		}
	}
	if s.write == none {
		return
	}
	r.rankAbove(s.write, i)
	if r.stamped(s.write) {
		if top := r.topRung(stampedEarlier, 0, s.Start); top != none {
			r.graph.link(s.write, edge{to: r.rungVertex(top), why: laterStamp, step: i})
		}
	}
	if s.Outcome == OK {
		*seen = past{s.write, i, none}
	}
}

func (r *register) findFloors(s *step, seen *past) {
	r.floors = r.floors[:0]
	if answered(s.Op) && (seen.write != 0 || seen.replaced != none) {
		r.found.constrain(SessionForward)
		r.floors = append(r.floors, floor{seen.write, seen.write, inSession, seen.step})
	}
	if l, ok := r.lastLoan(s); ok {
		r.floors = append(r.floors, floor{l.write, l.write, shownByNode, none})
	}
	if s.Kind == Get {
		if r.addFloor(r.topRung(dueAtCohort, s.cohort, s.Start), overdue) {
			r.found.constrain(Fresh)
		}
		return
	}
	held := r.addFloor(r.topRung(heldAtCohort, s.cohort, s.Start), onItsNode)
	if ordered := r.addFloor(r.topRung(orderedIn, s.stretch, s.Start), sameHost); (held || ordered) && answered(s.Op) {
		r.found.constrain(OneOrder)
	}
}

func (r *register) addFloor(top int32, why reason) bool {
	if top != none {
		r.floors = append(r.floors, floor{r.rungVertex(top), r.ladders.rungs[top].latest, why, none})
	}
	return top != none
}

// rankAbove records that, by the evidence of a step, a write ranks no lower than the floors.
func (r *register) rankAbove(w, step int32) {
	for _, f := range r.floors {
		if f.vertex != w {
			r.graph.link(w, edge{to: f.vertex, why: f.why, step: step, since: f.since})
		}
	}
}

// checkSwaps checks that a host lets only one compare-and-set replace a value.
func (r *register) checkSwaps() {
	swaps := r.choices[:0]
	for i, s := range r.steps {
		if s.Kind == SetIf && s.Outcome == OK && s.Arg != Absent && s.stretch != none {
			swaps = append(swaps, int32(i))
		}
	}
	rivals := func(a, b int32) int {
		return cmp.Or(cmp.Compare(r.steps[a].Arg, r.steps[b].Arg), cmp.Compare(r.steps[a].stretch, r.steps[b].stretch))
	}
	slices.SortStableFunc(swaps, rivals)
	for i := 1; i < len(swaps); i++ {
		if a, b := swaps[i-1], swaps[i]; rivals(a, b) == 0 {
			r.violate(OneOrder, r.steps[b].End, "%v and %v replaced the same value in a settled island", r.tell(a), r.tell(b))
		}
	}
	r.choices = swaps
}
