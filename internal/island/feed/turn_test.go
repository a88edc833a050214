package feed

import (
	"testing"
	"time"
)

// After a host's death, a child may follow the old standby for a moment, and then become its parent.
func TestAGapIsFilledAtOnceWhenTheTreeTurnsRound(t *testing.T) {
	w, nodes := newChain(t, 2)
	a, b := nodes[0], nodes[1]
	w.cut(a, b)
	records := a.save(1, 1, 100)
	w.run(5 * stepTime)
	b.SetParent(w.now, "a")
	w.run(2 * stepTime) // a has made its offer, and b has yet to act on it
	b.SetParent(w.now, "")
	a.SetParent(w.now, "b")
	w.run(200 * time.Millisecond)
	w.wantHeld(records, b)
}
