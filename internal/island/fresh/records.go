package fresh

import (
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
)

// How a record comes to be young, due, exempt or waived.

// Step waives what has been out of reach for long enough, even if no proof comes.
func (b *Barrier) Step(now time.Duration) {
	if slices.ContainsFunc(b.missing, func(m dated) bool { return b.reviewedAt < m.at+splitAfter && m.at+splitAfter <= now }) {
		b.review(now, now)
	}
}

// Due is what may have been saved over MaxAge ago. What a keeper lacks of that is a debt, which it keeps across a restart.
func (b *Barrier) Due() frontier.Frontier { return b.due }

// Required is the part of Due that every read must reflect now.
func (b *Barrier) Required() frontier.Frontier { return b.due.Minus(b.waived) }

// DueSoon is Due, with the young records that are in reach.
func (b *Barrier) DueSoon() frontier.Frontier { return b.due.Union(b.Owed(nil)) }

// Resume takes on the debt of the node's last run.
func (b *Barrier) Resume(now time.Duration, debt frontier.Frontier) {
	b.name(never, debt)
	b.review(now, now)
}

// debtMayBeBack reports whether a member may hold what this node has waived, with no account to say so yet.
func (b *Barrier) debtMayBeBack() bool {
	return (b.doubts.unlisted || b.doubts.meeting) && len(b.waived.Intersect(b.due.Union(b.excuses.ended()))) > 0
}

// name adds records that were saved no sooner than at.
func (b *Barrier) name(at time.Duration, records frontier.Frontier) {
	if len(records) == 0 {
		return
	}
	if b.named = b.named.Union(records); at == never {
		b.due = b.due.Union(records.Minus(b.exempt))
	} else if last := len(b.young) - 1; last >= manyYoung && at >= b.young[last].at && at-b.young[last].at < youngGrain {
		b.young[last].records = b.young[last].records.Union(records)
	} else {
		b.young = append(b.young, dated{at, records})
	}
}

// Wishes can bring thousands of proofs a second, and each looks through all the young records.
// So past manyYoung entries, records share the date of those named just before, which errs on the early side.
const manyYoung, youngGrain = 64, 10 * time.Millisecond

// excuse takes records from across a real split, and those of them that strangers bring.
// A node that had no whole island of its own has no other side. And while a rival from a short
// break is away again, its writes cannot be told from the rest: anyone may have fetched them.
func (b *Barrier) excuse(now time.Duration, foreign, ofStrangers frontier.Frontier) {
	if !b.absent.split(now, b.last.Epoch.Host) { // whoever brings them, this side's own host saved them
		b.name(never, foreign.Intersect(b.last.Own()).Minus(b.named))
	}
	foreign = foreign.Minus(b.named.Minus(b.waived)) // this side has those, or had them a moment ago
	carried := b.voidFrom != forever && b.doubts.ofMissed(now, &b.absent, b.opening)
	if carried || !b.vouched || !b.lineage && !b.Proved() || b.opening.Partial != nil {
		b.name(never, foreign)
		return
	}
	b.excuses.unearned = b.excuses.unearned.Union(foreign.Intersect(ofStrangers.Union(b.excuses.mayHaveOwed(foreign))).Minus(b.due).Minus(b.exempt))
	b.exempt, b.named = b.exempt.Union(foreign.Minus(b.due)), b.named.Union(foreign)
}

// age makes the young records from before a time due. One that is out of reach stays young, and is forgotten
// once waived: it was not due when the split began, so it counts as the other side's.
func (b *Barrier) age(before time.Duration, reach frontier.Frontier) {
	for i, y := range b.young {
		if y.at < before {
			b.due = b.due.Union(y.records.Intersect(reach).Minus(b.exempt))
			b.named = b.named.Minus(y.records.Intersect(b.waived).Minus(b.due).Minus(b.exempt))
			b.young[i].records = y.records.Minus(reach).Minus(b.waived).Minus(b.due).Minus(b.exempt)
		}
	}
	b.young = slices.DeleteFunc(b.young, func(y dated) bool { return len(y.records) == 0 })
}

// review finds what is in reach. What has just gone out of it did so by missingSince.
func (b *Barrier) review(now, missingSince time.Duration) {
	b.changes, b.reviewedAt = b.changes+1, now
	b.wary, _ = b.absent.missesIsland(now, now+1)
	b.reach = nil
	for _, records := range b.Holders {
		b.reach = b.reach.Union(records)
	}
	b.unname(b.Void())
	b.ends.review(now, b.named)
	b.reviewCarried()
	b.reviewLosses()
	b.backlog = b.named.Minus(b.opening.Own()).Intersect(b.reach)
	b.missing, b.waived = redate(b.missing, b.named.Minus(b.reach), missingSince), nil
	for _, m := range b.missing {
		if now-m.at >= splitAfter {
			b.waived = b.waived.Union(m.records)
		}
	}
	b.excuses.review(now, b.exempt.Minus(b.waived))
	if b.debtMayBeBack() {
		b.sureAt = never
	}
}

// Void is what hosts have dropped, and no member has. A former standby may have named it before this node knew that.
func (b *Barrier) Void() frontier.Frontier {
	return epoch.DroppedSince(b.opening.Dropped, epoch.Epoch{}).Minus(b.reach)
}

func (b *Barrier) unname(records frontier.Frontier) {
	if len(records) == 0 {
		return
	}
	b.named, b.due = b.named.Minus(records), b.due.Minus(records)
	b.endExemption(records)
	for i, y := range b.young {
		b.young[i].records = y.records.Minus(records)
	}
}

// Holders gives the nodes that are known to have records, with those. One may come twice.
func (b *Barrier) Holders(yield func(node string, records frontier.Frontier) bool) {
	more := yield(b.opening.Epoch.Host, b.proof.Holds.Union(b.hostHad)) && yield(b.self, b.accounts.own.Beyond)
	for _, p := range b.accounts.others {
		more = more && yield(p.by.ID, p.Beyond)
	}
	if more {
		b.openingHolders(yield)
	}
}

// openingHolders is the part of Holders that the opening tells.
func (b *Barrier) openingHolders(yield func(node string, records frontier.Frontier) bool) {
	for _, p := range b.opening.Parents {
		for _, h := range p.Holders {
			if m := b.absent.view.Member(h.Node); m != nil && m.Boot == h.Boot && !yield(h.Node, h.Available(m.DiskOK)) {
				return
			}
		}
	}
}

// redate makes a list hold just the given records. Those that it had keep their dates, and the rest are dated at.
func redate(list []dated, records frontier.Frontier, at time.Duration) []dated {
	news := records
	for i, d := range list {
		list[i].records, news = d.records.Intersect(records), news.Minus(d.records)
	}
	return slices.DeleteFunc(append(list, dated{at, news}), func(d dated) bool { return len(d.records) == 0 })
}

// Merged ends the exemption of what has come to this node's copy, or to its keeper's if it has no whole one.
func (b *Barrier) Merged(held frontier.Frontier) {
	if come := b.exempt.Intersect(held); len(come) > 0 {
		b.due = b.due.Union(come)
		b.endExemption(come)
		b.changes++
	}
	b.ends.merged(b.exempt)
}
