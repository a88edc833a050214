package link

import "time"

// A queue may be others' traffic, or the path may have become longer. A lane would give way to that for ever.
// So if giving way seems to be in vain, it lets all its packets land. The delay that the next one meets is none of its doing,
// and counts as part of the path from then on.

// A retreat is a lane's giving way to one queue.
type retreat struct {
	target    time.Duration // when it began
	most, all float64       // that the path has carried meanwhile: of this lane, and of both
	at        time.Duration // packets sent since then should have found the queue shrinking
	queue     time.Duration // at that time
	beside    int           // the most live bytes in flight meanwhile, for backlog
	empties   bool
	emptiedAt time.Duration
}

// note takes a reading, and the lane's part of what was carried.
func (t *retreat) note(now time.Duration, r reading, carried float64) (inVain bool) {
	var patience time.Duration
	if r.queue < longestWait { // it may be live traffic's, on another link
		patience = 10 * longestWait
	}
	switch t.most, t.all = max(t.most, carried), max(t.all, min(r.carried, r.offered)); {
	case t.at == 0:
		t.at, t.queue = now, r.queue
	case r.sentAt < t.at:
		t.queue = r.queue
	case r.sentAt < t.at+patience:
	case r.queue > t.queue-liveQueue/2 && carried < t.most*3/4 && r.offered < min(t.all-t.most/5, r.carried*4/3):
		return true
	default:
		t.at, t.queue = r.sentAt, r.queue
	}
	return false
}

// waits reports that the lane must send nothing until its packets have landed.
func (t *retreat) waits(now time.Duration, inFlight int) bool {
	if t.empties && inFlight == 0 {
		t.empties, t.emptiedAt = false, now
	}
	return t.empties
}

// allowForOthers takes each sample. A deep queue makes a retreat last for seconds, but the bytes
// that were ahead of a packet may be too few to explain its wait, at a rate that the path has just carried.
func (c *congestion) allowForOthers(now time.Duration, p *sent, trip time.Duration, rtt *roundTrip) {
	t := &c.live.retreat
	own := seconds(2 * float64(p.ahead) / max(t.all, 1))
	switch {
	case t.all >= sparingFeed && c.queueNow()-own > longestQueue:
		t.beside = int(p.ahead)
		c.others, c.others.emptiedAt = *t, now
	case p.at < c.others.emptiedAt && c.queueNow() > 2*liveQueue: // that queue was still growing
		*t = c.others
		t.beside = 0
	default:
		return
	}
	c.endRetreat(now, trip, &c.live, rtt)
}

// behindLongQueue reports whether one stands on the path either way, or the link has only just allowed for it.
func (c *congestion) behindLongQueue(now time.Duration) bool {
	return max(c.last.queue, c.last.back) > longestQueue || c.others.emptiedAt > 0 && now < c.others.emptiedAt+waryPeriod
}

func (c *congestion) queueNow() time.Duration {
	return min(c.meter.way-c.meter.least.get(), c.last.queue)
}

// endRetreat takes the first sample of a packet that was sent after a lane had emptied.
func (c *congestion) endRetreat(now, trip time.Duration, n *lane, rtt *roundTrip) {
	t := n.retreat
	n.retreat = retreat{}
	queue := c.queueNow() - seconds(float64(t.beside)/t.all)
	if n == &c.backlog { // on a slow path, another link's target may be higher by a packet's time
		t.target += min(seconds(MaxPacket/max(t.all, minRate)), liveQueue)
	}
	if queue > t.target {
		if c.hidden = (hiddenQueue{}); queue <= longestQueue {
			c.hidden = hiddenQueue{now + leastPeriod, rtt.least(), c.meter.least.get(), c.calmly}
		}
		rtt.rebase(now, max(trip, rtt.least()))
		c.meter.least.reset(now, c.meter.least.get()+queue)
		// A path carries less while others fill its queue.
		c.last.queue, c.last.back, c.capacity = 0, 0, max(c.capacity, 3*t.all)
		n.rate, n.fullAt = max(n.rate, t.most), 0
		c.raise(c.within(now, c.start))
		c.apply(now, rtt)
	}
}

// A hiddenQueue is what a link knew before it took a short queue for part of the path. If that was all the queue that the path has,
// no delay can show the path full again, and the link would take its own overflow for noise.
type hiddenQueue struct {
	until          time.Duration
	roundTrip, way time.Duration
	calmly         fates
}

// uncoverQueue follows a heavy loss that no queue in sight explains.
func (c *congestion) uncoverQueue(now time.Duration, rtt *roundTrip) {
	h := c.hidden
	if c.hidden = (hiddenQueue{}); now >= h.until || c.meter.least.get()-h.way < liveQueue {
		return
	}
	rtt.low.add(now, h.roundTrip)
	c.meter.least.add(now, h.way)
	c.calmly = h.calmly
}
