package node

import "time"

const (
	restFor    = time.Millisecond
	restSample = 100 * time.Millisecond
	// Resting pays from this many packets a second, and while the loop wakes this late.
	restPackets  = 1500
	restLateness = 250 * time.Microsecond
)

// A rester decides when the loop looks for packets once in each restFor, in
// place of waking for every one. That halves a busy node's wake-ups or better,
// and is worth the delay only if the machine is so busy that they are late anyway.
type rester struct {
	resting bool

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

// step counts the packets of one pass, and reports whether to rest.
func (r *rester) step(now time.Duration, packets int) bool {
	r.packets += packets
	if span := now - r.at; span >= restSample {
		rate, late := float64(r.packets)/span.Seconds(), r.late/time.Duration(max(r.alarms, 1))
		if r.resting { // it takes less to go on, so that the choice is steady
			rate, late = rate*1.5, late*3/2
		}
		*r = rester{resting: rate > restPackets && late > restLateness, at: now}
	}
	return r.resting
}
