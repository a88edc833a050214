package record_test

import (
	"testing"

	"pgregory.net/rapid"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
	"atoll/internal/data/wire"
)

func TestAPinnedKeysVersionRisesAndNamesOneValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steps, values := recordtest.DrawPinned(t), map[string]string{}
		for range 4 {
			var state record.State
			for _, s := range rapid.Permutation(steps).Draw(t, "order") {
				if string(s.Op.Key) != recordtest.Keys[0] {
					continue
				}
				least := max(state.Version(), s.Before.Version(), s.After.Version())
				state = record.Join(state, record.ReadState(wire.NewReader(s.After.Append(nil))))
				if known, seen := values[state.Version()]; state.Version() < least || seen && known != show(state) {
					t.Fatalf("after %s, the version %s is %s, and was %s", least, state.Version(), show(state), known)
				}
				values[state.Version()] = show(state)
			}
		}
	})
}

// A node that had yet to forget a freed key keeps that context when the key is written again.
func TestAPinnedKeysVersionIsTheSameWithTheContextOfAFreedKey(t *testing.T) {
	freed := record.State{}.Freed(frontier.Dot{Origin: 7, Seq: 3000})
	rapid.Check(t, func(t *rapid.T) {
		for _, s := range recordtest.DrawPinned(t) {
			if with := record.Join(s.After, freed).Version(); with != s.After.Version() {
				t.Fatalf("it is %s with that context, and %s without", with, s.After.Version())
			}
		}
	})
}

func TestAnAgedLoserLeavesAPinnedKeysVersionAndValue(t *testing.T) {
	set := func(origin frontier.Origin, value string) record.State {
		s, _, _ := record.State{}.Apply(record.Op{Value: []byte(value)}, record.Write{Dot: frontier.Dot{Origin: origin, Seq: 1}, Stamp: int64(origin)})
		return s
	}
	counted, _, _ := set(2, "40").Apply(record.Op{Kind: record.Incr, Delta: 1, ValueFloor: 9, Doubts: []record.Claim{{Floor: 9}}}, record.Write{Dot: frontier.Dot{Origin: 2, Seq: 2}, Stamp: 3})
	merged := record.Join(counted, set(1, "old"))
	aged := merged.Without(record.Horizon{Held: []frontier.Frontier{merged.Past()}})
	if len(merged.Losing()) != 1 || len(aged.Losing()) != 0 || aged.Version() != merged.Version() || show(aged) != show(merged) {
		t.Errorf("%v has become %v", merged, aged)
	}
}

// A pin gives a write in doubt a deadline, which ends it. Another node counts on it meanwhile.
func TestAVersionRisesPastTheEndThatAPinGaveAWriteInDoubt(t *testing.T) {
	north, south := newHost(1), newHost(2)
	north.do(1, set("5"))
	doubted, _, _ := record.State{}.Apply(set("10"), record.Write{Dot: frontier.Dot{Origin: 3, Seq: 1}, Stamp: 4, Writer: 9})
	renewal := expireAt(minute(1))
	renewal.Floor, renewal.Doubts = 21, []record.Claim{{Node: 9, Floor: 21}}
	north.do(21, renewal)
	north.state, south.state = record.Join(north.state, doubted), doubted
	if north.runTo(record.Clock{Now: minute(2)}); show(north.state) != "(nil)" {
		t.Fatalf("the key is still %s", show(north.state))
	}
	south.do(6, record.Op{Kind: record.Incr, Delta: 1})
	if before, after := north.state.Version(), record.Join(north.state, south.state).Version(); after <= before {
		t.Errorf("the version went from %s to %s", before, after)
	}
}
