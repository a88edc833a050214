package link

import (
	"maps"
	"net/netip"
	"time"
)

// Beats, pings and proofs take about 40 kbit/s between two small sites. That is too much for the thinnest paths, and
// a waste while nothing is written. A link between sites then spares its path: it beats slowly and sends few repairs, and so finds a break later.
// Either end can ask for that, in each of its acks.
const (
	// A mesh is idle once its feed has stayed under idleFeed for capacityMemory.
	idleFeed = 256
	// Beside a larger feed, beats are too small a part to be worth sparing.
	sparingFeed = 64 << 10
)

// cramped reports that the link's own upkeep may be what fills its path. That outlasts sparing, whose end is the test of
// the path: a late beat would start a search, and its pings and repeats would fill the path for many seconds.
func (l *link) cramped(now time.Duration) bool { return l.crampedWithin(now, waryPeriod) }

func (l *link) crampedWithin(now, margin time.Duration) bool {
	signs := l.e.crampedAt > 0 && now < l.e.crampedAt+l.e.crampedFor+margin || l.watch.peerAsks && now-l.watch.upAt < capacityMemory/2 // too new to be idle
	return signs && l.watch.far && l.e.feed.toldAt > 0 && l.e.feed.peak.rate < sparingFeed
}

func (l *link) idle(now time.Duration) bool {
	return l.e.feed.toldAt > 0 && now-max(l.e.feed.busyAt, l.watch.upAt, l.watch.breaks[2], l.paths.movedAt) > capacityMemory
}

// stepSparing takes a long queue on one link for a sign that the node's others have one too, since they most often share its path.
func (l *link) stepSparing(now time.Duration) {
	if !l.watch.far {
		return
	}
	if e, at := l.e, l.control.crampedAt; at > e.crampedAt {
		// To stop sparing is the only test of the path, and costs a second's reads if it fails. So each failure puts off the next.
		if since := at - e.crampedAt; e.crampedAt == 0 || since > e.crampedFor+waryPeriod {
			e.crampedFor = capacityMemory
		} else if since > e.crampedFor {
			e.crampedFor = min(4*e.crampedFor, 16*capacityMemory)
		}
		e.crampedAt = at
	}
	if c := &l.control; l.e.crampedAt > 0 && now < c.knownUntil && l.cramped(now) { // nor may its capacity be forgotten in that test
		c.knownUntil = max(c.knownUntil, now+waryPeriod)
	}
	l.watch.asks = l.crampedWithin(now, 0) || l.idle(now)
}

// crampedGap is how long small messages and acks wait to share a packet. Headers are most of what they cost.
func (l *link) crampedGap() time.Duration {
	if !l.watch.asks {
		return 0
	}
	return min(l.control.last.queue/4, slowBeat/2)
}

func (w *watch) spares() bool { return w.asks || w.peerAsks }

// Spares is Info.Sparing.
func (e *Endpoint) Spares(peer string) bool {
	l := e.linkTo(peer)
	return l != nil && l.watch.spares()
}

// A slowDial spaces the probes to an address whose path they may be filling.
type slowDial struct{ next, until time.Duration }

func (e *Endpoint) dialSlowly(now time.Duration, addr netip.AddrPort) {
	maps.DeleteFunc(e.slowDials, func(_ netip.AddrPort, d slowDial) bool { return now >= d.until })
	e.slowDials[addr] = slowDial{now + slowBeat, now + capacityMemory}
}

func (e *Endpoint) mayDial(now time.Duration, addr netip.AddrPort) bool {
	d := e.slowDials[addr]
	if now < d.until && now >= d.next {
		e.slowDials[addr] = slowDial{now + slowBeat, d.until}
	}
	return now >= min(d.next, d.until)
}
