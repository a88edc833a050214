package check

import (
	"slices"
	"time"
)

// A stretch is an island's time under one order of writes. It begins 5 s after a
// merge, and survives the loss or the return of one node at a time, since the
// next host then seals the last epoch. After any other loss the next begins at
// once, from what the remaining nodes hold.
type stretch struct {
	Span
	mergedBefore time.Duration // the island's last merge ended in one host by then
	firstAnswer  time.Duration // to any of its writes
}

// lineage is what an island's past means for its members.
type lineage struct {
	since     time.Duration // when its members last changed
	joined    time.Duration // when a node last arrived
	regrouped time.Duration // when it last changed by more than one crash or start
	settles   time.Duration // from when it has one host, after its last merge
	stretch   int32
	// newcomer is the node whose return was the last change, or none. It has no
	// island of its own to be fresh in, so it serves nothing until it has the
	// others' writes: all those sent from owesFrom on.
	newcomer int32
	owesFrom time.Duration
}

func unsettled(from time.Duration) lineage {
	return lineage{from, from, from, from + settleLimit, none, none, never}
}

// traceIslands relates each island of an era to the era before.
func (t *timeline) traceIslands(e int) {
	now := &t.eras[e]
	for n, p := range now.places {
		if p.island != int32(n) {
			continue
		}
		l := unsettled(now.from)
		if e > 0 && !now.turmoil && !t.eras[e-1].turmoil {
			l = t.inherit(e, p.island)
		}
		switch {
		case l.stretch != none:
			t.stretches[l.stretch].To = now.to
		case (p.size > 1 || p.solo) && !now.turmoil:
			l.stretch = int32(len(t.stretches))
			t.stretches = append(t.stretches, stretch{Span{max(l.settles, l.since+t.limits.Lag), now.to}, l.settles, never})
		}
		for m := range now.places {
			if now.places[m].island == p.island {
				now.places[m].lineage = l
			}
		}
	}
	for n := range now.places {
		p := &now.places[n]
		p.steadyFrom, p.aloneUntil = p.settles, always
		if e > 0 {
			was := &t.eras[e-1].places[n]
			p.steadyFrom, p.aloneUntil = max(p.settles, min(was.steadyFrom, now.from+settleLimit)), was.aloneUntil
		}
		if p.size == 1 {
			p.steadyFrom, p.aloneUntil = never, now.to
		}
	}
}

// inherit returns what an island keeps from the era before.
func (t *timeline) inherit(e int, island int32) lineage {
	before, now := t.eras[e-1].places, t.eras[e].places
	var old place // the largest island that a member comes from
	for n, p := range now {
		if p.island == island && before[n].size > old.size {
			old = before[n]
		}
	}
	l := unsettled(t.eras[e].from)
	var stayed int32
	var arrived []int
	for n, p := range now {
		switch {
		case p.island != island:
		case old.size > 0 && before[n].island == old.island:
			stayed++
		default:
			arrived = append(arrived, n)
		}
	}
	calm := stayed >= 2 && l.since-old.since >= settleLimit
	switch {
	case stayed == 0:
	case len(arrived) == 0 && stayed == old.size:
		return old.lineage
	case len(arrived) == 0 && stayed == old.size-1 && calm:
		l.joined, l.regrouped, l.settles, l.stretch = old.joined, old.regrouped, old.settles, old.stretch
	case len(arrived) == 0:
		l.joined, l.settles = old.joined, old.settles
	case len(arrived) == 1 && stayed == old.size:
		l.newcomer, l.owesFrom = int32(arrived[0]), t.owesFrom(e, arrived[0])
		if calm && now[arrived[0]].started {
			l.regrouped = old.regrouped
		}
		// Two that return close together may have an epoch of their own.
		if l.regrouped < l.since || stayed >= 2 && l.since-old.joined >= settleLimit && t.bringsNoHost(e, arrived[0], old.island) {
			l.settles, l.stretch = old.settles, old.stretch
		}
	}
	return l
}

// bringsNoHost reports whether a node that joins an island as an era begins has
// lately followed no other island's host. By itself it can have had none.
func (t *timeline) bringsNoHost(e, node int, island int32) bool {
	if t.eras[e].places[node].started {
		return true
	}
	for _, era := range slices.Backward(t.eras[:e]) {
		switch p := era.places[node]; {
		case t.eras[e].from-era.to > settleLimit:
			return true
		case p.solo:
			return false
		case p.size > 1 || era.turmoil:
			return !era.turmoil && p.island == era.places[island].island
		}
	}
	return true
}

// owesFrom returns from when a returning node cannot count writes as another
// island's. One that ran while it was cut off is one side of a split like any other.
func (t *timeline) owesFrom(e, node int) time.Duration {
	if t.eras[e].places[node].started {
		return always
	}
	from := never
	for _, era := range slices.Backward(t.eras[:e]) {
		switch p := era.places[node]; {
		case p.island != none || era.turmoil:
			return from
		case t.eras[e].from-era.from > settleLimit+blur:
			return always
		case p.paused:
			from = era.from
		}
	}
	return from
}

// findClockLoss finds the first start that might not have learnt the mesh clock:
// one that did not have a running island to itself while it settled.
func (t *timeline) findClockLoss() {
	for _, era := range t.eras {
		for n, p := range era.places {
			if p.started && (p.newcomer != int32(n) || t.placeAt(n, era.from+settleLimit).lineage != p.lineage) {
				t.clockUntil = era.from - blur
				return
			}
		}
	}
}
