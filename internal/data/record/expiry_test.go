package record_test

import (
	"cmp"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
	"atoll/internal/data/wire"
)

// minute is so long after 10:00.
func minute(n int64) int64 { return 1_800_000_000_000 + n*60_000 }

func until(op record.Op, deadline int64) record.Op {
	op.Timing, op.Delta = record.At, deadline
	return op
}

var persist = record.Op{Kind: record.Expire}

func expireAt(deadline int64) record.Op { return until(persist, deadline) }

// runTo ends the key's value if that is due by c.
func (h *host) runTo(c record.Clock) {
	if next, hidden, ok := h.state.End(c, h.next); ok {
		h.state, h.archived = next, append(h.archived, hidden...)
		h.next.Seq++
	}
}

type timedOp struct {
	minute int64
	op     record.Op
}

// live runs some writes, and ends each value on time up to a minute.
func (h *host) live(ops []timedOp, last int64) {
	for now := range last + 1 {
		clock := record.Clock{Now: minute(now)}
		h.runTo(clock)
		for _, o := range ops {
			if o.minute == now {
				o.op.On(clock)
				h.do(clock.Now, o.op)
			}
		}
	}
}

// The key holds 40, due at 10:10. The split lasts from 10:00 to 11:00.
func TestDeadlinesAcrossASplit(t *testing.T) {
	for name, c := range map[string]struct {
		north, south []timedOp
		want         string
		deadline     int64
	}{
		"both let it end":                 {nil, nil, `(nil)`, 0},
		"an end loses to a SET":           {[]timedOp{{5, set("b")}}, nil, `"b"`, 0},
		"and to a longer deadline":        {[]timedOp{{5, expireAt(minute(125))}}, nil, `"40"`, minute(125)},
		"and to PERSIST":                  {[]timedOp{{5, persist}}, []timedOp{{6, expireAt(minute(200))}}, `"40"`, 0},
		"the winner is picked first":      {[]timedOp{{5, set("b")}}, []timedOp{{20, until(set("c"), minute(21))}}, `(nil) "b"`, 0},
		"a loser keeps no deadline":       {[]timedOp{{5, until(set("b"), minute(70))}}, []timedOp{{20, set("c")}}, `"c" "b"`, 0},
		"the longest deadline wins":       {[]timedOp{{1, expireAt(minute(200))}}, []timedOp{{2, expireAt(minute(300))}, {3, expireAt(minute(100))}}, `"40"`, minute(200)},
		"an increment keeps no old one":   {[]timedOp{{1, persist}, {2, expireAt(minute(70))}}, []timedOp{{3, incr(2)}}, `"42"`, minute(70)},
		"new counts add":                  {[]timedOp{{20, incr(5)}}, []timedOp{{30, incr(3)}}, `"8"`, 0},
		"and add to a renewed value":      {[]timedOp{{5, persist}}, []timedOp{{30, incr(3)}}, `"43"`, 0},
		"but not to a SET":                {[]timedOp{{5, set("b")}}, []timedOp{{30, incr(3)}}, `"b" "3"`, 0},
		"a delete beats a deadline":       {[]timedOp{{5, del}}, []timedOp{{6, persist}}, `(nil) "40"`, 0},
		"a time in the past is a delete":  {[]timedOp{{5, expireAt(1)}}, []timedOp{{6, persist}}, `(nil) "40"`, 0},
		"the last counts of many add up":  {[]timedOp{{11, incr(1)}, {11, expireAt(minute(12))}, {13, incr(1)}, {13, expireAt(minute(14))}, {15, incr(1)}}, []timedOp{{11, incr(1)}, {11, expireAt(minute(50))}, {55, incr(7)}}, `"8"`, 0},
		"KEEPTTL keeps its island's time": {[]timedOp{{1, expireAt(minute(90))}, {2, record.Op{Value: []byte("b"), Timing: record.KeepDeadline}}}, nil, `"b"`, minute(90)},
	} {
		north, south := newHost(1), newHost(2)
		north.live([]timedOp{{0, until(set("40"), minute(10))}}, 0)
		south.state = north.state
		north.live(c.north, 60)
		south.live(c.south, 60)
		south.state, south.archived = record.Join(north.state, south.state), append(south.archived, north.archived...)
		if south.runTo(record.Clock{Now: minute(60)}); south.String() != c.want || south.state.Deadline() != c.deadline {
			t.Errorf("%s: got %s until %d, want %s until %d", name, south, south.state.Deadline(), c.want, c.deadline)
		}
	}
}

func TestIncrementsMadeAfterAnUnknownDeadlineStayInTheHistory(t *testing.T) {
	north, south := newHost(1), newHost(2)
	north.do(minute(0), set("40"))
	south.state = north.state
	north.live([]timedOp{{1, expireAt(minute(2))}}, 60)
	south.live([]timedOp{{30, incr(2)}}, 60)
	south.state = record.Join(north.state, south.state)
	if south.runTo(record.Clock{Now: minute(60)}); south.String() != `(nil) "42"` {
		t.Errorf("got %s", south)
	}
}

func TestAValueThatAClockLeaptOverGoesToTheHistory(t *testing.T) {
	for clock, want := range map[record.Clock]string{
		{Now: minute(500), Setting: 1, Sure: minute(499)}: `(nil) "a"`,
		{Now: minute(500), Sure: minute(499)}:             `(nil)`, // the same clock has run all along
		{Now: minute(500), Setting: 1, Sure: minute(9)}:   `(nil)`, // it leapt, but not past the deadline
	} {
		h := newHost(1)
		h.live([]timedOp{{0, until(set("a"), minute(10))}}, 0)
		if h.runTo(clock); h.String() != want {
			t.Errorf("at %+v: got %s, want %s", clock, h, want)
		}
		for _, loser := range h.state.Conflicts(h.archived) {
			next, hidden, _ := h.state.Resolve(record.Op{Kind: record.Restore, Match: []byte(loser.Version)}, h.archived, record.Write{Dot: h.next, Stamp: clock.Now})
			if h.state, h.archived = next, append(h.archived, hidden...); h.String() != `"a"` || next.Deadline() != 0 {
				t.Errorf("the restore gave %s until %d", h, next.Deadline())
			}
		}
	}
}

func TestAValueThatAClockLeaptOverStaysListedWhenItComesBack(t *testing.T) {
	north, south := newHost(1), newHost(2)
	north.live([]timedOp{{0, until(set("a"), minute(10))}}, 0)
	south.state = north.state
	north.do(minute(1), persist)
	south.runTo(record.Clock{Now: minute(500), Setting: 1, Sure: minute(499)})
	if south.state = record.Join(north.state, south.state); south.String() != `"a" "a"` {
		t.Errorf("the merge gave %s", south)
	}
}

func TestAMarkerHasNoValue(t *testing.T) {
	h := newHost(1)
	h.live([]timedOp{{0, until(set(strings.Repeat("secret", 100)), minute(1))}}, 1)
	if marker := h.state.Append(nil); len(marker) > 48 || strings.Contains(string(marker), "secret") {
		t.Errorf("the marker is %q", marker)
	}
}

// baseOf cuts the count of changes, and what follows it, from a version.
func baseOf(version string) string {
	if rank, placed, ok := strings.Cut(version, "/q"); ok {
		if version = rank; strings.HasPrefix(placed, "01") {
			version += ".0000000000000001" // the only branch that a key can have
		}
	}
	parts := strings.Split(version, "-")
	return strings.Join(parts[:min(len(parts), 3)], "-")
}

// A naiveLives states the rules of deadlines on explicit sets of writes, with no timers, tallies or marks.
type naiveLives struct {
	steps []recordtest.Step
	// For each write: the writes that make up its value, and those that began or retimed its lives.
	parts, timed [64]recordtest.Set
}

func (o *naiveLives) wrote(i int) bool {
	return !same(o.steps[i].Before, o.steps[i].After) && o.steps[i].Op.Kind != record.End
}

func (o *naiveLives) each(s recordtest.Set) (steps []int) {
	for i := range o.steps {
		if s.Has(i) {
			steps = append(steps, i)
		}
	}
	return steps
}

// A naiveLife is some writes that no other has replaced, and that share a birth.
type naiveLife struct {
	parts, timed recordtest.Set
	deadline     int64
}

// onTop gives the lives on the base of a state that has some writes, whether or not they have ended.
func (o *naiveLives) onTop(known recordtest.Set, base string) (lives []naiveLife) {
	for _, i := range o.each(known) {
		if !o.wrote(i) || baseOf(o.steps[i].After.Version()) != base || o.parts[i] == 0 {
			continue
		}
		l := naiveLife{parts: o.parts[i], timed: o.timed[i]}
		lives = slices.DeleteFunc(lives, func(other naiveLife) bool {
			shares := other.parts&l.parts != 0
			if shares {
				l.parts, l.timed = l.parts|other.parts, l.timed|other.timed
			}
			return shares
		})
		lives = append(lives, l)
	}
	for n := range lives {
		l, left := &lives[n], lives[n].timed
		for _, i := range o.each(l.timed) {
			if o.steps[i].Op.Kind == record.Expire {
				left &^= o.timed[i] &^ (1 << i)
			}
		}
		for _, i := range o.each(left) {
			l.deadline = max(l.deadline, cmp.Or(o.steps[i].After.Deadline(), math.MaxInt64))
		}
	}
	return lives
}

func (o *naiveLives) value(parts recordtest.Set) string {
	total, counted, value := new(big.Int), false, "(nil)"
	for _, i := range o.each(parts) {
		if op := o.steps[i].Op; op.Kind == record.Incr {
			total, counted = total.Add(total, big.NewInt(op.Delta)), true
		} else {
			n, _ := record.ParseInt(op.Value)
			total, value = total.Add(total, big.NewInt(n)), text(op.Value, true)
		}
	}
	if counted {
		return text(total.Append(nil, 10), true)
	}
	return value
}

// Time runs forward here, and each host logs what is due before it writes. Then so does a reader, at any later time.
func TestAnyMergeMatchesTheNaiveRuleOfDeadlines(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		o := naiveLives{steps: recordtest.DrawInTime(t)}
		running := func(known recordtest.Set, state record.State, now int64) (all naiveLife) {
			for _, l := range o.onTop(known, baseOf(state.Version())) {
				if l.deadline > now {
					all = naiveLife{all.parts | l.parts, all.timed | l.timed, max(all.deadline, l.deadline)}
				}
			}
			return all
		}
		for i, s := range o.steps {
			shown, own := running(s.Saw, s.Before, s.Now), recordtest.Set(1)<<i
			switch {
			case !o.wrote(i), show(s.After) == "(nil)":
			case s.Op.Kind == record.Set, shown.parts == 0:
				o.parts[i], o.timed[i] = own, own
			case s.Op.Kind == record.Incr:
				o.parts[i], o.timed[i] = shown.parts|own, shown.timed
			default:
				o.parts[i], o.timed[i] = shown.parts, shown.timed|own
			}
		}
		for range 10 {
			h := newHost(1)
			var known, replaced recordtest.Set
			now := o.steps[len(o.steps)-1].Now + rapid.Int64Range(0, 5000).Draw(t, "later")
			for _, i := range rapid.SliceOfN(rapid.IntRange(0, len(o.steps)-1), 1, 6).Draw(t, "records") {
				if string(o.steps[i].Op.Key) == recordtest.Keys[0] {
					h.state, known = record.Join(h.state, o.steps[i].After), known|o.steps[i].Saw|1<<i
				}
			}
			h.runTo(record.Clock{Now: now})
			want := running(known, h.state, now)
			if got := show(h.state); got != o.value(want.parts) || h.state.Deadline() != want.deadline%math.MaxInt64 {
				t.Fatalf("the value is %s until %d, want %s until %d", got, h.state.Deadline(), o.value(want.parts), want.deadline)
			}
			for _, i := range o.each(known) {
				if h.archived = append(h.archived, o.steps[i].Hidden...); o.wrote(i) {
					replaced |= o.steps[i].Saw
				}
			}
			for _, i := range o.each(known &^ replaced) {
				s := o.steps[i]
				base := baseOf(s.After.Version())
				hasEnded := func(l naiveLife) bool { return l.parts&o.parts[i] != 0 && l.deadline <= now }
				lasts := !record.Due(s.After.Deadline(), now) && !slices.ContainsFunc(o.onTop(known, base), hasEnded) && s.After.Event() != record.WasExpired
				if o.wrote(i) && lasts && base != baseOf(h.state.Version()) &&
					!slices.ContainsFunc(h.state.Conflicts(h.archived), func(c record.Conflict) bool { return baseOf(c.Version) == base }) {
					t.Fatalf("step %d has lost, and is not in the history of %v", i, h.state)
				}
			}
		}
	})
}

func TestAMeshTimeLeavesOutTheClocksCorrections(t *testing.T) {
	h, op := newHost(1), record.Op{Timing: record.AtMeshTime, Delta: minute(510)}
	op.On(record.Clock{Now: minute(0), Corrected: minute(500) - minute(0)})
	if h.do(minute(500), op); h.state.Deadline() != minute(10) {
		t.Errorf("the deadline is %d, want %d", h.state.Deadline(), minute(10))
	}
}

func TestTheLatestDeadlineIsKeptExactly(t *testing.T) {
	h := newHost(1)
	for _, op := range []record.Op{until(set("a"), math.MaxInt64), expireAt(math.MaxInt64 - 1), expireAt(math.MaxInt64)} {
		h.do(minute(0), op)
		if got := record.ReadState(wire.NewReader(h.state.Append(nil))).Deadline(); got != op.Delta {
			t.Errorf("the deadline is %d, want %d", got, op.Delta)
		}
	}
}

// The south counts on its DEL, beside a loser that has expired. The west's host has a later floor, and counts on a blank base.
func TestAVersionRisesWhenALoserIsDroppedUnderABlankBase(t *testing.T) {
	north, south, west := newHost(1), newHost(2), newHost(3)
	north.live([]timedOp{{0, set("40")}}, 0)
	south.state = north.state
	south.do(minute(1), del)
	west.state = south.state
	north.live([]timedOp{{0, expireAt(minute(2))}}, 2)
	south.do(minute(3), incr(1))
	south.state = record.Join(south.state, north.state)

	count := incr(2)
	count.Under = &record.Floor{Times: [7]int64{minute(2), minute(2), minute(2)}}
	west.do(minute(3), count)
	before := record.Join(west.state, south.state)
	count = incr(4)
	count.Gone = func([]frontier.Dot, frontier.Dot) bool { return true }
	south.do(minute(4), count)
	if after := record.Join(before, south.state); show(after) != `"7"` || after.Version() <= before.Version() {
		t.Errorf("it has gone from %s at %s to %s at %s", show(before), before.Version(), show(after), after.Version())
	}
}

func TestAVersionDoesNotFallWhenAnotherHostFreesAnEndedLife(t *testing.T) {
	north, south := newHost(1), newHost(2)
	north.live([]timedOp{{0, set("40")}, {0, expireAt(minute(1))}}, 2)
	south.state = north.state
	count := incr(2)
	count.Under = &record.Floor{Times: [7]int64{minute(5), minute(4), minute(3)}}
	south.do(minute(6), count)
	after := record.Join(south.state, north.state.Freed(frontier.Dot{Origin: 1, Seq: 100}))
	if show(after) != `"2"` || after.Version() < south.state.Version() {
		t.Errorf("it has gone from %s at %s to %s at %s", show(south.state), south.state.Version(), show(after), after.Version())
	}
}

// A host must look again if the cells of a count that was written past its deadline have different notices.
func TestAnotherIslandsEndChangesNoValueUnderOneVersion(t *testing.T) {
	north, south, west := newHost(3), newHost(2), newHost(1)
	north.do(minute(0), set("40"))
	south.state = north.state
	north.live([]timedOp{{1, expireAt(minute(2))}}, 1)
	south.do(minute(3), incr(2))
	west.state = record.Join(north.state, south.state)
	north.runTo(record.Clock{Now: minute(4)})
	west.runTo(record.Clock{Now: minute(4)})
	if after := record.Join(west.state, north.state); show(after) != show(west.state) && after.Version() == west.state.Version() {
		t.Errorf("version %s is both %s and %s", after.Version(), show(west.state), show(after))
	}
}
