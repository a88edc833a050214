package replica

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"atoll/internal/storage/disk"
)

const (
	// bulkSlack is how long one step of a parcel or checkpoint may take before it counts as a stall.
	// No write waits for those, and a disk that is only busy should not move the host.
	bulkSlack = 3 * time.Second
	// watchEvery is how often a running write is looked at. A longer gap means
	// that the process was frozen, which is not counted against the disk.
	watchEvery = 250 * time.Millisecond

	firstRetry = 100 * time.Millisecond
	lastRetry  = time.Second
)

type lane struct {
	giveWay func() // nil unless its jobs can wait
	busy    bool
	// For a job that writes: how long it may stand still, and how long it had when last looked at.
	writes                 bool
	slack, still, lookedAt time.Duration
	progress               atomic.Bool // set by the job, and cleared by watch
}

// Stall is for how long a write had stood still at the last Step.
func (r *Replica) Stall() (longest time.Duration) {
	for _, l := range r.lanes {
		longest = max(longest, l.still-l.slack)
	}
	return longest
}

// SyncTime is how long the log's syncs take. One slow sync does not count, nor does any after an idle minute.
func (r *Replica) SyncTime() time.Duration {
	if r.now-r.log.syncedAt > idleWait {
		return 0
	}
	took := r.log.took
	slices.Sort(took[:])
	return took[1]
}

// SetHung says whether a Stall makes the disk count as failed. That depends on how other nodes' disks do.
func (r *Replica) SetHung(hung bool) { r.hung = hung }

// WroteAt is when a write last ended well.
func (r *Replica) WroteAt() time.Duration { return r.wroteAt }

// Probe makes a write at the next Step, unless one is under way.
func (r *Replica) Probe() { r.files.probe = !r.lanes[LogLane].busy && !r.lanes[FileLane].busy }

// moved is for a long job to call after each piece.
func (l *lane) moved() {
	if l.progress.Store(true); l.giveWay != nil {
		l.giveWay()
	}
}

// noting is emit, but notes each piece.
func (l *lane) noting(emit func([]byte) error) func([]byte) error {
	return func(chunk []byte) error {
		defer l.moved()
		return emit(chunk)
	}
}

// startClock says how long the job just started may stand still.
func (l *lane) startClock(now, slack time.Duration) { l.writes, l.slack, l.lookedAt = true, slack, now }

func (l *lane) watch(now time.Duration) (next time.Duration) {
	if !l.writes {
		return now + idleWait
	}
	l.still += min(now-l.lookedAt, watchEvery)
	l.lookedAt = now
	if l.progress.Swap(false) {
		l.still = 0
	}
	return now + watchEvery
}

// run starts a job on an idle lane. The lane stays busy until done returns, so
// that whatever done's callbacks ask for shares the next job.
func (r *Replica) run(on Lane, job func() error, done func(now time.Duration, err error)) {
	var err error
	l := r.lanes[on]
	l.busy = true
	r.cfg.Runner.Run(on, func() { err = job() }, func(now time.Duration) {
		done(now, err)
		if l.writes && err == nil {
			r.wroteAt = now
		}
		l.busy, l.writes, l.still = false, false, 0
		l.progress.Store(false)
	})
}

// A backoff spaces out the tries of something that fails.
type backoff struct{ wait, until time.Duration }

func (b *backoff) failing() bool { return b.wait > 0 }

func (b *backoff) fail(now, first, last time.Duration) {
	b.wait = min(max(2*b.wait, first), last)
	b.until = now + b.wait
}

// note records how a write went, and logs only when that changes.
func (r *Replica) note(b *backoff, now time.Duration, what string, err error) {
	switch {
	case err != nil:
		r.failed(b, what, err)
		b.fail(now, firstRetry, lastRetry)
	case b.failing():
		r.cfg.Log.Info("the disk works again", "writing", what)
		*b = backoff{}
	}
}

func (r *Replica) failed(b *backoff, what string, err error) {
	if errors.Is(err, disk.ErrLost) {
		r.noteLoss(err)
	} else if !b.failing() {
		r.cfg.Log.Error("the disk is failing; retrying", "writing", what, "err", err)
	}
}
