package client

import (
	"testing"
	"time"

	"atoll/test/drill/meshtest"
)

// To a node, an ID that it has forgotten is the same as one that was never used.
func TestAnOldIDIsNeverCalledNotSaved(t *testing.T) {
	m, err := meshtest.Calm()
	meshtest.Must(t, err)
	c, err := New(Options{Addrs: m.Addrs(meshtest.Keeper)})
	meshtest.Must(t, err)
	defer c.Close()
	young, old := newID(time.Now()), newID(time.Now().Add(-11*time.Minute))
	meshtest.Await(t, "a young ID to be settled", func() bool { got, _ := c.Outcome(t.Context(), young); return got == NotSaved })
	for _, id := range []string{old, "another-process"} {
		for _, ask := range [][]any{{"ATOLL.OUTCOME", id}, {"ATOLL.OUTCOME", id, "since", 600}} {
			if got, err := c.Do(t.Context(), ask...); got != "UNKNOWN" || err != nil {
				t.Errorf("%v gave %q, %v", ask, got, err)
			}
		}
		if got, err := c.Outcome(t.Context(), id); got != Unknown || err != nil {
			t.Errorf("%s gave %q, %v", id, got, err)
		}
	}
	meshtest.Await(t, "an app's ID to be settled", func() bool {
		got, _ := c.OutcomeSince(t.Context(), "mine", time.Now().Add(-9*time.Minute))
		return got == NotSaved
	})
}
