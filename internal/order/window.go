package order

import "time"

const (
	maxSentRequests            = 4096
	minSentBytes, maxSentBytes = 4 << 10, 512 << 10
	// lightBytes in flight fill no queue, so the first late answer leaves half of this.
	lightBytes = 32 << 10
	// maxQueueTime is how long a request may spend in queues, there and back, before the window shrinks.
	maxQueueTime = 500 * time.Millisecond
	// For crowdedFor after that, a request is sent only if its answer can be back in time.
	crowdedFor = 3 * time.Second
)

// A window bounds the bytes that a node has on their way to the host and back.
// Past the island's capacity, writes must wait where they can still be refused.
// In the queues further on they would be ordered after their apps had given up.
type window struct {
	withheld  int // of maxSentBytes
	abandoned int // given up, and perhaps still in a queue
	shrunkAt  time.Duration
	roundTrip time.Duration
}

func (w *window) size() int { return maxSentBytes - w.withheld }

func (w *window) fits(inFlight int) bool { return inFlight+w.abandoned < w.size() }

// drained notes that nothing sent earlier is still queued.
func (w *window) drained() { w.abandoned = 0 }

// note takes in a call that has ended, with inFlight bytes sent.
func (w *window) note(now time.Duration, c *call, inFlight int) {
	switch queued := now - c.sentAt - w.roundTrip*3/2; {
	case queued <= maxQueueTime/4:
		w.withheld = max(0, w.withheld-2*len(c.encoded))
	case queued <= maxQueueTime:
		w.withheld = max(0, w.withheld-len(c.encoded)/4)
	case c.sentAt > w.shrunkAt:
		w.withheld, w.shrunkAt = maxSentBytes-max(min(w.size(), max(inFlight, lightBytes))/2, minSentBytes), now
	}
}

func (w *window) tooLate(now, deadline time.Duration, answerTime smoothed) bool {
	return w.shrunkAt > 0 && now-w.shrunkAt < crowdedFor && deadline-now < min(time.Duration(answerTime)*3/2, 1500*time.Millisecond)
}
