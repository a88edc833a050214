package link

import "time"

// One rule sets the rate of both lanes. A lane that has more to send gets the rate at which the path has just
// carried it, scaled so that the queue would be at the lane's target a round trip later:
//
//	rate = carried × (loop + target) / (loop + queue)
//
// So growth adds no more than the target to a full path's queue, and random loss changes nothing.
// Backlog has the lower target, and so gives way to live traffic, also to that of another link on the same radio.
const (
	// liveQueue is the target of live traffic. That of backlog falls from a half of it to backlogQueue as its rate rises.
	liveQueue, backlogQueue = 40 * time.Millisecond, 3 * time.Millisecond
	// A long path has few round trips in which to find its capacity, so with no queue in sight a rate grows by at least searchGain.
	searchGain = 1.2

	// A link is ready for feedMargin times the feed, up to startRate. A light feed has more overhead, and gets
	// lightMargin, up to lightRate.
	feedMargin, lightMargin = 1.6, 4
	startRate, lightRate    = 32e6 / 8, 2e6 / 8
	// firstWindow holds on a new path until its first reading, unless that takes long. The path may have a tenth of the rate.
	firstWindow = 32 * MaxPacket
	minRate     = 1 << 10
	// Delay may come from a busy router or processor. So the feed keeps its rate through
	// longestWait of it, unless the path has been found full within capacityMemory.
	longestWait    = 150 * time.Millisecond
	capacityMemory = time.Minute
	// liveBurst is how much unused rate live traffic saves up while the node's passes are short. Any beyond longestPass is a freeze.
	liveBurst, longestPass = 5 * time.Millisecond, 400 * time.Millisecond
	// waryPeriod is how long after a queue a link sends no repairs.
	waryPeriod = 5 * time.Second
)

type congestion struct {
	live, backlog lane
	meter         meter
	last          reading
	// A packet and its ack spend so long in this node, and so long in the peer's socket.
	inNode, inPeer time.Duration

	feed       float64 // see Expect
	steadyFeed float64 // see feedMemory
	usual      float64 // this link's live traffic
	total      float64 // and all of its traffic
	share      float64 // of the feed, which its backlog may count on
	start      float64 // the live rate of an idle link

	capacity    float64 // what the path carried when it was last full, or has carried since
	knownUntil  time.Duration
	filledAt    time.Duration // when more than delay or loss alone last showed it full
	queuedUntil time.Duration // see waryPeriod
	crampedAt   time.Duration // when there was last a long one
	emptyAt     time.Duration // when there was last none

	others  retreat // the last that showed a queue to be others' while it grew; its emptiedAt is when
	hidden  hiddenQueue
	plateau plateau
	recent  fates // since they were last enough to judge by
	calmly  fates // lately, with no long queue
	queued  fates // in the present long queue
}

func newCongestion(now time.Duration, feed float64, rtt *roundTrip) congestion {
	c := congestion{
		live:    lane{burst: liveBurst, tokens: 2 * MaxPacket, filledAt: now},
		backlog: lane{burst: 2 * time.Millisecond, tokens: 2 * MaxPacket, filledAt: now},
		emptyAt: now,
	}
	c.expect(now, feed, rtt)
	return c
}

func (c *congestion) expect(now time.Duration, feed float64, rtt *roundTrip) {
	c.start = startRate * min(1, longPath.Seconds()/max(rtt.least(), 1).Seconds())
	if c.feed = feed; feed > 0 && rtt.least() >= shortPath {
		c.start = min(c.start, max(feedMargin*feed, min(lightMargin*feed, lightRate)))
	}
	c.raise(c.within(now, c.start))
	c.apply(now, rtt)
}

// raise takes a rate that the path is thought to have.
func (c *congestion) raise(rate float64) {
	if c.live.rate = max(c.live.rate, rate); c.backlog.fullAt == 0 {
		c.backlog.rate = max(c.backlog.rate, (rate-c.last.carried)/3, minRate)
	}
}

// within keeps a presumed rate safely under a capacity that is known.
func (c *congestion) within(now time.Duration, rate float64) float64 {
	if now < c.knownUntil {
		return min(rate, c.capacity*3/4)
	}
	return rate
}

// owed is the rate that live traffic keeps through delay.
func (c *congestion) owed(now time.Duration) float64 {
	return c.within(now, min(max(feedMargin*c.feed, c.usual/2), c.start))
}

// nearlyFull reports that more bytes would most likely wait in a queue.
func (c *congestion) nearlyFull(now time.Duration) bool {
	return now < c.queuedUntil || c.usual > c.within(now, c.usual)
}

func (c *congestion) lane(backlog bool) *lane {
	if backlog {
		return &c.backlog
	}
	return &c.live
}

// resolved takes a packet out of flight.
func (c *congestion) resolved(p *sent) {
	if !p.repeat {
		c.lane(p.backlog).inFlight -= int(p.size)
	}
	switch p.fate {
	case delivered:
		c.meter.acked++
	case missed:
		c.meter.lost++
	}
}

// sample takes the newest packet of an ack. If that ends a reading with no queue, it gives the fates of its packets.
func (c *congestion) sample(now time.Duration, p *sent, trip time.Duration, arrived stamp, rtt *roundTrip) (calm fates) {
	if r, ok := c.meter.sample(now, p, trip, arrived, rtt); ok {
		if max(r.peak, c.last.peak) < liveQueue {
			calm = r.fates
		}
		c.steer(now, r, rtt)
		c.apply(now, rtt)
	}
	for _, n := range [...]*lane{&c.live, &c.backlog} {
		if at := n.retreat.emptiedAt; at > 0 && p.at >= at {
			c.endRetreat(now, trip, n, rtt)
		}
	}
	c.allowForOthers(now, p, trip, rtt)
	// A quiet mesh's links start low enough for the thinnest path, and their first few packets show whether it is one.
	if rate := min(c.meter.proves(p.leftAt(), rtt), startRate); rate > c.live.rate && now >= c.queuedUntil && c.last.queue < liveQueue/2 {
		c.raise(rate)
		c.apply(now, rtt)
	}
	return calm
}

// loop is the time from a packet to its ack, with no queue.
func loop(rtt *roundTrip) time.Duration { return rtt.least()*9/8 + ackDelay(rtt.smooth) }

// packetSize is the most that a packet may have, so that it does not hold up those behind it for long.
func (c *congestion) packetSize() int {
	if c.live.rate*2*liveQueue.Seconds() < 2*MaxPacket {
		return smallPacket
	}
	return MaxPacket
}

func (c *congestion) steer(now time.Duration, r reading, rtt *roundTrip) {
	// A long path cannot be steered as finely, and a slow one takes time to send a packet.
	noise := rtt.least()/64 + seconds(float64(c.packetSize())/max(c.live.rate, c.live.retreat.most))
	c.learn(now, &r, noise, rtt)
	if r.queue <= noise || now-c.emptyAt > leastPeriod/2+2*rtt.smooth {
		c.emptyAt = now
	}
	if target := liveQueue + noise; c.live.limited || r.spills {
		c.live.follow(now, r, r.carried, c.aim(now, target), c.owed(now), rtt)
	} else if c.live.retreat = (retreat{}); r.queue < target {
		c.raise(c.within(now, c.start))
	}
	if c.backlog.limited {
		c.steerBacklog(now, r, noise, rtt)
	} else if c.backlog.inFlight == 0 { // the next transfer must not start with a flood
		c.backlog.rate, c.backlog.fullAt, c.backlog.retreat = c.backlog.rate/2, 0, retreat{}
		c.raise(min(c.live.rate, c.within(now, startRate)))
	}
	c.last, c.live.limited, c.backlog.limited = r, false, false
}

// aim empties the queue now and then, which keeps the least delay true.
func (c *congestion) aim(now, target time.Duration) time.Duration {
	if now-c.emptyAt > leastPeriod/2 {
		return -target
	}
	return target
}

func (c *congestion) steerBacklog(now time.Duration, r reading, noise time.Duration, rtt *roundTrip) {
	// Backlog may keep about as many bytes in the queue as a feed does. Links on one path so get equal shares.
	feed := max(c.steadyFeed, c.usual) * c.share
	kept := 4*MaxPacket + feed*liveQueue.Seconds()/2
	target := min(max(seconds(kept/c.backlog.rate), backlogQueue), liveQueue/2) + noise
	// A merge must end, so it keeps the feed's rate too until the path is full, and always a little.
	floor := r.carried / 16
	if now >= c.knownUntil && !c.live.limited {
		floor = max(floor, feed)
	}
	if r.queue > target { // the path has no more for live traffic either
		c.live.rate = min(c.live.rate, max(searchGain*c.total, c.within(now, c.start), minRate))
	}
	c.backlog.follow(now, r, max(r.carried-c.usual, r.carried/32), c.aim(now, target), floor, rtt)
}

// charge takes a paced packet. Backlog fills the lulls of its link's live traffic, and pauses for its bursts.
func (c *congestion) charge(p *sent) {
	c.lane(p.backlog).charge(p)
	if n := &c.backlog; !p.backlog && (n.inFlight > 0 || n.limited) {
		n.retreat.beside = max(n.retreat.beside, c.live.inFlight)
		n.tokens = max(n.tokens-float64(p.size), -n.pace()*longestWait.Seconds())
	}
}

// noteNodes takes the time that a packet and its ack have spent in the two nodes. A loop that is short of processors makes
// a whole pass's traffic at once, and hears of it three passes later. A lane that did not allow for that would carry less than the feed.
func (c *congestion) noteNodes(now, inNode, inPeer time.Duration, rtt *roundTrip) {
	c.inNode += (min(inNode, longestPass) - c.inNode) / 4
	c.inPeer += (min(inPeer, longestPass) - c.inPeer) / 4
	c.live.burst = min(max(liveBurst, c.inNode), longestWait)
	c.apply(now, rtt)
}

// apply gives each lane a window for its rate, which stops it if acks do.
func (c *congestion) apply(now time.Duration, rtt *roundTrip) {
	flight, spare := loop(rtt)+max(c.last.back, 2*c.inPeer)+c.inPeer+c.inNode*3/2, float64(2*c.packetSize())
	queued := min(c.live.rate, max(c.capacity, startRate)) * liveQueue.Seconds()
	c.live.window = spare + max(c.live.rate*flight.Seconds()+queued, min(c.live.rate, c.owed(now))*(flight+longestWait).Seconds())
	if c.last.sentAt == 0 && rtt.least() >= 2*shortPath && !rtt.long() {
		c.live.window = min(c.live.window, firstWindow)
	}
	c.backlog.lent = c.usual
	c.backlog.window = spare + c.backlog.pace()*(flight+min(c.last.queue, longestWait)+backlogQueue).Seconds()
}
