package record_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
	"atoll/internal/data/wire"
)

// valuesOf lists the values that a key shows or has in its history.
func valuesOf(s record.State, archived []record.Sibling, timed bool) (values []string) {
	if _, exists := s.Value(nil); exists {
		values = append(values, show(s))
	}
	for _, c := range s.Conflicts(archived) {
		// A value that a clock leapt over may have come back. Its entry is then an earlier stage of the key's own counter.
		if _, exists := s.Value(nil); !c.Deleted && !(timed && exists && baseOf(c.Version) == s.CountsOn()) {
			values = append(values, text(c.Value, true))
		}
	}
	slices.Sort(values)
	return slices.Compact(values)
}

func TestARestoreDropsOnlyTheValueThatItsCallerNames(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var state record.State
		var archived []record.Sibling
		timed := false
		for _, s := range recordtest.Draw(t) {
			if string(s.Op.Key) == recordtest.Keys[0] {
				timed = timed || s.After.Deadline() != 0
				state, archived = record.Join(state, s.After), append(archived, s.Hidden...)
			}
		}
		run := func(op record.Op) (record.State, []record.Sibling, record.Status) {
			op = record.ReadOp(wire.NewReader(op.Append(nil)))
			next, hidden, result := state.Resolve(op, archived, record.Write{Dot: frontier.Dot{Origin: 1, Seq: 1}})
			return next, slices.Concat(archived, hidden), result.Status
		}
		before, conflicts := valuesOf(state, archived, timed), state.Conflicts(archived)
		keepsAll := func(op record.Op, want string) {
			next, history, status := run(op)
			after := valuesOf(next, history, timed)
			if status != record.Applied || show(next) != want || slices.ContainsFunc(before, func(v string) bool { return !slices.Contains(after, v) }) {
				t.Fatalf("restoring %s over %s left %s, and %v of %v", want, show(state), show(next), after, before)
			}
			if want == show(state) && len(next.Conflicts(history)) > len(conflicts) {
				t.Fatalf("%s became a conflict with itself", want)
			}
		}
		keepsAll(record.ReplaceOp(nil, []byte("10")), `"10"`)
		for _, c := range conflicts {
			loser, want := []byte(c.Version), text(c.Value, !c.Deleted)
			keepsAll(record.Op{Kind: record.Restore, Match: loser}, want)
			if next, history, status := run(record.RestoreIfOp(nil, loser, loser)); status != record.Outdated || !same(next, state) || len(history) != len(archived) {
				t.Fatal("a restore that named the wrong version took effect")
			}
			if next, history, _ := run(record.RestoreIfOp(nil, []byte(state.Version()), loser)); show(next) != want || len(next.Conflicts(history)) != len(conflicts)-1 {
				t.Fatalf("a restore that named the version left %s and %v", show(next), next.Conflicts(history))
			}
		}
	})
}

// A clock leaps over a value's deadline, so that it is listed. The count that follows has the same base.
func TestACountThatLosesIsNotAddedToTheValueThatHadLapsed(t *testing.T) {
	for want, first := range map[string][]timedOp{
		`"x" "1" "40"`: {{0, until(set("40"), minute(10))}},
		`"x" "1" "42"`: {{0, until(set("40"), minute(10))}, {0, incr(2)}},
	} {
		h := newHost(1)
		h.live(first, 0)
		h.runTo(record.Clock{Now: minute(500), Setting: 1, Sure: minute(499)})
		h.do(minute(500), incr(1))
		resolve := func(h host, op record.Op) *host {
			next, hidden, _ := h.state.Resolve(op, h.archived, record.Write{Dot: h.next, Stamp: minute(501)})
			return &host{frontier.Dot{Origin: 1, Seq: h.next.Seq + 1}, next, slices.Concat(h.archived, hidden)}
		}
		if h = resolve(*h, record.ReplaceOp(nil, []byte("x"))); h.String() != want {
			t.Fatalf("got %s, want %s", h, want)
		}
		listed, restored := h.state.Conflicts(h.archived), newHost(2)
		for i, c := range listed {
			left := resolve(*h, record.Op{Kind: record.Dismiss, Match: []byte(c.Version)})
			if got := left.state.Conflicts(left.archived); len(got) != 1 || got[0].Version != listed[1-i].Version {
				t.Errorf("dismissing %s of %s left %s", c.Value, h, left)
			}
			op, _ := record.AdoptOp(nil, c)
			next, hidden, _ := restored.state.Adopt(op, restored.archived, record.Write{Dot: frontier.Dot{Origin: 2, Seq: uint64(i + 1)}})
			restored.state, restored.archived = next, append(restored.archived, hidden...)
		}
		if got := restored.state.Conflicts(restored.archived); len(got) != 2 {
			t.Errorf("a backup of %s gave %s", h, restored)
		}
	}
}
