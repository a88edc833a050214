package credit

import (
	"math"
	"time"

	"atoll/internal/mesh/link"
)

// A capacity is trusted for four times as long as its queue has been full, up to longestTrust. So a hiccup is soon forgotten.
// But of two full links in a row only one has a queue at a time, and if both forgot, the keepers would flood them.
const longestTrust = 100 * tick

// A gauge finds how fast a queue is served, from the times in which it is never empty.
type gauge struct {
	last           link.Progress
	served, lately float64       // the rates at which it has been served: in the last tick, and in the last few
	capacity       float64       // bytes a second, or 0 while the queue limits nothing
	idle           time.Duration // for how long it has been short
	known          time.Duration // for how much longer its capacity is trusted though it is short
}

// room is the rate that brings the queue's wait to target, in about the time to settle.
func (g *gauge) room(q link.Progress, elapsed, target, settle time.Duration) float64 {
	last := g.last
	if g.last = q; q.Sent < last.Sent { // another link, or another epoch
		*g, last = gauge{last: q}, q
	}
	served := float64(q.Sent-last.Sent) / elapsed.Seconds()
	g.served, g.lately = served, g.lately+(served-g.lately)/4
	switch {
	case g.capacity == 0:
		if q.Waited > 2*target && last.Waited > target/2 && served > 0 {
			g.capacity, g.idle, g.known = max(served, g.lately), 0, 0
		}
	case q.Waited < target/4:
		// The rate is tried higher ever faster, and the more boldly the longer a queue may be.
		g.idle += elapsed
		rounds, boldness := g.idle.Seconds()/settle.Seconds(), math.Pow(target.Seconds()/linkQueue.Seconds(), 2)/16
		higher := g.capacity * (1 + boldness*(1+rounds*rounds)*min(elapsed, settle).Seconds()/settle.Seconds())
		if g.known = max(g.known-elapsed, 0); g.known > 0 {
			higher = min(higher, g.lately*(1+2*boldness))
		}
		if g.capacity = max(g.capacity, higher, g.lately); rounds > 2 && g.capacity > 4*g.lately {
			g.capacity = 0
		}
	case served > 0: // a queue that stands still says nothing of its rate, and its senders stop for want of answers
		g.capacity, g.idle = g.capacity+(served-g.capacity)/(4+g.known.Seconds()), 0
		g.known = min(g.known+4*elapsed, longestTrust)
	}
	if g.capacity == 0 {
		return unlimited
	}
	return max(g.capacity+(g.capacity*target.Seconds()-float64(q.Unsent))/settle.Seconds(), g.capacity/8)
}

// A watch is on one queue.
type watch struct {
	full gauge
	calm pacer
	path path
}

// rooms are the rates that a queue has room for: in all, and if it is to stay short.
type rooms struct{ full, calm float64 }

var anyRoom = rooms{unlimited, unlimited}

func (r rooms) least(other rooms) rooms {
	return rooms{min(r.full, other.full), min(r.calm, other.calm)}
}

func (w *watch) rooms(q link.Progress, elapsed, settle, radius time.Duration, pacing bool) rooms {
	if q.Unsent < link.MaxPacket { // it may only be waiting for company
		q.Waited = 0
	}
	onPath, both := w.path.own(q.OnPath, w.full.lately), q
	// A queue on the path counts once the link is full, but for the burst of one round trip that follows a lost packet.
	if excess := onPath - max(radius-linkQueue*3/4, 0); excess > 0 && w.full.capacity > 0 {
		both.Waited, both.Unsent = q.Waited+excess, q.Unsent+int(excess.Seconds()*w.full.lately)
	}
	full := w.full.room(both, elapsed, linkQueue, settle)
	if !pacing {
		w.calm = pacer{}
		return rooms{full, unlimited}
	}
	return rooms{full, w.calm.room(&w.full, q.Waited, onPath, elapsed, settle)}
}

// A path tells a link's own queue on its way from others'.
type path struct {
	most    float64       // the rate at which the link was served when the path was last clear, or since
	foreign time.Duration // so much of the path's queue has outlasted a cut, and is others'
}

func (p *path) own(queue time.Duration, rate float64) time.Duration {
	if p.foreign = min(p.foreign, queue); queue-p.foreign <= largeQueue {
		p.most = 0
	} else if p.most = max(p.most, rate); rate < p.most*2/3 {
		p.foreign = queue
	}
	return queue - p.foreign
}
