package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// judge checks one key at a time, reusing its memory.
type judge struct {
	*audit
	found   *findings
	reacher reacher
	debts   debts

	key    uint32
	steps  []step  // by session, each in its own order
	writes []write // the first is the key's initial value; the rest are by start
	// By write and cohort: see spread.
	due, held []time.Duration
	ladders   ladders
	showings  []showing
	doubts    []ref // the key's uncertain writes; nil until followsDoubt needs them
	// By cohort: whether it served a read of the key, and from when it has owed the write in hand.
	reads   []bool
	owed    []time.Duration
	proved  []bool   // a read from its own copy shows that it holds the write in hand
	holders []holder // of the write in hand
	named   bool     // they include those that the record names

	register register
	counter  counter
}

// step is an operation on the key.
type step struct {
	*Op
	session uint32
	cohort  int32
	stretch int32
	write   int32 // or none
}

// write is an operation that took effect, or may have.
type write struct {
	step   int32
	index  uint32 // in its session
	shown  int32  // its last showing, or none
	value  Value  // its ID, Absent for a delete, or its delta
	saved  bool
	ranked bool // see rankOvertaken
	// It was ordered between start and end. An uncertain write has no end until
	// someone reads it.
	start, end time.Duration
	stretch    int32
	// From heldFrom it is on a disk of the holder: the writer's cohort, or for an
	// uncertain write the first reader's.
	holder   int32
	heldFrom time.Duration
	reach    news
}

func newJudge(a *audit, found *findings) *judge {
	j := &judge{audit: a, found: found, reacher: a.newReacher()}
	j.debts = a.newDebts(j.hostFate)
	j.reads, j.owed = make([]bool, len(a.cohorts)), make([]time.Duration, len(a.cohorts))
	j.proved = make([]bool, len(a.cohorts))
	j.ladders.slots = make([]ladder, ladderKinds*max(len(a.cohorts), len(a.stretches)))
	j.register.judge, j.counter.judge, j.counter.twins = j, j, map[int32]int32{}
	return j
}

func (j *judge) check(key uint32) {
	if len(j.ops.of(key)) == 0 && len(j.entries.of(key)) == 0 {
		return
	}
	j.key = key
	j.gather()
	j.ladders.reset()
	if j.Keys[key].Counter {
		j.counter.check()
	} else {
		j.register.check()
	}
}

// reserve makes room for n more. It doubles, where append would grow a long
// slice by quarters and leave gigabytes of garbage on a hot key.
func reserve[T any](s []T, n int) []T {
	if len(s)+n <= cap(s) {
		return s
	}
	return append(make([]T, 0, max(len(s)+n, 2*cap(s))), s...)
}

func (j *judge) gather() {
	j.steps = reserve(j.steps[:0], len(j.ops.of(j.key)))
	j.writes = append(j.writes[:0], write{step: none, saved: true, start: always, end: always, stretch: none, heldFrom: never})
	j.showings = j.showings[:0]
	j.doubts = nil
	clear(j.reads)
	if k := j.Keys[j.key]; k.Preloaded && !k.Counter {
		j.writes[0].value = Preload
	}
	for _, r := range j.ops.of(j.key) {
		op := j.Sessions[r.owner].at(int(r.index))
		if op.Kind == Get && op.Outcome != OK {
			continue
		}
		s := step{op, r.owner, j.cohortOf(op), j.stretchOf(op), none}
		j.reads[s.cohort] = j.reads[s.cohort] || op.Kind == Get
		if op.Kind != Get && (op.Outcome == OK || op.Outcome == Uncertain && !j.ruledOut(op)) {
			j.writes = append(reserve(j.writes, 1), j.newWrite(&s, len(j.steps), r.index))
		}
		j.steps = append(j.steps, s)
		if op.Kind == Del && op.Outcome == Skipped && j.followsDoubt(&s) {
			marker := *op
			marker.Outcome, s.Op, s.stretch = Uncertain, &marker, none
			w := j.newWrite(&s, len(j.steps), r.index)
			w.end = op.End // it may never have been written, but cannot come after its answer
			j.writes = append(j.writes, w)
			j.steps = append(j.steps, s)
		}
	}
	slices.SortFunc(j.writes[1:], func(a, b write) int {
		return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.step, b.step))
	})
	for i := 1; i < len(j.writes); i++ {
		j.steps[j.writes[i].step].write = int32(i)
	}
}

// followsDoubt reports whether a step's session or node had sent a write to the key that ended uncertain.
// A delete of a missing key may then leave a marker, though it answers 0.
func (j *judge) followsDoubt(s *step) bool {
	opAt := func(r ref) *Op { return j.Sessions[r.owner].at(int(r.index)) }
	if j.doubts == nil {
		j.doubts = slices.DeleteFunc(slices.Clone(j.ops.of(j.key)), func(r ref) bool { return opAt(r).Kind == Get || opAt(r).Outcome != Uncertain })
	}
	return slices.ContainsFunc(j.doubts, func(r ref) bool {
		return opAt(r).Start <= s.Start && (r.owner == s.session || opAt(r).Node == s.Node)
	})
}

func (j *judge) newWrite(s *step, step int, index uint32) write {
	w := write{
		step: int32(step), index: index, shown: none, value: s.Value, saved: s.Outcome == OK, start: s.Start, end: never,
		stretch: s.stretch, holder: s.cohort, heldFrom: never, reach: j.reacher.reach(s.cohort, s.Start),
	}
	if w.saved {
		w.end, w.heldFrom = s.End, s.End
	} else {
		j.confirm(s.Op, &w)
	}
	switch s.Kind {
	case Del:
		w.value = Absent
	case Incr:
		w.value = s.Arg
	}
	return w
}

func (j *judge) spreadWrites() {
	n, size := len(j.cohorts), len(j.cohorts)*len(j.writes)
	j.due, j.held = slices.Grow(j.due[:0], size)[:size], slices.Grow(j.held[:0], size)[:size]
	for i := range j.writes {
		j.spread(&j.writes[i], j.due[i*n:][:n], j.held[i*n:][:n])
	}
}

// arrival is the earliest time at which a cohort can know of a write.
func (j *judge) arrival(w, cohort int32) time.Duration {
	if w == 0 {
		return always
	}
	return max(j.writes[w].start, j.earliest(j.writes[w].reach, cohort))
}

func (j *judge) heldAt(w, cohort int32) time.Duration {
	return j.held[int(w)*len(j.cohorts)+int(cohort)]
}

func (j *judge) violate(p Promise, at time.Duration, format string, args ...any) {
	j.found.report(p, at, int(j.key), func() string { return fmt.Sprintf(format, args...) })
}

// told is an operation that describes itself only if it is printed.
type told struct {
	run *Run
	step
}

func (t told) String() string {
	if t.Op == nil {
		return "the initial value"
	}
	return t.run.describe(t.Op, t.session)
}

func (j *judge) tell(step int32) told {
	if step == none {
		return told{}
	}
	return told{j.Run, j.steps[step]}
}

func (j *judge) tellWrite(w int32) told { return j.tell(j.writes[w].step) }
