package cache

import (
	"slices"
	"time"

	"atoll/internal/island/fresh"
)

// LeaseMargin is the part of a lease that is not spent on waiting for a better proof. A read that the lease allows is then not lost.
const LeaseMargin = 200 * time.Millisecond

// arrivals are new connections that wait for the source to have all that was saved before they were made.
type arrivals struct {
	arrived []arrival
	pinging bool
}

type arrival struct {
	at   time.Duration
	done func()
}

// CatchUp calls done once reads will show all that the island had saved at a time, or once waiting for that could cost a read.
func (f *Front) CatchUp(at time.Duration, done func()) {
	f.arrived = append(f.arrived, arrival{at, done})
}

// asOf is the time up to which the source is known to have every saved write, for the reads that it serves.
func (f *Front) asOf() time.Duration {
	if f.Remote() {
		return f.Barrier.AsOf(f.Held().Union(f.Listed()))
	}
	return f.Lease.AsOf()
}

func (f *Front) stepArrivals(now time.Duration) {
	if len(f.arrived) == 0 {
		return
	}
	asOf, hopeless := f.asOf(), f.hopeless || !f.Barrier.Passable(now+LeaseMargin)
	f.arrived = slices.DeleteFunc(f.arrived, func(a arrival) bool {
		over := asOf >= a.at || hopeless || now+LeaseMargin >= a.at+fresh.MaxAge
		if over {
			a.done()
		}
		return over
	})
	// A keeper tells what it holds only with an answer.
	if len(f.arrived) > 0 && f.Remote() && !f.pinging && f.Barrier.Best() >= f.arrived[0].at {
		f.pinging = true
		f.Read(now, &Read{Deadline: now + floorWait, Done: func(Answer) { f.pinging = false }})
	}
}
