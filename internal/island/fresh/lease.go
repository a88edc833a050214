package fresh

import (
	"slices"
	"sync/atomic"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/mesh/view"
)

const (
	// continuity is how long a node counts as part of a working island after it last kept up.
	continuity = 5 * time.Second
	// leastGrace is how long a node may lack what is due in a new epoch. If it is the host, writes wait that long.
	leastGrace = 500 * time.Millisecond
	// heardGrain keeps the loop from often writing what every read loads.
	heardGrain = 10 * time.Millisecond
)

// A Lease is a Barrier's verdict on the node's own copy. Fresh, Age, DataAge, Intact and Gate may be called from any goroutine.
type Lease struct {
	asOf    atomic.Int64  // as of the last Step, so it may fall
	bestAt  atomic.Int64  // the greatest so far
	dataAt  atomic.Int64  // see Barrier.DataAt
	stillAt atomic.Int64  // see Tally
	heardAt atomic.Int64  // see Heard
	tears   atomic.Uint64 // odd while the copy is not intact
	gate    atomic.Pointer[Gate]
	island  atomic.Pointer[view.View]

	begunAt     time.Duration // of the copy
	keptUpAt    time.Duration // when it last had all that its island had
	passedAsOf  time.Duration // see LastPassed
	interrupted time.Duration
	met         bool
	stuck       bool              // the disk has failed in a merge, so that may never end here
	behind      bool              // see Behind
	joining     frontier.Frontier // what the store is taking in key by key
	holes       frontier.Frontier // see noteHoles
	lists       KeyLists
	judged      frontier.Frontier // the copy at the last verdict
	judgedAt    uint64            // the barrier's count of changes then, or 0
	owingSince  time.Duration     // since when it has entered an epoch without all that is due, or 0
	shortSince  time.Duration     // the same for all that a host must have, due or not
}

// NewLease returns the Lease of a copy that has yet to pass.
func NewLease(now time.Duration) *Lease {
	l := &Lease{}
	l.Forget(now)
	return l
}

// Forget voids the verdicts so far, which were on another copy or a partial one.
func (l *Lease) Forget(now time.Duration) {
	l.begunAt, l.interrupted, l.keptUpAt, l.met = now, now, never, false
	l.passedAsOf = never
	l.Void()
	l.bestAt.Store(never)
	l.dataAt.Store(never)
	l.stillAt.Store(never)
}

// A Copy is what a Lease judges.
type Copy struct {
	Held   frontier.Frontier
	Whole  bool // it has had all that its island had
	DiskOK bool
	Lists  KeyLists // of records that it lacks
}

// Step judges the copy.
func (l *Lease) Step(now time.Duration, b *Barrier, c Copy) {
	held := c.Held
	if l.judgedAt == b.changes && slices.Equal(l.judged, held) && slices.Equal(l.lists, c.Lists) {
		return
	}
	l.judged, l.judgedAt, l.lists = held, b.changes, c.Lists
	l.judgeTears(b, held)
	gated := held.Union(l.Gate().Late()) // as good as held, for the reads that the Gate lets through
	asOf, keptUpAt := b.AsOf(gated), b.keptUpAt(held, c.Whole)
	l.stuck = (l.stuck || !c.DiskOK) && b.lacks(held, b.exempt)
	if l.behind = l.stuck || b.lacks(gated, b.excuses.ended()); l.behind {
		asOf = never
	}
	if !b.overdue(held) {
		l.owingSince = 0
	} else if !l.met && l.owingSince == 0 {
		l.owingSince = now
	}
	if keptUpAt <= l.begunAt {
		if keptUpAt = never; b.keptUpAt(gated, c.Whole) <= l.begunAt {
			asOf = never
		}
	}
	if l.asOf.Load() != int64(asOf) {
		l.asOf.Store(int64(asOf))
		l.bestAt.Store(max(l.bestAt.Load(), int64(asOf)))
	}
	l.dataAt.Store(int64(b.DataAt(gated, time.Duration(l.bestAt.Load()))))
	if current(now, asOf) {
		l.passedAsOf = max(l.passedAsOf, asOf)
	}
	l.keptUpAt = max(l.keptUpAt, keptUpAt)
	l.met = l.met || b.Proved() && keptUpAt >= b.firstProof
	// Also what is out of reach: a late report would otherwise clear the debt in each new epoch.
	if l.met || held.Union(b.exempt).Covers(b.named) {
		l.shortSince = 0
	} else if l.shortSince == 0 {
		l.shortSince = now
	}
}

// Follow notes a new epoch. The lease so far stays good until it runs out.
func (l *Lease) Follow() { l.met = false }

// Void stops reads from the copy until the next Step.
func (l *Lease) Void() {
	l.judgedAt, l.shortSince, l.behind = 0, 0, false
	l.asOf.Store(never)
}

// Fresh reports whether the node may serve a read that its Gate does not bar.
func (l *Lease) Fresh(now time.Duration) bool {
	return current(now, time.Duration(min(max(l.asOf.Load(), l.stillAt.Load()), l.heardAt.Load())))
}

// AsOf is the Barrier's for the copy, as of the last Step.
func (l *Lease) AsOf() time.Duration { return time.Duration(l.asOf.Load()) }

// Age is the time since the copy was last known to be up to date, if it ever was.
func (l *Lease) Age(now time.Duration) (age time.Duration, ok bool) {
	return Since(now, time.Duration(l.bestAt.Load()))
}

// DataAge is how old the copy's values may be. Unlike Age, it counts the writes that a split has waived.
func (l *Lease) DataAge(now time.Duration) (age time.Duration, ok bool) {
	return Since(now, time.Duration(l.dataAt.Load()))
}

// WholeAge is Age for all keys, so a copy that is fresh only through its Gate goes on ageing.
func (l *Lease) WholeAge(now time.Duration) (age time.Duration, ok bool) {
	return Since(now, min(l.keptUpAt, time.Duration(l.bestAt.Load())))
}

// LastPassed is the latest AsOf that let a read through, if any did. A copy that follows at a greater distance answers none.
func (l *Lease) LastPassed() (asOf time.Duration, ok bool) {
	return l.passedAsOf, l.passedAsOf != never
}

// Grace is for Lag and Owing. No node can fetch a record in under two of the island's round trips.
func Grace(roundTrip time.Duration) time.Duration { return max(leastGrace, 2*roundTrip) }

// Lag is the time since the copy last had all that its island had. There is none for
// a copy that has never had that, or that is slow to get what a new epoch has made due.
func (l *Lease) Lag(now, grace time.Duration) (lag time.Duration, ok bool) {
	lag, ok = Since(now, l.keptUpAt)
	return lag, ok && (l.owingSince == 0 || now-l.owingSince < grace)
}

// Owing reports whether the copy has lacked, for a whole grace, what it would need to start an epoch.
func (l *Lease) Owing(now, grace time.Duration) bool {
	return l.shortSince != 0 && now-l.shortSince >= grace
}

// Since is the time since a moment that this package has given, unless that is unknown.
func Since(now, then time.Duration) (time.Duration, bool) {
	if then == never {
		return 0, false
	}
	return now - then, true
}

// Behind reports whether the copy lacks another island's records with no excuse, and cannot tell which keys they have changed.
func (l *Lease) Behind() bool { return l.behind }

// CaughtUp reports whether the copy has ever had all that its island had.
func (l *Lease) CaughtUp() bool { return l.keptUpAt != never }

// Met reports whether the copy has had all that the followed epoch's first proof called for.
func (l *Lease) Met() bool { return l.met }

// Ample reports whether half of the lease is left.
func (l *Lease) Ample(now time.Duration) bool { return l.asOf.Load() > int64(now-MaxAge/2) }

// Heard notes the last time at which a peer is known to have heard this node. Proofs
// still reach a node that nobody hears, but it is alone, so its lease ends with that time too.
// An earlier time than the last ends the lease sooner.
func (l *Lease) Heard(at time.Duration) {
	if ahead := at - time.Duration(l.heardAt.Load()); ahead < 0 || ahead >= heardGrain {
		l.heardAt.Store(int64(at))
	}
}

// Interrupt notes that the node was alone or frozen, so the others may have moved on without it.
func (l *Lease) Interrupt(now time.Duration) { l.interrupted = now }

// Continuous reports whether the node has kept up with a working island.
func (l *Lease) Continuous(now time.Duration) bool {
	return l.keptUpAt > max(l.interrupted, now-continuity)
}
