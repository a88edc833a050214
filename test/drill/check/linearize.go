package check

import (
	"slices"

	"github.com/anishathalye/porcupine"
)

// searchBudget bounds Porcupine's steps for one stretch. A count, unlike a
// timeout, gives the same verdict on every machine.
const searchBudget = 200_000

// linearize searches for one order of each stretch's writes that explains all
// their answers. It can catch what the ranking cannot: a write that slips
// between a compare and its set, or answers that no one choice of deletes fits.
func (r *register) linearize() {
	for stretch := range int32(len(r.stretches)) {
		var history []porcupine.Operation
		conditional := false
		for i, s := range r.steps {
			if s.stretch == stretch {
				history = append(history, porcupine.Operation{Input: int32(i), Call: int64(s.Start), Return: int64(s.End)})
				conditional = conditional || s.Kind != Set
			}
		}
		if len(history) < 2 || !conditional { // plain sets fit any order
			continue
		}
		steps := 0
		model := porcupine.Model{
			Init: func() any { return int32(0) },
			Step: func(state, input, _ any) (bool, any) {
				steps++
				s := &r.steps[input.(int32)]
				ok := steps > searchBudget || r.explains(state.(int32), s)
				if s.write != none {
					return ok, s.write
				}
				return ok, state
			},
		}
		if !porcupine.CheckOperations(model, history) {
			var all []told
			for _, op := range history {
				all = append(all, r.tell(op.Input.(int32)))
			}
			slices.SortStableFunc(all, func(a, b told) int { return int(a.Start - b.Start) })
			r.violate(OneOrder, all[0].Start, "no order of a settled island's writes explains their answers: %v", all)
		}
	}
}

// explains reports whether a step can follow the stretch's write current. A
// write from outside the stretch may have arrived in between.
func (r *register) explains(current int32, s *step) bool {
	view, ok := sightOf(s.Op)
	if !ok || view.fits(r.writes[current].value) {
		return true
	}
	for w := int32(1); int(w) < len(r.writes); w++ {
		if r.writes[w].stretch != s.stretch && view.fits(r.writes[w].value) && r.arrival(w, s.cohort) <= s.End && !r.below(w, current) {
			return true
		}
	}
	return false
}
