package order

import (
	"time"

	"atoll/internal/data/epoch"
)

const (
	maxSentRequests = epoch.MaxGaps
	maxSentBytes    = 512 << 10
	// The least window is leastRate bytes a second, for a round trip and leastTime more.
	leastRate, leastTime = 40 << 10, 100 * time.Millisecond
	// A late answer to light traffic most often follows a stall or a loss, so it leaves this many least windows.
	lightWindows = 4
	// maxQueueTime is how long a request may spend in queues, there and back, before the window shrinks.
	maxQueueTime = 500 * time.Millisecond
)

// A window bounds the bytes that a node has on their way to the host and back.
// Past the island's capacity, writes must wait where they can still be refused.
// In the queues further on they would be ordered after their apps had given up.
type window struct {
	withheld  int // of maxSentBytes
	abandoned int // given up, and perhaps still in a queue
	shrunkAt  time.Duration
	heardAt   time.Duration // the last answer
	brokeAt   time.Duration // when the route was last down, or moved
	roundTrip time.Duration

	// A node may always have as many requests on their way as it lately had answered in
	// a second. Delay that others cause would otherwise starve the farthest sites.
	share     int
	answers   int // since countedAt
	countedAt time.Duration
}

// count notes an answer. The share falls by an eighth each second.
func (w *window) count(now time.Duration) {
	w.heardAt = now
	if w.answers++; now-w.countedAt >= time.Second {
		w.share = max(w.share*7/8, int(float64(w.answers)/(now-w.countedAt).Seconds()))
		w.answers, w.countedAt = 0, now
	}
	w.share = max(w.share, w.answers) // at once, for a keeper that its site's caches have just chosen
}

func (w *window) size() int { return maxSentBytes - w.withheld }

// fits reports whether one more may follow the requests and bytes in flight.
func (w *window) fits(requests, bytes int) bool {
	return requests < maxSentRequests && (bytes+w.abandoned < w.size() || requests < w.share && bytes < maxSentBytes && w.abandoned == 0)
}

// drained notes that nothing sent earlier is still queued.
func (w *window) drained() { w.abandoned = 0 }

// note takes in a call that has ended, with inFlight bytes sent.
func (w *window) note(now time.Duration, c *call, inFlight int) {
	queued := now - c.sentAt - 2*w.roundTrip                          // one for a resend
	if c.coming != nil && queued > maxQueueTime && !Blind(c.Ops[0]) { // it may have waited for a key's state, in no queue
		queued = max(queued-stateWait, maxQueueTime)
	}
	switch {
	case queued <= maxQueueTime/4:
		w.withheld = max(0, w.withheld-2*len(c.encoded))
	case queued <= maxQueueTime:
		w.withheld = max(0, w.withheld-len(c.encoded)/4)
	case w.brokeAt > c.sentAt && w.heardAt <= c.sentAt+2*w.roundTrip+maxQueueTime/4: // it met a break, and no queue
	case c.sentAt > w.shrunkAt:
		least := int(leastRate * (w.roundTrip + leastTime).Seconds())
		size := max(min(w.size(), max(inFlight, 2*lightWindows*least))/2, least)
		w.withheld, w.shrunkAt = max(maxSentBytes-size, 0), now
	}
}

// smoothed is a moving average of how long an answer takes.
type smoothed time.Duration

func (s *smoothed) add(sample time.Duration) {
	if *s == 0 {
		*s = smoothed(sample)
	}
	*s += (smoothed(sample) - *s) / 8
}

// overdue is the wait after which an answer is probably not coming.
func (s smoothed) overdue() time.Duration { return 3*time.Duration(s) + 30*time.Millisecond }
