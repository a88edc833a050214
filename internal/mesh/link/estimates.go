package link

import "time"

// leastPeriod is how long the least round trip is remembered: one to two of these.
const leastPeriod = 30 * time.Second

// longestQueue is the most delay that queues are taken to add to a round trip.
const longestQueue = 300 * time.Millisecond

// longPath is the round trip beyond which a path is often thin, and a loss on it is dear.
const longPath = 150 * time.Millisecond

// A low is the least of the values in this leastPeriod and the last.
type low struct {
	values   [2]time.Duration
	rotateAt time.Duration
}

func (l *low) get() time.Duration { return min(l.values[0], l.values[1]) }

func (l *low) reset(now, value time.Duration) {
	l.values, l.rotateAt = [2]time.Duration{value, value}, now+leastPeriod
}

func (l *low) add(now, value time.Duration) {
	if now >= l.rotateAt {
		l.values, l.rotateAt = [2]time.Duration{value, l.values[0]}, now+leastPeriod
	}
	l.values[0] = min(l.values[0], value)
}

// roundTrip estimates the current path's round-trip time.
type roundTrip struct {
	smooth, spread time.Duration
	low            low
	bare           low           // the same, less the time that packets spent in either node
	standing       time.Duration // the least of the last reading
	trustFrom      time.Duration // packets sent before this give no sample
	frozeAt        time.Duration // the same, for pacing: the end of the last stall of over busyEnd
}

func newRoundTrip(now, first time.Duration) roundTrip {
	r := roundTrip{smooth: first, spread: first / 4, trustFrom: now, frozeAt: now}
	r.rebase(now, first)
	return r
}

// least is the round trip with no queue.
func (r *roundTrip) least() time.Duration { return r.low.get() }

// short goes by the path alone. Nodes that are short of processor make any trip long, and more packets would not help them.
func (r *roundTrip) short() bool { return min(r.least(), r.bare.get()) < shortPath }

func (r *roundTrip) long() bool { return r.least() > longPath }

// rebase accepts that the path itself has become longer.
func (r *roundTrip) rebase(now, least time.Duration) {
	r.low.reset(now, least)
	r.bare.reset(now, least)
}

func (r *roundTrip) add(now, sample time.Duration) {
	r.low.add(now, sample)
	// One pause of the peer must not slow every timer for long.
	sample = min(sample, 2*r.smooth+20*time.Millisecond)
	r.spread += ((sample - r.smooth).Abs() - r.spread) / 8
	r.smooth += (sample - r.smooth) / 8
	// A peer that wakes acks dozens of held pings in a row, and a first sample may span
	// a pause. No queue explains such delays, and they would hide the peer's next failure.
	r.smooth = min(r.smooth, 2*max(r.least(), r.standing)+longestQueue)
	r.spread = min(r.spread, r.least()/2+longestQueue/2)
}

// latest is a round trip that few exceed.
func (r *roundTrip) latest() time.Duration { return r.smooth + max(3*r.spread, time.Millisecond) }

// ackTimeout is latest, and the time that an ack usually waits.
func (r *roundTrip) ackTimeout() time.Duration { return r.latest() + ackDelay(r.smooth) }

// A peak is the greatest of the recent values, which fades after a while.
type peak struct{ value, at time.Duration }

// peakMemory is how long a peak holds. It then halves in each half of that.
const peakMemory = 4 * time.Second

func (p *peak) get(now time.Duration) time.Duration {
	return p.value >> min(max(now-p.at-peakMemory/2, 0)/(peakMemory/2), 63)
}

func (p *peak) add(now, value time.Duration) {
	if value >= p.get(now) {
		p.value, p.at = value, now
	}
}

const (
	// lossMemory is about how many packets the loss rate looks back over.
	lossMemory = 512
	// A longer run of losses than this is an outage, and says nothing of the path's noise.
	longestBurst = 12
)

// lossMeter estimates how often, and in what runs, sent packets are lost.
type lossMeter struct {
	packets, lost  float64
	bursts, losses float64 // fade by the burst, so they span far more packets
	run            int
}

// presumedLoss starts a link on a long path, so that it sends repairs before it has had the round trip to see a loss.
var presumedLoss = lossMeter{packets: 100, lost: 1}

// add takes the fate of each packet, in the order sent.
func (m *lossMeter) add(lost bool) {
	if lost {
		m.run++
		return
	}
	if m.run > longestBurst {
		m.run = 0
	}
	run := float64(m.run)
	keep := 1 - (run+1)/lossMemory
	m.packets, m.lost = m.packets*keep+run+1, m.lost*keep+run
	if m.lost < 1e-3 {
		m.lost = 0
	}
	if m.run > 0 {
		m.bursts, m.losses, m.run = m.bursts*31/32+1, m.losses*31/32+run, 0
	}
}

func (m *lossMeter) rate() float64 { return m.lost / max(m.packets, 32) }

// persistence is the chance that the packet after a lost one is lost too.
// Until it has seen some bursts, it leans towards runs of two.
func (m *lossMeter) persistence() float64 {
	return max(1-(m.bursts+2)/(m.losses+4), m.rate(), 0.01)
}
