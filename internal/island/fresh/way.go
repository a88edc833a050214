package fresh

import (
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/mesh/link"
)

// Under farTrip a node adds nothing, and so is never ahead of its host. See journal/bugs/far-clock-trailed.md.
const farTrip = 100 * time.Millisecond

// A way is what a clock adds to its host's readings for the time that they took to come. That is half of
// a round trip, which is only a guess: the two directions may differ.
type way struct {
	epoch    epoch.Tag
	sure     int64         // the clock at boot time zero with nothing added, which is never ahead of the host's
	steadyAt time.Duration // until then the round trip may be that of a longer path
}

// FollowProof is Follow for a node at some round trip from its host.
func (c *Clock) FollowProof(now time.Duration, p Proof, roundTrip time.Duration) (own Reading, better bool) {
	w, host := c.way, p.MeshTime
	// The route's figure leaves queues out, and the proof's age is quicker to follow a new path.
	trip, sure := min(roundTrip, now-p.AsOf, link.LongestTrip).Milliseconds(), host.Time-now.Milliseconds()
	if w.epoch == p.Epoch && c.reading.SameClock(host) {
		if sure-w.sure > trip/8 {
			w.steadyAt = now + askLife
		}
		sure = max(sure, w.sure-1)
	}
	if now >= w.steadyAt && trip >= farTrip.Milliseconds() {
		host.Time += trip / 2
	}
	own, better = c.Follow(now, host)
	c.way = way{p.Epoch, sure, w.steadyAt}
	return own, better
}

// added is left out of an Offer. The later of two offers wins, so a wrong guess would end the whole island's locks early.
func (c *Clock) added() int64 {
	if c.way.sure == 0 || c.spare != (Reading{}) {
		return 0
	}
	return min(max(0, c.reading.Time-c.way.sure), link.LongestTrip.Milliseconds()/2)
}
