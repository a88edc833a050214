package order

import (
	"testing"

	"atoll/internal/record"
)

// Island b replaces its own increments after a has dismissed them. Their count must not stand for c's.
func TestADismissalHidesNoIncrementThatItHasNotSeen(t *testing.T) {
	a, b, c := newIsland(t, 3), newIsland(t, 2), newIsland(t, 1)
	a.do(set("k", "recount"))
	b.do(incr("k", 3))
	c.do(incr("k", 4))
	a.learn(b)
	a.do(resolve(record.Dismiss, a.expect("k", "recount", "3")[0]))
	b.do(set("k", "b"))
	a.learn(b, c)
	if got := a.store.Inspect([]byte("k")).Conflicts; len(got) != 2 || string(got[1].Value) != "7" {
		t.Errorf("got %+v, want a losing SET and the counter at 7", got)
	}
}
