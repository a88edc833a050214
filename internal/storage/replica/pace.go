package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"atoll/internal/data/frontier"
)

// A Pacer keeps long jobs out of the way of live work. Its methods are called off the loop.
type Pacer interface {
	// An import holds the lock while it changes the store. On the store's own lock alone,
	// the loop would get in one read for each of the import's turns, and fall behind the feed.
	sync.Locker
	// GiveWay is called after each piece of a long job, and may sleep for under a second.
	// It wakes by the time that the next piece is due.
	GiveWay(lane Lane, due time.Duration)
	// Strained reports whether live work is short of time. The loop may call it too.
	Strained() bool
}

type unpaced struct{ sync.Mutex }

func (*unpaced) GiveWay(Lane, time.Duration) {}
func (*unpaced) Strained() bool              { return false }

// Strained is that of the Pacer.
func (r *Replica) Strained() bool { return r.cfg.Pacer.Strained() }

// A schedule says how long a merge may take on a busy machine.
type schedule struct {
	records frontier.Frontier
	by      atomic.Int64 // it may be brought forward during a job
	hurries atomic.Bool
	awaited atomic.Bool // a peer's list or parcel needs the bulk lane
}

func (s *schedule) end() time.Duration { return time.Duration(s.by.Load()) }

// JoinBy says that nothing waits for some records until a time. Their parcels may take that long, except while it hurries.
func (r *Replica) JoinBy(records frontier.Frontier, by time.Duration, hurries bool) {
	r.schedule.hurries.Store(hurries)
	r.schedule.records = records
	r.schedule.by.Store(int64(max(by, 0)))
}

// timeFor is a parcel's share of the time that is left.
func (r *Replica) timeFor(p *arrival) time.Duration {
	lacked := r.schedule.records.Minus(r.Held())
	share := float64(lacked.Intersect(p.Gives).Len()) / float64(max(lacked.Len(), 1))
	return time.Duration(share * float64(max(r.schedule.end()-r.now, 0)))
}

// runPaced has the bulk lane work through a parcel, within about a span of time.
func (r *Replica) runPaced(p Parcel, span time.Duration, each func(chunk []byte) error, done func(now time.Duration, err error)) {
	due := r.now
	r.schedule.awaited.Store(len(r.parcels.orders) > 0)
	r.run(BulkLane, func() error {
		return p.eachChunk(func(chunk []byte) error {
			err := each(chunk)
			if due += span / time.Duration(len(p.Chunks)); !r.schedule.awaited.Load() && !r.schedule.hurries.Load() {
				r.cfg.Pacer.GiveWay(BulkLane, min(due, r.schedule.end()))
			}
			return err
		})
	}, done)
}
