package fresh

import (
	"math"
	"sync/atomic"
	"time"

	"atoll/internal/epoch"
	"atoll/internal/frontier"
	"atoll/internal/view"
)

const (
	// MaxAge is the promise: no read is staler than this.
	MaxAge = 2 * time.Second
	// driftMargin covers boot clocks that run up to 1% apart.
	driftMargin = 70 * time.Millisecond
	// continuity is how long a node counts as part of a working island after its last proof.
	continuity = 5 * time.Second
	maxPending = 64
	// heardGrain keeps the loop from often writing what every read loads.
	heardGrain = 10 * time.Millisecond

	never = math.MinInt64
)

// A Lease tracks what a node must hold to be fresh, and until when it is.
//
// A proof is met once the node holds the epoch's own writes and what the epoch
// took over. The one exception is what another island wrote, while its merge
// runs. Only a node that has kept up with a working island gets that exception:
// any other has nothing better to serve, and must hold all that the host holds.
type Lease struct {
	asOf       atomic.Int64  // of the newest proof met, or never
	heardAt    atomic.Int64  // see Heard
	completeAt time.Duration // of the newest one met with no exception

	opening   *epoch.Opening
	inherited frontier.Frontier // all that the opening's holders had
	exempt    frontier.Frontier // other islands' records
	pending   []Proof           // not met yet, oldest first

	proved      bool // a proof of the followed epoch has come
	mirrored    bool
	hostHolds   frontier.Frontier
	met         bool // a proof of the followed epoch has been met
	interrupted time.Duration
	absent      time.Duration // see Absent
}

// NewLease returns a Lease that has no proof. Only a proof from after now will
// do: the node's last boot may have shown anything before that.
func NewLease(now time.Duration) *Lease {
	l := &Lease{opening: &epoch.Opening{}}
	l.Forget(now)
	return l
}

// Forget voids the proofs so far, which were for another copy or a partial one.
func (l *Lease) Forget(now time.Duration) {
	l.interrupted, l.absent, l.completeAt, l.exempt, l.met = now, now, never, nil, false
	l.asOf.Store(never)
}

// Following is the epoch whose proofs count.
func (l *Lease) Following() *epoch.Opening { return l.opening }

// CompleteSince reports whether the node has held all that its host held at some moment after t.
func (l *Lease) CompleteSince(t time.Duration) bool { return l.completeAt > t }

// Mirrored reports whether both the host and its standby have all of f.
func (l *Lease) Mirrored(f frontier.Frontier) bool {
	return l.mirrored && l.opening.Partial == nil && l.hostHolds.Covers(f)
}

// Age is the time since the newest proof met. Any goroutine may call it.
func (l *Lease) Age(now time.Duration) (age time.Duration, ok bool) {
	asOf := l.asOf.Load()
	if asOf == never {
		return 0, false
	}
	return now - time.Duration(asOf), true
}

// Fresh reports whether the node may serve a read. Any goroutine may call it.
func (l *Lease) Fresh(now time.Duration) bool {
	age, ok := l.Age(now)
	return ok && max(age, now-time.Duration(l.heardAt.Load())) < MaxAge-driftMargin
}

// Ample reports whether half of the lease is left.
func (l *Lease) Ample(now time.Duration) bool { return l.provedSince(now - MaxAge/2) }

// Heard notes the last time at which a peer is known to have heard this node. Proofs
// still reach a node that nobody hears, but it is alone, so its lease ends with that time too.
func (l *Lease) Heard(at time.Duration) {
	if at-time.Duration(l.heardAt.Load()) >= heardGrain {
		l.heardAt.Store(int64(at))
	}
}

// Interrupt notes that the node was alone or frozen, so the others may have moved on without it.
// Proofs from before now no longer count: they may have waited in a socket.
func (l *Lease) Interrupt(now time.Duration) { l.interrupted = now }

// Absent notes that an interruption has outlasted a lease, so the next merge exempts nothing.
// A shorter one must not: a merge itself stalls a busy node, whose reads would then wait for its end.
func (l *Lease) Absent(now time.Duration) { l.absent = now }

// Continuous reports whether the node has kept up with a working island.
func (l *Lease) Continuous(now time.Duration) bool {
	return l.provedSince(max(l.interrupted, now-continuity))
}

func (l *Lease) provedSince(t time.Duration) bool { return l.asOf.Load() > int64(t) }

// Follow moves to a new epoch. The lease so far stays good until it runs out.
func (l *Lease) Follow(now time.Duration, o *epoch.Opening, held frontier.Frontier) {
	l.inherited = o.Inherited()
	if l.provedSince(max(l.absent, now-continuity)) {
		l.exempt = l.exempt.Union(o.Foreign(l.opening.Epoch))
	}
	l.exempt = l.exempt.Minus(held)
	l.opening, l.hostHolds, l.proved, l.mirrored, l.met = o, o.Own(), false, false, false
	for _, p := range l.pending { // proofs can overtake the opening
		l.note(p)
	}
}

// Add takes a proof, perhaps of an epoch that the node does not follow yet.
func (l *Lease) Add(p Proof) {
	if len(l.pending) == maxPending {
		l.pending = l.pending[1:]
	}
	l.pending = append(l.pending, p)
	l.note(p)
}

func (l *Lease) note(p Proof) {
	if p.Epoch == l.opening.Epoch.Tag() {
		l.proved, l.mirrored, l.hostHolds = true, p.Mirrored, p.Holds.Union(l.opening.Own())
	}
}

// Proved reports whether a proof of the followed epoch has come, met or not.
func (l *Lease) Proved() bool { return l.proved }

// HostHolds is what the followed epoch's host is known to have.
func (l *Lease) HostHolds() frontier.Frontier { return l.hostHolds }

// Met reports whether a proof of the followed epoch has been met.
func (l *Lease) Met() bool { return l.met }

// Owed is what the node must still get from the epochs that this one took over.
func (l *Lease) Owed(now time.Duration, v *view.View, held frontier.Frontier) frontier.Frontier {
	return l.owed(v, held).Minus(l.Foreign(now))
}

func (l *Lease) owed(v *view.View, held frontier.Frontier) frontier.Frontier {
	if held.Covers(l.inherited) {
		return nil
	}
	var owed frontier.Frontier
	for _, parent := range l.opening.Parents {
		for _, h := range parent.Holders {
			if m := v.Member(h.Node); m != nil && m.Boot == h.Boot && m.DiskOK {
				owed = owed.Union(h.Position)
			}
		}
	}
	return owed.Minus(held)
}

// Foreign is what other islands wrote, and this node need not hold yet to be fresh.
func (l *Lease) Foreign(now time.Duration) frontier.Frontier {
	if !l.provedSince(now - continuity) {
		l.exempt = nil
	}
	return l.exempt
}

// Step extends the lease to the newest proof that held meets.
func (l *Lease) Step(now time.Duration, v *view.View, held frontier.Frontier) {
	for i := len(l.pending) - 1; i >= 0; i-- {
		p := l.pending[i]
		if p.Epoch != l.opening.Epoch.Tag() || p.AsOf <= l.interrupted || !l.meets(now, p, held) {
			continue
		}
		if len(l.Owed(now, v, held)) == 0 {
			l.asOf.Store(max(l.asOf.Load(), int64(p.AsOf)))
			if held.Covers(p.Holds) && len(l.owed(v, held)) == 0 {
				l.completeAt = max(l.completeAt, p.AsOf)
			}
			l.pending, l.met = l.pending[i+1:], true
		}
		return
	}
}

func (l *Lease) meets(now time.Duration, p Proof, held frontier.Frontier) bool {
	if held.Covers(p.Holds) {
		return true
	}
	lacks := p.Holds.Minus(held).Minus(l.Foreign(now))
	if l.Continuous(now) {
		// The rest reached the host after it opened, from a node that had been away.
		lacks = lacks.Intersect(l.inherited.Union(l.opening.Own()))
	}
	return len(lacks) == 0
}
