package fresh

import (
	"slices"
	"time"

	"atoll/internal/epoch"
	"atoll/internal/frontier"
	"atoll/internal/view"
)

// youngEpoch is how long an epoch has surely saved nothing that is due at a read.
const youngEpoch = time.Second

// dueAfter leaves out the writes that a split may have caught on their way to a keeper.
const dueAfter = MaxAge - 200*time.Millisecond

// A Proxy judges a keeper's answers for a cache. A keeper proves itself fresh
// only for its own island. When islands meet, it may be exempt from just the
// writes that the cache's island saved, and those the cache still owes its apps.
type Proxy struct {
	lease      *Lease // as if the cache held whatever a proof names
	followedAt time.Duration

	// What the followed hosts saved is young at first, and then old. It is due
	// once it is old and the present host has it, so that its keepers can get it.
	young    []saving // oldest first
	old, due frontier.Frontier
}

type saving struct {
	at      time.Duration
	records frontier.Frontier
	holds   frontier.Frontier // all that the host had, if a proof has said
}

// A Claim is what a keeper says of itself with an answer.
type Claim struct {
	Epoch epoch.Tag
	Met   bool // its freshness comes from that epoch, not from the one before
	Holds frontier.Frontier
}

// NewProxy returns a Proxy that follows no epoch.
func NewProxy(now time.Duration) *Proxy { return &Proxy{lease: NewLease(now)} }

// Follow moves to a new epoch. held is what the cache's keeper has.
func (p *Proxy) Follow(now time.Duration, o *epoch.Opening, held frontier.Frontier) {
	// What a split has left on its other side is not owed. The rest is, even what came after the last proof.
	inherited := o.Inherited()
	p.young = append(p.young, saving{max(time.Duration(p.lease.asOf.Load()), p.followedAt), p.lease.opening.Own(), nil})
	for i := range p.young {
		p.young[i].records = p.young[i].records.Intersect(inherited)
	}
	p.old = p.old.Intersect(inherited)
	p.lease.Follow(now, o, held)
	p.followedAt = now
}

// Add takes a proof, which shows that the cache is part of a working island.
func (p *Proxy) Add(proof Proof) {
	l := p.lease
	if proof.Epoch != l.opening.Epoch.Tag() {
		return
	}
	l.asOf.Store(max(l.asOf.Load(), int64(proof.AsOf)))
	p.young = append(p.young, saving{proof.AsOf, proof.Holds.Intersect(l.opening.Own()), proof.Holds})
	for ; proof.AsOf-p.young[0].at > dueAfter || len(p.young) > maxPending; p.young = p.young[1:] {
		p.old = p.old.Union(p.young[0].records)
	}
	p.due = p.due.Union(p.old.Intersect(proof.Holds))
	p.old = p.old.Minus(p.due)
}

// Due is what hosts saved while the cache followed them, but for the last moments before a split.
// A cache that moves to another side of a split still owes its apps those writes.
func (p *Proxy) Due() frontier.Frontier { return p.due }

// Served notes an answer from a keeper that holds these records. What the host had
// by then is due too, but for the last moments, whichever epoch saved it.
func (p *Proxy) Served(holds frontier.Frontier) {
	if i := slices.IndexFunc(p.young, func(s saving) bool { return s.holds != nil }); i >= 0 {
		holds = holds.Intersect(p.young[i].holds)
	}
	p.due = p.due.Union(holds)
}

// Absent is as for a Lease.
func (p *Proxy) Absent(now time.Duration) { p.lease.Absent(now) }

// Trusts reports whether a fresh keeper's answer is fresh for this cache too.
func (p *Proxy) Trusts(now time.Duration, v *view.View, c Claim) bool {
	o := p.lease.opening
	return c.Epoch == o.Epoch.Tag() && (c.Met || now-p.followedAt < youngEpoch) &&
		len(p.lease.Owed(now, v, c.Holds)) == 0 &&
		(o.Partial != nil || c.Holds.Covers(p.due)) // a read that left in a partial epoch did not ask for that
}
