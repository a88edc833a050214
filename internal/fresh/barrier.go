package fresh

import (
	"slices"
	"time"

	"atoll/internal/epoch"
	"atoll/internal/frontier"
	"atoll/internal/view"
)

// A Barrier is what a copy must hold before this node may serve a read from it,
// whether the copy is the node's own or a keeper's. It guarantees:
//
//   - Each record that a proof or an opening has named is due, young or exempt, or was
//     young when a real split took it out of reach.
//   - Due only grows, and nothing due becomes exempt.
//   - Only records from nodes across a real split become exempt.
//   - A record is waived only after MaxAge out of reach, and only while it stays so.
//   - AsOf passes no moment at which an epoch that this node has not accounted for
//     may have saved a write, unless that epoch's host is across a real split.
type Barrier struct {
	self   string
	absent absences
	doubts doubts
	wary   bool

	opening, last *epoch.Opening
	early         Proof // the latest of another epoch, since proofs can overtake the opening
	proof         Proof // the latest of the followed epoch; its Serial is 0 until one has come
	firstProof    time.Duration
	started       time.Duration
	vouched       bool // a sure proof has come since the node started or was long alone
	lineage       bool // it followed an epoch with a whole host before this one

	// The node knows of every record that its own epochs saved before knownAt, and of
	// every record at all, real splits apart, from before sureAt.
	knownAt, sureAt time.Duration

	due    frontier.Frontier // may have been saved over MaxAge ago
	young  []dated           // saved no sooner than their dates
	exempt frontier.Frontier
	named  frontier.Frontier // all of those

	beyond  []epoch.Holder    // what members have beyond the host
	former  []epoch.Holder    // earlier hosts, with what they had and the present one may lack
	reach   frontier.Frontier // all that members have
	missing []dated           // wanted, and out of reach since their dates
	waived  frontier.Frontier // the part of missing that is MaxAge old

	// A verdict on one copy holds until changes rises, which spares most steps the work.
	changes, bestFor uint64
	reviewedAt       time.Duration
	best             time.Duration // AsOf(reach)
}

type dated struct {
	at      time.Duration
	records frontier.Frontier
}

// NewBarrier returns a Barrier that no copy passes until a proof from after now
// has come: the node's last boot may have shown anything before that.
func NewBarrier(now time.Duration, self string) *Barrier {
	return &Barrier{self: self, absent: newAbsences(now), doubts: doubts{frozeAt: never, blindFrom: now}, opening: &epoch.Opening{}, last: &epoch.Opening{},
		started: now, knownAt: never, sureAt: never, best: never}
}

// Following is the epoch whose proofs count.
func (b *Barrier) Following() *epoch.Opening { return b.opening }

// Proved reports whether a proof of the followed epoch has come.
func (b *Barrier) Proved() bool { return b.proof.Serial > 0 }

// HostHolds is what the followed epoch's host is known to have.
func (b *Barrier) HostHolds() frontier.Frontier { return b.proof.Holds }

// Mirrored reports whether both the host and its standby have all of f.
func (b *Barrier) Mirrored(f frontier.Frontier) bool {
	return b.proof.Mirrored && b.opening.Partial == nil && b.HostHolds().Covers(f)
}

// Exempt is what other islands saved in a real split, and has yet to come.
func (b *Barrier) Exempt() frontier.Frontier { return b.exempt }

// Owed is what a copy lacks and can get.
func (b *Barrier) Owed(held frontier.Frontier) frontier.Frontier {
	if held.Covers(b.named) {
		return nil
	}
	return b.named.Minus(held).Minus(b.exempt).Intersect(b.reach)
}

// Unwaived reports whether a copy lacks due records that are out of reach, but not for long enough.
func (b *Barrier) Unwaived(held frontier.Frontier) bool {
	return len(b.missing) > 0 && len(b.due.Minus(held).Minus(b.reach).Minus(b.waived)) > 0
}

// AsOf is the moment up to which a copy has every saved write that is not excused.
func (b *Barrier) AsOf(held frontier.Frontier) time.Duration {
	return min(b.sureAt, b.firstGap(held.Union(b.waived)))
}

// Passes reports whether a read may be answered from a copy.
func (b *Barrier) Passes(now time.Duration, held frontier.Frontier) bool {
	return current(now, b.AsOf(held))
}

// Passable reports whether any copy could pass.
func (b *Barrier) Passable(now time.Duration) bool {
	if b.bestFor != b.changes {
		b.best, b.bestFor = b.AsOf(b.reach), b.changes
	}
	return current(now, b.best)
}

// keptUpAt is AsOf for what the island has, whatever may lie outside it.
func (b *Barrier) keptUpAt(held frontier.Frontier) time.Duration {
	for _, m := range b.missing {
		held = held.Union(m.records)
	}
	return b.firstGap(held)
}

// overdue reports whether a copy lacks records that are due and in reach.
func (b *Barrier) overdue(held frontier.Frontier) bool {
	return !held.Covers(b.due) && len(b.due.Minus(held).Intersect(b.reach)) > 0
}

func (b *Barrier) firstGap(held frontier.Frontier) time.Duration {
	if held = held.Union(b.exempt); !held.Covers(b.due) {
		return never
	}
	at := b.knownAt
	for _, y := range b.young {
		if y.at < at && !held.Covers(y.records) {
			at = y.at
		}
	}
	return at
}

// SetView takes a changed view. rivals are the members that serve an epoch which the followed one has not sealed.
func (b *Barrier) SetView(now time.Duration, v *view.View, rivals []Rival) {
	last := b.absent.view
	if last.Member(b.opening.Epoch.Host) != nil { // records age even if no proof comes, less the time that a break takes to show
		b.age(now - 2*MaxAge)
	}
	b.absent.setView(now, v, rivals)
	if b.knownAt < now-longFreeze { // with no proof for so long, the nodes that leave may have had a host of their own
		b.doubts.suspect(now, &b.absent, last)
	}
	b.sureAt = min(b.sureAt, b.doubts.setRivals(now, &b.absent, rivals))
	if b.doubts.debtIsBack = len(rivals) > 0 && len(b.waived.Intersect(b.due)) > 0; b.doubts.debtIsBack {
		b.sureAt = never
	}
	b.review(now, now)
}

// Wary reports that the nodes which have just left may be an island. Its writes fall due only once the
// split is real, unless this node stops counting. So the verdict must not outlast a freeze.
func (b *Barrier) Wary() bool { return b.wary }

// Watched reports whether the node has run long enough, since a start or a freeze, to know its island, and misses no rival.
func (b *Barrier) Watched(now time.Duration) bool {
	return !b.doubts.blind(now, &b.absent) && !slices.ContainsFunc(b.doubts.unsealed, func(r Rival) bool { return b.absent.missed(now, r.Node) })
}

// Step waives what has been out of reach for long enough, even if no proof comes.
func (b *Barrier) Step(now time.Duration) {
	if slices.ContainsFunc(b.missing, func(m dated) bool { return b.reviewedAt < m.at+splitAfter && m.at+splitAfter <= now }) {
		b.review(now, now)
	}
}

// Debt is what is due and out of reach. A node keeps it across a restart.
func (b *Barrier) Debt() frontier.Frontier { return b.due.Minus(b.reach) }

// Resume takes on the debt of the node's last run.
func (b *Barrier) Resume(now time.Duration, debt frontier.Frontier) {
	b.name(never, debt)
	b.review(now, now)
}

// Alone notes that the node has had no island for MaxAge. Like one that has just started, it then has no other side.
func (b *Barrier) Alone() { b.vouched = false }

// Woke notes that the node has not run since frozeAt.
func (b *Barrier) Woke(frozeAt, now time.Duration) {
	if b.Wary() {
		b.sureAt = never
	}
	if b.absent.woke(frozeAt, now); frozeAt == b.started { // it has only been opening its disk
		b.doubts.blindFrom = now
	} else {
		b.doubts.woke(frozeAt, now)
	}
	for i, m := range b.missing {
		b.missing[i].at = resume(m.at, frozeAt, now)
	}
	b.review(now, now)
}

// Called notes when this node last called an epoch, which is as old as the reports in its opening can be.
func (b *Barrier) Called(at time.Duration) { b.doubts.calledAt = at }

// Follow moves to a new epoch. rivals are as for SetView.
func (b *Barrier) Follow(now time.Duration, o *epoch.Opening, rivals []Rival) {
	last := b.opening
	b.former = epoch.AddHolders(b.former, epoch.Holder{Node: last.Epoch.Host, Boot: last.Epoch.Boot, Position: b.named.Intersect(b.proof.Holds)})
	b.last, b.opening, b.proof, b.beyond = last, o, Proof{Holds: o.Own()}, nil
	if b.lineage = !last.Epoch.None() && last.Partial == nil; !b.lineage || !o.Knows(last.Epoch) {
		b.knownAt = never // the epoch's records may be of any age
	}
	foreign := o.Foreign(last.Epoch)
	ours := o.Inherited().Minus(foreign)
	b.name(b.knownAt, ours.Intersect(last.Own()))
	// This island's holders may have fetched another's records before they reported.
	foreign = foreign.Union(ours.Minus(b.named).Intersect(o.Others(last.Epoch)))
	b.name(never, ours.Minus(b.named).Minus(foreign))
	b.name(never, foreign.Intersect(o.From(last, func(id string) bool { return !b.absent.split(now, id) })))
	b.excuse(now, foreign)
	b.absent.merged(now, o)

	missingSince := now
	if b.absent.view.Member(last.Epoch.Host) == nil {
		missingSince = max(b.absent.lastLeft, b.absent.countFrom)
	}
	b.review(now, missingSince)
	b.doubts.follow(now, o, last.Epoch, b.self)
	b.SetView(now, b.absent.view, rivals)
	b.Add(now, b.early)
}

// Add takes a proof, perhaps of an epoch that the node does not follow yet.
func (b *Barrier) Add(now time.Duration, p Proof) {
	if p.Serial == 0 || p.Epoch != b.opening.Epoch.Tag() {
		b.early = p
		return
	}
	own, first := b.opening.Own(), !b.Proved()
	b.name(b.knownAt, p.Holds.Intersect(own))
	b.hear(now, p.Beyond)
	b.name(never, p.Holds.Minus(b.named))
	if !b.vouched { // a restart must not clear a site's debt
		b.name(never, p.Waived)
		b.missing = append(b.missing, dated{now - splitAfter, p.Waived.Minus(b.waived)})
	}
	b.proof, b.proof.Holds = p, p.Holds.Union(own)

	if p.AsOf > b.started {
		b.knownAt = max(b.knownAt+1, p.AsOf)
		if p.Sure && !b.doubts.own(now, &b.absent) {
			b.sureAt, b.vouched = max(b.sureAt, p.AsOf), true
			b.doubts.vouched(p.AsOf)
		}
	}
	if first {
		b.firstProof = max(b.knownAt, b.started)
	}
	b.review(now, now)
	b.age(b.knownAt - MaxAge)
}

// Hear takes what members have beyond the host, as the host learns it from below.
func (b *Barrier) Hear(now time.Duration, beyond []epoch.Holder) {
	b.hear(now, beyond)
	b.review(now, now)
}

func (b *Barrier) hear(now time.Duration, beyond []epoch.Holder) {
	b.beyond = beyond
	var foreign frontier.Frontier
	for _, h := range beyond {
		if b.absent.split(now, h.Node) {
			foreign = foreign.Union(h.Position)
		} else {
			b.name(never, h.Position.Minus(b.named))
		}
	}
	b.excuse(now, foreign)
}

// name adds records that were saved no sooner than at.
func (b *Barrier) name(at time.Duration, records frontier.Frontier) {
	if len(records) == 0 {
		return
	}
	if b.named = b.named.Union(records); at == never {
		b.due = b.due.Union(records.Minus(b.exempt))
	} else {
		b.young = append(b.young, dated{at, records})
	}
}

// excuse takes records from across a real split. A node that had no whole island of its own has no other side.
func (b *Barrier) excuse(now time.Duration, foreign frontier.Frontier) {
	if !b.absent.split(now, b.last.Epoch.Host) { // whoever brings them, this side's own host saved them
		b.name(never, foreign.Intersect(b.last.Own()).Minus(b.named))
	}
	foreign = foreign.Minus(b.named.Minus(b.waived)) // this side has those, or had them a moment ago
	if !b.vouched || !b.lineage && !b.Proved() || b.opening.Partial != nil {
		b.name(never, foreign)
		return
	}
	b.exempt, b.named = b.exempt.Union(foreign.Minus(b.due)), b.named.Union(foreign)
}

// age makes the young records from before a time due. One that is out of reach stays young, and is forgotten
// once waived: it was not due when the split began, so it counts as the other side's.
func (b *Barrier) age(before time.Duration) {
	for i, y := range b.young {
		if y.at < before {
			b.due = b.due.Union(y.records.Intersect(b.reach).Minus(b.exempt))
			b.named = b.named.Minus(y.records.Intersect(b.waived).Minus(b.due))
			b.young[i].records = y.records.Minus(b.reach).Minus(b.waived).Minus(b.due).Minus(b.exempt)
		}
	}
	b.young = slices.DeleteFunc(b.young, func(y dated) bool { return len(y.records) == 0 })
}

// review finds what is in reach. What has just gone out of it did so by missingSince.
func (b *Barrier) review(now, missingSince time.Duration) {
	b.changes, b.reviewedAt = b.changes+1, now
	b.wary = b.absent.missesIsland(now, now+1)
	v := b.absent.view
	b.reach = b.proof.Holds.Union(epoch.HeldBy(b.beyond))
	for _, p := range b.opening.Parents {
		for _, h := range p.Holders {
			if m := v.Member(h.Node); m != nil && m.Boot == h.Boot {
				b.reach = b.reach.Union(h.Available(m.DiskOK))
			}
		}
	}
	b.former = slices.DeleteFunc(b.former, func(h epoch.Holder) bool { return b.proof.Holds.Covers(h.Position) || !b.absent.mayRun(now, h) })
	for _, h := range b.former {
		if m := v.Member(h.Node); m != nil && !m.Cache {
			b.reach = b.reach.Union(h.Position)
		}
	}
	missing := b.named.Minus(b.reach).Minus(b.exempt)
	news := missing
	for i, m := range b.missing {
		b.missing[i].records, news = m.records.Intersect(missing), news.Minus(m.records)
	}
	b.missing = slices.DeleteFunc(append(b.missing, dated{missingSince, news}), func(m dated) bool { return len(m.records) == 0 })
	b.waived = nil
	for _, m := range b.missing {
		if now-m.at >= splitAfter {
			b.waived = b.waived.Union(m.records)
		}
	}
}

// Merged ends the exemption of what has come. serving is the copy that answers this node's reads.
func (b *Barrier) Merged(serving frontier.Frontier) {
	if come := b.exempt.Intersect(serving); len(come) > 0 {
		b.exempt, b.due = b.exempt.Minus(come), b.due.Union(come)
		b.changes++
	}
}

// Vouch completes a proof that this node makes as host. allInView says that every node that it knows is in view.
func (b *Barrier) Vouch(now time.Duration, p Proof, allInView func() bool) Proof {
	p.Sure = !b.doubts.islandWide(now, &b.absent, allInView)
	p.Waived = b.waived.Intersect(b.due)
	return p
}
