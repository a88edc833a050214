package cache

import (
	"slices"
	"time"

	"atoll/internal/island/fresh"
)

// arrivals are new connections that wait for the source to have all that was saved before they were made.
type arrivals struct {
	arrived []arrival
	pinging bool
}

type arrival struct {
	at   time.Duration
	done func()
}

// CatchUp calls done once reads will show all that the island had saved at a time, or be refused. That is so within MaxAge.
func (f *Front) CatchUp(at time.Duration, done func()) {
	if f.arrived = append(f.arrived, arrival{at, done}); f.Want != nil {
		f.Want(at)
	}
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
	asOf := max(f.asOf(), f.Barrier.StillAt(f.Held()))
	f.arrived = slices.DeleteFunc(f.arrived, func(a arrival) bool {
		over := asOf >= a.at || now >= a.at+fresh.MaxAge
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
