package link

import (
	"math"
	"time"
)

// A link presumes that its path can carry the feed, until it finds it full.

// learn corrects a reading for overflow, and notes what it says of the path.
func (c *congestion) learn(now time.Duration, r *reading, noise time.Duration, rtt *roundTrip) {
	target := liveQueue + noise
	queued := max(r.queue, c.last.queue) > target/2
	// A node that steps late sends a burst, whose overflow says little of the rate.
	if r.spills = c.spills(*r, queued) && r.sentAt > rtt.frozeAt+longestWait; r.spills && !queued {
		c.uncoverQueue(now, rtt)
	}
	if r.spills || queued {
		lately := r.fates
		lately.add(c.last.fates)
		passed := min(max(1-lately.loss(), 0.1)/max(1-c.calmly.loss(), 0.6), 1)
		r.carried, r.backlog = r.carried*passed, r.backlog*passed
	}
	if r.queue > longestWait || r.spills && r.queue > target {
		c.crampedAt = now
	}
	if c.live.limited && r.queue > target || r.queue > liveQueue/3+noise && rtt.least() < 2*shortPath {
		c.queuedUntil = now + waryPeriod
	} else if r.queue > target || r.lost > 0 && r.peak > 2*target {
		c.queuedUntil = max(c.queuedUntil, now+waryPeriod/4)
	}
	// A link with little to send did not fill the path. It keeps its rate for when the feed comes its way.
	pushes := c.live.limited || c.backlog.limited
	r.spills = r.spills && (pushes || r.offered > c.live.rate/4)
	flat := c.plateau.note(*r, c.last, queued) && r.queue > target && now >= c.knownUntil
	if r.spills && queued || pushes && flat {
		c.filledAt = now
	}
	switch c.capacity = max(c.capacity, c.total); {
	case r.spills || pushes && (flat || min(r.queue, c.last.queue) > longestWait+noise): // one slow reading may be a pause on the way
		c.capacity, c.knownUntil = max(r.carried, c.last.carried/2), now+capacityMemory
		c.total, c.usual, c.live.rate = c.capacity, min(c.usual, c.capacity), min(c.live.rate, max(2*c.capacity, minRate))
	case pushes && now < c.knownUntil && queued:
		c.knownUntil = now + capacityMemory
	}
	c.total += (min(r.carried, r.offered) - c.total) / 16
	c.usual += ((r.carried-r.backlog)*min(r.offered/r.carried, 1) - c.usual) / 16
}

// filled reports whether more than delay or loss alone has just shown the path to be full.
func (c *congestion) filled(now time.Duration) bool {
	return c.filledAt != 0 && now < c.filledAt+waryPeriod
}

// A plateau tells a full path from a busy processor before either overflows: the path carries the same, whatever is offered.
type plateau struct {
	readings     int
	moved, apart float64 // how far carried has been from its last value, and from offered
}

func (p *plateau) note(r, last reading, queued bool) (flat bool) {
	if !queued {
		*p = plateau{}
		return false
	}
	if p.readings++; p.readings > 1 {
		p.moved += math.Abs(r.carried - last.carried)
	}
	p.apart += math.Abs(r.carried - min(r.offered, 3*r.carried))
	swamped := p.readings > 1 && r.offered > 2*r.carried && last.offered > 2*last.carried
	return swamped || p.readings >= 6 && p.moved < p.apart/2
}

// spills reports more loss than noise explains. With a long queue, that is any more than
// the path has without one: the delay of a busy processor brings none. A policer has no queue.
func (c *congestion) spills(r reading, queued bool) (spills bool) {
	if c.recent.add(r.fates); c.recent.acked+c.recent.lost >= 64 {
		spills, c.recent = c.recent.loss() > 0.4, fates{}
	}
	if queued {
		if c.queued.add(r.fates); c.queued.lost >= 2*longestBurst && c.queued.loss() > 1.5*c.calmly.loss()+0.04 {
			spills, c.queued = true, fates{}
		}
		return spills
	}
	c.queued = fates{}
	if c.calmly.add(r.fates); c.calmly.acked > 2*lossMemory {
		c.calmly = fates{c.calmly.acked / 2, c.calmly.lost / 2}
	}
	return spills
}
