package fresh

import (
	"testing"
	"time"
)

// The epoch may have been called before the freeze, so its reports say nothing of that time.
func TestOpeningAnEpochDoesNotEndAFrozenNodesDoubt(t *testing.T) {
	g := newRig(t)
	parent := sealed(g.Following(), "a0", g.holds)
	g.freeze(5 * time.Second)
	g.follow(opening(2, "me", parent), g.holds)
	if soon, later := g.vouches(shortBreak), g.vouches(realSplit-shortBreak); soon || !later {
		t.Errorf("it is sure within MaxAge: %v, and after it: %v", soon, later)
	}
}
