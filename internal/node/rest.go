package node

import "time"

const (
	// A rest is restFactor times the usual lateness, within these bounds.
	restFactor          = 8
	leastRest, mostRest = time.Millisecond, 4 * time.Millisecond
	restSample          = 100 * time.Millisecond
	// Resting pays from this many packets a second, and while the loop wakes this late.
	restPackets  = 700
	restLateness = 200 * time.Microsecond
)

// A rester decides when the loop looks for packets once in each rest, in
// place of waking for every one. That halves a busy node's wake-ups or better,
// and is worth the delay only if the machine is so busy that they are late anyway.
type rester struct {
	rest time.Duration // 0 while it wakes for each

	at      time.Duration // when the sample began
	packets int
	alarms  int
	late    time.Duration // of those alarms, in all
}

// woke notes a sleep that an alarm should have ended at due.
func (r *rester) woke(now, due time.Duration) {
	if now >= due {
		r.alarms, r.late = r.alarms+1, r.late+now-due
	}
}

// step counts the packets of one pass, and returns how long to rest, or 0.
func (r *rester) step(now time.Duration, packets int) time.Duration {
	r.packets += packets
	if span := now - r.at; span >= restSample {
		rate, late := float64(r.packets)/span.Seconds(), r.late/time.Duration(max(r.alarms, 1))
		if r.rest > 0 { // it takes less to go on, so that the choice is steady
			rate, late = rate*1.5, late*3/2
		}
		if *r = (rester{at: now}); rate > restPackets && late > restLateness {
			r.rest = min(max(restFactor*late, leastRest), mostRest)
		}
	}
	return r.rest
}
