package replica

import (
	"slices"
	"testing"
	"time"
)

func TestSpacedSyncsHoldUpOnlyWhatFollowsClosely(t *testing.T) {
	const ms = time.Millisecond
	g, h := start(t, 6)
	g.wait(time.Second)
	g.SpaceSyncs(g.now, Spacing{Urgent: 10 * ms, Lazy: 50 * ms})
	add := func(i int, urgent bool) { g.Add(g.now, h[i], urgent) }
	heldAfter := func(d time.Duration, batches int) {
		t.Helper()
		if g.wait(d); !slices.Equal(g.Held(), h[:batches].records()) {
			t.Fatalf("it holds %v, and not %d batches", g.Held(), batches)
		}
	}
	add(0, true)
	add(1, true)
	heldAfter(ms, 2)
	add(2, true)
	heldAfter(4*ms, 2)
	heldAfter(5*ms, 3)
	heldAfter(10*ms, 3)
	add(3, true) // as of a client that waits for each answer
	heldAfter(0, 4)
	add(4, false)
	heldAfter(40*ms, 4)
	heldAfter(10*ms, 5)
	add(5, false)
	g.SpaceSyncs(g.now, Spacing{}) // as when the node is elected
	heldAfter(0, 6)
}
