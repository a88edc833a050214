package record_test

import (
	"math/big"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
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
	if record.Due(h.state.Deadline(), c.Now) {
		next, hidden := h.state.End(c, h.next)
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
		"they outrank the old value":      {[]timedOp{{5, persist}}, []timedOp{{30, incr(3)}}, `"3" "40"`, 0},
		"but not a SET":                   {[]timedOp{{5, set("b")}}, []timedOp{{30, incr(3)}}, `"b" "3"`, 0},
		"a delete beats a deadline":       {[]timedOp{{5, del}}, []timedOp{{6, persist}}, `(nil) "40"`, 0},
		"a time in the past is a delete":  {[]timedOp{{5, expireAt(1)}}, []timedOp{{6, persist}}, `(nil) "40"`, 0},
		"the later count wins over many":  {[]timedOp{{11, incr(1)}, {11, expireAt(minute(12))}, {13, incr(1)}, {13, expireAt(minute(14))}, {15, incr(1)}}, []timedOp{{11, incr(1)}, {11, expireAt(minute(50))}, {55, incr(7)}}, `"7" "1"`, 0},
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
	parts := strings.Split(version, "-")
	return strings.Join(parts[:min(len(parts), 3)], "-")
}

// This states the rules of deadlines on explicit sets of writes, with no timers.
func TestAnyMergeMatchesTheNaiveRuleOfDeadlines(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steps := recordtest.DrawWith(t, true)
		wrote := func(i int) bool { return !same(steps[i].Before, steps[i].After) }
		for range 10 {
			var state record.State
			var archived []record.Sibling
			var known, replaced, retimed recordtest.Set
			for _, i := range rapid.SliceOfN(rapid.IntRange(0, len(steps)-1), 1, 6).Draw(t, "records") {
				if string(steps[i].Op.Key) == recordtest.Keys[0] {
					state, known = record.Join(state, steps[i].After), known|steps[i].Saw|1<<i
				}
			}
			base, floors := baseOf(state.Version()), false
			var onBase, others []int
			for i, s := range steps {
				if !known.Has(i) || !wrote(i) {
					continue
				}
				replaced, archived, floors = replaced|s.Saw, append(archived, s.Hidden...), floors || s.Op.Floor != 0
				if baseOf(s.After.Version()) != base {
					others = append(others, i)
				} else if onBase = append(onBase, i); s.Op.Kind != record.Incr {
					retimed |= s.Saw
				}
			}

			var deadlines []int64
			want, total, counted := "(nil)", new(big.Int), false
			for _, i := range onBase {
				switch s := steps[i]; {
				case retimed.Has(i), s.Op.Kind == record.Incr:
				case s.Op.Kind == record.End:
					deadlines = append(deadlines, s.Before.Deadline())
				default:
					deadlines = append(deadlines, s.After.Deadline())
				}
				if s := steps[i]; s.Op.Kind == record.Incr {
					total, counted = total.Add(total, big.NewInt(s.Op.Delta)), true
				} else if n, ok := record.ParseInt(s.Op.Value); ok && show(s.After) != "(nil)" {
					total.SetInt64(n)
				}
				if !replaced.Has(i) && show(steps[i].After) != "(nil)" {
					want = show(steps[i].After)
				}
			}
			if counted && want != "(nil)" {
				want = text(total.Append(nil, 10), true)
			}
			if got := show(state); got != want && (!floors || want != "(nil)" && got == "(nil)") {
				t.Fatalf("the value is %s, want %s", got, want)
			}
			var longest int64
			if want != "(nil)" && len(deadlines) > 0 && !slices.Contains(deadlines, 0) {
				longest = slices.Max(deadlines)
			}
			if state.Deadline() != longest {
				t.Fatalf("the deadline is %d, want %d of %v", state.Deadline(), longest, deadlines)
			}
			for _, i := range others {
				version := steps[i].After.Version()
				if !replaced.Has(i) && steps[i].After.Event() != record.WasExpired &&
					!slices.ContainsFunc(state.Conflicts(archived), func(c record.Conflict) bool { return baseOf(c.Version) == baseOf(version) }) {
					t.Fatalf("step %d has lost, and is not in the history", i)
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
