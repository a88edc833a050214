package record_test

import (
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
	"atoll/internal/data/wire"
)

// withSheds gives the steps on one key, and after them the chores of hosts that have had some of those.
func withSheds(t *rapid.T, steps []recordtest.Step) (writes, all []recordtest.Step) {
	writes = slices.DeleteFunc(steps, func(s recordtest.Step) bool { return string(s.Op.Key) != recordtest.Keys[0] })
	all = slices.Clone(writes)
	var state record.State
	var archived []record.Sibling
	for i, s := range rapid.Permutation(writes).Draw(t, "host's order") {
		state, archived = record.Join(state, s.After), append(archived, s.Hidden...)
		if spare := state.SpareOfAnySize(); len(spare.Losers) > 0 {
			next := state.Shed(spare, frontier.Dot{Origin: frontier.Origin(1 + i), Seq: 1})
			next = record.ReadState(wire.NewReader(next.Append(nil)))
			if next.Version() != state.Version() || show(next) != show(state) || next.Deadline() != state.Deadline() ||
				!reflect.DeepEqual(next.Conflicts(slices.Concat(archived, spare.Losers)), state.Conflicts(archived)) {
				t.Fatalf("%v has become %v", state, next)
			}
			all = append(all, recordtest.Step{After: next})
		}
	}
	return writes, all
}

func TestAnArchivedLoserLowersNoVersionAndChangesNoValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pinned, draw := rapid.Bool().Draw(t, "pinned"), recordtest.Draw
		if pinned {
			draw = recordtest.DrawPinned
		}
		writes, all := withSheds(t, draw(t))
		var ends [2]record.State
		values := map[string]string{}
		for i, steps := range [][]recordtest.Step{writes, rapid.Permutation(all).Draw(t, "order")} {
			for _, s := range steps {
				least := max(ends[i].Version(), s.After.Version())
				ends[i] = record.Join(ends[i], s.After)
				if known, seen := values[ends[i].Version()]; ends[i].Version() < least || seen && known != show(ends[i]) {
					t.Fatalf("after %s, the version %s is %s, and was %s", least, ends[i].Version(), show(ends[i]), known)
				}
				values[ends[i].Version()] = show(ends[i])
			}
		}
		// A pin may void the winner, and only a loser that is still in the state then takes its place.
		if !pinned && show(ends[0]) != show(ends[1]) {
			t.Fatalf("%v shows another value than %v", ends[1], ends[0])
		}
	})
}

// An island with no keeper sees nothing that a key had, even after every node has been heard with that. Its clock may be off.
func TestALoserThatHasGoneWholeLowersNoVersionOfAWriteThatSawNothing(t *testing.T) {
	heard := func([]frontier.Dot, frontier.Dot) bool { return true }
	rapid.Check(t, func(t *rapid.T) {
		var state record.State
		for _, s := range recordtest.Draw(t) {
			if string(s.Op.Key) != recordtest.Keys[0] {
				continue
			}
			state = record.Join(state, s.After)
			spare := state.Spare(heard)
			if len(spare.Losers) == 0 {
				continue
			}
			blind := newHost(1)
			stamp := rapid.Int64Range(1, 30).Draw(t, "blind stamp")
			blind.do(stamp, set("5"))
			blind.do(stamp, expireAt(minute(1)))
			cutOff := record.Join(state, blind.state)
			healed := record.Join(cutOff, state.Shed(spare, frontier.Dot{Origin: 2, Seq: 1}))
			if healed.Version() < cutOff.Version() || show(healed) != show(cutOff) {
				t.Fatalf("%s at %s has become %s at %s", show(cutOff), cutOff.Version(), show(healed), healed.Version())
			}
		}
	})
}
