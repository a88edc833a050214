package guard

import (
	"sync/atomic"
	"time"
)

// Saving tells when a node's island has stood still: its host is lost or cut off, or a disk hangs.
// Clients time out then, as they do when the node itself stalls. Any goroutine may use it.
type Saving struct {
	// Trip is how long a write's messages travel, which is no fault however long. With none, the island never stalls.
	Trip func() time.Duration

	waiting          atomic.Int64 // requests
	since, stalledAt atomic.Int64
}

// Start comes before a request is handed over.
func (s *Saving) Start(now time.Duration) {
	if s.waiting.Load() == 0 {
		s.since.Store(int64(now))
	}
	s.waiting.Add(1)
}

// End comes with its outcome.
func (s *Saving) End(now time.Duration, saved bool) {
	if s.lastStall(now); saved {
		s.since.Store(int64(now))
	}
	s.waiting.Add(-1)
}

// lastStall is the latest time at which no request had been saved for too long, or 0.
func (s *Saving) lastStall(now time.Duration) time.Duration {
	if s.Trip != nil && s.waiting.Load() > 0 && now-time.Duration(s.since.Load()) > Stall+2*s.Trip() {
		s.stalledAt.Store(int64(now))
	}
	return time.Duration(s.stalledAt.Load())
}
