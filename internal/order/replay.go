package order

import "time"

const (
	replaySpeed = 2
	// replaySlice of arrivals goes at once, so writes that were not held never wait here.
	replaySlice = 30 * time.Millisecond
)

// A replay lets held writes go as they came, only faster. Sent all at once, the
// near sites' writes would fill the feed ahead of the far sites' older ones, and
// overflow thin links. This way the whole island's oldest go first.
type replay struct {
	cameAt, sentAt time.Duration // of the write with which it began
}

// due is when the oldest held write may go.
func (r *replay) due(now, cameAt time.Duration) time.Duration {
	at := r.sentAt + (cameAt-r.cameAt-replaySlice)/replaySpeed
	if now-at > replaySlice { // something else has held it, or nothing is held
		r.cameAt, r.sentAt = cameAt, now
		return now
	}
	return at
}
