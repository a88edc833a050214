package order

import "time"

const (
	minSentBytes = 4 << 10
	maxSentBytes = 512 << 10
	// maxQueueTime is how long a request may spend in queues, there and back, before the window shrinks.
	maxQueueTime = 400 * time.Millisecond
)

// A window bounds the bytes that a node has on their way to the host and back.
// Past the island's capacity, writes must wait where they can still be refused.
// In the queues further on they would be ordered after their apps had given up.
type window struct {
	withheld  int // of maxSentBytes
	shrunkAt  time.Duration
	roundTrip time.Duration
}

func (w *window) size() int { return maxSentBytes - w.withheld }

// note takes in a call that has ended, with inFlight bytes sent.
func (w *window) note(now time.Duration, c *call, inFlight int) {
	switch {
	case now-c.sentAt <= maxQueueTime+2*w.roundTrip:
		w.withheld = max(0, w.withheld-len(c.encoded)/2)
	case c.sentAt > w.shrunkAt:
		w.withheld, w.shrunkAt = maxSentBytes-max(min(w.size(), inFlight)/2, minSentBytes), now
	}
}

// tooLate reports whether c has waited so long for a shrunk window that its answer would not be back in time.
func (w *window) tooLate(now time.Duration, c *call, answerTime smoothed) bool {
	return w.shrunkAt > 0 && now-w.shrunkAt < 5*time.Second && c.Deadline-now < min(2*time.Duration(answerTime), time.Second)
}
