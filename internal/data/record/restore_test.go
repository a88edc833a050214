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
		if _, exists := s.Value(nil); !c.Deleted && !(timed && exists && baseOf(c.Version) == baseOf(s.Version())) {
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
