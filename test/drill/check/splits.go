package check

import (
	"cmp"
	"slices"
	"time"
)

const (
	// realAfter is for how much of its own running time a node must have been
	// apart from another before that is a real split, as far as a record can tell.
	realAfter = staleLimit - blur
	// afterglow is how long a real split lasts once its sides have found each
	// other. Each side's host goes on until it hears of that, for at most a lease.
	afterglow = staleLimit
	// upGrain rounds the time that a start takes, so that nodes can share a fate.
	upGrain = time.Second
)

// split is a real split, as one node saw it. Nothing else excuses an old answer.
type split struct {
	Span     // its afterglow included
	era  int // the first in which it is real
}

// fate stands for nodes that the faults treated alike.
type fate struct {
	node, count int
	splits      [][]split // by the other side's fate, oldest first
}

// findSplits works out each pair's real splits: first those that a node timed
// itself, and then with those that it took from an island that it joined.
func (t *timeline) findSplits() {
	for other, far := range t.fates {
		timed := make([][]split, len(t.fates))
		for i, f := range t.fates {
			timed[i] = t.splitsBetween(f.node, far.node, nil)
		}
		vouched := t.vouchedIslands(timed)
		for i := range t.fates {
			f := &t.fates[i]
			f.splits = slices.Insert(f.splits, other, t.splitsBetween(f.node, far.node, vouched))
		}
	}
}

// vouchedIslands lists, by era, the islands in which a node is in one of these splits,
// and cannot have found the other side yet.
func (t *timeline) vouchedIslands(byFate [][]split) [][]int32 {
	islands := make([][]int32, len(t.eras))
	for i, splits := range byFate {
		for _, s := range splits {
			for e := s.era; e < len(t.eras) && t.eras[e].from < s.To-afterglow; e++ {
				if island := t.eras[e].places[t.fates[i].node].island; island != none {
					islands[e] = include(islands[e], island)
				}
			}
		}
	}
	return islands
}

func (t *timeline) splitsBetween(node, other int, vouched [][]int32) (splits []split) {
	var ran time.Duration
	s, absence := split{Span: Span{always, always}, era: none}, Span{always, always}
	keep := func() {
		if s.era != none {
			splits = append(splits, s)
		}
	}
	for e := range t.eras {
		era := &t.eras[e]
		p, q := &era.places[node], &era.places[other]
		apart := era.turmoil || p.island == none || p.island != q.island
		switch {
		case apart && s.To < era.from:
			keep()
			s, ran = split{Span: Span{era.from, never}, era: none}, 0
			if era.from < absence.To+t.limits.Finding+staleLimit { // too soon to have learnt what it missed
				s.From = absence.From
			}
		case apart:
			s.To = never
		}
		// Only a node that was away as the break began has no count of its own to go by.
		if vouched != nil && s.To == never && s.From < absence.To && slices.Contains(vouched[e], p.island) {
			ran = staleLimit
		}
		if !apart && s.To == never {
			s.To = t.breakEnd(era, q, realAfter-ran)
		}
		if p.island == none {
			if absence.To+t.limits.Finding+staleLimit <= era.from {
				absence.From = era.from
			}
			absence.To = era.to
		}
		if (p.island != none || era.turmoil) && s.To > era.from && s.era == none {
			if ran += min(s.To, era.to) - era.from; ran > realAfter {
				s.era = e
			}
		}
	}
	keep()
	return splits
}

// breakEnd returns when a break from a node that an era brings back is over.
// It is a real split if it goes on for longer than left.
func (t *timeline) breakEnd(era *era, back *place, left time.Duration) time.Duration {
	at := max(cmp.Or(era.found, era.from+t.limits.Finding), era.from, back.upAt)
	if at-era.from > left {
		at += afterglow
	}
	return min(at, never-1)
}

// noteUpTimes marks when each started process had surely loaded its disk.
func (t *timeline) noteUpTimes() {
	for n := range t.last().places {
		at := always
		for e := range t.eras {
			p := &t.eras[e].places[n]
			if p.started {
				at = t.eras[e].from + (t.caughtUp(n, e)-t.eras[e].from+upGrain-1)/upGrain*upGrain
			}
			p.upAt = at
		}
	}
}

// lastSplit returns the latest split from another fate that is real in an era.
func (f *fate) lastSplit(other int32, e int) Span {
	for _, s := range slices.Backward(f.splits[other]) {
		if s.era <= e {
			return s.Span
		}
	}
	return Span{always, always}
}

// losesKeepers reports whether an era is the first in which a node's split from
// one that may hold records is real.
func (t *timeline) losesKeepers(node, e int) bool {
	for other, splits := range t.fates[t.fateOf[node]].splits {
		for _, s := range splits {
			if s.era != e {
				continue
			}
			for _, era := range t.eras[max(t.eraAt(s.From)-1, 0) : e+1] {
				if p := &era.places[t.fates[other].node]; p.keeps || p.drought.happened() {
					return true
				}
			}
		}
	}
	return false
}
