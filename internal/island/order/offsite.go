package order

import (
	"math"
	"slices"
	"time"

	"atoll/internal/data/frontier"
)

// The host, its standby and the keeper that answers may share a site, and so freeze or be lost together.
// Such a keeper holds each OK until a keeper of another site has the write too.

const (
	// offsiteLimit allows for a satellite. Sites that are further behind are not waited for, or a thin link would pace the island.
	offsiteLimit = 800 * time.Millisecond
	// sampleEvery is how often a batch is noted, to tell how far behind the other sites are.
	sampleEvery = 100 * time.Millisecond
)

type offsite struct {
	wanted  bool              // as of the last Step
	has     frontier.Frontier // what other sites are known to have
	held    []heldOK          // oldest first
	samples []sample          // oldest first; only the first may be older than offsiteLimit
	takes   time.Duration     // how long an OK has lately waited
	changed bool              // has, since the held ones were last tried
	dueAt   time.Duration     // none must be given sooner

	// Word is repeated only briefly. To lack it says nothing of a batch from before this node was there to hear.
	listens bool              // a proof has come since it may have missed word
	proof   uint64            // the last before that one
	before  frontier.Frontier // what the host had by that one
}

type heldOK struct {
	sample
	until   time.Duration
	outcome Outcome
	done    func(Outcome)
}

type sample struct {
	at    time.Duration
	batch frontier.Range
}

// Offsite takes word of records that another site has.
func (q *Requester) Offsite(records frontier.Frontier) {
	o := &q.offsite
	o.has, o.changed = o.has.Union(records), true
}

// note takes each batch that this node applies.
func (o *offsite) note(now time.Duration, batch frontier.Range) {
	if o.listens && !o.before.HasRange(batch) {
		o.sample(now, batch)
	}
}

// listen drops the samples whose word may have been missed, and finds where new ones can start.
func (o *offsite) listen(route Route) {
	if !route.Offsite || route.Moved || !route.CaughtUp {
		o.samples, o.listens, o.proof = nil, false, route.Proof
	} else if !o.listens && route.Proof != o.proof {
		o.listens, o.before = true, route.HostHolds
	}
}

func (o *offsite) sample(now time.Duration, batch frontier.Range) {
	if len(o.samples) == 0 || now-o.samples[len(o.samples)-1].at >= sampleEvery {
		o.samples = append(o.samples, sample{now, batch})
	}
}

// awaited reports whether another site is there to wait for.
func (o *offsite) awaited(now time.Duration) bool {
	for len(o.samples) > 1 && now-o.samples[1].at >= offsiteLimit {
		o.samples = o.samples[1:]
	}
	return o.wanted && (len(o.samples) == 0 || now-o.samples[0].at < offsiteLimit || o.has.HasRange(o.samples[0].batch))
}

// hold makes the answer to an app's saved request wait for its batch. It is saved either way, so it never waits past its deadline.
func (o *offsite) hold(now time.Duration, r *Request, outcome Outcome, batch frontier.Range) bool {
	if r.Writer == 0 || batch.Origin == 0 || !o.awaited(now) || o.has.HasRange(batch) && len(o.held) == 0 {
		return false
	}
	o.sample(now, batch)
	until := min(now+offsiteLimit, r.Deadline-2*sweepEvery)
	o.held, o.dueAt = append(o.held, heldOK{sample{now, batch}, until, outcome, r.Done}), min(o.dueAt, until)
	o.changed = o.changed || o.has.HasRange(batch)
	return true
}

// step gives the answers that need wait no longer.
func (o *offsite) step(now time.Duration, route Route) (next time.Duration) {
	if o.wanted = route.Offsite; !o.wanted {
		o.has, o.takes = nil, 0
	}
	o.listen(route)
	awaited := o.awaited(now)
	if awaited && !o.changed && now < o.dueAt {
		return o.dueAt
	}
	o.changed, o.dueAt = false, math.MaxInt64
	o.held = slices.DeleteFunc(o.held, func(h heldOK) bool {
		if o.has.HasRange(h.batch) {
			o.takes = now - h.at
		} else if awaited && now < h.until {
			o.dueAt = min(o.dueAt, h.until)
			return false
		}
		h.done(h.outcome)
		return true
	})
	return o.dueAt
}
