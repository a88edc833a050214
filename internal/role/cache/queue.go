package cache

import (
	"math"
	"slices"
	"time"

	"atoll/internal/mesh/link"
)

// queue has the jobs that no source has taken. In a stall it grows by thousands a second, and
// trying them all at each step would take the time that the node needs to end the stall.
type queue struct {
	waiting []*job // oldest first
	tried   int    // so many of the first are left alone until retryAt
	retryAt time.Duration

	writeWaits  bool     // one of those is a write, which no new one may pass
	floorBlocks bool     // an earlier write waits for its floor, so none may pass it
	passRoom    passRoom // on a thin link
}

func (q *queue) putFirst(jobs []*job) { q.waiting, q.tried = append(jobs, q.waiting...), 0 }

// stepQueue hands jobs to the source, and returns when it must try those that it has left alone.
func (f *Front) stepQueue(now time.Duration) (next time.Duration) {
	if f.source.Thin {
		f.passRoom.begin(f.Links.Queued(f.source.Node, link.Write))
	}
	if next = f.retryAt; f.tried == 0 || now >= f.retryAt {
		f.tried, f.writeWaits, f.floorBlocks, f.lanes.stopped, next = 0, false, false, nil, math.MaxInt64
		if f.source.Thin {
			f.putRetriesFirst()
		}
	}
	if len(f.waiting) == f.tried {
		return next
	}
	f.prefetch(f.waiting[f.tried:])
	jobs, behindWrite := f.waiting, f.writeWaits
	f.waiting = nil // the end of one job may start others
	left := slices.DeleteFunc(jobs[f.tried:], func(j *job) bool {
		write := j.ops != nil
		gone := !(write && behindWrite) && (f.dispatch(now, j) || f.park(now, j))
		f.writeWaits = f.writeWaits || write && !gone
		return gone
	})
	if f.tried == 0 {
		f.retryAt = now + scanPause(len(left))/5
	}
	f.tried += len(left)
	if f.waiting = append(jobs[:f.tried], f.waiting...); f.budget.short {
		f.tried = 0
	}
	if len(f.waiting) > f.tried {
		return now
	}
	return next
}
