package link

import (
	"math"
	"time"
)

// Rates are in bytes a second.
const (
	// A link between sites starts at feedMargin times the expected feed, within these
	// bounds. Faster, its first burst could lose most of its packets on a thin path.
	leastStartRate, startRate = 4e6 / 8, 32e6 / 8
	feedMargin                = 1.6
	// startFlight caps the first round trip's worth of that on a long path.
	startFlight = 150 * time.Millisecond
	// Such a path is often thin, and a loss on it is dear, so it starts lower and never rushes.
	longStartRate = 2e6 / 8
	minRate       = 64 << 10
	// lightRate is a third of the thinnest expected path: a link that sends less fills no queue.
	lightRate = 1e6 / 8
	minWindow = 2 * MaxPacket
	// liveQueue is the standing queue at which live traffic slows down.
	liveQueue = 40 * time.Millisecond
	// backlogQueue is the standing queue that backlog aims for, before allowing for jitter.
	backlogQueue = 3 * time.Millisecond
	// firstGain is backlog's least growth in a round until it first meets a queue, on a path that is not thin.
	// A long path has few rounds in which to find its capacity. More than this overflows its queue for seconds.
	firstGain = 0.16
	// Below shareQueue, backlog may match the feed one and a half times. A
	// busy processor looks like a short queue, and a merge must end all the same.
	backlogShare = 1.5
	shareQueue   = 25 * time.Millisecond
	// A node's links share its network, so past this many with backlog they share that floor too.
	mostShares  = 5
	liveMemory  = 15 * time.Second
	paceQuantum = time.Millisecond
	meterPeriod = 50 * time.Millisecond
	drainPeriod = 4 * time.Second
	// For waryPeriod after a cut, the live rate stays near the delivery rate.
	waryPeriod = 5 * time.Second
	// longestWait is the most delay, beyond the path's own, through which the feed keeps its rate.
	longestWait = 150 * time.Millisecond
	// capacityMemory is how long an overflow is remembered.
	capacityMemory = time.Minute
)

// A lane paces one kind of traffic and bounds how much of it is in flight.
type lane struct {
	rate     float64
	rush     float64 // a pace above the rate, at which only the window holds the lane back
	window   float64
	burst    time.Duration // how much unused rate it saves up
	tokens   float64
	filledAt time.Duration
	inFlight int
	limited  bool // it held something back in this round
	paused   bool // its last packet waits for the pace
	probing  bool // a tail probe may ignore the limits
	calm     int  // rounds in a row that found no queue
}

// refill adds the tokens that the time has earned, and returns the pace.
func (n *lane) refill(now time.Duration) (pace float64) {
	pace = max(n.rate, n.rush)
	saved := n.burst
	if n.paused { // a late step must not cost the lane its rate
		saved = max(saved, min(now-n.filledAt, longestWait))
	}
	depth := max(pace*saved.Seconds(), 2*MaxPacket)
	if n.paused = false; now == n.filledAt {
		depth = max(depth, n.tokens)
	}
	n.tokens, n.filledAt = min(n.tokens+pace*(now-n.filledAt).Seconds(), depth), now
	return pace
}

// openAt is when the lane can take a packet: never, if it needs an ack first.
func (n *lane) openAt(now time.Duration) time.Duration {
	switch pace := n.refill(now); {
	case n.probing:
		return now
	case float64(n.inFlight) >= n.window:
		n.limited = true
		return never
	case n.tokens <= 0:
		n.limited, n.paused = true, true
		return now + max(seconds(-n.tokens/pace), paceQuantum)
	}
	return now
}

func (n *lane) charge(p *sent) {
	if n.tokens -= float64(p.size); !p.repeat {
		n.inFlight += int(p.size)
		n.probing = false
	}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// congestion sets both lanes from the standing queue: the least round trip of
// a round, less the path's least. Random loss moves neither. Backlog yields at
// a few milliseconds of queue, whoever caused it, and live traffic only at
// liveQueue, so backlog gives way on a shared radio too.
type congestion struct {
	live, backlog lane
	feed          float64 // see Expect
	steadyFeed    float64 // see feedMemory
	backlogs      int     // of all the node's links
	thin          bool    // the path cannot carry the feed, so floors would only overflow it, and its queue is no longer path
	start         float64 // the live rate of an idle link

	// A round ends once packets sent after its start have given enough samples.
	began, firstSample time.Duration
	samples            int
	least              time.Duration
	fates              // since they were last enough to judge by
	round              fates
	calmly             fates // in recent rounds with no long queue
	queued             fates // in the present run of rounds with one

	meterAt    time.Duration
	meterBytes int
	liveBytes  int        // of those
	liveRate   float64    // its recent peak, which fades over liveMemory
	meters     [2]float64 // the delivery rates of the last two periods

	congested     int           // rounds in a row with too much queue for the live lane
	firstQueue    time.Duration // the queue in the first of those
	waryUntil     time.Duration
	queuedUntil   time.Duration // waryPeriod after the last round with more than a slight queue
	capacity      float64       // the rate after the last overflow
	overflowUntil time.Duration // see owed
	knownUntil    time.Duration
	window        float64       // backlog's, apart from drains
	squeezedAt    time.Duration // since when backlog has been held at its least window
	drainAt       time.Duration
	filled        bool // the present backlog has met a queue
}

func newCongestion(now time.Duration, feed float64, rtt *roundTrip) congestion {
	c := congestion{
		live:    lane{burst: 5 * time.Millisecond, tokens: 2 * MaxPacket, filledAt: now, calm: 4},
		backlog: lane{burst: 2 * time.Millisecond, filledAt: now, calm: 8},
		began:   now, squeezedAt: now, meterAt: now, drainAt: now + drainPeriod,
		window: startWindow(rtt),
	}
	c.expect(now, feed, rtt)
	return c
}

func (c *congestion) expect(now time.Duration, feed float64, rtt *roundTrip) {
	c.start = startRate * min(1, startFlight.Seconds()/max(rtt.least(), 1).Seconds())
	if c.feed = feed; feed > 0 && rtt.least() >= shortPath {
		least := leastStartRate
		if rtt.long() {
			least = min(least, max(longStartRate, c.repaired()))
		}
		c.start = min(c.start, max(feedMargin*feed, least))
	}
	if now >= max(c.waryUntil, c.knownUntil) {
		c.live.rate = max(c.live.rate, c.start)
		c.apply(now, rtt, 1)
	}
}

// repaired is a rate at which a light feed has room for its repairs.
func (c *congestion) repaired() float64 { return 2 * (c.feed + repairAllowance) }

// wary reports whether the live rate must stay near what the path has delivered.
func (c *congestion) wary(now time.Duration, rtt *roundTrip) bool {
	return rtt.long() || now < max(c.waryUntil, c.knownUntil)
}

// startWindow is the window of a backlog transfer that has only begun.
func startWindow(rtt *roundTrip) float64 { return max(4*MaxPacket, 2*minRate*rtt.least().Seconds()) }

func (c *congestion) lane(backlog bool) *lane {
	if backlog {
		return &c.backlog
	}
	return &c.live
}

// delivery is the recent rate at which both lanes' packets were acked.
func (c *congestion) delivery() float64 { return max(c.meters[0], c.meters[1]) }

// resolved takes a packet out of flight.
func (c *congestion) resolved(now time.Duration, p *sent, rtt *roundTrip) {
	if !p.repeat {
		c.lane(p.backlog).inFlight -= int(p.size)
	}
	switch {
	case p.size == 0:
	case p.fate == delivered:
		if period := now - c.meterAt; period >= max(meterPeriod, rtt.least()/2) {
			c.meters = [2]float64{float64(c.meterBytes) / period.Seconds(), c.meters[0]}
			rate := float64(c.liveBytes) / period.Seconds()
			c.liveRate += (rate - c.liveRate) * min(period.Seconds()/memory(rate > c.liveRate).Seconds(), 1)
			c.meterAt, c.meterBytes, c.liveBytes = now, 0, 0
		}
		if c.meterBytes += int(p.size); !p.backlog {
			c.liveBytes += int(p.size)
		}
		if c.round.acked++; p.at >= c.began {
			c.acked++
		}
	case p.fate == missed:
		if c.round.lost++; p.at >= c.began {
			c.lost++
		}
	}
}

// fates counts packets.
type fates struct{ acked, lost int }

func (f *fates) add(more fates) { f.acked, f.lost = f.acked+more.acked, f.lost+more.lost }

func (f fates) loss() float64 { return float64(f.lost) / float64(max(f.acked+f.lost, 1)) }

// spills reports that a long queue comes with more loss than the path has without one.
// The delay of a busy processor brings none.
func (c *congestion) spills() bool {
	return c.queued.lost >= 2*longestBurst && c.queued.loss() > 1.5*c.calmly.loss()+0.04
}

// memory is how long liveRate takes to follow the live traffic.
func memory(rising bool) time.Duration {
	if rising {
		return liveMemory / 32
	}
	return liveMemory
}

// swamped reports more loss than noise explains: a full queue, or a policer.
func (c *congestion) swamped() bool { return c.acked+c.lost >= 64 && 3*c.lost > 2*c.acked }

func (c *congestion) sample(now, sentAt, sample time.Duration, rtt *roundTrip) {
	if sentAt < c.began {
		return
	}
	if c.samples++; c.samples == 1 {
		c.firstSample, c.least = now, sample
	}
	c.least = min(c.least, sample)
	if c.samples < 4 || now-c.firstSample < min(max(rtt.smooth/2, 10*time.Millisecond), 150*time.Millisecond) {
		return
	}
	// The least of a few samples still holds some jitter.
	jitter := min(seconds(3*rtt.spread.Seconds()/math.Sqrt(float64(c.samples))), rtt.least()/4)
	queue := max(c.least-rtt.least()-jitter, 0)
	// A long path cannot be steered as finely, and a slow one takes time to send a packet.
	noise := rtt.least()/24 + min(seconds(2*MaxPacket/max(c.delivery(), 1)), 8*time.Millisecond)
	c.steerLive(now, queue, noise, rtt)
	c.steerBacklog(now, queue, backlogQueue+noise, rtt)
	share := 1.0
	if now >= c.drainAt { // an empty queue now and then keeps the least round trip true
		share, c.drainAt = 0.5, now+drainPeriod+8*rtt.smooth
	}
	c.apply(now, rtt, share)
	c.began, c.samples, c.round, c.live.limited, c.backlog.limited = now, 0, fates{}, false, false
	if c.acked+c.lost >= 64 {
		c.acked, c.lost = 0, 0
	}
}

func (c *congestion) steerLive(now, queue, noise time.Duration, rtt *roundTrip) {
	n := &c.live
	if queue > liveQueue/3+noise {
		c.queuedUntil = now + waryPeriod
	}
	if queue > liveQueue+noise || c.swamped() {
		c.queued.add(c.round)
		c.slowLive(now, queue, rtt)
		n.rate = max(n.rate, min(c.owed(now), c.start))
		return
	}
	if c.congested = 0; queue <= liveQueue/3+noise {
		c.queued = fates{}
		if c.calmly.add(c.round); c.calmly.acked > 2*lossMemory {
			c.calmly = fates{c.calmly.acked / 2, c.calmly.lost / 2}
		}
	}
	round, idle, ceiling := now-c.began, c.start, max(2*c.start, 1.5*c.delivery())
	if now < c.knownUntil {
		idle = min(idle, max(c.capacity, c.repaired())) // another link may have caused the overflow
	}
	if c.wary(now, rtt) {
		ceiling = 1.25 * c.delivery()
	}
	switch {
	case queue > liveQueue/3+noise:
		// Such a queue may be a busy processor's, so a rate that the path has carried is tried again.
		if n.calm = 0; n.limited && n.rate < 1.25*c.liveRate {
			n.rate *= 1 + gain(5*time.Millisecond, round, 0)
		}
	case !n.limited:
		// With no queue and nothing waiting, the link is soon ready for a feed again.
		n.rate = max(n.rate, min(n.rate*(1+4*round.Seconds()), idle))
	case n.rate < idle && round > 100*time.Millisecond && queue <= noise:
		n.rate = min(n.rate*1.3, idle) // a long path has few rounds in which to grow
	case n.rate < ceiling:
		n.rate = min(n.rate*(1+gain(5*time.Millisecond, round, n.calm)), ceiling)
		n.calm++
	}
}

// owed is the rate that the feed needs. Links are meant to carry it, and delay may come from
// a busy router or from others' traffic, so only an overflow takes a link below it.
func (c *congestion) owed(now time.Duration) float64 {
	if c.thin {
		return 0
	}
	if now < c.knownUntil {
		return min(feedMargin*c.feed, c.capacity*3/4)
	}
	return feedMargin * c.feed
}

// upholds reports that the feed, whose rate is owed, may itself be what keeps a queue standing.
func (c *congestion) upholds(queue time.Duration) bool {
	return c.feed > lightRate && c.delivery() > c.feed/2 && queue <= longestWait*3/2
}

// slowLive answers a congested round.
func (c *congestion) slowLive(now, queue time.Duration, rtt *roundTrip) {
	n, lossy := &c.live, 4*c.lost > c.acked && c.lost > longestBurst || c.spills()
	n.calm = 0
	if c.congested++; c.congested == 1 {
		c.firstQueue = queue
	} else if c.congested%6 == 0 && queue > c.firstQueue*7/8 && !lossy && !c.upholds(queue) && !c.thin {
		rtt.rebase(now, max(c.least, rtt.least())) // a queue would have shrunk by now
	}
	// One slow round may be a pause of the peer. And a link that is nearly idle
	// did not cause the queue: it keeps its rate for when the feed comes its way.
	if c.congested == 1 && !lossy || !n.limited && c.delivery() < lightRate {
		return
	}
	rate := min(n.rate, 0.85*c.delivery())
	if !lossy { // the delivery rate may be only what the application offered
		rate = max(rate, n.rate/2)
	} else if n.limited { // or, on a new path or after a stall, not yet be measured
		rate = max(rate, 0.75*n.rate*(1-c.loss()))
	}
	n.rate, c.waryUntil = max(rate, minRate), now+waryPeriod+16*rtt.least()
	if lossy {
		c.capacity, c.knownUntil, c.overflowUntil, c.queued = n.rate, now+capacityMemory, c.waryUntil, fates{}
	}
}

// gain is the growth that would add about step to a full path's queue in one
// round. It doubles with each round that finds the path not yet full, up to
// about 25 ms of queue, since the news that it is full comes two rounds late.
func gain(step, round time.Duration, calm int) float64 {
	most := min(max(0.025/round.Seconds(), 0.08), 0.5)
	return min((step<<min(calm, 8)).Seconds()/round.Seconds(), most)
}

func (c *congestion) steerBacklog(now, queue, target time.Duration, rtt *roundTrip) {
	n := &c.backlog
	loop := rtt.least() + ackDelay(rtt.smooth) + queue
	if !n.limited || c.window > minWindow || queue <= target || now < c.overflowUntil || c.thin {
		c.squeezedAt = now
	} else if now-c.squeezedAt > 2*time.Second {
		rtt.rebase(now, max(c.least, rtt.least())) // or a longer path would starve backlog
	}
	switch {
	case !n.limited:
		// An unused window lapses, so that the next transfer does not start with a flood.
		c.window = max(c.window/2, min(c.window, max(startWindow(rtt), 2*c.delivery()*loop.Seconds())))
		n.calm = 8
	case c.swamped():
		c.window, n.calm = c.window/2, 0
	case queue > target:
		c.window, n.calm = c.window*max(0.5, 1-(queue-target/2).Seconds()/loop.Seconds()), 0
	case queue > target/2:
		n.calm = 0
	default:
		growth := gain(target/4, loop, n.calm/2)
		if !c.filled && c.delivery() > longStartRate {
			growth = max(growth, firstGain)
		}
		c.window *= 1 + growth
		n.calm++
	}
	c.filled = n.limited && (c.filled || n.calm == 0)
	share := min(1, mostShares/float64(max(c.backlogs, 1)))
	switch {
	case rtt.long() || c.thin || now < c.overflowUntil: // its queue is no processor's
	case queue < shareQueue && !c.swamped():
		c.window = max(c.window, share*backlogShare*max(c.liveRate, c.steadyFeed)*loop.Seconds())
	case 8*c.lost < c.acked && !c.live.limited:
		c.window = max(c.window, share*c.steadyFeed*(loop-queue+min(queue, longestWait)).Seconds())
	}
	c.window = min(max(c.window, minWindow), streamWindow)
}

// apply derives the live window from its rate, and the backlog rate from a share of its window.
func (c *congestion) apply(now time.Duration, rtt *roundTrip, share float64) {
	loop := rtt.least()*9/8 + ackDelay(rtt.smooth)
	c.live.window = max(c.live.rate*(loop+liveQueue).Seconds(), min(c.live.rate, c.owed(now))*(loop+longestWait).Seconds())
	// The window allows for a queue. A short path with none can send it in less time,
	// and so take a load that starts at once, while a thin one still queues no more.
	if c.live.rush = 0; !c.wary(now, rtt) {
		c.live.rush = min(c.live.rate*(loop+liveQueue).Seconds()/(rtt.smooth+ackDelay(rtt.smooth)).Seconds(), max(startRate, 3*c.feed))
	}
	c.backlog.window = max(c.window*share, minWindow)
	c.backlog.rate = c.backlog.window / (rtt.smooth + ackDelay(rtt.smooth)/2).Seconds()
}
