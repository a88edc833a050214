package node

import (
	"testing"
	"time"
)

const roomy, crowded, starved = 80 * time.Microsecond, 240 * time.Microsecond, 3 * time.Millisecond

func TestTheLoopRestsOnlyWhenBusyAndLate(t *testing.T) {
	var r Rester
	now := time.Second
	for _, c := range []struct {
		keeper          bool
		gap, late, want time.Duration // gap is between events
	}{
		{true, 200 * time.Microsecond, roomy, 0},
		{true, 200 * time.Microsecond, crowded, leastRest},
		{true, 200 * time.Microsecond, starved, keeperLongest},
		{false, 3 * time.Millisecond, crowded, mostRest},
		{false, 3 * time.Millisecond, starved, starvedFactor * starved},
		{false, 3 * time.Millisecond, time.Second, cacheLongest},
		{false, 20 * time.Millisecond, starved, 0},
		{false, 3 * time.Millisecond, roomy, 0},
	} {
		for end := now + 6*time.Second; now < end; now += c.gap {
			r.Woke(now, now-c.late)
			r.Step(now, 1, c.keeper)
		}
		if r.rest.Round(time.Millisecond) != c.want {
			t.Errorf("%+v: the rest is %v", c, r.rest)
		}
	}
}

// Each of its events comes only after the pass that took the one before.
func TestALoneClientSeldomMeetsARest(t *testing.T) {
	for _, gap := range []time.Duration{50 * time.Microsecond, 2 * time.Millisecond} {
		var r Rester
		var rested time.Duration
		for now := time.Duration(0); now < 20*time.Second; {
			r.Woke(now, now-starved)
			rest := r.Step(now, 1, false)
			now, rested = now+max(gap, rest), rested+rest
		}
		if rested > 1500*time.Millisecond {
			t.Errorf("with a gap of %v, the loop rested for %v of 20 s", gap, rested)
		}
	}
}
