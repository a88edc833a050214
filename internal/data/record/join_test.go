package record_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
	"atoll/test/testpace"
)

func TestMain(m *testing.M) {
	testpace.VirtualTime()
	recordtest.Main(m)
}

func same(a, b record.State) bool { return bytes.Equal(a.Append(nil), b.Append(nil)) }

// drawState joins a few of the states that the first key went through.
func drawState(t *rapid.T, steps []recordtest.Step) record.State {
	var s record.State
	for _, i := range rapid.SliceOfN(rapid.IntRange(0, len(steps)-1), 0, 6).Draw(t, "records") {
		if string(steps[i].Op.Key) == recordtest.Keys[0] {
			s = record.Join(s, steps[i].After)
		}
	}
	return s
}

func TestJoinLaws(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steps := recordtest.Draw(t)
		for range 10 {
			a, b, c := drawState(t, steps), drawState(t, steps), drawState(t, steps)
			ab := record.Join(a, b)
			switch {
			case !same(ab, record.Join(b, a)):
				t.Fatal("not commutative")
			case !same(record.Join(ab, c), record.Join(a, record.Join(b, c))):
				t.Fatal("not associative")
			case !same(record.Join(a, a), a), !same(record.Join(ab, b), ab):
				t.Fatal("not idempotent")
			case a.Covers(b) != same(ab, a):
				t.Fatal("Covers disagrees with Join")
			case ab.Version() < max(a.Version(), b.Version()):
				t.Fatalf("joining %s and %s lowered the version to %s", a.Version(), b.Version(), ab.Version())
			case a.SameVersion(b) != (a.Version() == b.Version()):
				t.Fatalf("SameVersion is wrong about %s and %s", a.Version(), b.Version())
			case (record.Digest(0).WithState(a) == record.Digest(0).WithState(b)) != same(a, b):
				t.Fatal("digests disagree with encodings")
			}
		}
	})
}

// Whatever part of a history a node holds, and whether the version is a key's, a loser's or an adopted loser's.
func TestAVersionNamesOneValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steps, values := recordtest.Draw(t), map[string]string{}
		see := func(s record.State, archived []record.Sibling) {
			shown := []record.Conflict{{Version: s.Version()}}
			value, exists := s.Value(nil)
			shown[0].Value, shown[0].Deleted = value, !exists
			for i, c := range append(shown, s.Conflicts(archived)...) {
				got := text(c.Value, !c.Deleted)
				if known, ok := values[c.Version]; ok && known != got {
					t.Fatalf("version %s is both %s and %s", c.Version, known, got)
				}
				if values[c.Version] = got; i > 0 && s.Written() && c.Version >= s.Version() {
					t.Fatalf("the loser %s does not sort before its key's %s", c.Version, s.Version())
				}
			}
		}
		for range 4 {
			var state record.State
			var archived []record.Sibling
			for _, s := range rapid.Permutation(steps).Draw(t, "order") {
				if before := state.Version(); string(s.Op.Key) == recordtest.Keys[0] {
					state, archived = record.Join(state, s.After), append(archived, s.Hidden...)
					if state.Version() < max(before, s.After.Version()) {
						t.Fatalf("joining %s and %s gave %s", before, s.After.Version(), state.Version())
					}
					see(s.After, s.Hidden)
					see(state, archived)
				}
			}
			for _, c := range state.Conflicts(archived) {
				op, _ := record.AdoptOp(nil, c)
				adopter, hidden, _ := record.State{}.Adopt(op, nil, record.Write{Dot: frontier.Dot{Origin: 1, Seq: 1}, Stamp: 1000})
				if got := adopter.Conflicts(hidden); len(got) != 1 || got[0].Version != c.Version {
					t.Fatalf("%+v was adopted as %+v", c, got)
				}
				if see(adopter, hidden); adopter.Written() || !record.Join(adopter, state).SameVersion(state) {
					t.Fatalf("adopting %+v wrote the key, at %s", c, adopter.Version())
				}
			}
		}
	})
}

func TestWritesRaiseTheVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for i, s := range recordtest.Draw(t) {
			if s.Result.Status != record.Applied {
				if !same(s.Before, s.After) || len(s.Hidden) > 0 {
					t.Fatalf("step %d was not applied, yet changed the key", i)
				}
			} else if _, exists := s.Before.Value(nil); !exists && s.Op.Timing != 0 && same(s.Before, s.After) {
				continue // a SET of a missing key, with a time that has passed
			} else if s.After.Version() <= s.Before.Version() {
				t.Fatalf("step %d went from %s to %s", i, s.Before.Version(), s.After.Version())
			}
		}
	})
}

func TestAHolderLearnsNothingFromAStateWithinItsFrontier(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steps := recordtest.Draw(t)
		var have frontier.Frontier
		var held record.State
		for _, s := range steps {
			if string(s.Op.Key) == recordtest.Keys[0] && rapid.IntRange(0, 3).Draw(t, "lacks") < 3 {
				have, held = have.Add(s.Batch.Range), record.Join(held, s.After)
			}
		}
		for range 10 {
			if s := drawState(t, steps); s.Within(have) && !held.Covers(s) {
				t.Fatal("a state within the frontier holds news")
			}
		}
	})
}

func show(s record.State) string { return text(s.Value(nil)) }

func text(value []byte, ok bool) string {
	if !ok {
		return "(nil)"
	}
	return fmt.Sprintf("%q", value)
}

// An oracle states the merge rule naively, on explicit sets of writes: no contexts, no tallies.
type oracle struct {
	steps []recordtest.Step
	left  []outcome // what each applied step left
	lost  []outcome // losers that some step hid
	// floors has those of the increments: the highest on its counter, if that is above the base.
	floors [64]int64
}

// An outcome is a Set or Del (-1 for none) and the increments made on it.
type outcome struct {
	base       int
	increments recordtest.Set
}

// unreplaced is the outcomes of the writes in known that none of the others saw, the winner first.
func (o *oracle) unreplaced(known recordtest.Set) []outcome {
	var replaced recordtest.Set
	var outcomes []outcome
	for i, s := range slices.Backward(o.steps) {
		if known.Has(i) && s.Result.Status == record.Applied {
			if !replaced.Has(i) {
				outcomes = append(outcomes, o.left[i])
			}
			replaced |= s.Saw
		}
	}
	if outcomes == nil {
		return []outcome{{base: -1}}
	}
	ranked := o.rank(outcomes)
	if base := ranked[0].base; base >= 0 && o.steps[base].Op.Kind == record.Set {
		if _, isNumber := record.ParseInt(o.steps[base].Op.Value); !isNumber {
			return ranked
		}
	}
	for _, loser := range ranked[1:] {
		for i := range o.steps {
			if loser.increments.Has(i) && o.floors[i] > o.stampOf(ranked[0]) {
				ranked[0].increments |= 1 << i
			}
		}
	}
	return ranked
}

func (o *oracle) stampOf(of outcome) int64 {
	if of.base < 0 {
		return 0
	}
	return o.steps[of.base].After.Stamp()
}

func (o *oracle) rank(outcomes []outcome) []outcome {
	byVersion := map[string]outcome{}
	for _, next := range outcomes {
		version := ""
		if next.base >= 0 {
			version = o.steps[next.base].After.Version()
		}
		byVersion[version] = outcome{next.base, next.increments | byVersion[version].increments}
	}
	var ranked []outcome
	for _, version := range slices.Backward(slices.Sorted(maps.Keys(byVersion))) {
		ranked = append(ranked, byVersion[version])
	}
	return ranked
}

func (o *oracle) show(of outcome) string {
	base := record.Op{Kind: record.Del}
	if of.base >= 0 {
		base = o.steps[of.base].Op
	}
	if of.increments == 0 {
		return text(base.Value, base.Kind == record.Set)
	}
	total := new(big.Int)
	if base.Kind == record.Set {
		total.SetString(string(base.Value), 10)
	}
	for i, s := range o.steps {
		if of.increments.Has(i) {
			total.Add(total, big.NewInt(s.Op.Delta))
		}
	}
	return text(total.Append(nil, 10), true)
}

// replay checks what each step on key read, and returns those steps.
func (o *oracle) replay(t *rapid.T, key string) (all recordtest.Set) {
	for i, s := range o.steps {
		if string(s.Op.Key) != key {
			continue
		}
		all |= 1 << i
		seen := o.unreplaced(s.Saw)
		if got, want := show(s.Before), o.show(seen[0]); got != want {
			t.Fatalf("step %d read %s, want %s", i, got, want)
		}
		if s.Result.Status == record.Applied {
			o.left[i], o.lost = outcome{base: i}, append(o.lost, seen[1:]...)
			if s.Op.Kind == record.Incr {
				o.left[i] = outcome{seen[0].base, seen[0].increments | 1<<i}
				if s.Op.Floor > o.stampOf(seen[0]) {
					o.floors[i] = s.Op.Floor
				}
				for earlier := range i {
					if seen[0].increments.Has(earlier) {
						o.floors[i] = max(o.floors[i], o.floors[earlier])
					}
				}
			}
		}
	}
	return all
}

// This pins the promises: each increment counts once, a replaced write never returns,
// and any other write is the value or a conflict, whatever the order of the merges.
func TestAnyMergeOrderMatchesTheNaiveRule(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steps := recordtest.DrawPlain(t)
		for _, key := range recordtest.Keys {
			o := oracle{steps: steps, left: make([]outcome, len(steps))}
			final := o.unreplaced(o.replay(t, key))
			want := []string{o.show(final[0])}
			for _, loser := range o.rank(append(o.lost, final[1:]...)) {
				want = append(want, o.show(loser))
			}
			var first []record.Conflict
			for round := range 3 {
				var state record.State
				var archived []record.Sibling
				for _, s := range rapid.Permutation(steps).Draw(t, "order") {
					if string(s.Op.Key) == key {
						state, archived = record.Join(state, s.After), append(archived, s.Hidden...)
					}
				}
				got, conflicts := []string{show(state)}, state.Conflicts(archived)
				for _, c := range conflicts {
					got = append(got, text(c.Value, !c.Deleted))
				}
				if !slices.Equal(got, want) {
					t.Fatalf("value and conflicts of %q are %v, want %v", key, got, want)
				}
				if round == 0 {
					first = conflicts
				} else if fmt.Sprint(first) != fmt.Sprint(conflicts) {
					t.Fatalf("conflicts depend on the order: %v, then %v", first, conflicts)
				}
			}
		}
	})
}

// Nodes prune at different moments, and entries come in any order. So a list must be the same
// with and without the entries that its horizon removes, and a wider horizon must bring no loser back.
func TestAHorizonGivesOneListHoweverItIsApplied(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steps := slices.DeleteFunc(recordtest.Draw(t), func(s recordtest.Step) bool { return string(s.Op.Key) != recordtest.Keys[0] })
		list := func(h record.Horizon) (versions []string) {
			var state record.State
			var archived []record.Sibling
			for _, s := range rapid.Permutation(steps).Draw(t, "order") {
				state = record.Join(state, s.After)
				for e := range s.Batch.Entries {
					archived = append(archived, slices.DeleteFunc(e.Hidden, func(loser record.Sibling) bool { return h.Removes(&loser, e.Dot) })...)
				}
			}
			if visible := state.Without(h); !visible.SameVersion(state) {
				t.Fatalf("a horizon changed the key from %s to %s", show(state), show(visible))
			}
			for _, c := range state.Without(h).Conflicts(archived) {
				versions = append(versions, c.Version[:50])
			}
			return versions
		}
		var h record.Horizon
		var all frontier.Frontier
		for before := list(h); len(h.Held) < 3; {
			var held frontier.Frontier
			for _, s := range steps {
				if all = all.Add(s.Batch.Range); rapid.Bool().Draw(t, "held") {
					held = held.Add(s.Batch.Range)
				}
			}
			h.Held = append(h.Held, held)
			after := list(h)
			if !slices.Equal(after, list(h)) || slices.ContainsFunc(after, func(v string) bool { return !slices.Contains(before, v) }) {
				t.Fatalf("the list went from %v to %v, or depends on the order", before, after)
			}
			before = after
		}
		if left := list(record.Horizon{Held: []frontier.Frontier{all}}); len(left) > 0 {
			t.Fatalf("%v outlast a horizon of all records", left)
		}
	})
}
