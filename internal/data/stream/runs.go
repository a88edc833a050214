package stream

import (
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A run is some entries that one log has added to a stream, one after another. Each run begins after the ends of
// up to two others, so the runs make a graph, which forks at a split and is joined again after the merge.
// An ID thus stands for a set: its own run so far, and all that came before that in the graph.
type run struct {
	start  ID     // beforeRun, if its row is missing
	listed bool   // it has its row. Another island's DEL can leave entries without one
	before uint64 // how many entries were added before it
	after  []link
	waits  bool // see sides.go
	needs  frontier.Frontier

	// These are set in a graph.
	last  ID   // the last that it is known to have given
	spent bool // neither it nor any before it has an entry left
	ready bool // the copy has all that came before it
}

// A link leads a reader from the end of a run to a later one: to its start, or to the first replay on the way.
type link struct{ end, via ID }

// A replay gives the entries of part of a run, which its readers have missed, second IDs:
// each entry's number, under the replay's own time and tag.
type replay struct {
	start    ID
	from, to ID // the first is not included
	next     ID // another replay, or a run
}

const (
	spentMark    = " spent"
	maxForgotten = 200 // runs at once, so that their rows fit a batch
)

func (s *stream) run(start ID) *run {
	fields, ok := s.fields(runRow+start.name(), 1)
	r := &run{start: start, listed: ok, before: number(fields[0])}
	r.needs, r.waits = needsIn(fields[len(fields)-1])
	for fields = fields[1:]; len(fields) > 1; fields = fields[2:] {
		r.after = append(r.after, link{named(fields[0]), named(fields[1])})
	}
	return r
}

// runsFrom yields those that have a row, by their starts. Each comes after those that it follows.
func (s *stream) runsFrom(from ID) iter.Seq[*run] {
	return func(yield func(*run) bool) {
		for name := range s.under(runRow, from.name()) {
			if r := s.run(named(name)); r.listed && !yield(r) {
				return
			}
		}
	}
}

func (s *stream) replay(start ID) (_ replay, ok bool) {
	fields, ok := s.fields(lateRow+start.name(), 3)
	return replay{start, named(fields[0]), named(fields[1]), named(fields[2])}, ok
}

// inRun yields the entries of a run that come after one of its IDs.
func (s *stream) inRun(at ID) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for name, tag := range s.FromScore(float64(at.tag()), at.name()+"+") {
			if tag != float64(at.tag()) || !yield(named(name)) {
				return
			}
		}
	}
}

// firsts yields the first entry of each run that has any.
func (s *stream) firsts(yield func(ID) bool) {
	for from, more := 0.0, true; more; {
		more = false
		for name, tag := range s.FromScore(from, "") {
			from, more = tag+1, yield(named(name))
			break
		}
	}
}

// search gives the rank, by score, of the first entry of a run that is past some point, or of the place after the run.
func (s *stream) search(tag uint64, past func(id ID, rank int) bool) int {
	s.Work -= bits.Len(uint(s.Scored())) / 4
	return sort.Search(s.Scored(), func(rank int) bool {
		id := named(s.ScoredAt(rank))
		return id.tag() > tag || id.tag() == tag && past(id, rank)
	})
}

// before is the entry of a run that comes before a rank, or else beforeRun.
func (s *stream) before(tag uint64, rank int) ID {
	if rank > 0 {
		if id := named(s.ScoredAt(rank - 1)); id.tag() == tag {
			return id
		}
	}
	return beforeRun(tag)
}

// lastOf is the last ID that a run is known to have given to an entry.
func (s *stream) lastOf(tag uint64) (last ID, known bool) {
	if end, ok := s.mark(endRow + decimal(tag)); ok && end.tag() == tag {
		last, known = end, true
	}
	if name, ok := s.LastWith(float64(tag)); ok {
		return later(last, named(name)), true
	}
	return last, known
}

// isSpent reports whether no entry is left of all that an ID stands for.
func (s *stream) isSpent(at ID) bool {
	name := endRow + decimal(at.tag())
	end, _ := s.mark(name)
	value, _ := s.get(name)
	return !at.after(end) && strings.HasSuffix(string(value), spentMark)
}

// A graph has every run of which the copy has any trace.
type graph struct {
	all   []*run // each after those that it follows
	byTag map[uint64]*run
	top   ID // no ID is greater
}

// graph takes time for each run, so the usual commands do without.
func (s *stream) graph() *graph {
	if s.runs != nil {
		return s.runs
	}
	g := &graph{byTag: map[uint64]*run{}}
	s.runs = g
	listed := slices.Collect(s.runsFrom(ID{}))
	for _, r := range listed {
		g.byTag[r.start.tag()] = r
	}
	trace := func(tag uint64) {
		if g.byTag[tag] == nil {
			s.addRun(&run{start: beforeRun(tag)})
		}
	}
	for id := range s.firsts {
		trace(id.tag())
	}
	for tag := range s.under(endRow, "") {
		trace(number(tag))
	}
	for _, r := range listed {
		s.addRun(r)
	}
	return g
}

func (s *stream) addRun(r *run) {
	g, tag := s.runs, r.start.tag()
	last, _ := s.lastOf(tag)
	r.last = later(last, r.start)
	g.all, g.byTag[tag], g.top = append(g.all, r), r, later(g.top, r.last)
	if r.spent = s.isSpent(r.last); r.spent || s.whole() {
		r.ready = true
	} else if r.listed {
		r.ready = s.isShared(runRow+r.start.name()) && !slices.ContainsFunc(r.after, func(l link) bool { return !s.holdsUpTo(l.end) })
	} else if id, ok := first(s.inRun(r.start)); ok {
		r.ready = s.Holds(id.name(), false)
	}
}

// holdsUpTo reports whether the copy has all that an ID stands for. In a merge, new entries come ahead of the backlog.
func (s *stream) holdsUpTo(at ID) bool {
	if s.whole() {
		return true
	}
	r := s.graph().byTag[at.tag()]
	return r != nil && r.ready && (s.holdsAll(r) || !at.after(s.reach(r)))
}

func (s *stream) holdsAll(r *run) bool {
	return s.whole() || r.listed && s.Holds(runRow+r.start.name(), true)
}

// reach is how far the copy has a run with no gap.
func (s *stream) reach(r *run) ID {
	if r.spent || s.holdsAll(r) {
		return r.last
	}
	tag := r.start.tag()
	unheld := s.search(tag, func(id ID, _ int) bool { return !s.Holds(id.name(), false) })
	held := s.before(tag, unheld)
	gap := s.search(tag, func(id ID, rank int) bool {
		return rank >= unheld && id.number()-held.number() != uint64(rank-unheld+1)
	})
	reach, endName := s.sharedUpTo(s.before(tag, gap)), endRow+decimal(tag)
	if end, ok := s.mark(endName); ok && s.Holds(endName, false) && s.Holds(end.name(), false) { // its row has kept the entry's record, or is under the floor
		reach = later(reach, end)
	}
	return later(reach, r.start)
}

// tips gives the ends of the ready runs that no ready run follows. Those of runs that wait come apart, the earliest first.
// It takes no account of the runs that have some starts.
func (s *stream) tips(open []ID) (tips, waiting []ID) {
	followed := map[uint64]ID{}
	for _, r := range slices.Backward(s.graph().all) {
		if !r.ready || slices.Contains(open, r.start) {
			continue
		}
		switch end := s.reach(r); {
		case r.spent || !end.after(followed[end.tag()]):
		case s.awaitsRows(r.start):
		case r.waits:
			waiting = slices.Insert(waiting, 0, end)
		default:
			tips = append(tips, end)
		}
		for i := 0; i < len(r.after) && !r.waits; i++ {
			end := r.after[i].end
			followed[end.tag()] = later(followed[end.tag()], end)
		}
	}
	return tips, waiting
}

// missed gives, in order, the parts of what an ID stands for that are not in seen. It adds them there.
func (g *graph) missed(at ID, seen map[uint64]ID, parts []replay) []replay {
	from, met := seen[at.tag()]
	if seen[at.tag()] = later(from, at); !met {
		from = beforeRun(at.tag())
		for i, r := 0, g.byTag[at.tag()]; r != nil && i < len(r.after); i++ {
			parts = g.missed(r.after[i].end, seen, parts)
		}
	}
	if at.number() > from.number() {
		parts = append(parts, replay{from: from, to: at})
	}
	return parts
}

// mint gives a start that is above all IDs, with a tag of its own.
func (s *stream) mint() ID {
	g := s.graph()
	for random := rand.New(rand.NewPCG(s.Seed, g.top.seq)); ; {
		if tag := newTag(random.Uint64(), s.Key); g.byTag[tag] == nil {
			g.top = beforeRun(tag).above(g.top.numbered(maxNumber))
			return g.top
		}
	}
}

// begin starts a run of this host's, after up to two tips. The readers of each get what only the other has on the way.
func (s *stream) begin(tips ...ID) ID {
	g, r := s.graph(), &run{listed: true}
	ways := make([][]replay, len(tips))
	for i := 0; i < len(tips) && len(tips) == 2; i++ {
		seen := map[uint64]ID{}
		g.missed(tips[i], seen, nil)
		ways[i] = g.missed(tips[1-i], seen, nil)
		for j := range ways[i] {
			ways[i][j].start = s.mint()
		}
	}
	if len(tips) == 0 {
		g.top = later(g.top, ID{ms: s.Since})
	}
	r.start = s.mint()
	for i, tip := range tips {
		next, before := r.start, g.byTag[tip.tag()].before+tip.number()
		for _, part := range slices.Backward(ways[i]) {
			s.put(lateRow+part.start.name(), part.from.name(), part.to.name(), next.name())
			next, before = part.start, before+part.to.number()-part.from.number()
		}
		r.after, r.before = append(r.after, link{tip, next}), max(r.before, before)
	}
	s.putRun(r)
	return r.start
}

// putRun adds one of this host's.
func (s *stream) putRun(r *run) {
	fields := []string{decimal(r.before)}
	for _, l := range r.after {
		fields = append(fields, l.end.name(), l.via.name())
	}
	if r.waits {
		fields = append(fields, waitsField(r.needs))
	}
	s.put(runRow+r.start.name(), fields...)
	s.addRun(r)
}

func (s *stream) putTail(start ID) { s.put(tailRow, start.name(), s.owner(s.Log)) }

// owner differs for another log or epoch, and for a copy of the stream under another key.
func (s *stream) owner(of uint64) string { return decimal(xxh3.HashSeed(s.Key, of)) }

// mainRun is the one that this host may add to outside a merge, or nil.
func (s *stream) mainRun() *run {
	if tail, _ := s.fields(tailRow, 2); tail[1] == s.owner(s.Log) {
		return s.run(named(tail[0]))
	}
	return nil
}

// unite joins the tips, and gives the one that is left, if any. Those that began alike go first, which spares their readers any doubt.
func (s *stream) unite(open []ID) (tips, waiting []ID) {
	tips, waiting = s.tips(open)
	for len(tips) > 1 {
		i, j := s.alike(tips)
		joined := s.begin(tips[i], tips[j])
		tips = append(slices.Delete(slices.Delete(tips, j, j+1), i, i+1), joined)
	}
	return tips, waiting
}

// alike picks two of some tips, with the same roots if any have.
func (s *stream) alike(tips []ID) (i, j int) {
	var roots [][]uint64
	for j := 0; j < len(tips) && len(tips) > 2; j++ {
		own := s.roots(tips[j])
		if i := slices.IndexFunc(roots, func(tags []uint64) bool { return slices.Equal(tags, own) }); i >= 0 {
			return i, j
		}
		roots = append(roots, own)
	}
	return 0, 1
}

// forget marks the runs that have become spent. It removes their rows only once every copy has the mark, and so the trims
// before it: an entry that outlived its run would look new. A run that is kept keeps the ends of those that it follows.
func (s *stream) forget(tip ID) {
	g, needed := s.graph(), map[uint64]bool{}
	var gone []*run
	for _, r := range g.all {
		_, hasEntries := s.LastWith(float64(r.start.tag()))
		r.spent = !hasEntries && r.last != tip && !slices.ContainsFunc(r.after, func(l link) bool {
			return g.byTag[l.end.tag()] != nil && !g.byTag[l.end.tag()].spent
		})
		if end := endRow + decimal(r.start.tag()); r.spent && !s.isSpent(r.last) {
			s.put(end, record.Lasting+r.last.name()+spentMark)
		} else if r.spent && s.Everywhere(end) {
			gone = append(gone, r)
		}
	}
	gone = g.beforeTheRest(gone)
	gone = gone[:min(len(gone), maxForgotten)]
	for _, r := range g.all {
		for i := 0; i < len(r.after) && !slices.Contains(gone, r); i++ {
			needed[r.after[i].end.tag()] = true
		}
	}
	groups := slices.Collect(s.under(groupRow, ""))
	drop := func(name string) {
		if s.has(name) {
			s.delete(name)
		}
	}
	for _, r := range gone {
		for _, l := range r.after {
			for part, ok := s.replay(l.via); ok && part.next.after(part.start); part, ok = s.replay(part.next) {
				drop(lateRow + part.start.name())
			}
		}
		tag := decimal(r.start.tag())
		for _, name := range groups {
			if g := s.group(name); g != nil {
				drop(g.gapsRow(r.start.tag()))
				for _, round := range g.rounds {
					drop(g.markRow(r.start.tag(), round))
				}
			}
		}
		if drop(runRow + r.start.name()); !needed[r.start.tag()] {
			drop(endRow + tag)
		}
	}
}

// beforeTheRest gives those of some runs that have ended before any other began. An unknown ID of theirs then passes for no other island's; see beginsAfter.
func (g *graph) beforeTheRest(some []*run) []*run {
	among, first := map[*run]bool{}, lastID
	for _, r := range some {
		among[r] = true
	}
	for _, r := range g.all {
		if !among[r] {
			first = earlier(first, r.start)
		}
	}
	for _, r := range slices.SortedFunc(slices.Values(some), func(a, b *run) int { return b.last.compare(a.last) }) {
		if !first.after(r.last) {
			first = earlier(first, r.start)
		}
	}
	return slices.DeleteFunc(some, func(r *run) bool { return !first.after(r.last) })
}

// Tend is a host's chore after a merge. It joins the runs, so that readers can go on, and removes rows that nothing needs.
// It gives the tag of the run at the end, for Loosens.
func Tend(rows *Rows) (_ *Outcome, tip uint64) {
	outcome := Command(func(s *stream) {
		s.lacks(NoRows)
		open, known := s.closeSides(), len(s.graph().all)
		for _, end := range s.uniteAll(open) {
			if tip = end.tag(); len(s.graph().all) > known {
				s.putTail(end)
			}
			if s.whole() && s.countUnder(sideRow) == 0 {
				s.forget(end)
			}
		}
		if s.whole() {
			s.sweepGroups()
		}
	}).on(rows)
	return outcome, tip
}

// Loosens reports whether a change of a row may give Tend work. contested says that a group may have changed its generation.
func Loosens(name string, exists, contested bool, tip uint64) bool {
	if isEntryName(name) {
		return named(name).tag() != tip
	} else if tag, ok := strings.CutPrefix(name, endRow); ok {
		return number(tag) != tip
	}
	return strings.HasPrefix(name, runRow) || strings.HasPrefix(name, sideRow) || (!exists || contested) && strings.HasPrefix(name, groupRow) || strings.HasSuffix(name, " "+closedRow)
}
