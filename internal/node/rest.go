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

	// A doze is dozeFactor times the lasting lateness, from mostRest up to longestDoze.
	dozeFactor, longestDoze = 4, 32 * time.Millisecond
	// It must gather this many packets and commands. A lone client, which
	// waits for each answer, never causes one.
	dozeEvents = 2
)

// A Rester decides when the loop looks for packets once in each rest, in
// place of waking for every one. That halves a busy node's wake-ups or better,
// and is worth the delay only if the machine is so busy that they are late anyway.
//
// On a machine that is out of processor time, the rest grows into a doze, through which
// apps' commands and the links' timers wait too. The node then sends fewer and fuller
// packets, so the same load costs it and its peers less. The simulator's loops use it too.
type Rester struct {
	rest time.Duration // 0 while it wakes for each
	// lasting follows the lateness slowly, so that one stall starts no more than the shortest doze.
	lasting time.Duration

	at                time.Duration // when the sample began
	packets, commands int
	alarms            int
	late              time.Duration // of those alarms, in all
}

// Dozing reports whether commands and timers wait for the end of a rest too.
func (r *Rester) Dozing() bool { return r.rest > mostRest }

// Until is when the loop looks next, after a pass at now whose timers are due at next.
func (r *Rester) Until(now, next time.Duration) time.Duration {
	switch {
	case r.Dozing() && next > now:
		return now + r.rest
	case r.rest > 0:
		return min(next, now+r.rest)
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
func (r *Rester) Step(now time.Duration, packets, commands int) time.Duration {
	r.packets, r.commands = r.packets+packets, r.commands+commands
	span := now - r.at
	if span < restSample {
		return r.rest
	}
	rate, late := float64(r.packets)/span.Seconds(), r.late/time.Duration(max(r.alarms, 1))
	events := float64(r.packets+r.commands) / span.Seconds()
	lasting := r.lasting + (min(late, longestDoze/dozeFactor)-r.lasting)/8
	if r.rest > 0 { // it takes less to go on, so that the choice is steady
		rate, late = rate*1.5, late*3/2
	}
	*r = Rester{at: now, lasting: lasting}
	if doze := dozeFactor * lasting; doze > mostRest && events*doze.Seconds() >= dozeEvents {
		r.rest = doze
	} else if rate > restPackets && late > restLateness {
		r.rest = min(max(restFactor*late, leastRest), mostRest)
	}
	return r.rest
}
