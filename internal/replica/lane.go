package replica

import "time"

const (
	hungAfter = time.Second
	// watchEvery is how often a running write is looked at. A longer gap means
	// that the process was frozen, which is not counted against the disk.
	watchEvery = 250 * time.Millisecond

	firstRetry = 100 * time.Millisecond
	lastRetry  = time.Second
)

type lane struct {
	busy bool
	// For a job that should be quick: how long it had run when last looked at.
	timed         bool
	ran, lookedAt time.Duration
}

func (l *lane) hung() bool { return l.ran > hungAfter }

// startClock says that the job just started should be quick.
func (l *lane) startClock(now time.Duration) { l.timed, l.lookedAt = true, now }

func (l *lane) watch(now time.Duration) (next time.Duration) {
	if !l.timed || l.hung() {
		return now + idleWait
	}
	l.ran += min(now-l.lookedAt, watchEvery)
	l.lookedAt = now
	return now + min(watchEvery, max(hungAfter-l.ran, 0)+time.Millisecond)
}

// run starts a job on an idle lane. The lane stays busy until done returns, so
// that whatever done's callbacks ask for shares the next job.
func (r *Replica) run(on Lane, job func() error, done func(now time.Duration, err error)) {
	var err error
	r.lanes[on] = lane{busy: true}
	r.cfg.Runner.Run(on, func() { err = job() }, func(now time.Duration) {
		done(now, err)
		r.lanes[on] = lane{}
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
		if !b.failing() {
			r.cfg.Log.Error("the disk is failing; retrying", "writing", what, "err", err)
		}
		b.fail(now, firstRetry, lastRetry)
	case b.failing():
		r.cfg.Log.Info("the disk works again", "writing", what)
		*b = backoff{}
	}
}
