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
//   - Each record that a proof, an opening or an account has named is due, young or exempt, or was
//     young when a real split took it out of reach.
//   - Due only grows, and nothing due becomes exempt.
//   - Only records from nodes across a real split become exempt, and only if all that was due at its start was known.
//   - A record is waived only after MaxAge out of reach, and only while it stays so.
//   - AsOf passes no moment at which an epoch that this node has not accounted for
//     may have saved a write, unless that epoch's host is across a real split.
type Barrier struct {
	self     string
	absent   absences
	accounts accounts
	doubts   doubts
	wary     bool

	opening, last *epoch.Opening
	early         Proof             // the latest of another epoch, since proofs can overtake the opening
	proof         Proof             // the latest of the followed epoch; its Serial is 0 until one has come
	hostHad       frontier.Frontier // when it opened the followed epoch
	firstProof    time.Duration
	started       time.Duration
	vouched       bool // a sure proof has come since the node started or was long alone
	lineage       bool // it followed an epoch with a whole host before this one

	// The node knows of every record that its own epochs saved before knownAt, and of
	// every record at all, real splits apart, from before sureAt.
	knownAt, sureAt time.Duration
	// voidFrom is when the short break began from which a rival has returned, or forever once that is accounted for.
	voidFrom time.Duration

	due    frontier.Frontier // may have been saved over MaxAge ago
	young  []dated           // saved no sooner than their dates
	exempt frontier.Frontier
	named  frontier.Frontier // all of those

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
	return &Barrier{self: self, absent: newAbsences(now), doubts: doubts{blindFrom: now}, opening: &epoch.Opening{}, last: &epoch.Opening{},
		started: now, knownAt: never, sureAt: never, voidFrom: forever, best: never}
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
	if b.voidFrom != forever {
		return never
	}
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

// SetView takes a changed view. leaders are the members that serve an epoch which the followed one has not sealed.
func (b *Barrier) SetView(now time.Duration, v *view.View, leaders []Rival) {
	last, host := b.absent.view, b.opening.Epoch.Host
	if len(b.young) > 0 && b.knownAt < now-leastGrace { // records age even if no proof comes
		reach := b.reach
		if last.Member(host) == nil {
			reach = b.accounts.beyond()
		}
		b.age(b.dueAtBreak(now), reach)
	}
	b.accounts.setView(v)
	rivals := append(leaders, b.accounts.strangers(b.opening.Epoch)...)
	if b.losesUnknown(now, v) {
		b.absent.unknownUntil = now
	}
	b.absent.setView(now, v, rivals)
	if b.knownAt < now-longFreeze { // with no proof for so long, the nodes that leave may have had a host of their own
		b.doubts.suspect(now, &b.absent, last)
	}
	b.doubts.setRivals(now, &b.absent, rivals)
	for _, r := range rivals {
		if b.absent.justBack(now, r.Node) {
			b.voidFrom = min(b.voidFrom, b.absent.byNode[r.Node].leftAt)
		}
	}
	if !b.doubts.ofRivals(now, &b.absent) {
		b.voidFrom = forever
	}
	if b.doubts.lostOnWaking(now, &b.absent) {
		b.sureAt = min(b.sureAt, b.doubts.sureBeforeWaking(now))
	}
	b.doubts.unlisted = len(rivals) > 0 || !b.accounts.complete(b.opening.Epoch)
	b.hear(now)
	b.review(now, now)
}

// dueAtBreak is the date of the records that were due when a break began which the view shows only now.
func (b *Barrier) dueAtBreak(now time.Duration) time.Duration {
	return now - MaxAge - Grace(b.absent.view.Tree(b.opening.Epoch.Host).Radius())
}

// losesUnknown reports whether the next view lacks a node that may have records which were due at the break, and were never named.
func (b *Barrier) losesUnknown(now time.Duration, next *view.View) bool {
	last := b.absent.view
	leaves := func(id string) bool {
		was, is := last.Member(id), next.Member(id)
		return was != nil && (is == nil || is.Boot != was.Boot) && !b.absent.split(now, id)
	}
	hides := func(r Rival) bool {
		since := b.voidFrom
		if r.Epoch != b.last.Epoch { // or else it may only be slow to follow this side's new host
			since = min(since, b.sureAt)
		}
		return leaves(r.Node) && since < b.dueAtBreak(now)
	}
	return leaves(b.opening.Epoch.Host) && b.knownAt < b.dueAtBreak(now) || slices.ContainsFunc(b.doubts.unsealed, hides)
}

// Wary reports that the nodes which have just left may be an island. Its writes fall due only once the
// split is real, unless this node stops counting. So the verdict must not outlast a freeze.
func (b *Barrier) Wary() bool { return b.wary }

// Step waives what has been out of reach for long enough, even if no proof comes.
func (b *Barrier) Step(now time.Duration) {
	if slices.ContainsFunc(b.missing, func(m dated) bool { return b.reviewedAt < m.at+splitAfter && m.at+splitAfter <= now }) {
		b.review(now, now)
	}
}

// Due is what may have been saved over MaxAge ago. What a keeper lacks of that is a debt, which it keeps across a restart.
func (b *Barrier) Due() frontier.Frontier { return b.due }

// Resume takes on the debt of the node's last run.
func (b *Barrier) Resume(now time.Duration, debt frontier.Frontier) {
	b.name(never, debt)
	b.review(now, now)
}

// Alone notes that the node has had no island for MaxAge. Like one that has just started, it then has no other side.
func (b *Barrier) Alone() { b.vouched = false }

// Woke notes that the node has not run since frozeAt.
func (b *Barrier) Woke(frozeAt, now time.Duration) {
	if b.wary {
		b.sureAt = never
	}
	if b.Stalled(frozeAt, now); frozeAt == b.started { // it has only been opening its disk
		b.doubts.blindFrom = now
	} else {
		b.doubts.woke(frozeAt, now, b.sureAt)
	}
}

// Stalled leaves a time in which the node did not run out of every count. It is for stalls too short for Woke.
func (b *Barrier) Stalled(frozeAt, now time.Duration) {
	if b.absent.woke(frozeAt, now); b.doubts.blindFrom != never {
		b.doubts.blindFrom += now - frozeAt
	}
	for i, m := range b.missing {
		b.missing[i].at = resume(m.at, frozeAt, now)
	}
	b.review(now, now)
}

// Follow moves to a new epoch. leaders are as for SetView.
func (b *Barrier) Follow(now time.Duration, o *epoch.Opening, leaders []Rival) {
	last := b.opening
	b.last, b.opening, b.proof, b.hostHad = last, o, Proof{Holds: o.Own()}, o.Inherited().Minus(o.HostLacks)
	b.accounts.follow(o, last.Epoch)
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
	if o.Parent(last.Epoch) == nil && b.voidFrom != forever && b.doubts.ofOthers(now, &b.absent, o) {
		b.name(never, foreign.Minus(b.named)) // an opening that this node missed may have taken over from a short break too
	}
	b.excuse(now, foreign)
	b.absent.merged(now, o)

	missingSince := now
	if b.absent.view.Member(last.Epoch.Host) == nil {
		missingSince = max(b.absent.lastLeft, b.absent.countFrom)
	}
	b.review(now, missingSince)
	b.doubts.follow(o, last)
	b.SetView(now, b.absent.view, leaders)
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
	b.hear(now)
	b.name(never, p.Holds.Minus(b.named))
	if !b.vouched { // a restart must not clear a site's debt
		b.name(never, p.Waived)
		b.missing = append(b.missing, dated{now - splitAfter, p.Waived.Minus(b.waived)})
	}
	b.proof, b.proof.Holds = p, p.Holds.Union(own)
	b.review(now, now)

	if p.AsOf > b.started {
		b.knownAt = max(b.knownAt+1, p.AsOf)
		if b.doubts.lift(now, &b.absent, p) && !b.debtMayBeBack() {
			b.sureAt, b.voidFrom, b.vouched = max(b.sureAt, p.AsOf-p.Silence), forever, true
		}
	}
	if first {
		b.firstProof = max(b.knownAt, b.started)
	}
	b.age(b.knownAt-MaxAge, b.reach)
}

// debtMayBeBack reports whether a member may hold what this node has waived, with no account to say so yet.
func (b *Barrier) debtMayBeBack() bool {
	return b.doubts.unlisted && len(b.waived.Intersect(b.due)) > 0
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
func (b *Barrier) age(before time.Duration, reach frontier.Frontier) {
	for i, y := range b.young {
		if y.at < before {
			b.due = b.due.Union(y.records.Intersect(reach).Minus(b.exempt))
			b.named = b.named.Minus(y.records.Intersect(b.waived).Minus(b.due))
			b.young[i].records = y.records.Minus(reach).Minus(b.waived).Minus(b.due).Minus(b.exempt)
		}
	}
	b.young = slices.DeleteFunc(b.young, func(y dated) bool { return len(y.records) == 0 })
}

// review finds what is in reach. What has just gone out of it did so by missingSince.
func (b *Barrier) review(now, missingSince time.Duration) {
	b.changes, b.reviewedAt = b.changes+1, now
	b.wary = b.absent.missesIsland(now, now+1)
	v := b.absent.view
	b.reach = b.proof.Holds.Union(b.hostHad).Union(b.accounts.beyond())
	for _, p := range b.opening.Parents {
		for _, h := range p.Holders {
			if m := v.Member(h.Node); m != nil && m.Boot == h.Boot {
				b.reach = b.reach.Union(h.Available(m.DiskOK))
			}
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
	if b.debtMayBeBack() {
		b.sureAt = never
	}
}

// Merged ends the exemption of what has come. serving is the copy that answers this node's reads.
func (b *Barrier) Merged(serving frontier.Frontier) {
	if come := b.exempt.Intersect(serving); len(come) > 0 {
		b.exempt, b.due = b.exempt.Minus(come), b.due.Union(come)
		b.changes++
	}
}

// Vouch takes a proof that this node makes as host, and completes it for the others.
func (b *Barrier) Vouch(now time.Duration, p Proof) Proof {
	p.Sure, p.Split = b.doubts.sees(now, &b.absent), b.absent.view.Absent > 1
	b.Add(now, p)
	p.Sure, p.Waived = p.Silence == 0 && b.AsOf(p.Holds) >= p.AsOf, b.waived.Intersect(b.due)
	return p
}

// Explain says what the barrier makes of a record, for a person.
func (b *Barrier) Explain(d frontier.Dot) string {
	switch {
	case b.exempt.Has(d):
		return "exempt"
	case b.waived.Has(d):
		return "waived"
	case b.due.Has(d):
		return "due"
	case b.named.Has(d):
		return "young"
	}
	return "unknown"
}
