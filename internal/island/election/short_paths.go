package election

import (
	"time"

	"atoll/internal/data/timers"
)

// In a mesh whose paths are all short, a side that has been cut off elects a host as soon as its search has ended. A break
// of under 2 s can then make a second host. Reads still wait until the split is real, so none is older for it.

// calmBefore is how long a side must have had no other loss. One that keeps losing its host is behind a path that flaps.
const calmBefore = 10 * time.Second

// mayOpenEarly reports whether this side was served until one clean break.
func (e *Elector) mayOpenEarly(now time.Duration) bool {
	if !e.view.LongestTrip.OpensEarly() || e.leaderLeftAt == 0 || now-e.leaderLeftAt >= timers.LossWait {
		return false
	}
	lately := func(at time.Duration) bool { return at != 0 && e.leaderLeftAt-at < calmBefore }
	served := e.provedAt > e.leaderLeftAt-timers.LossLag && e.Node.Whole() && e.Node.Continuous(now)
	return served && e.view.Absent > 1 && !e.overslept && !lately(e.wokeAt) && !lately(e.earlierLossAt)
}

// OpenedEarly reports whether this host has opened before its split was real. It then waits for no record that is out of reach.
func (e *Elector) OpenedEarly() bool { return e.role == hosting && e.openedEarly }
