package check

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// A ladder lists a key's writes by the time at which something becomes true of
// each, so that "all those for which it is true by now" is a prefix.
type ladder struct {
	first, end int32 // in ladders.rungs
	built      bool
}

type rung struct {
	at     time.Duration
	write  int32
	latest int32 // the write up to this rung that started last
	bottom bool
}

// ladderKind is what becomes true.
type ladderKind int

const (
	dueAtCohort      ladderKind = iota // reads there must reflect it
	heldAtCohort                       // writes from there must have seen it
	knownAtCohort                      // it can have got there
	orderedIn                          // the stretch's host has ordered it
	stampedEarlier                     // any new stamp is later than its own
	mustLastOnIsland                   // the final island must account for it
	ladderKinds      = iota
)

// ladders are built when first needed.
type ladders struct {
	slots []ladder // by kind, and cohort or stretch
	used  []int
	rungs []rung
}

func (l *ladders) reset() {
	for _, slot := range l.used {
		l.slots[slot].built = false
	}
	l.used, l.rungs = l.used[:0], l.rungs[:0]
}

// topRung returns the last rung of a ladder that is before a time, or none.
func (j *judge) topRung(kind ladderKind, of int32, before time.Duration) int32 {
	if len(j.writes) == 1 || of == none {
		return none
	}
	slot := int(of)*ladderKinds + int(kind)
	l := &j.ladders.slots[slot]
	if !l.built {
		*l = j.buildLadder(kind, of)
		j.ladders.used = append(j.ladders.used, slot)
	}
	rungs := j.ladders.rungs[l.first:l.end]
	n := sort.Search(len(rungs), func(i int) bool { return rungs[i].at >= before })
	if n == 0 {
		return none
	}
	return l.first + int32(n) - 1
}

func (j *judge) buildLadder(kind ladderKind, of int32) ladder {
	first := len(j.ladders.rungs)
	j.ladders.rungs = reserve(j.ladders.rungs, len(j.writes))
	for w := int32(1); int(w) < len(j.writes); w++ {
		if at := j.rungTime(kind, of, w); at < never {
			j.ladders.rungs = append(j.ladders.rungs, rung{at: at, write: w})
		}
	}
	rungs := j.ladders.rungs[first:]
	slices.SortFunc(rungs, func(a, b rung) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.write, b.write)) })
	latest := int32(0)
	for i := range rungs {
		latest = max(latest, rungs[i].write)
		rungs[i].latest, rungs[i].bottom = latest, i == 0
	}
	return ladder{int32(first), int32(len(j.ladders.rungs)), true}
}

func (j *judge) rungTime(kind ladderKind, of, w int32) time.Duration {
	switch write := &j.writes[w]; {
	case kind == dueAtCohort:
		return j.due[int(w)*len(j.cohorts)+int(of)]
	case kind == heldAtCohort:
		return j.heldAt(w, of)
	case kind == knownAtCohort:
		return j.arrival(w, of)
	case kind == orderedIn && (write.stretch == of || j.inherits(of, w)):
		return write.end
	case kind == stampedEarlier:
		return write.end + j.limits.ClockError
	case kind == mustLastOnIsland && j.mustLast(w, of):
		return write.start
	}
	return never
}
