package link

import (
	"math"
	"time"
)

// burstLength is longer than one burst of writes shows in the feed's rate.
const burstLength = 5 * time.Second

// A link is ready for leastFeed in a mesh with no writes, and for more on a long path, where it would take seconds to grow.
const leastFeed, leastLongFeed = 6 << 10, 32 << 10

// A feedMemory is what the feed has needed lately. One that falls in a split or a stall will soon be back.
type feedMemory struct {
	peak    recentPeak
	present float64
	// steady leaves out a burst that is over. As backlog's floor, that could overfill a thin link for a whole merge.
	steady    float64
	lasting   recentPeak
	sample    float64
	sampledAt time.Duration
	toldAt    time.Duration // the links
	busyAt    time.Duration // see idleFeed
	saving    float64       // see Packs
}

// A recentPeak is about the highest rate within capacityMemory.
type recentPeak struct {
	rate float64
	at   time.Duration // when the rate was last about that
}

func (p *recentPeak) note(now time.Duration, rate float64) (changed bool) {
	if rate > p.rate*3/4 {
		p.at = now
	}
	if changed = rate > p.rate*1.125 || now-p.at > capacityMemory; changed {
		*p = recentPeak{rate, now}
	}
	return changed
}

// Expect gives the bytes a second of the feed, which any link may have to carry at once.
// Until it is called, links are ready for a large one.
func (e *Endpoint) Expect(now time.Duration, feed float64) {
	m := &e.feed
	if m.present = feed; feed > idleFeed {
		m.busyAt = now
	}
	changed := m.peak.note(now, max(feed, leastFeed))
	if now-m.sampledAt >= burstLength {
		m.lasting.note(now, min(feed, m.sample))
		m.sample, m.sampledAt = feed, now
	}
	m.steady = min(m.peak.rate, max(feed, m.lasting.rate))
	if !changed && now < m.toldAt+tick {
		return
	}
	m.toldAt = now
	for _, l := range e.links {
		if rate := m.rateFor(&l.rtt); changed || l.rtt.long() && math.Abs(rate-l.control.feed) > rate/8 {
			l.control.expect(now, rate, &l.rtt)
		}
	}
}

// Packs gives the share of the feed that compression saves.
func (e *Endpoint) Packs(saving float64) { e.feed.saving = saving }

// packed is the present feed, as links carry it.
func (m *feedMemory) packed() float64 { return m.present * (1 - m.saving) }

// usual is the same of the last minute's feed, but for bursts.
func (m *feedMemory) usual() float64 { return m.lasting.rate * (1 - m.saving) }

// rateFor is the feed that a link must be ready for. A long path is often thin and slow to tell so, and
// one that started at the rate of a past burst would lose a third of its packets for seconds.
func (m *feedMemory) rateFor(rtt *roundTrip) float64 {
	if rtt.long() && m.toldAt > 0 {
		return max(m.present, min(m.peak.rate, lightRate/lightMargin), leastLongFeed)
	}
	return m.peak.rate
}

// firstRate is rateFor on a new link. Nothing says that its path is the one that carried a past burst.
func (m *feedMemory) firstRate(rtt *roundTrip) float64 {
	return min(m.rateFor(rtt), max(m.steady, lightRate/lightMargin))
}
