package fresh

import (
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/timers"
	"atoll/internal/mesh/view"
)

// A Barrier is what a copy must hold before this node may serve a read from it,
// whether the copy is the node's own or a keeper's. It guarantees:
//
//   - Each record that a proof, an opening or an account has named is due, young or exempt, or was
//     young when a real split took it out of reach.
//   - Due only grows, and nothing due becomes exempt.
//   - Only records from nodes across a real split become exempt, and only if all that was due at its start was known.
//   - A read misses an exempt record only while it is waived or excused, or if it is of another key; see excuse.go.
//   - A record is waived only after MaxAge out of reach, and only while it stays so.
//   - AsOf passes no moment at which an epoch that this node has not accounted for
//     may have saved a write, unless that epoch's host is across a real split.
type Barrier struct {
	self     string
	absent   absences
	accounts accounts
	doubts   doubts
	excuses  excuses
	witness  witness
	side     company
	losses   losses
	ends     logEnds
	wary     bool

	reminders  []reminder
	hostToldAt time.Duration     // when its account last had all of those
	reminded   [][]string        // see TakeReminded
	carrying   frontier.Frontier // see Carry
	carried    frontier.Frontier // that, of all members

	opening, last *epoch.Opening
	early         Proof             // the latest of another epoch, since proofs can overtake the opening
	proof         Proof             // the latest of the followed epoch; its Serial is 0 until one has come
	hostHad       frontier.Frontier // when it opened the followed epoch
	followedAt    time.Duration
	firstProof    time.Duration
	firstHolds    frontier.Frontier // that proof's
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

	marks []dated // see behind.go
	still dated   // the last tally of a Standstill

	reach       frontier.Frontier // all that members have
	backlog     frontier.Frontier // the named part of that, but for the followed epoch's own records
	entire      bool              // no known node is absent, so what is out of reach is gone for good
	unaccounted bool              // but see SetUnaccounted
	missing     []dated           // wanted, and out of reach since their dates
	waived      frontier.Frontier // the part of missing that is MaxAge old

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
		excuses: excuses{met: map[string]bool{}}, witness: witness{left: map[string]departure{}},
		started: now, knownAt: never, sureAt: never, voidFrom: forever, best: never}
}

// Following is the epoch whose proofs count.
func (b *Barrier) Following() *epoch.Opening { return b.opening }

// Proved reports whether a proof of the followed epoch has come.
func (b *Barrier) Proved() bool { return b.proof.Serial > 0 }

// HostHolds is what the followed epoch's host is known to have.
func (b *Barrier) HostHolds() frontier.Frontier { return b.proof.Holds }

// HostLacksNothing reports whether the host has lately proved that it has all that its island has.
func (b *Barrier) HostLacksNothing(now time.Duration) bool {
	return b.Proved() && b.proof.Sure && len(b.proof.Owed) == 0 && now-b.proof.AsOf < MaxAge
}

// Skipped is what that host began without, once Proved.
func (b *Barrier) Skipped() frontier.Frontier { return b.proof.Skipped }

// Mirrored reports whether both the host and its standby have all of f.
func (b *Barrier) Mirrored(f frontier.Frontier) bool {
	return b.proof.Mirrored && b.opening.Partial == nil && b.HostHolds().Covers(f)
}

// Exempt is what other islands saved in a real split, and has yet to come.
func (b *Barrier) Exempt() frontier.Frontier { return b.exempt }

// SetView takes a changed view. leaders are the members that serve an epoch which the followed one has not sealed.
func (b *Barrier) SetView(now time.Duration, v *view.View, leaders []Rival) {
	last, host := b.absent.view, b.opening.Epoch.Host
	if len(b.young) > 0 && b.knownAt < now-leastGrace { // records age even if no proof comes
		reach := b.reach
		if last.Member(host) == nil {
			reach = b.accounts.beyond()
			if last.Member(b.opening.Standby) != nil { // it has all that its epoch saved, though its account may not say so yet
				reach = reach.Union(b.reach.Intersect(b.opening.Own()))
			}
		}
		b.age(dueAtBreak(now, 0, v), reach) // even a long path may show a break soon, and a few more due records cost little
	}
	b.accounts.setView(v)
	b.reviewReminders(now, last, v)
	b.entire = b.entire && v.Absent == 0
	rivals := append(leaders, b.accounts.strangers(b.opening.Run())...)
	if b.losesUnknown(now, v) {
		b.absent.unknownUntil = now
	}
	again := b.absent.losesAgain(now, v)
	b.absent.setView(now, v, rivals)
	b.witnessView(now, last, v)
	// After so long with no proof, or with no word of them, the nodes that leave may have had a host of their own.
	// So may those that have only just returned: the meeting began this node's count anew, and perhaps not theirs.
	if b.knownAt < now-longFreeze || b.proof.Silence > MaxAge || again {
		b.doubts.suspect(now, &b.absent, last, b.proof.Silence > MaxAge || b.knownAt < now-MaxAge)
	}
	b.doubts.setRivals(now, &b.absent, rivals)
	for _, r := range rivals {
		if b.absent.justBack(now, r.Node) {
			b.voidFrom = min(b.voidFrom, b.absent.byNode[r.Node].leftAt)
			b.excuses.endSince(b.absent.byNode[r.Node].leftAt, b.exempt)
		}
	}
	for _, p := range b.accounts.others {
		if len(p.Beyond) > 0 && b.absent.justBack(now, p.by.ID) {
			b.excuses.endSince(b.absent.byNode[p.by.ID].leftAt, p.Beyond)
		}
	}
	if !b.doubts.ofRivals(now, &b.absent) {
		b.voidFrom = forever
	}
	if b.doubts.lostOnWaking(now, &b.absent) {
		b.sureAt = min(b.sureAt, b.doubts.sureBeforeWaking(now))
	}
	b.doubts.unlisted = len(rivals) > 0 || !b.accounts.complete(b.opening.Run())
	b.doubts.meeting = b.absent.linksAcross(now)
	b.noteRivals(rivals)
	b.hear(now)
	b.review(now, now)
}

// dueAtBreak is the date of the records that were due when a break began which the view shows only now, on a path of that round trip.
// Only the loss of a long link is slow to show. A long path may break at a short one, and that has then worked for longer.
func dueAtBreak(now, roundTrip time.Duration, v *view.View) time.Duration {
	return min(max(now-Grace(roundTrip), v.BrokeAt), now-leastGrace) - MaxAge
}

// losesUnknown reports whether the next view lacks a node that may have records which were due at the break, and were never named.
func (b *Barrier) losesUnknown(now time.Duration, next *view.View) bool {
	last, host := b.absent.view, b.opening.Epoch.Host
	leaves := func(id string) bool {
		was, is := last.Member(id), next.Member(id)
		return was != nil && (is == nil || is.Boot != was.Boot) && !b.absent.split(now, id)
	}
	hides := func(r Rival) bool {
		since := b.voidFrom
		if r.Epoch != b.last.Epoch { // or else it may only be slow to follow this side's new host
			since = min(since, b.sureAt)
		}
		return leaves(r.Node) && since < dueAtBreak(now, last.Tree(host).Radius(), next)
	}
	// The break that took the host may have ended unseen, and a second one have cut off the member that was its way back.
	// A far side leaves a view in pieces, but by links that stopped when the proofs did.
	wayBack := func(m *view.Advert) bool {
		return leaves(m.ID) && (m.Site == last.Self.Site || now-b.absent.byNode[host].leftAt > leastGrace || b.knownAt < next.BrokeAt-MaxAge)
	}
	if host != "" && b.absent.missed(now, host) && b.knownAt < dueAtBreak(now, 0, next) && slices.ContainsFunc(last.Core, wayBack) {
		return true
	}
	return leaves(host) && b.knownAt < dueAtBreak(now, last.Tree(host).RoundTrip(b.self), next) || slices.ContainsFunc(b.doubts.unsealed, hides)
}

// AwaitsAccounts reports that a member has yet to say that it follows this epoch, or what it holds.
func (b *Barrier) AwaitsAccounts() bool { return b.doubts.unlisted }

// Wary reports that the nodes which have just left may be an island. Its writes fall due only once the
// split is real, unless this node stops counting. So the verdict must not outlast a freeze.
func (b *Barrier) Wary() bool { return b.wary }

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
	b.followedAt, b.ends.meeting = now, true // until SetView has looked
	b.last, b.opening, b.proof, b.hostHad = last, o, Proof{Holds: o.Own()}, o.Inherited().Minus(o.HostLacks)
	b.accounts.follow(o, last.Run())
	b.witness.ordered = b.witness.ordered.Intersect(b.named).Union(o.Own())
	if b.lineage = !last.Epoch.None() && last.Partial == nil; !b.lineage || !o.Knows(last.Epoch) {
		b.knownAt = never // the epoch's records may be of any age
	}
	foreign := o.Foreign(last.Epoch)
	ours := o.Inherited().Minus(foreign)
	b.name(b.knownAt, ours.Intersect(last.Own()))
	// This island's holders may have fetched another's records before they reported.
	foreign = foreign.Union(ours.Minus(b.named).Intersect(o.Others(last.Epoch)))
	b.noteStrays(now, ours.Minus(foreign))
	b.ends.follow(o, last.Epoch, foreign)
	b.name(b.fetchedAfter(), ours.Minus(b.named).Minus(foreign))
	b.name(never, foreign.Intersect(o.From(last, func(id string) bool { return !b.absent.split(now, id) })))
	if o.Parent(last.Epoch) == nil && b.voidFrom != forever && b.doubts.ofOthers(now, &b.absent, o) {
		b.name(never, foreign.Minus(b.named)) // an opening that this node missed may have taken over from a short break too
	}
	b.excuse(now, foreign, o.From(last, b.excuses.stranger))
	overdue := o.Beside(last, func(e epoch.Epoch) bool { return b.absent.wentOn(now, e) })
	b.excuses.late = b.excuses.late.Union(overdue.Intersect(b.exempt))
	b.absent.merged(now, o)
	b.accounts.brought = b.accounts.brought.Union(b.exempt).Intersect(o.HostLacks)

	missingSince := now
	if b.absent.view.Member(last.Epoch.Host) == nil {
		missingSince = max(b.absent.lastLeft, b.absent.countFrom)
	}
	if b.review(now, missingSince); o.WaitedOut {
		b.acceptSplit(now)
	}
	b.doubts.follow(o, last)
	b.SetView(now, b.absent.view, leaders)
	b.Add(now, b.early)
}

// acceptSplit takes a new host's word that the split from the last one is real. That host has timed it from the break,
// which a view shows almost a second late. The node must have missed the same break, and for long enough itself.
func (b *Barrier) acceptSplit(now time.Duration) {
	leftBy := now - timers.SweptAfter
	if b.absent.countFrom > leftBy || now-max(b.knownAt, b.absent.view.BrokeAt) < splitAfter {
		return
	}
	b.absent.settle(leftBy)
	for i, m := range b.missing {
		if m.at <= leftBy {
			b.missing[i].at = min(m.at, now-splitAfter)
		}
	}
	b.review(now, now)
}

// fetchedAfter dates the unnamed records that this island's holders bring to an opening. While sides meet, they may have
// fetched the newest of an island that has yet to report. That must not end reads which rightly miss all its others.
func (b *Barrier) fetchedAfter() time.Duration {
	if (b.doubts.unlisted || b.doubts.meeting) && b.voidFrom == forever {
		return min(b.sureAt, b.knownAt)
	}
	return never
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
	b.noteStrays(now, p.Holds)
	b.name(never, p.Holds.Minus(b.named))
	if b.doubts.blindFrom != never { // it takes the host's word of its island, and may not have heard these records' holders yet
		b.name(never, p.Owed.Minus(b.named))
	}
	if !b.vouched { // a restart must not clear a site's debt
		b.shareStrays(p.Waived)
		b.name(never, p.Waived)
		b.missing = append(b.missing, dated{now - splitAfter, p.Waived.Minus(b.waived)})
	}
	b.proof, b.proof.Holds = p, p.Holds.Union(own)
	b.review(now, now)

	if p.AsOf > b.started {
		b.knownAt = max(b.knownAt+1, p.AsOf)
		if b.doubts.lift(now, &b.absent, p) && !b.debtMayBeBack() {
			b.sureAt, b.voidFrom, b.vouched = max(b.sureAt, p.AsOf-p.Silence), forever, true
			b.excuses.proved(now)
			if v := b.absent.view; !b.doubts.unlisted {
				b.entire = v.Absent == 0 && !p.Split
				b.excuses.meet(v, b.entire)
				b.excuses.forgetMet()
				b.noteSide(now)
			}
		}
	}
	if first {
		b.firstProof, b.firstHolds = max(b.knownAt, b.started), p.Holds
	}
	b.age(b.knownAt-MaxAge, b.reach)
	b.mark()
}

// Vouch takes a proof that this node makes as host, and completes it for the others.
func (b *Barrier) Vouch(now time.Duration, p Proof) Proof {
	p.Sure, p.Split = b.doubts.sees(now, &b.absent), b.absent.view.Absent > 1 || b.absent.view.SoloAbsent
	b.Add(now, p)
	p.Owed, p.Waived = b.Owed(p.Holds), b.waived.Intersect(b.due)
	p.Sure = p.Silence == 0 && b.AsOf(p.Holds.Union(p.Owed)) >= p.AsOf
	return p
}
