package credit

import (
	"math"
	"time"

	"atoll/internal/mesh/link"
)

// A gauge finds how fast a queue is served, from the times in which it is never empty.
type gauge struct {
	last     link.Progress
	lately   float64       // the rate at which it has been served
	capacity float64       // bytes a second, or 0 while the queue limits nothing
	idle     time.Duration // for how long it has been short
}

// room is the rate that brings the queue's wait to target, in about the time to settle.
func (g *gauge) room(q link.Progress, elapsed, target, settle time.Duration) float64 {
	last := g.last
	if g.last = q; q.Sent < last.Sent { // another link, or another epoch
		*g, last = gauge{last: q}, q
	}
	served := float64(q.Sent-last.Sent) / elapsed.Seconds()
	g.lately += (served - g.lately) / 4
	switch {
	case g.capacity == 0:
		if q.Waited > 2*target && last.Waited > target/2 {
			g.capacity, g.idle = served, 0
		}
	case q.Waited < target/4:
		// The rate is tried higher ever faster, and the more boldly the longer a queue may be.
		g.idle += elapsed
		rounds, boldness := g.idle.Seconds()/settle.Seconds(), math.Pow(target.Seconds()/linkQueue.Seconds(), 2)/16
		g.capacity *= 1 + boldness*(1+rounds*rounds)*min(elapsed, settle).Seconds()/settle.Seconds()
		if g.capacity = max(g.capacity, g.lately); rounds > 2 && g.capacity > 4*g.lately {
			g.capacity = 0
		}
	case served > 0: // a queue that stands still says nothing of its rate, and its senders stop for want of answers
		g.capacity, g.idle = g.capacity+(served-g.capacity)/4, 0
	}
	if g.capacity == 0 {
		return unlimited
	}
	return max(g.capacity+(g.capacity*target.Seconds()-float64(q.Unsent))/settle.Seconds(), g.capacity/8)
}
