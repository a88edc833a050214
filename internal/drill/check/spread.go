package check

import (
	"encoding/binary"
	"time"
)

// cohort stands for nodes that the faults treated alike, so that the work for a
// write grows with the faults and not with the mesh. A node moves to a new cohort
// with each new stay.
type cohort struct {
	node    int // any one of them
	stay    int32
	lastEra int
	// By era: each of them served, within it, a read that started this late.
	lastRead []time.Duration
}

func (t *timeline) groupCohorts(big bool) {
	grain := time.Duration(1)
	if big {
		grain = 500 * time.Millisecond // or busy nodes would all differ
	}
	known := map[string]int32{}
	var name []byte
	for n, final := range t.last().places {
		for stay := range final.stay + 1 {
			c := cohort{node: n, stay: stay, lastRead: make([]time.Duration, len(t.eras))}
			name = name[:0]
			for e, era := range t.eras {
				p := era.places[n]
				if p.stay == stay {
					c.lastEra = e
				}
				switch {
				case p.stay != stay || p.island == none:
					c.lastRead[e] = always
				case era.to == never:
					c.lastRead[e] = never // the dump, at the latest
				case p.lastRead == always:
					c.lastRead[e] = always
				default:
					c.lastRead[e] = era.to - (era.to-p.lastRead+grain-1)/grain*grain
				}
				name = binary.AppendVarint(name, int64(p.island))
				name = binary.AppendVarint(name, int64(c.lastRead[e]))
				name = append(name, bit(p.stay == stay), bit(p.keeps), bit(p.paused), bit(p.newcomer == int32(n)))
			}
			id, ok := known[string(name)]
			if !ok {
				id = int32(len(t.cohorts))
				known[string(name)] = id
				t.cohorts = append(t.cohorts, c)
			}
			for _, era := range t.eras {
				if era.places[n].stay == stay {
					era.places[n].cohort = id
				}
			}
		}
	}
	for e := range t.eras {
		t.pairCohorts(e)
	}
}

func bit(b bool) byte {
	if b {
		return 1
	}
	return 0
}

// island returns where a cohort runs in an era, or none.
func (era *era) island(c *cohort) int32 {
	if p := &era.places[c.node]; p.stay == c.stay {
		return p.island
	}
	return none
}

func (t *timeline) pairCohorts(e int) {
	era, n := &t.eras[e], len(t.cohorts)
	era.together = make([]time.Duration, n*n)
	for a := range t.cohorts {
		island := era.island(&t.cohorts[a])
		for b := range t.cohorts {
			since := never
			if !era.turmoil && island != none && island == era.island(&t.cohorts[b]) {
				since = era.from
				if e > 0 {
					since = min(since, t.eras[e-1].together[a*n+b])
				}
			}
			era.together[a*n+b] = since
		}
	}
}

// spread works out where a write must have got to. For each cohort, reads that
// start after due must reflect it, and from held it is on the cohort's disks.
func (t *timeline) spread(w *write, due, held []time.Duration) {
	for c := range due {
		due[c], held[c] = never, never
	}
	if w.heldFrom == never {
		return
	}
	for e, waiting := t.eraAt(w.heldFrom), true; waiting && e < len(t.eras); e++ {
		era := &t.eras[e]
		waiting = false
		for c := range t.cohorts {
			reader := &t.cohorts[c]
			if held[c] != never || reader.lastEra < e {
				continue
			}
			if era.island(reader) == none {
				waiting = true
				continue
			}
			// A node that is behind may refuse reads, and then be cut off with others
			// like it. Only a read that it served shows that it has the write for good.
			if from := max(w.heldFrom+staleLimit, era.from); reader.lastRead[e] >= from && t.provesFresh(w, era, c, held) {
				due[c], held[c] = min(due[c], from-1), era.to
			}
			if w.heldFrom+mergeLimit < era.to {
				if merged := t.mergeEnd(w, era, c, held); merged < era.to {
					due[c], held[c] = min(due[c], merged), merged
				}
			}
			waiting = waiting || held[c] == never
		}
		t.lend(w, era, due, held)
	}
}

// provesFresh reports whether a cohort's proofs of freshness cover a write.
func (t *timeline) provesFresh(w *write, era *era, c int, held []time.Duration) bool {
	p := &era.places[t.cohorts[c].node]
	if w.stretch != none && w.stretch == p.stretch {
		return true
	}
	if w.saved && era.together[int(w.holder)*len(held)+c]+settleLimit <= w.start {
		return true
	}
	if int(p.newcomer) != t.cohorts[c].node || w.start < p.owesFrom {
		return false
	}
	// It may catch up with any other keeper.
	found := false
	for other := range t.cohorts {
		if member := &t.cohorts[other]; other != c && era.island(member) == p.island && era.places[member.node].keeps {
			if found = true; held[other] > p.since {
				return false
			}
		}
	}
	return found || !t.hasCaches
}

// mergeEnd is when a cohort has shared an island with a write's holder for as
// long as a merge may take.
func (t *timeline) mergeEnd(w *write, era *era, c int, held []time.Duration) time.Duration {
	together := era.together[c*len(held):][:len(held)]
	met := max(w.heldFrom, together[w.holder])
	if w.saved && w.start >= era.safeFrom {
		met = min(met, max(w.heldFrom, era.wholeSince))
	}
	for other, since := range together {
		met = min(met, max(held[other], since))
	}
	return met + mergeLimit
}

// reacher works out where news may have got to. It keeps its answers, so each
// worker has its own.
type reacher struct {
	*timeline
	linger time.Duration
	known  [][]time.Duration // by era and cohort
}

func (a *audit) newReacher() reacher {
	return reacher{a.timeline, a.limits.linger(), make([][]time.Duration, len(a.eras)*len(a.cohorts))}
}

// reach returns, for each cohort, a time before which it cannot have heard what
// a cohort sent at a given time.
func (r *reacher) reach(from int32, sent time.Duration) []time.Duration {
	first := r.eraAt(sent - r.linger)
	times := &r.known[first*len(r.cohorts)+int(from)]
	if *times != nil {
		return *times
	}
	heard := make([]time.Duration, len(r.cohorts))
	for c := range heard {
		heard[c] = never
	}
	heard[from] = always
	told := make([]bool, len(r.last().places))
	for e, left := first, len(heard)-1; left > 0 && e < len(r.eras); e++ {
		now := r.eras[e].from
		for before := -1; before != left; {
			before = left
			for k := e; k >= first && r.eras[k].to+r.linger > now; k-- {
				left -= r.gossip(&r.eras[k], now-blur, heard, told)
			}
		}
	}
	*times = heard
	return heard
}

// gossip passes news within an era's islands, and counts the cohorts new to it.
// It ignores lost disks, since an old copy of one may still carry the news.
func (r *reacher) gossip(era *era, now time.Duration, heard []time.Duration, told []bool) (count int) {
	clear(told)
	for c := range r.cohorts {
		if island := era.places[r.cohorts[c].node].island; island != none && heard[c] != never {
			told[island] = true
		}
	}
	for c := range r.cohorts {
		p := &era.places[r.cohorts[c].node]
		if heard[c] == never && (era.turmoil || p.paused || p.island != none && told[p.island]) {
			heard[c] = now
			count++
		}
	}
	return count
}
