package election

import (
	"slices"
	"time"

	"atoll/internal/data/timers"
	"atoll/internal/mesh/view"
)

// A caller that has just started misses the absent nodes from its start. So each keeper that returns to a side with no host
// would begin the wait for a real split anew. It takes the word of a member that has waited it out, and could have opened an epoch itself.

// roster names the members of a view.
func roster(v *view.View) (sum uint64) {
	for _, m := range v.Members {
		sum += m.Boot
	}
	return sum
}

// missedSince lists since when this node has missed each absent one.
func (e *Elector) missedSince(wokeAt time.Duration) (times []time.Duration) {
	for _, leftAt := range e.view.Left {
		times = append(times, max(leftAt, wokeAt))
	}
	return times
}

// secondLatest is when the nodes that are missed since those times became enough for a host. One alone can have none.
func secondLatest(times []time.Duration) (at time.Duration, ok bool) {
	if len(times) < 2 {
		return 0, false
	}
	slices.Sort(times)
	return times[len(times)-2], true
}

// waitedOut is the roster of this node's side, if that side's split is real, and else 0.
func (e *Elector) waitedOut(now time.Duration) uint64 {
	if at, ok := secondLatest(e.missedSince(e.wokeAt)); ok && now >= max(at, e.servedAt)+timers.LossWait {
		return roster(e.view)
	}
	return 0
}

// vouched reports whether a member with the same view has said so.
func (e *Elector) vouched() bool {
	for _, p := range e.call.reports {
		if p.waitedOut != 0 && p.from.Node != e.ID && p.waitedOut == roster(e.view) {
			return true
		}
	}
	return false
}
