package check

import (
	"slices"
	"time"
)

// lineage is what an island's past means for its members.
type lineage struct {
	since time.Duration // when its members last changed
	// A stretch is an island's time under one order of writes. It begins once
	// the island has settled, and survives the loss or the start of one node at
	// a time, since the next host then seals the last epoch.
	stretch int32
	// newcomer is the node whose return was the last change, or none. It has no
	// island of its own to be fresh in, so it serves nothing until it has the
	// others' writes: all those sent from owesFrom on.
	newcomer int32
	owesFrom time.Duration
}

func unsettled(from time.Duration) lineage { return lineage{from, none, none, never} }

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
		case p.size > 1 && !now.turmoil:
			l.stretch = int32(len(t.stretches))
			t.stretches = append(t.stretches, Span{l.since + settleLimit, now.to})
		}
		for m := range now.places {
			if now.places[m].island == p.island {
				now.places[m].lineage = l
			}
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
		l.stretch = old.stretch
	case len(arrived) == 1 && stayed == old.size:
		l.newcomer, l.owesFrom = int32(arrived[0]), t.owesFrom(e, arrived[0])
		if calm && now[arrived[0]].started {
			l.stretch = old.stretch
		}
	}
	return l
}

// owesFrom returns from when a returning node cannot count writes as another
// island's. One that was briefly cut off may not even know that it was alone.
func (t *timeline) owesFrom(e, node int) time.Duration {
	if t.eras[e].places[node].started {
		return always
	}
	from := never
	for _, era := range slices.Backward(t.eras[:e]) {
		switch p := era.places[node]; {
		case p.size > 1 || era.turmoil:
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
