package client

import (
	"testing"
	"time"

	"atoll/internal/drill/meshtest"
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
	meshtest.Await(t, "the node to deny the old one", func() bool { got, _ := c.Do(t.Context(), "ATOLL.OUTCOME", old); return got == "NOT_SAVED" })
	if got, err := c.Outcome(t.Context(), old); got != Unknown || err != nil {
		t.Errorf("an old ID gave %q, %v", got, err)
	}
}
