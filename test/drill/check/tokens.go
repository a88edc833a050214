package check

import (
	"slices"
	"time"
)

// token is what a session has seen, as far as it may make a node refuse it.
type token struct {
	served *Op // the session's last answer
	// loans are the eras in which its latest process answered it as a cache. Those
	// records are on the keepers of the time, and not on that node's disk.
	loans []int
	// The first so many of them also held what the session brought.
	brought int
}

func (a *audit) noteServed(t *token, op *Op) {
	if !a.hasCaches {
		t.served = op
		return
	}
	moves := t.served != nil && !a.sameProcess(t.served, op)
	if moves {
		t.loans = t.loans[:0]
	}
	if !a.keptThrough(int(op.Node), op.Start, op.End) {
		// A keeper's answer may be on its way while the islands change.
		for e := a.eraAt(max(op.Start, op.End-a.limits.Lag)); e <= a.eraAt(op.End); e++ {
			if len(t.loans) == 0 || t.loans[len(t.loans)-1] < e {
				t.loans = append(t.loans, e)
			}
		}
	}
	if t.served = op; moves {
		t.brought = len(t.loans)
	}
}

// tokenDue returns from when a node must be able to serve a session.
func (a *audit) tokenDue(t *token, op *Op) time.Duration {
	switch {
	case t.served == nil:
		return always
	case a.sameProcess(t.served, op):
		// A cache needs no proof of what it has shown. What the session brought must
		// be on its keepers, also once they have changed.
		return a.loansDue(t.loans[:t.brought], int(op.Node), op)
	case a.diskCarries(t.served, op):
		return always
	}
	return max(a.moveDue(t.served, op), a.loansDue(t.loans, int(t.served.Node), op))
}

// moveDue returns from when a node must have what another process held. Only a
// merge may bring it.
func (a *audit) moveDue(served, op *Op) time.Duration {
	era := &a.eras[a.eraAt(op.End)]
	was, here, there := a.placeAt(int(served.Node), served.Start), &era.places[op.Node], &era.places[served.Node]
	if here.stretch == none || there.stretch != here.stretch || there.life != was.life {
		return never
	}
	return a.mergeDeadline(here.regrouped)
}

// loansDue returns from when a node's keepers must have what a cache's keepers
// held in some eras.
func (a *audit) loansDue(loans []int, cache int, op *Op) time.Duration {
	due, now := always, a.eraAt(op.End)
	for _, e := range loans {
		if due < never && a.lendersChanged(cache, e, now) {
			due = max(due, a.loanDue(cache, e, int(op.Node), now))
		}
	}
	return due
}

// lendersChanged reports whether a keeper joined or left a node's island between
// two eras. Stays do not tell, once the node is a keeper itself.
func (a *audit) lendersChanged(node, from, to int) bool {
	for e := from; e < to; e++ {
		if changesKeepers(&a.eras[e], &a.eras[e+1], node) {
			return true
		}
	}
	return false
}

func (a *audit) loanDue(cache, lent, node, now int) time.Duration {
	here := &a.eras[now].places[node]
	if here.stretch == none {
		return never
	}
	// Once its merge has ended, an island loses no record with one node at a time,
	// as long as it has a keeper.
	merged := a.mergeDeadline(here.regrouped)
	then := min(a.eraAt(merged), now)
	dry := slices.ContainsFunc(a.eras[then:now+1], func(e era) bool { return e.places[node].drought.happened() })
	switch {
	case !dry && (then <= lent && a.eras[lent].places[cache].stretch == here.stretch || lent <= then && a.hasLenders(cache, lent, node, then)):
		return merged
	case a.hasLenders(cache, lent, node, now):
		return a.mergeDeadline(here.since)
	}
	return never
}

// hasLenders reports whether a node's island has all the copies that a cache may
// have answered from in an earlier era.
func (a *audit) hasLenders(cache, lent, node, e int) bool {
	before, now := &a.eras[lent], &a.eras[e]
	was, here := &before.places[cache], &now.places[node]
	if int(here.size) == len(now.places) {
		return true
	}
	if before.turmoil || was.drought.happened() {
		return false // any node may hold the records
	}
	for m := range before.places {
		lends := was.island != none && before.places[m].island == was.island &&
			slices.ContainsFunc(a.Keepers[m], func(s Span) bool { return s.From < before.to && before.from < s.To })
		if p := &now.places[m]; lends && (p.island != here.island || p.life != before.places[m].life || !p.keeps) {
			return false
		}
	}
	return true
}

func (a *audit) sameProcess(earlier, later *Op) bool {
	return earlier.Node == later.Node && a.lastStart(int(later.Node), later.End) <= earlier.Start
}

// lastStart returns when a node's process of that time started.
func (a *audit) lastStart(node int, at time.Duration) time.Duration {
	last := always
	for _, start := range a.starts[node] {
		if start <= at {
			last = max(last, start)
		}
	}
	return last
}

// diskCarries reports whether a restarted node still holds all that it had shown.
// It does if it has been a keeper since, unless that process had been a cache of
// keepers other than those that gave it its copy.
func (a *audit) diskCarries(served, op *Op) bool {
	node := int(op.Node)
	if served.Node != op.Node || a.placeAt(node, served.Start).life != a.placeAt(node, op.End).life ||
		!a.keptThrough(node, served.Start, op.End) {
		return false
	}
	if !a.hasCaches {
		return true
	}
	started := max(a.lastStart(node, served.End), a.Changes[0].At)
	for _, s := range a.Keepers[node] {
		if started < s.From && s.From <= served.Start && a.lendersChanged(node, a.eraAt(started), a.eraAt(s.From)) {
			return false
		}
	}
	return true
}

func (a *audit) keptThrough(node int, from, to time.Duration) bool {
	return !a.hasCaches || slices.ContainsFunc(a.Keepers[node], func(s Span) bool { return s.From <= from && to <= s.To })
}
