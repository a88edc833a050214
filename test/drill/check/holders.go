package check

import (
	"slices"
	"sort"
	"time"
)

// holder is a cohort of keepers of which one is known to hold a write.
type holder struct {
	cohort int32
	from   time.Duration
	// native means that it had the write from the island that saved it, and not by a merge.
	native bool
}

// showing is an answer in which a keeper showed a write from its own copy.
type showing struct {
	cohort, next int32 // in judge.showings
	at           time.Duration
}

// noteShowing keeps each cohort's first showing of a write, unless the cohort
// will prove before any fault that it has all writes of that age.
func (j *judge) noteShowing(s *step, w *write) {
	if !w.saved {
		return
	}
	era := &j.eras[j.eraAt(s.End)]
	p := &era.places[j.cohorts[s.cohort].node]
	if p.cohort != s.cohort || era.from <= w.start && w.end+staleLimit <= era.members[p.member].sureOwnRead || !j.usedOwnCopy(s.Op) || j.mayRemember(s, w) {
		return
	}
	for i := w.shown; i != none; i = j.showings[i].next {
		if known := &j.showings[i]; known.cohort == s.cohort {
			known.at = min(known.at, s.End)
			return
		}
	}
	j.showings = append(j.showings, showing{s.cohort, w.shown, s.End})
	w.shown = int32(len(j.showings) - 1)
}

func (a *audit) usedOwnCopy(op *Op) bool {
	return a.keptThrough(int(op.Node), op.Start, op.End) && !a.tookDetour(op)
}

// mayRemember reports whether a keeper may have shown a write from memory. It goes on showing what it
// answered through another, since no key may go back, though its copy may have come from one that lacks that.
// A restart clears that memory.
func (j *judge) mayRemember(s *step, w *write) bool {
	node := int(s.Node)
	detour := func(d Span) bool { return d.From <= s.End && w.start <= d.To }
	if j.keptThrough(node, w.start, s.End) && (node >= len(j.detours) || !slices.ContainsFunc(j.detours[node], detour)) {
		return false
	}
	return slices.ContainsFunc(j.steps, func(earlier step) bool {
		return earlier.Node == s.Node && w.start <= earlier.End && earlier.Start < s.End && answered(earlier.Op) &&
			(earlier.Kind != Get || earlier.Value == w.value) && !j.usedOwnCopy(earlier.Op) &&
			!slices.ContainsFunc(j.starts[node], func(at time.Duration) bool { return earlier.End < at && at < s.Start })
	})
}

// namedHolders appends those that the record names: the writer if it is a keeper,
// the receipt's host and standby, and the keepers that showed the write.
func (j *judge) namedHolders(holders []holder, w *write) []holder {
	if !w.saved {
		return holders
	}
	s, first := &j.steps[w.step], len(holders)
	if j.usedOwnCopy(s.Op) {
		holders = append(holders, holder{w.holder, always, true})
	}
	if r := j.savedBy(w); r != nil {
		for _, id := range [...]string{r.host, r.standby} {
			if node, ok := j.nodes[id]; ok {
				holders = append(holders, holder{j.placeAt(node, w.start).cohort, always, true})
			}
		}
	}
	for i := w.shown; i != none; i = j.showings[i].next {
		holders = append(holders, j.holderFrom(w, j.showings[i].cohort, j.showings[i].at))
	}
	return j.withHeirs(holders, first)
}

// savedBy returns who saved a write, or nil. One that was under way in a fault
// may have been saved by a later epoch than its receipt names.
func (j *judge) savedBy(w *write) *regime {
	s := &j.steps[w.step]
	if j.placeAt(int(s.Node), w.end).since > w.start {
		return nil
	}
	return j.Sessions[s.session].regimeAt(w.index)
}

// hostFate returns the fate of a saved write's host, or none if the record does not show it.
func (j *judge) hostFate(w *write) int32 {
	if r := j.savedBy(w); r != nil {
		if node, ok := j.nodes[r.host]; ok {
			return j.fateOf[node]
		}
	}
	return none
}

// holderFrom describes a cohort that had got a write by some time.
func (t *timeline) holderFrom(w *write, cohort int32, at time.Duration) holder {
	return holder{cohort, at, t.placeAt(t.cohorts[cohort].node, at-1).joined <= w.start}
}

// regimeAt returns who saved the write at a place in a session, or nil. A write
// with no receipt takes that of its neighbours on the same node, if they agree.
func (s *Session) regimeAt(index uint32) *regime {
	i := sort.Search(len(s.receipts), func(i int) bool { return s.receipts[i].index >= index })
	switch {
	case i == len(s.receipts):
		return nil
	case s.receipts[i].index == index:
		return s.receipts[i].regime
	case i == 0 || s.moves || s.receipts[i-1].regime != s.receipts[i].regime:
		return nil
	}
	return s.receipts[i].regime
}

// inherits reports whether a stretch's host must have had an earlier write: a
// node held it that had been in the island ever since, with no merge.
func (j *judge) inherits(of, w int32) bool {
	s, write := &j.stretches[of], &j.writes[w]
	if !write.saved || s.firstAnswer == never || write.start >= s.From || write.start < s.mergedBefore {
		return false
	}
	era := &j.eras[j.eraAt(s.firstAnswer)]
	stayed := func(h holder) bool {
		p := &era.places[j.cohorts[h.cohort].node]
		return h.native && p.cohort == h.cohort && p.keeps && p.stretch == of && p.steadyFrom <= write.start
	}
	for _, m := range era.members {
		if at := j.heldAt(w, m.cohort); m.keeps && m.stretch == of && at != never && stayed(j.holderFrom(write, m.cohort, at)) {
			return true
		}
	}
	j.holders = j.namedHolders(j.holders[:0], write)
	return slices.ContainsFunc(j.holders, stayed)
}
