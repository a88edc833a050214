package link

import "time"

// burstLength is longer than one burst of writes shows in the feed's rate.
const burstLength = 5 * time.Second

// A feedMemory is what the feed has needed lately. One that falls in a split or a stall will soon be back.
type feedMemory struct {
	peak recentPeak
	// steady leaves out a burst that is over. As backlog's floor, that could overfill a thin link for a whole merge.
	steady    float64
	lasting   recentPeak
	sample    float64
	sampledAt time.Duration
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
	if feed = max(feed, minRate/8); m.peak.note(now, feed) {
		for _, l := range e.links {
			l.control.expect(now, feed, &l.rtt)
		}
	}
	if now-m.sampledAt >= burstLength {
		m.lasting.note(now, min(feed, m.sample))
		m.sample, m.sampledAt = feed, now
	}
	m.steady = min(m.peak.rate, max(feed, m.lasting.rate))
}
