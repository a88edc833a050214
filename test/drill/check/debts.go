package check

import (
	"cmp"
	"slices"
	"time"
)

// A read must reflect every write that was saved over 2 s before it. There are
// two excuses, and both need a real split:
//
//   - A waiver: every node that holds the write is across one. The debt returns
//     2 s after a holder has been found.
//   - A merge: the write's host or writer was across one, which began before the
//     write was 2 s old. That excuses nothing if a node on the reader's side has
//     had the write all along.
//
// A record does not show all holders, nor every write's host. So a write is owed
// only where no choice of them that fits the record gives an excuse.

// debts works out where writes are owed. It keeps its answers, so each worker has its own.
type debts struct {
	*timeline
	circles map[circleKey]*circle
	hostOf  func(*write) int32

	// Of the write in hand:
	w       *write
	circle  *circle
	excuses []excuse // by the reader's fate
}

// circle is the nodes that may have hosted the writes of one fate in some eras.
type circle struct {
	first  int    // era
	has    []bool // by fate
	splits [][]split
	// twoGone is, by fate and era, until when two nodes that may have held such a
	// write have been out of reach, or zero before that is known.
	twoGone [][]time.Duration
}

type circleKey struct {
	first, last int
	writer      int32
}

// excuse gives the eras from which a merge may excuse a write at one fate.
type excuse struct {
	known bool
	// From foreign it counts as another island's. From young it may, unless a node
	// on this side has had it all along.
	foreign, young int
}

func (a *audit) newDebts(hostOf func(*write) int32) debts {
	return debts{timeline: a.timeline, hostOf: hostOf, circles: map[circleKey]*circle{}, excuses: make([]excuse, len(a.fates))}
}

func (d *debts) take(w *write) {
	d.w, d.circle = w, nil
	clear(d.excuses)
}

func (d *debts) writer() int32 { return d.cohorts[d.w.holder].fate }

// owedFrom returns from when, to the end of an era, a cohort has no excuse for the write.
func (d *debts) owedFrom(e int, reader *member, holders func() []holder) time.Duration {
	w, n := d.w, d.cohorts[reader.cohort].fate
	if !w.saved {
		return never
	}
	x := d.excuseAt(n)
	if x.foreign <= e {
		return never
	}
	era, soonest, from := &d.eras[e], max(w.end+staleLimit, d.eras[e].from), never
	if d.twoGone(n, e) <= w.start {
		return soonest // its host or its standby is within reach
	}
	for _, h := range holders() {
		c := &d.cohorts[h.cohort]
		if p := &era.places[c.node]; p.cohort != h.cohort || !p.keeps {
			continue
		}
		switch back := d.fates[n].lastSplit(c.fate, e).To; {
		case h.native && back <= w.start:
			from = min(from, h.from)
		case e < x.young:
			from = min(from, max(back, h.from+d.limits.Finding+afterglow)+staleLimit)
		}
		if from <= soonest {
			return soonest
		}
	}
	return from
}

func (d *debts) excuseAt(n int32) excuse {
	x, w := &d.excuses[n], d.w
	if x.known {
		return *x
	}
	if d.circle == nil {
		d.circle = d.circleOf(circleKey{d.eraAt(w.start - d.limits.Lag), d.eraAt(w.end + blur), d.writer()})
	}
	*x = excuse{true, len(d.eras), len(d.eras)}
	for _, s := range d.fates[n].splits[d.writer()] {
		if s.From <= w.start && w.start < s.To {
			x.foreign = min(x.foreign, s.era)
		}
	}
	for _, s := range d.circleSplits(n) {
		if s.To > w.start && s.From < w.end+staleLimit+blur {
			x.young = min(x.young, s.era)
		}
	}
	if x.young < x.foreign {
		x.foreign = min(x.foreign, d.hostAcross(n))
	}
	return *x
}

// hostAcross finds a split, real by the write's end, between a fate and a possible host that the writer had gone over to.
// The write is then that side's, however short the writer's own break. It returns the era of that end, or one past the last.
func (d *debts) hostAcross(n int32) int {
	w, host := d.w, d.hostOf(d.w)
	for far, f := range d.fates {
		s := d.fates[n].lastSplit(int32(far), d.eraAt(w.end))
		if s.To > w.start && (host == none || host == int32(far)) && d.wentOver(d.fates[n].node, f.node, s.From) {
			return d.eraAt(w.end)
		}
	}
	return len(d.eras)
}

// wentOver reports whether the writer has been with a far node while the reader ran elsewhere, at
// some time from since to the write's end, and did not leave that node before the write.
func (d *debts) wentOver(reader, far int, since time.Duration) bool {
	for e := d.eraAt(d.w.end); e >= 0 && d.eras[e].to > since; e-- {
		places := d.eras[e].places
		here, there := places[reader].island, places[far].island
		with := there != none && there == places[d.fates[d.writer()].node].island
		if with && here != none && here != there {
			return true
		}
		if !with && d.eras[e].from <= d.w.start {
			break
		}
	}
	return false
}

func (d *debts) circleOf(key circleKey) *circle {
	c := d.circles[key]
	if c != nil {
		return c
	}
	n := len(d.fates)
	c = &circle{key.first, make([]bool, n), make([][]split, n), make([][]time.Duration, n)}
	c.has[key.writer], d.circles[key] = true, c
	for _, era := range d.eras[key.first : key.last+1] {
		var islands []int32
		for i, f := range d.fates {
			if island := era.places[f.node].island; c.has[i] && island != none {
				islands = include(islands, island)
			}
		}
		for i, f := range d.fates {
			c.has[i] = c.has[i] || era.turmoil || slices.Contains(islands, era.places[f.node].island)
		}
	}
	return c
}

// circleSplits returns the splits between a fate and any node of the circle.
func (d *debts) circleSplits(n int32) []split {
	c := d.circle
	if c.splits[n] != nil {
		return c.splits[n]
	}
	all := []split{}
	for other, splits := range d.fates[n].splits {
		for _, s := range splits {
			if c.has[other] && s.To > d.eras[c.first].from {
				all = append(all, s)
			}
		}
	}
	// Of those that began together, the longest says it all.
	slices.SortFunc(all, func(a, b split) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.era, b.era), cmp.Compare(b.To, a.To))
	})
	c.splits[n] = slices.CompactFunc(all, func(a, b split) bool { return a.From == b.From && a.era == b.era })
	return c.splits[n]
}

// twoGone counts the circle's nodes, and those that came later: a keeper may
// have handed its copy to them.
func (d *debts) twoGone(n int32, e int) time.Duration {
	c := d.circle
	if c.twoGone[n] == nil {
		c.twoGone[n] = make([]time.Duration, len(d.eras))
	}
	second := &c.twoGone[n][e]
	if *second != 0 {
		return *second
	}
	first, then := always, &d.eras[c.first]
	*second = always
	keepers := 0
	for i, f := range d.fates {
		if c.has[i] && then.places[f.node].keeps {
			keepers += f.count
		}
		s := d.fates[n].lastSplit(int32(i), e)
		if !c.has[i] && s.From <= then.from && s.To > d.eras[e].from {
			continue // it has been away all along
		}
		if d.eras[e].places[f.node].life != then.places[f.node].life {
			s.To = never
		}
		for range min(f.count, 2) {
			first, *second = max(first, s.To), max(*second, min(first, s.To))
		}
	}
	if keepers < 2 { // a cache that had a duty keeps nothing for long
		*second = never
	}
	return *second
}
