package order

import "time"

const (
	// leastSilence allows for a few lost packets of the feed.
	leastSilence = 35 * time.Millisecond
	// The usual gap follows about the last pulseMemory. A stall counts as one of longestGap, or the next break would go unnoticed.
	pulseMemory, longestGap = time.Second, 100 * time.Millisecond
)

// A pulse is how regularly an epoch's batches come. A busy feed brings one every
// few milliseconds, so its silence shows a break long before an answer is overdue.
type pulse struct {
	fed bool          // since the last step
	at  time.Duration // of the last batch, or 0
	gap time.Duration // the usual time between two
}

// Fed notes that a batch has come.
func (q *Requester) Fed() { q.pulse.fed = true }

// step weights gaps by their length, so a feed that comes in bursts counts as slow.
func (p *pulse) step(now time.Duration) {
	if p.fed {
		gap := min(now-p.at, longestGap)
		*p = pulse{at: now, gap: p.gap + (gap-p.gap)*gap/pulseMemory}
	}
}

// stopped is false of a feed that is too slow to tell.
func (p *pulse) stopped(now time.Duration) bool {
	return p.at > 0 && p.gap < longestGap/2 && now-p.at > max(leastSilence, 4*p.gap)
}
