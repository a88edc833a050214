package node

import "time"

const (
	restSample = 100 * time.Millisecond
	// The machine is crowded while it wakes the loop this late.
	crowdedLateness = 200 * time.Microsecond

	// A rest lasts until about restEvents packets and commands have come, within these bounds.
	restEvents          = 3
	leastRest, mostRest = time.Millisecond, 8 * time.Millisecond
	// On a starved machine it grows to this many times the lateness. Other nodes wait for a keeper, so that has a low limit.
	starvedFactor               = 4
	keeperLongest, cacheLongest = 2 * time.Millisecond, 32 * time.Millisecond

	// Rests must gather fewestEvents each. A lone client that waits for each answer gives one,
	// however fast it was before, so the loop then does without them, for twice as long each time.
	fewestEvents    = 1.5
	longestRestless = 3 * time.Second
)

// A Rester puts a busy loop on a beat: packets, commands and timers wait for the end of each rest.
// The node then wakes less often and sends fuller packets, so the same load costs it and its peers less.
// That is worth the delay only on a crowded machine. The simulator's loops use it too.
type Rester struct {
	rest time.Duration // 0 while it wakes for each
	// lasting follows the lateness slowly, so that one stall changes little.
	lasting                    time.Duration
	restlessFor, restlessUntil time.Duration

	at             time.Duration // when the sample began
	events, alarms int
	late           time.Duration // of those alarms, in all
}

// Resting reports whether the loop is on a beat.
func (r *Rester) Resting() bool { return r.rest > 0 }

// Until is when the loop looks next, after a pass at now whose timers are due at next.
func (r *Rester) Until(now, next time.Duration) time.Duration {
	if r.Resting() && next > now {
		return now + r.rest
	}
	return next
}

// Woke notes a sleep that an alarm should have ended at due.
func (r *Rester) Woke(now, due time.Duration) {
	if now >= due {
		r.alarms, r.late = r.alarms+1, r.late+now-due
	}
}

// Step counts the packets and commands of one pass, and returns how long to rest, or 0.
func (r *Rester) Step(now time.Duration, events int, keeper bool) time.Duration {
	r.events += events
	span := now - r.at
	if span < restSample {
		return r.rest
	}
	late := min(r.late/time.Duration(max(r.alarms, 1)), cacheLongest/starvedFactor)
	r.lasting += (late - r.lasting) / 8
	gap := span / time.Duration(max(r.events, 1))
	r.at, r.events, r.alarms, r.late = now, 0, 0, 0

	gathers := func(rest time.Duration) bool { return float64(rest) >= fewestEvents*float64(gap) }
	rest := min(max(min(restEvents*gap, mostRest), leastRest, starvedFactor*r.lasting), cacheLongest)
	if keeper {
		rest = min(rest, keeperLongest)
	}
	if r.Resting() && !gathers(r.rest) {
		r.restlessUntil, r.restlessFor = now+r.restlessFor, min(2*r.restlessFor+restSample, longestRestless)
	} else if r.Resting() || !gathers(rest) { // it has many clients, or none
		r.restlessUntil, r.restlessFor = 0, 0
	}
	// It takes less to go on, so that the choice is steady.
	crowded := r.lasting > crowdedLateness || r.Resting() && r.lasting > crowdedLateness*2/3
	if r.rest = 0; crowded && gathers(rest) && now >= r.restlessUntil {
		r.rest = rest
	}
	return r.rest
}
