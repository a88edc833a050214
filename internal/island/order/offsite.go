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
	// OffsiteLimit allows for a satellite. Sites that are further behind are not waited for, or a thin link would pace the island.
	OffsiteLimit = 800 * time.Millisecond
	// sampleEvery is how often a batch is noted, to tell how far behind the other sites are.
	sampleEvery = 100 * time.Millisecond
)

type offsite struct {
	wanted  bool              // as of the last Step
	has     frontier.Frontier // what other sites are known to have
	unsent  frontier.Frontier // what this node has applied, and still awaits word of
	held    []heldOK          // oldest first
	samples samples           // for OKs
	applied samples           // of all batches, for unsent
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
	o.has, o.unsent, o.changed = o.has.Union(records), o.unsent.Minus(records), true
}

// Unsent gives the records here that another site should soon have, and has not yet.
func (q *Requester) Unsent() frontier.Frontier { return q.offsite.unsent }

// StopAwaiting takes records out of Unsent, though no word of them has come.
func (q *Requester) StopAwaiting(records frontier.Frontier) { q.offsite.stopAwaiting(records) }

func (o *offsite) stopAwaiting(records frontier.Frontier) { o.unsent = o.unsent.Minus(records) }

// SentOrAwaited reports whether another site has each of the records that is not in Unsent. No OK has then gone ahead of it.
func (q *Requester) SentOrAwaited(records frontier.Frontier) bool {
	return q.offsite.wanted && q.offsite.unsent.Covers(records.Minus(q.offsite.has))
}

// note takes each batch that this node applies.
func (o *offsite) note(now time.Duration, batch frontier.Range) {
	if !o.listens {
		return
	}
	if !o.before.HasRange(batch) {
		o.samples.add(now, batch)
	}
	o.applied.add(now, batch)
	if o.applied.keptUpWith(now, o.has) && !o.has.HasRange(batch) {
		o.unsent = o.unsent.Add(batch)
	}
}

// listen drops the samples whose word may have been missed, and finds where new ones can start.
func (o *offsite) listen(route Route) {
	if !route.Offsite || route.Moved || !route.CaughtUp {
		o.samples, o.applied, o.unsent, o.listens, o.proof = nil, nil, nil, false, route.Proof
	} else if !o.listens && route.Proof != o.proof {
		o.listens, o.before = true, route.HostHolds
	}
}

// samples tell how far behind the other sites are. The oldest is first, and only that may be older than OffsiteLimit.
type samples []sample

func (s *samples) add(now time.Duration, batch frontier.Range) {
	if len(*s) == 0 || now-(*s)[len(*s)-1].at >= sampleEvery {
		*s = append(*s, sample{now, batch})
	}
}

func (s *samples) keptUpWith(now time.Duration, has frontier.Frontier) bool {
	for len(*s) > 1 && now-(*s)[1].at >= OffsiteLimit {
		*s = (*s)[1:]
	}
	return len(*s) == 0 || now-(*s)[0].at < OffsiteLimit || has.HasRange((*s)[0].batch)
}

// awaited reports whether another site is there to wait for.
func (o *offsite) awaited(now time.Duration) bool {
	return o.samples.keptUpWith(now, o.has) && o.wanted
}

// hold makes the answer to an app's saved request wait for its batch. It is saved either way, so it never waits past its deadline.
func (o *offsite) hold(now time.Duration, r *Request, outcome Outcome, batch frontier.Range) bool {
	if r.Writer == 0 || batch.Origin == 0 || o.has.HasRange(batch) && len(o.held) == 0 {
		return false
	}
	if !o.awaited(now) {
		o.stopAwaiting(frontier.Of(batch))
		return false
	}
	o.samples.add(now, batch)
	until := min(now+OffsiteLimit, r.Deadline-2*sweepEvery)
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
	if !o.applied.keptUpWith(now, o.has) {
		o.unsent = nil
	}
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
		} else {
			o.stopAwaiting(frontier.Of(h.batch))
		}
		h.done(h.outcome)
		return true
	})
	return o.dueAt
}
