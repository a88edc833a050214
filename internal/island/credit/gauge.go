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
		if q.Waited > 2*target && last.Waited > target/2 && served > 0 {
			g.capacity, g.idle = max(served, g.lately), 0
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

// A pacer finds the room for large requests on a link. It counts the queues on the link's path too, and keeps all short.
type pacer struct {
	gauge
	waited  time.Duration // in the last tick
	most    float64       // the rate at which it was served when that path was last clear, or since
	foreign time.Duration // so much of the path's queue has outlasted a cut, and is others'
}

func (p *pacer) room(q link.Progress, elapsed, settle time.Duration) float64 {
	if p.foreign = min(p.foreign, q.OnPath); q.OnPath-p.foreign <= largeQueue {
		p.most = 0
	} else if p.most = max(p.most, p.lately); p.lately < p.most*2/3 {
		p.foreign = q.OnPath
	}
	onPath := q.OnPath - p.foreign
	if p.capacity == 0 && onPath <= largeQueue { // the link is only gathering speed
		q.Waited = 0
	}
	q.Waited, q.Unsent = q.Waited+onPath, q.Unsent+int(onPath.Seconds()*p.lately)
	lasting := min(q.Waited, p.waited) > largeQueue/2
	if p.waited = q.Waited; p.capacity > 0 && !lasting { // one batch makes such a queue on a link with room
		q.Waited = 0
	}
	return p.gauge.room(q, elapsed, largeQueue, settle)
}

// A watch is on one queue.
type watch struct {
	full gauge
	calm pacer
}

// rooms are the rates that a queue has room for: in all, and if it is to stay short.
type rooms struct{ full, calm float64 }

var anyRoom = rooms{unlimited, unlimited}

func (r rooms) least(other rooms) rooms {
	return rooms{min(r.full, other.full), min(r.calm, other.calm)}
}

func (w *watch) rooms(q link.Progress, elapsed, settle time.Duration, pacing bool) rooms {
	if q.Unsent < link.MaxPacket { // it may only be waiting for company
		q.Waited = 0
	}
	r := rooms{w.full.room(q, elapsed, linkQueue, settle), w.calm.room(q, elapsed, settle)}
	if !pacing {
		r.calm, w.calm.capacity = unlimited, 0
	}
	return r
}
