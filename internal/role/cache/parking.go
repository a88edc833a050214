package cache

import "time"

// parking keeps reads out of the queue while none can be answered. Trying each at
// every step, or sending each again, would take the time that a node needs to catch up.
type parking struct {
	parked     []*job
	unparkAt   time.Duration
	distrusted bool          // the source's last answer to a read was not fresh for this node
	outdone    bool          // some have been read once already; see awaitShown
	passable   bool          // some copy could pass the barrier, as of this Step
	probeAt    time.Duration // when one more read may try a distrusted source
}

func (f *Front) readsStalled(now time.Duration) bool {
	if f.source.Node == f.ID {
		return !f.Lease.Fresh(now)
	}
	return f.source.Node == "" || f.distrusted || !f.passable
}

// park takes a job that could not leave the queue, if it is a stalled read.
func (f *Front) park(now time.Duration, j *job) bool {
	if j.ops != nil || !f.readsStalled(now) {
		return false
	}
	f.parked = append(f.parked, j)
	return true
}

// unpark returns the reads to the queue when the stall ends, and now and then to refuse the overdue.
func (f *Front) unpark(now time.Duration) {
	if len(f.parked) == 0 || now < f.unparkAt && (f.outdone || f.readsStalled(now)) && !f.hopeless {
		return
	}
	f.unparkAt = now + scanPause(len(f.parked))
	f.putFirst(f.parked)
	f.parked, f.outdone = nil, false
}

// distrust takes back a read whose answer could not be used.
func (f *Front) distrust(now time.Duration, j *job) {
	if !f.distrusted {
		f.distrusted, f.probeAt = true, now+sweepEvery
	}
	f.parked = append(f.parked, j)
}

// mayAsk reports whether a read may go to the source now.
func (f *Front) mayAsk(now time.Duration) bool {
	if !f.distrusted {
		return f.passable
	}
	if now < f.probeAt {
		return false
	}
	f.probeAt = now + sweepEvery
	return true
}

// scanPause spaces the scans of n jobs, so that under overload they don't add to the load.
func scanPause(n int) time.Duration {
	return min(time.Duration(n)*50*time.Microsecond, 100*time.Millisecond)
}
