package link

import (
	"cmp"
	"time"
)

const paceQuantum = time.Millisecond

// A lane paces one kind of traffic and bounds how much of it is in flight. Rates are in bytes a second.
type lane struct {
	rate     float64
	lent     float64 // more, for which the other lane's packets are charged too
	window   float64
	burst    time.Duration // how much unused rate it saves up
	tokens   float64
	filledAt time.Duration
	inFlight int
	limited  bool // it has held something back since the last reading
	paused   bool // its last packet waits for the pace
	probing  bool // a tail probe may ignore the limits

	fullAt  time.Duration // when it last met a queue
	retreat retreat
}

func (n *lane) pace() float64 { return n.rate + n.lent }

// refill adds the tokens that the time has earned.
func (n *lane) refill(now time.Duration) {
	saved := n.burst
	if n.paused { // a late step must not cost the lane its rate
		saved = max(saved, min(now-n.filledAt, longestWait))
	}
	depth := max(n.pace()*saved.Seconds(), 2*MaxPacket)
	if n.paused = false; now == n.filledAt {
		depth = max(depth, n.tokens)
	}
	n.tokens, n.filledAt = min(n.tokens+n.pace()*(now-n.filledAt).Seconds(), depth), now
}

// openAt is when the lane can take a packet: never, if it needs an ack first.
func (n *lane) openAt(now time.Duration) time.Duration {
	switch n.refill(now); {
	case n.probing:
		return now
	case float64(n.inFlight) >= n.window || n.retreat.waits(now, n.inFlight):
		n.limited = true
		return never
	case n.tokens <= 0:
		n.limited, n.paused = true, true
		if n.fullAt == 0 && n.rate < lightRate/2 { // a train may show that the path has more
			return now + seconds((MaxPacket*9/8-n.tokens)/n.pace())
		}
		return now + max(seconds(-n.tokens/n.pace()), paceQuantum)
	}
	return now
}

func (n *lane) charge(p *sent) {
	if n.tokens -= float64(p.size); !p.repeat {
		n.inFlight += int(p.size)
		n.probing = false
	}
}

// follow applies the rule to a lane that has more to send.
func (n *lane) follow(now time.Duration, r reading, carried float64, target time.Duration, floor float64, rtt *roundTrip) {
	turn := loop(rtt) + r.back + max(r.span, liveQueue)
	gain := max((turn+target).Seconds()/(turn+r.queue).Seconds(), 0.5)
	sure := carried * min(r.offered/r.carried, 1) // packets that were held up arrive in a bunch
	switch {
	case r.spills:
		n.rate, n.fullAt = max(min(gain, 1)*sure, n.rate/4, minRate), now
	case r.queue <= target/3:
		if n.fullAt == 0 || now-n.fullAt > 2*turn+slowBeat {
			gain = max(gain, searchGain, 1+target.Seconds()/(turn-liveQueue).Seconds()*2/3)
		} else {
			gain = min(gain, searchGain)
		}
		n.rate = max(n.rate, gain*sure)
	case r.queue > target || carried*r.offered/r.carried > n.rate/2: // or else it had less to send then
		n.rate, n.fullAt = max(min(gain, searchGain)*carried, n.rate/2, min(n.rate, floor), minRate), now
	}
	if r.spills || r.queue <= cmp.Or(n.retreat.target, target.Abs()) {
		n.retreat = retreat{}
		return
	}
	n.retreat.target = cmp.Or(n.retreat.target, target.Abs())
	if n.retreat.note(now, r, sure) && n.retreat.emptiedAt == 0 && (n.rate > floor*9/8 || r.queue > longestWait) {
		n.retreat.empties = true
	}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
