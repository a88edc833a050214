package auditor

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// This file is the read promise: a read owes every write that was saved over 2 s before it.
// Only a real split from every node that is known to hold the write excuses it.

const (
	// Nodes that a fault parted for this long can have been out of touch for 2 s.
	realSplit = 1750 * time.Millisecond
	// The moment in which nodes find each other again after a real split.
	findTime = time.Second
)

// A parting is a real split between a holder and a reader.
type parting struct {
	from, real, to time.Duration // it began, had lasted long enough to count, and was mended
	met, merged    time.Duration
}

// A holding is a time in which a node is known to have a write.
type holding struct {
	node int
	span
}

// A ledger is what the record tells about who had which write, and who could reach whom.
type ledger struct {
	partings [][][]parting     // by holder and reader
	tenures  [][]span          // by node: it was a keeper, with one disk
	served   [][]time.Duration // by node: when it began the reads that it served
	shown    map[string][]sighting
	holdings map[*op][]holding
	rested   map[time.Duration]time.Duration // restFrom, by the start of each whole phase
	calm     []span                          // the mesh was whole and unstrained, and had merged
}

// A sighting is a node showing a value.
type sighting struct {
	node int
	at   time.Duration
}

func (c *checker) openLedger() {
	nodes := len(c.Nodes)
	c.ledger = ledger{
		partings: make([][][]parting, nodes), tenures: make([][]span, nodes), served: make([][]time.Duration, nodes),
		shown: map[string][]sighting{}, holdings: map[*op][]holding{}, rested: map[time.Duration]time.Duration{},
	}
	for n := range nodes {
		for reader := range nodes {
			c.partings[n] = append(c.partings[n], c.findPartings(n, reader))
		}
		c.tenures[n] = c.findTenures(n)
	}
	for _, o := range c.Ops {
		if o.served() {
			c.served[o.Node] = append(c.served[o.Node], o.Start)
		}
	}
	for _, times := range c.served {
		slices.Sort(times)
	}
	for _, s := range c.Streams {
		for _, it := range s.Items {
			if it.Value != "" {
				c.shown[it.Value] = append(c.shown[it.Value], sighting{s.Node, it.At})
			}
		}
	}
	for _, p := range c.Phases {
		if !p.whole() {
			continue
		}
		from := c.restFrom(p.From)
		if c.rested[p.From] = from; !p.Strained && from <= p.To {
			c.calm = append(c.calm, span{from, p.To})
		}
	}
}

// stillMerging says whether some node had yet to end a merge when o began, in a whole phase.
func (c *checker) stillMerging(p *phase, o *op) bool { return o.Start < c.rested[p.From] }

// restFrom gives the time by which a mesh that was made whole had come to rest, and every node had merged.
func (c *checker) restFrom(whole time.Duration) time.Duration {
	from := whole + mergeTime
	for _, byReader := range c.partings {
		for _, s := range slices.Concat(byReader...) {
			if s.to <= whole {
				from = max(from, min(s.merged, whole+longestMerge))
			}
		}
	}
	return from
}

// findPartings lists the real splits between two nodes. A holder that is down or frozen is out of touch too,
// but only for as long as some node of the reader's side ran to miss it. The reader's own absence is no split.
func (c *checker) findPartings(holder, reader int) (all []parting) {
	apart := func(p *phase) bool { return p.Off[holder] || p.Side[holder] != p.Side[reader] }
	for i := 1; i < len(c.Phases); i++ {
		if !apart(&c.Phases[i]) {
			continue
		}
		s := parting{from: c.Phases[i-1].To, real: never, to: never, met: never, merged: never}
		var missed time.Duration
		for ; i < len(c.Phases) && apart(&c.Phases[i]); i++ {
			from, to := c.Phases[i-1].To, never
			if i+1 < len(c.Phases) {
				to = c.Phases[i+1].From
			}
			if s.to = to; !c.Phases[i].runsOn(c.Phases[i].Side[reader]) {
				continue
			}
			if to-from > realSplit-missed {
				s.real = min(s.real, from+max(0, realSplit-missed))
			}
			missed += max(0, min(c.Phases[i].To-from, realSplit))
		}
		if s.real != never {
			all = append(all, s)
		}
	}
	// A merge is done when the reader says so, unless the next split comes first. Strain can put off its start.
	for i := len(all) - 1; i >= 0; i-- {
		s := &all[i]
		if s.to == never {
			continue
		}
		began := s.to
		for _, p := range c.Phases {
			if p.Strained && p.From < began+mergeTime && p.To > s.to {
				began = min(p.To, never-longestMerge)
			}
		}
		s.met, s.merged = c.meeting(holder, reader, s.to), c.mergeEnd(reader, holder, began)
		if i+1 < len(all) && all[i+1].from < s.merged {
			s.merged = all[i+1].merged
		}
	}
	return all
}

// mergeEnd gives the time by which node n had merged with another's island, by its own word: it named the other's host,
// and was not merging. A later merge or election does not take that word back.
func (c *checker) mergeEnd(n, other int, began time.Duration) time.Duration {
	for _, s := range c.Statuses[n] {
		if s.Start >= began+freshness && !s.Merging && s.Host != "" && s.Host == c.lastHost(other, began, s.End) {
			return min(s.End, began+longestMerge)
		}
	}
	return began + longestMerge
}

// lastHost is the last host that node n named between two times, if any.
func (c *checker) lastHost(n int, from, to time.Duration) (host string) {
	for _, s := range c.Statuses[n] {
		if s.Start >= from && s.End <= to {
			host = cmp.Or(s.Host, host)
		}
	}
	return host
}

// meeting gives the time by which two nodes had met after a heal. A flapping or thin path delays that, so
// it lasts while they are seen to name different hosts, for at most the time that connected allows for two.
func (c *checker) meeting(a, b int, healed time.Duration) time.Duration {
	hostAt := func(n int, at time.Duration) string { return c.lastHost(n, 0, at) }
	at := healed + findTime
	for at < healed+freshness && min(hostAt(a, at), hostAt(b, at)) != "" && hostAt(a, at) != hostAt(b, at) {
		at += pollEvery / 5
	}
	return at
}

func (p *phase) runsOn(side int) bool {
	for n, off := range p.Off {
		if !off && p.Side[n] == side {
			return true
		}
	}
	return false
}

func (c *checker) findTenures(n int) (all []span) {
	open := false
	for _, s := range c.Statuses[n] {
		if open && s.Keeper && s.End < c.diskLasts(n, all[len(all)-1].from) {
			all[len(all)-1].to = s.Start
		} else if s.Keeper {
			all = append(all, span{s.End, s.End})
		}
		open = s.Keeper
	}
	if open {
		last := &all[len(all)-1]
		last.to = c.diskLasts(n, last.from)
	}
	return all
}

// diskLasts gives the time until which node n ran with the disk that it had at a time.
func (c *checker) diskLasts(n int, at time.Duration) time.Duration {
	disk, until := c.phaseAt(at).Disk[n], at
	for _, p := range c.Phases {
		if p.Disk[n] > disk {
			return until
		}
		if !p.Off[n] {
			until = max(at, p.To)
		}
	}
	return never
}

// holdingsOf gives those that must have w: the nodes of its receipt, and each keeper from when it
// answered w, showed it to a watcher before it was due, or served any read while it was due.
func (c *checker) holdingsOf(w *op) []holding {
	if all, found := c.holdings[w]; found {
		return all
	}
	var all []holding
	for _, n := range c.holders(w) {
		all = append(all, holding{n, span{w.End, c.diskLasts(n, w.End)}})
	}
	for _, t := range c.tenures[w.Node] {
		if t.from <= w.Start && w.End < t.to && !w.Repeat {
			all = append(all, holding{w.Node, span{w.End, t.to}})
		}
	}
	first := slices.Clone(all)
	for n, tenures := range c.tenures {
		due := c.owedFrom(first, w, n)
		for _, t := range tenures {
			since := never
			for _, s := range c.shown[w.Arg] {
				if s.node == n && t.from <= s.at && s.at < w.End+freshness && !c.exempt(w, n, s.at) {
					since = min(since, s.at)
				}
			}
			for _, d := range due {
				times := c.served[n]
				i := sort.Search(len(times), func(i int) bool { return times[i] > max(d.from, t.from) })
				if i < len(times) && times[i]+answerTime < d.to { // a read may be held until a split is real
					since = min(since, times[i])
				}
			}
			if since < t.to {
				all = append(all, holding{n, span{since, t.to}})
			}
		}
	}
	c.holdings[w] = all
	return all
}

// origins gives nodes of the island that saved w. A write over HTTP has no receipt.
func (c *checker) origins(w *op) []int { return append(slices.Clone(c.holders(w)), w.Node) }

// exempt says whether w can have come to node n, at a time, by the merge after a real split.
func (c *checker) exempt(w *op, n int, at time.Duration) bool {
	return slices.ContainsFunc(c.origins(w), func(origin int) bool {
		return slices.ContainsFunc(c.partings[origin][n], func(s parting) bool { return s.covers(w) && s.real < at })
	})
}

// covers says whether w was saved during the split, or in the 2 s before it.
func (s parting) covers(w *op) bool { return w.End > s.from-freshness && w.Start < s.met }

// owedFrom gives the times at which a reader owes w because of the given holders.
func (c *checker) owedFrom(holders []holding, w *op, reader int) (all []span) {
	origins := c.origins(w)
	for _, h := range holders {
		from := max(w.End+freshness, h.from)
		for _, origin := range origins { // a keeper that got w early in the reader's merge does not end that merge
			for _, s := range c.partings[origin][reader] {
				if s.covers(w) && s.to < h.from {
					from = max(from, s.merged)
				}
			}
		}
		for _, s := range c.partings[h.node][reader] {
			// Each side serves what it has. An older write is owed again as soon as they are in touch.
			until := min(s.to, never-findTime) + findTime
			after := s.from < h.from && h.from < s.to // the holder got w only on its side
			if s.covers(w) || after {
				until = max(until, s.merged)
			}
			if until <= from {
				continue
			}
			if !after {
				all = append(all, span{from, min(s.real, h.to)})
			}
			from = until
		}
		all = append(all, span{from, h.to})
	}
	return union(all)
}

func union(spans []span) (all []span) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range spans {
		switch last := len(all) - 1; {
		case s.from >= s.to:
		case last >= 0 && s.from <= all[last].to:
			all[last].to = max(all[last].to, s.to)
		default:
			all = append(all, s)
		}
	}
	return all
}

// owed gives the times at which a read on a node must reflect w. Once a whole mesh at rest has
// owed a write, every keeper has it, so every side of a later split does.
func (c *checker) owed(w *op, reader int) []span {
	all := c.owedFrom(c.holdingsOf(w), w, reader)
	for _, s := range c.calm {
		if at := max(s.from, w.End+freshness); at <= s.to && len(all) > 0 {
			return union(append(all, span{at, never}))
		}
	}
	return all
}

// owes says whether r, on its node, had to reflect w. It had to throughout, since a read may be held.
func (c *checker) owes(r, w *op) bool {
	return !c.Blind && r.Start > w.End+freshness && running(c.owed(w, r.Node), r)
}

// mustSee adds two cases to owes: r follows w in one session, or is the final copy.
func (c *checker) mustSee(r, w *op) bool {
	return w.saved() && (r.End == never || r.Session == w.Session && r.place > w.place || c.owes(r, w))
}

// fresh checks each read, and each write that acts on the key's value, against all that it owes.
func (c *checker) fresh(k *key) {
	marks := make([]mark, len(k.saved))
	for i, w := range k.saved {
		marks[i] = k.mark(w)
	}
	for _, r := range k.ops {
		acts := r.saved() && (r.Cmd == "incr" || r.Cmd == "swap" || r.Cmd == "cas")
		if !r.served() && !acts {
			continue
		}
		var missed *op
		bound, seen := false, k.mark(r)
		for i, w := range k.saved {
			if r.Start <= w.End+freshness {
				continue
			}
			bound = true
			if (acts && !k.follows(r, w) || !acts && !seen.covers(marks[i])) && c.owes(r, w) {
				missed = w
				break
			}
		}
		if missed != nil {
			c.expect("fresh", false, r.Start-missed.End, "old:", r, "misses", missed)
		} else if bound {
			c.expect("fresh", true)
		}
	}
}
