package check

import "time"

// spread works out where a write must have got to. For each cohort, reads that
// start after due must reflect it, and from held it is on the cohort's disks.
func (j *judge) spread(w *write, due, held []time.Duration) {
	for c := range due {
		due[c], held[c], j.owed[c], j.proved[c] = never, never, never, false
	}
	if w.heldFrom == never {
		return
	}
	j.debts.take(w)
	j.holders, j.named = j.holders[:0], false
	for e, waiting := j.eraAt(w.heldFrom), true; waiting && e < len(j.eras); e++ {
		era := &j.eras[e]
		waiting = e < j.lastNewCohort
		for i := range era.members {
			reader := &era.members[i]
			c := reader.cohort
			if held[c] != never || reader.sameCopy && j.inherit(c, due, held) {
				continue
			}
			if reader.island != none {
				j.spreadTo(w, e, reader, due, held)
			}
			if held[c] == never {
				waiting = true
			} else if reader.keeps {
				j.holders = append(j.holders, holder{c, held[c], reader.joined <= w.start})
			}
		}
		j.lend(w, era, due, held)
	}
}

func (j *judge) spreadTo(w *write, e int, reader *member, due, held []time.Duration) {
	era, c := &j.eras[e], reader.cohort
	from := max(w.heldFrom+staleLimit, era.from)
	switch {
	case from >= era.to || reader.keeps && due[c] < from || j.provesFresh(w, era, reader, held):
	case reader.keeps || j.reads[c]:
		from = j.debts.owedFrom(e, reader, func() []holder { return j.allHolders(w) })
	default:
		from = never // what a cache owes matters only to its own reads
	}
	if from > era.from || j.owed[c] > from {
		j.owed[c] = from
	}
	if from >= era.to {
		j.owed[c] = never
	}
	// A node that is behind may refuse reads, and then be cut off with others
	// like it. Only a read that it served shows that it has the write for good.
	if from < era.to && reader.sureRead >= from {
		if due[c] = min(due[c], j.owed[c]-1); reader.sureOwnRead >= from {
			held[c], j.proved[c] = era.to, true
		}
	}
	if w.heldFrom+mergeLimit < era.to {
		if merged := j.mergeEnd(w, era, reader, held); merged < era.to {
			due[c], held[c] = min(due[c], merged), merged
		}
	}
}

// allHolders adds the named holders when they are first needed. For most writes that is never.
func (j *judge) allHolders(w *write) []holder {
	if !j.named {
		j.holders, j.named = j.namedHolders(j.holders, w), true
	}
	return j.holders
}

// provesFresh reports whether a cohort's proofs of freshness cover a write.
func (t *timeline) provesFresh(w *write, era *era, m *member, held []time.Duration) bool {
	if w.stretch != none && w.stretch == m.stretch && m.aloneUntil <= t.stretches[w.stretch].From {
		return true
	}
	if w.saved && t.together(era, w.holder, m.cohort)+settleLimit <= w.start {
		return true
	}
	if int(m.newcomer) != t.cohorts[m.cohort].node || w.start < m.owesFrom {
		return false
	}
	// It may catch up with any other keeper.
	found := false
	for _, other := range era.members {
		if other.cohort != m.cohort && other.island == m.island && other.keeps {
			if found = true; held[other.cohort] > m.since {
				return false
			}
		}
	}
	return found || !t.hasCaches
}

// mergeEnd is when a cohort has shared an island with a write's holder for as
// long as a merge may take.
func (t *timeline) mergeEnd(w *write, era *era, m *member, held []time.Duration) time.Duration {
	met := max(w.heldFrom, t.together(era, m.cohort, w.holder))
	if w.saved && w.start >= era.safeFrom {
		met = min(met, max(w.heldFrom, era.wholeSince))
	}
	for i, since := range m.together {
		met = min(met, max(held[era.members[i].cohort], since))
	}
	return t.mergeDeadline(met)
}

// reacher works out where news may have got to. It keeps its answers, so each
// worker has its own.
type reacher struct {
	*timeline
	linger time.Duration
	known  [][]time.Duration // by era and node
}

func (a *audit) newReacher() reacher {
	return reacher{a.timeline, a.limits.linger(), make([][]time.Duration, len(a.eras)*len(a.Nodes))}
}

// news is what a cohort sent at some time.
type news struct {
	from  int32
	heard []time.Duration // by node
}

// earliest returns a time before which a cohort cannot have heard the news.
func (t *timeline) earliest(n news, c int32) time.Duration {
	if c == n.from {
		return always
	}
	return n.heard[t.cohorts[c].node]
}

// reach follows what a cohort sent at a given time.
func (r *reacher) reach(from int32, sent time.Duration) news {
	first, source, nodes := r.eraAt(sent-r.linger), r.cohorts[from].node, len(r.last().places)
	times := &r.known[first*nodes+source]
	if *times != nil {
		return news{from, *times}
	}
	heard := make([]time.Duration, nodes)
	for n := range heard {
		heard[n] = never
	}
	told := make([]bool, nodes)
	for e, left := first, nodes; left > 0 && e < len(r.eras); e++ {
		now := r.eras[e].from
		// The earlier eras have passed on all that they can, unless this one adds a node.
		fresh := gossip(&r.eras[e], source, now-blur, heard, told, &left)
		for fresh {
			fresh = false
			for k := e; k >= first && r.eras[k].to+r.linger > now; k-- {
				fresh = gossip(&r.eras[k], source, now-blur, heard, told, &left) || fresh
			}
		}
	}
	*times = heard
	return news{from, heard}
}

// gossip passes news within an era's islands, and reports whether it was new to any node.
// It ignores lost disks, since an old copy of one may still carry the news.
func gossip(era *era, source int, now time.Duration, heard []time.Duration, told []bool, left *int) bool {
	clear(told)
	for n := range era.places {
		if island := era.places[n].island; island != none && (heard[n] != never || n == source) {
			told[island] = true
		}
	}
	before := *left
	for n := range era.places {
		p := &era.places[n]
		if heard[n] == never && (era.turmoil || p.paused || p.island != none && told[p.island]) {
			heard[n] = now
			*left--
		}
	}
	return *left < before
}
