package order

import (
	"testing"
	"time"
)

// Its first answers take 0.7 s, as in a merge, and later ones 0.3 s.
func TestAKeeperWithNewWorkSoonHasItsWindowBack(t *testing.T) {
	w, now, open := window{roundTrip: 20 * time.Millisecond}, time.Hour, 500
	for _, took := range []time.Duration{700, 300, 300, 300} {
		c := &call{sentAt: now + 1, encoded: make([]byte, 100)}
		for now += took * time.Millisecond; open > 0; open-- {
			w.note(now, c, open*len(c.encoded))
			w.count(now)
		}
		for w.fits(open, open*len(c.encoded)) {
			open++
		}
	}
	if open < 2000 {
		t.Errorf("a second later, only %d requests fit", open)
	}
}
