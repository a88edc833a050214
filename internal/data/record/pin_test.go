package record_test

import (
	"testing"

	"pgregory.net/rapid"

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
