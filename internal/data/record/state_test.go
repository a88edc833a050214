package record_test

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A host orders writes to one key.
type host struct {
	next     frontier.Dot
	state    record.State
	archived []record.Sibling
}

func newHost(origin frontier.Origin) *host { return &host{next: frontier.Dot{Origin: origin, Seq: 1}} }

func (h *host) do(stamp int64, op record.Op) record.Result {
	next, hidden, r := h.state.Apply(op, record.Write{Dot: h.next, Stamp: stamp, Writer: record.Writer(h.next.Origin)})
	h.state, h.archived = next, append(h.archived, hidden...)
	h.next.Seq++
	return r
}

// String is the value, then the conflicts.
func (h *host) String() string {
	out := show(h.state)
	for _, c := range h.state.Conflicts(h.archived) {
		out += " " + text(c.Value, !c.Deleted)
	}
	return out
}

func set(value string) record.Op { return record.Op{Kind: record.Set, Value: []byte(value)} }
func incr(delta int64) record.Op { return record.Op{Kind: record.Incr, Delta: delta} }

var del = record.Op{Kind: record.Del}

func when(op record.Op, cond record.Cond, match string) record.Op {
	op.Cond, op.Match, op.WantOld = cond, []byte(match), true
	return op
}

func TestCommandsBehaveAsInRedis(t *testing.T) {
	const missing = "(nil)"
	for i, c := range []struct {
		before string
		op     record.Op
		status record.Status
		after  string
	}{
		{missing, set("a"), record.Applied, "a"},
		{missing, when(set("a"), record.IfAbsent, ""), record.Applied, "a"},
		{"", when(set("a"), record.IfAbsent, ""), record.Skipped, ""},
		{missing, when(set("a"), record.IfPresent, ""), record.Skipped, missing},
		{"", when(set("a"), record.IfPresent, ""), record.Applied, "a"},
		{missing, when(set("a"), record.IfEqual, ""), record.Skipped, missing},
		{"", when(set("a"), record.IfEqual, ""), record.Applied, "a"},
		{"b", when(set("a"), record.IfEqual, "c"), record.Skipped, "b"},
		{"b", when(set(""), record.Always, ""), record.Applied, ""},
		{missing, del, record.Skipped, missing},
		{"", del, record.Applied, missing},
		{missing, incr(0), record.Applied, "0"},
		{"-1", incr(3), record.Applied, "2"},
		{"", incr(1), record.NotInteger, ""},
		{"01", incr(1), record.NotInteger, "01"},
		{"9223372036854775808", incr(-1), record.NotInteger, "9223372036854775808"},
		{"9223372036854775806", incr(1), record.Applied, "9223372036854775807"},
		{"9223372036854775807", incr(1), record.Overflow, "9223372036854775807"},
		{"0", incr(math.MinInt64), record.Applied, "-9223372036854775808"},
		{"-1", incr(math.MinInt64), record.Overflow, "-1"},
	} {
		// A deleted key must act as one that was never written.
		for _, deleted := range []bool{false, true} {
			h := newHost(1)
			if deleted {
				h.do(1, set("old"))
				h.do(1, del)
			}
			if c.before != missing {
				h.do(1, set(c.before))
			}
			r := h.do(2, c.op)
			if want := text([]byte(c.after), c.after != missing); r.Status != c.status || h.String() != want {
				t.Errorf("case %d: status %d and value %s, want %d and %s", i, r.Status, h, c.status, want)
			}
			if r.Existed != (c.before != missing) || (r.Old != nil) != (c.op.WantOld && r.Existed) || r.Old != nil && string(r.Old) != c.before {
				t.Errorf("case %d: the result %+v misstates the old value", i, r)
			}
			if c.op.Kind == record.Incr && r.Status == record.Applied && fmt.Sprint(r.Number) != c.after {
				t.Errorf("case %d: answered %d, want %s", i, r.Number, c.after)
			}
		}
	}
}

// The first cases are the examples in docs/merging.md. North writes first, then south.
func TestMergeExamples(t *testing.T) {
	type ops = []record.Op
	for _, c := range []struct {
		name                 string
		before, north, south ops
		want                 string
	}{
		{"one side writes", ops{set("40")}, ops{set("35")}, nil, `"35"`},
		{"the later set wins", ops{set("40")}, ops{set("35")}, ops{set("38")}, `"38" "35"`},
		{"only last values compete", ops{set("40")}, ops{set("36"), set("35")}, ops{set("38")}, `"38" "35"`},
		{"increments add up", ops{set("40")}, ops{incr(-5)}, ops{incr(-3)}, `"32"`},
		{"a recount beats increments", ops{set("40")}, ops{set("50")}, ops{incr(-3)}, `"50" "37"`},
		{"a recount carries its increments", ops{set("40")}, ops{set("50"), incr(-1)}, ops{set("60"), incr(-2)}, `"58" "49"`},
		{"deletes stay deleted", ops{set("40")}, ops{del}, nil, `(nil)`},
		{"a later set beats a delete", ops{set("40")}, ops{del}, ops{set("38")}, `"38" (nil)`},
		{"a later delete beats a set", ops{set("40")}, ops{set("35")}, ops{del}, `(nil) "35"`},
		{"a delete beats increments", ops{set("40")}, ops{del}, ops{incr(-3)}, `(nil) "37"`},
		{"new counters add up", nil, ops{incr(5)}, ops{incr(3)}, `"8"`},
		{"shared increments count once", ops{incr(2)}, ops{incr(5)}, ops{incr(3)}, `"10"`},
		{"a tombstone is a base", ops{set("40"), del}, ops{incr(5)}, ops{incr(3)}, `"8"`},
		{"past 64 bits", nil, ops{incr(math.MaxInt64)}, ops{incr(math.MaxInt64)}, `"18446744073709551614"`},
		{"one share past 64 bits", ops{set("-9223372036854775808")}, ops{incr(math.MaxInt64), incr(math.MaxInt64)}, ops{incr(1)}, `"9223372036854775807"`},
	} {
		north, south := newHost(2), newHost(1)
		for _, op := range c.before {
			north.do(100, op)
		}
		south.state = north.state
		for _, op := range c.north {
			north.do(200, op)
		}
		for _, op := range c.south {
			south.do(300, op)
		}
		north.state = record.Join(north.state, south.state)
		if north.String() != c.want {
			t.Errorf("%s: got %s, want %s", c.name, north, c.want)
		}
		north.do(1, set("next"))
		if _, conflicts, _ := strings.Cut(c.want, " "); north.String() != strings.TrimSpace(`"next" `+conflicts) {
			t.Errorf("%s: a later write left %s", c.name, north)
		}
	}
}

func TestALoserThatAgeHasRemovedStaysAwayUnderANewWinner(t *testing.T) {
	var state record.State
	var held frontier.Frontier
	for i, value := range []string{"35", "38", "39"} {
		h := newHost(frontier.Origin(i + 1))
		h.do(int64(100+i), set(value))
		if state = record.Join(state, h.state); value != "39" {
			held = held.Add(frontier.Range{Origin: h.next.Origin, First: 1, Last: 1})
		}
	}
	if got := (&host{state: state.Without(record.Horizon{Held: []frontier.Frontier{held}})}).String(); got != `"39" "38"` {
		t.Errorf("got %s", got)
	}
}

func TestIncrRefusesAMergedTotalPast64Bits(t *testing.T) {
	north, south := newHost(1), newHost(2)
	north.do(1, incr(math.MinInt64))
	south.do(1, incr(-1))
	north.state = record.Join(north.state, south.state)
	if r := north.do(2, incr(1)); r.Status != record.NotInteger || north.String() != `"-9223372036854775809"` {
		t.Fatalf("status %d, value %s", r.Status, north)
	}
}

func TestABusyKeyDoesNotOutrunTheClock(t *testing.T) {
	busy, quiet := newHost(2), newHost(1)
	for range 5000 {
		busy.do(100, set("busy"))
	}
	quiet.do(101, set("later"))
	quiet.state = record.Join(quiet.state, busy.state)
	if got := quiet.String(); got != `"later" "busy"` {
		t.Fatal(got)
	}
	if c := quiet.state.Conflicts(nil)[0]; c.Stamp != 100 || c.Writer != 2 || c.Version != busy.state.Version() {
		t.Fatalf("the conflict is %+v", c)
	}
}

func FuzzParseInt(f *testing.F) {
	for _, s := range []string{"", "-", "0", "-0", "+1", " 1", "1 ", "007", "1.0", "1e3", "1_0", "-12", "9223372036854775807",
		"9223372036854775808", "-9223372036854775808", "-9223372036854775809", "18446744073709551617"} {
		f.Add(s)
	}
	f.Fuzz(func(t *testing.T, s string) {
		want, err := strconv.ParseInt(s, 10, 64)
		valid := err == nil && strconv.FormatInt(want, 10) == s
		if got, ok := record.ParseInt([]byte(s)); ok != valid || ok && got != want {
			t.Fatalf("ParseInt(%q) = %d, %v", s, got, ok)
		}
	})
}

// The app's SET at 10 is saved in the north, and is uncertain. It goes on counting in the south.
func TestIncrementsWithAFloorCountOnAnEarlierBaseUnlessItIsText(t *testing.T) {
	for _, c := range []struct {
		first record.Op
		want  string
	}{{set("100"), `"105" "45"`}, {del, `"5" "45"`}, {set("closed"), `"closed" "45"`}} {
		north, south, next := newHost(1), newHost(2), incr(5)
		north.do(1, set("40"))
		south.state, next.Floor = north.state, 12
		north.do(10, c.first)
		south.do(11, next)
		if south.state = record.Join(south.state, north.state); south.String() != c.want {
			t.Errorf("got %s, want %s", south, c.want)
		}
	}
}
