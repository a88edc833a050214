package link

import (
	"math"
	"time"
)

// Each ack says when its newest packet arrived, by the peer's clock. Less the time of sending, that is the way out and
// an unknown offset. So a link can tell a queue on its own way from one on the way back, and times its packets where they land.

// A stamp is a time that wraps every 16 s.
type stamp uint16

const stampUnit = 250 * time.Microsecond

func stampOf(t time.Duration) stamp { return stamp(t / stampUnit) }

// A reading is what became of a run of packets that were sent in a row.
type reading struct {
	sentAt           time.Duration // the first of them
	span             time.Duration // of their acks
	offered, carried float64       // the rates at which they left, and crossed the path
	backlog          float64       // its part of carried
	queue, back      time.Duration // standing on the way out, and on the way back
	peak             time.Duration // the longest delay on the way out
	spills           bool          // see congestion.spills
	fates
}

// fates counts packets.
type fates struct{ acked, lost int }

func (f *fates) add(more fates) { f.acked, f.lost = f.acked+more.acked, f.lost+more.lost }

func (f fates) loss() float64 { return float64(f.lost) / float64(max(f.acked+f.lost, 1)) }

// A meter makes readings of acks.
type meter struct {
	way   time.Duration // of the latest sample
	least low           // of ways
	guess time.Duration // of the first sample's queue, which may have been on the way back
	timed bool          // there has been a sample

	// A train is packets that left together. Its first one's bytes do not count.
	trainAt time.Duration
	train   int

	// The present run follows a packet that was sent at fromAt, and whose way was fromWay.
	fromAt, fromWay     time.Duration
	firstAt             time.Duration // when its first sample came
	samples             int
	mostWay             time.Duration
	leastWay, leastTrip time.Duration
	bytes, backlogBytes int
	fates
}

// pass counts a packet that an ack has reached. One that noise took has used the path like any other.
func (m *meter) pass(p *sent, arrived bool) {
	size := int(p.length) + ipHeaders
	if m.bytes += size; p.backlog {
		m.backlogBytes += size
	}
	if p.leftAt() > m.trainAt+2*paceQuantum {
		m.trainAt, m.train = p.leftAt(), 0
	} else if arrived {
		m.train += size
	}
}

// sample takes the newest packet of an ack, and gives a reading if that ends a run.
func (m *meter) sample(now time.Duration, p *sent, trip time.Duration, arrived stamp, rtt *roundTrip) (r reading, ok bool) {
	sentAt := p.leftAt()
	m.way += time.Duration(int16(arrived-stampOf(sentAt)-stampOf(m.way))) * stampUnit
	if !m.timed {
		// Even the first may have met a queue.
		m.guess = max(trip-max(rtt.least(), rtt.standing)*9/8-liveQueue/2, 0)
		m.least.reset(now, m.way-m.guess)
	} else if p.held == 0 { // some of a long pass's packets leave before its end
		m.least.add(now, m.way)
	}
	if !m.timed || m.fromAt < rtt.frozeAt { // this node has stalled since
		m.begin(sentAt)
		return r, false
	}
	if m.samples++; m.samples == 1 {
		m.firstAt = now
	}
	m.leastWay, m.leastTrip = min(m.leastWay, m.way), min(m.leastTrip, trip)
	m.mostWay = max(m.mostWay, m.way)
	if m.samples < 3 || now-m.firstAt < min(max(rtt.least()/3, 10*time.Millisecond), longestWait) {
		return r, false
	}
	// The least of a few samples still holds some jitter. And the clocks drift, which the round trip does not show.
	jitter := min(seconds(rtt.spread.Seconds()/math.Sqrt(float64(m.samples))), rtt.least()/16)
	both := max(m.leastTrip-rtt.least(), 0)
	if wrong := min(m.leastWay-m.least.get()-both, m.guess); wrong > 0 { // or every later queue on the way back would count as one on the way out
		m.guess -= wrong
		m.least.reset(now, m.least.get()+wrong)
	}
	out := min(m.leastWay-m.least.get(), both)
	sending := max(sentAt-m.fromAt, paceQuantum).Seconds()
	crossing := max(sending+(m.way-m.fromWay).Seconds(), sending/2)
	r = reading{
		sentAt: m.fromAt, span: min(now-m.firstAt, longestWait), offered: float64(m.bytes) / sending, carried: float64(m.bytes) / crossing, backlog: float64(m.backlogBytes) / crossing,
		queue: max(out-jitter, 0), peak: m.mostWay - m.leastWay + out, back: both - max(out, 0), fates: m.fates,
	}
	rtt.standing = m.leastTrip
	m.begin(sentAt)
	return r, true
}

func (m *meter) begin(sentAt time.Duration) {
	*m = meter{way: m.way, least: m.least, guess: m.guess, timed: true, trainAt: m.trainAt, train: m.train, fromAt: sentAt, fromWay: m.way, mostWay: m.way, leastWay: never, leastTrip: never}
}

// proves is a rate that the path must have, since the train that ends with the latest sample took no longer.
func (m *meter) proves(sentAt time.Duration, rtt *roundTrip) float64 {
	if m.train < smallPacket {
		return 0
	}
	return float64(m.train) / (sentAt - m.trainAt + max(m.way-m.least.get(), rtt.spread/2) + stampUnit).Seconds()
}
