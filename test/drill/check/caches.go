package check

import (
	"slices"
	"time"
)

// A cache holds nothing of its own: it has what its keepers have. So its time is
// cut into stays, one for each set of keepers that it shares an island with, and
// each stay is a cohort of its own. What it showed or wrote in one stay proves
// nothing of the next, which starts from what is due at all the new keepers.
// A stay also ends when a split from a keeper becomes real.

// cutStays numbers each node's stays. A keeper's lasts as long as its disk, unless it was serving
// through another as a real split began, or had read only so since: it then owes only what it held itself (detours.go).
func (t *timeline) cutStays() {
	borrows := make([]bool, len(t.last().places))
	for e := 1; e < len(t.eras); e++ {
		before, now := &t.eras[e-1], &t.eras[e]
		for n := range now.places {
			p := &now.places[n]
			p.stay, p.newKeepers = before.places[n].stay, before.places[n].newKeepers
			if was := &before.places[n]; was.lastRead != always {
				borrows[n] = was.lastRead > was.lastOwnRead
			}
			if p.life != before.places[n].life || !p.keeps && changesKeepers(before, now, n) {
				p.stay, p.newKeepers = p.stay+1, now.from
			} else if (!p.keeps || borrows[n] || during(t.detours, n, p.since)) && t.losesKeepers(n, e) {
				p.stay, p.sameCopy, borrows[n] = p.stay+1, p.keeps && before.places[n].keeps, false
			}
		}
	}
}

// changesKeepers reports whether a node that may hold records joins or leaves a node's island.
func changesKeepers(before, now *era, node int) bool {
	was, is := &before.places[node], &now.places[node]
	if before.turmoil != now.turmoil || (was.island == none) != (is.island == none) {
		return true
	}
	anyHolds := was.drought.happened() || is.drought.happened()
	for m := range now.places {
		a, b := &before.places[m], &now.places[m]
		if is.island != none && (anyHolds || a.keeps || b.keeps) && (a.island == was.island) != (b.island == is.island) {
			return true
		}
	}
	return false
}

// lender is what stands behind an island's caches in one era.
type lender struct {
	caches []borrower
	// keepers are the island's keepers. A cache may ask any of them.
	keepers []*member
	// With no keeper, former are the stays that the whole island came from.
	former []int32
}

// borrower is a cohort of caches.
type borrower struct {
	cache int32
	// former are the stays that it came from, whose answers it may still give
	// until formerUntil.
	former      []int32
	formerUntil time.Duration
	// A keeper that steps down goes on in its stay. Until keptUntil it answered
	// from its own copy, perhaps in another island, and borrowed nothing.
	keptUntil time.Duration
}

// findLenders works out each era's lenders, once the cohorts are known.
func (t *timeline) findLenders() {
	former, until := make([][]int32, len(t.cohorts)), make([]time.Duration, len(t.cohorts))
	for e := 1; e < len(t.eras); e++ {
		for n := range t.eras[e].places {
			if was, is := &t.eras[e-1].places[n], &t.eras[e].places[n]; was.cohort != is.cohort {
				// Meeting new keepers is a merge: it may bring records of its own.
				former[is.cohort], until[is.cohort] = include(former[is.cohort], was.cohort), t.mergeDeadline(is.newKeepers)
			}
		}
	}
	kept := slices.Repeat([]time.Duration{always}, len(t.cohorts))
	for e := range t.eras {
		era := &t.eras[e]
		for _, m := range era.members {
			if m.keeps {
				kept[m.cohort] = era.to
			}
		}
		for n := range era.places {
			if era.turmoil || era.places[n].island != int32(n) {
				continue
			}
			var l lender
			for i := range era.members {
				switch m := &era.members[i]; {
				case m.island != int32(n):
				case m.keeps:
					l.keepers = append(l.keepers, m)
				default:
					l.caches = append(l.caches, borrower{m.cohort, former[m.cohort], until[m.cohort], kept[m.cohort]})
				}
			}
			for i := 0; len(l.keepers) == 0 && i < len(l.caches); i++ {
				l.former, l.caches[i].former = include(l.former, l.caches[i].former...), nil
			}
			if len(l.caches) > 0 && len(l.keepers)+len(l.former) > 0 {
				era.lenders = append(era.lenders, l)
			}
		}
	}
}

func include(set []int32, more ...int32) []int32 {
	for _, c := range more {
		if !slices.Contains(set, c) {
			set = append(set, c)
		}
	}
	return set
}

// lend makes a write due, and held, at an era's caches once it is at all their keepers.
func (t *timeline) lend(w *write, era *era, due, held []time.Duration) {
	for _, l := range era.lenders {
		allDue, allHeld := always, always
		for _, c := range l.former {
			allDue, allHeld = max(allDue, due[c]), max(allHeld, held[c])
		}
		for _, m := range l.keepers {
			at := due[m.cohort]
			// A keeper that answers a cache has served a read, though it may have no clients.
			if from := max(w.heldFrom+staleLimit, era.from); from < min(at, era.to) && t.provesFresh(w, era, m, held) {
				at = from - 1
			}
			allDue, allHeld = max(allDue, at), max(allHeld, held[m.cohort])
		}
		if allDue == never && allHeld == never {
			continue
		}
		for _, b := range l.caches {
			ownDue, ownHeld := max(allDue, b.keptUntil-1), max(allHeld, b.keptUntil)
			for _, c := range b.former {
				ownDue, ownHeld = max(ownDue, min(due[c], b.formerUntil)), max(ownHeld, min(held[c], b.formerUntil))
			}
			due[b.cache], held[b.cache] = min(due[b.cache], ownDue), min(held[b.cache], ownHeld)
		}
	}
}

// noteWholeMesh finds the eras in which all nodes are together. A write saved
// through a cache is then among them, wherever that cache's keeper was, unless
// two disks have been lost since.
func (t *timeline) noteWholeMesh(starts []Start) {
	for e := range t.eras {
		era := &t.eras[e]
		era.wholeSince = never
		if !t.hasCaches || era.turmoil || int(era.places[0].size) < len(era.places) {
			continue
		}
		losses := []time.Duration{always, always}
		for _, s := range starts {
			if s.DiskLost && s.At <= era.from+blur {
				losses = append(losses, s.At)
			}
		}
		slices.Sort(losses)
		era.wholeSince, era.safeFrom = era.places[0].since, losses[len(losses)-2]
	}
}

// cohortOf returns the cohort that answers for an operation. On a cache, the
// answer comes from the keepers of the time when it ends. A node that was down
// when the operation's span began has started by then.
func (t *timeline) cohortOf(op *Op) int32 {
	p := t.placeAt(int(op.Node), op.Start)
	if t.hasCaches || p.island == none {
		if last := t.placeAt(int(op.Node), op.End); last.life == p.life || p.island == none && answered(op) {
			return last.cohort
		}
	}
	return p.cohort
}
