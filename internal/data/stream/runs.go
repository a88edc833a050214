package stream

import (
	"encoding/hex"
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// A run is some entries that one log has added to a stream, one after another. Each run begins after the ends of
// others, so the runs make a graph, which forks at a split and is joined again after the merge.
// An ID thus stands for a set: its own run so far, and all that came before that in the graph.
type run struct {
	start  ID     // beforeRun, if its row is missing
	listed bool   // it has its row. Another island's DEL can leave entries without one
	loaded bool   // from a file, so a reader may have had its entries in an earlier stream
	before uint64 // how many entries were added before it
	after  []link
	waits  bool              // see waiting.go
	needs  frontier.Frontier // if it waits: the records that it follows
	had    frontier.Frontier // those of the stream that its host had, if it could tell

	// These are set in a graph.
	last   ID   // the last that it is known to have given
	spent  bool // neither it nor any before it has an entry left
	ready  bool // the copy has all that came before it
	linked ID   // the last of its IDs that a ready run follows, so the copy has it that far
}

// A link leads a reader from the end of a run to a later one: to its start, or to the first replay on the way.
type link struct {
	end, via ID
	stray    bool // the later run has taken in that run's entries, but not those before it. No way leads on
}

// strayMark stands for the way of such a link.
const strayMark = "stray"

func (l link) leadsOn() bool { return l.via != ID{} }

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

// These start the last two fields of a run's row, which list records.
const hadMark, waitsMark = "has", "waits"

func recordsField(mark string, records frontier.Frontier) string {
	return mark + hex.EncodeToString(records.Append(nil))
}

func recordsIn(field, mark string) (records frontier.Frontier, ok bool) {
	digits, ok := strings.CutPrefix(field, mark)
	if b, _ := hex.DecodeString(digits); ok && len(b) > 0 {
		records = frontier.Read(wire.NewReader(b))
	}
	return records, ok
}

// A loaded run has a zero before its first field, which earlier releases read as the same number.
func isLoaded(before string) bool { return len(before) > 1 && before[0] == '0' }

// Saved is the value of a row in a file, and after a load from one.
func Saved(name, value string) string {
	if strings.HasPrefix(name, runRow) && !isLoaded(fieldsOf(value, 1)[0]) {
		return "0" + value
	}
	return value
}

func (s *stream) run(start ID) *run {
	fields, ok := s.fields(runRow+start.name(), 1)
	r := &run{start: start, listed: ok, loaded: isLoaded(fields[0]), before: number(fields[0])}
	if needs, waits := recordsIn(fields[len(fields)-1], waitsMark); waits {
		r.needs, r.waits, fields = needs, true, fields[:max(len(fields)-1, 1)]
	}
	r.had, _ = recordsIn(fields[len(fields)-1], hadMark)
	for fields = fields[1:]; len(fields) > 1; fields = fields[2:] {
		r.after = append(r.after, link{named(fields[0]), named(fields[1]), fields[1] == strayMark})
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
		r.ready = s.hasAllThatItsHostHad(r) || !slices.ContainsFunc(r.after, func(l link) bool { return !s.holdsUpTo(l.end) && !(l.stray && s.holdsRunUpTo(l.end)) })
	} else if id, ok := first(s.inRun(r.start)); ok {
		r.ready = s.Holds(id.name(), false)
	}
	for _, l := range r.after {
		if earlier := g.byTag[l.end.tag()]; r.ready && earlier != nil {
			earlier.linked = later(earlier.linked, l.end)
		}
	}
}

// hasAllThatItsHostHad stays true when the other side's trim comes ahead of its backlog, and leaves no trace of where a run had got to.
func (s *stream) hasAllThatItsHostHad(r *run) bool {
	return len(r.had) > 0 && !s.Lacks(r.had) && s.Holds(runRow+r.start.name(), false)
}

// holdsUpTo reports whether the copy has all that an ID stands for. In a merge, new entries come ahead of the backlog.
func (s *stream) holdsUpTo(at ID) bool {
	return s.whole() || s.holdsRunUpTo(at) && s.runs.byTag[at.tag()].ready
}

// holdsRunUpTo is holdsUpTo, for the ID's own run only.
func (s *stream) holdsRunUpTo(at ID) bool {
	if s.whole() {
		return true
	}
	r := s.graph().byTag[at.tag()]
	return r != nil && (s.holdsAll(r) || !at.after(s.reach(r)))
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
	reach, endName := s.before(tag, gap), endRow+decimal(tag)
	if end, ok := s.mark(endName); ok && s.Holds(endName, false) && s.Holds(end.name(), false) { // its row has kept the entry's record, or is under the floor
		reach = later(reach, end)
	}
	return slices.MaxFunc([]ID{reach, r.linked, s.reachOfLanes(r), r.start}, ID.compare)
}

// tips gives the ends of the ready runs that no ready run follows. Those of runs that need wait no longer come apart, the earliest first.
func (s *stream) tips() (tips, waiting []ID) {
	followed := map[uint64]ID{}
	for _, r := range slices.Backward(s.graph().all) {
		if !r.ready {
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

// A had is the entries that a reader has had.
type had struct {
	upTo    map[uint64]ID   // of each run
	entered map[uint64]bool // it has had all that comes before these runs too
}

func newHad() had { return had{map[uint64]ID{}, map[uint64]bool{}} }

// add takes in a run up to an ID, and appends what is new of that to parts.
func (h had) add(at ID, parts []replay) []replay {
	from := later(h.upTo[at.tag()], beforeRun(at.tag()))
	if h.upTo[at.tag()] = later(from, at); at.number() > from.number() {
		parts = append(parts, replay{from: from, to: at})
	}
	return parts
}

// missed gives, in order, the parts of what an ID stands for that are not in seen. It adds them there.
func (g *graph) missed(at ID, seen had, parts []replay) []replay {
	if r := g.byTag[at.tag()]; r != nil && !seen.entered[at.tag()] {
		seen.entered[at.tag()] = true
		for _, l := range r.after {
			if l.stray {
				parts = seen.add(l.end, parts)
			} else {
				parts = g.missed(l.end, seen, parts)
			}
		}
	}
	return seen.add(at, parts)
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

// begin starts a run of this host's, after some tips. The readers of each get what only the others have on the way.
func (s *stream) begin(tips ...ID) ID { return s.beginAs(&run{}, tips, nil) }

// beginAs is begin for any kind of run. The readers also get the runs of some strays, up to those.
func (s *stream) beginAs(r *run, tips, strays []ID) ID {
	g, ways := s.graph(), make([][]replay, len(tips))
	for i := 0; i < len(tips) && len(tips)+len(strays) > 1; i++ {
		seen := newHad()
		g.missed(tips[i], seen, nil)
		for _, other := range tips {
			ways[i] = g.missed(other, seen, ways[i])
		}
		for _, stray := range strays {
			ways[i] = seen.add(stray, ways[i])
		}
		for j := range ways[i] {
			ways[i][j].start = s.mint()
		}
	}
	if len(tips) == 0 {
		g.top = later(g.top, ID{ms: s.Since})
	}
	if r.start, r.listed = s.mint(), true; !s.Behind { // a parcel's rows are here before its records count as held
		r.had = s.Live.Minus(s.Lacked)
	}
	for i, tip := range tips {
		next, before := r.start, g.byTag[tip.tag()].before+tip.number()
		for _, part := range slices.Backward(ways[i]) {
			s.put(lateRow+part.start.name(), part.from.name(), part.to.name(), next.name())
			next, before = part.start, before+part.to.number()-part.from.number()
		}
		r.after, r.before = append(r.after, link{end: tip, via: next}), max(r.before, before)
	}
	for _, stray := range strays {
		r.after = append(r.after, link{end: stray, stray: true})
	}
	s.putRun(r)
	return r.start
}

// putRun adds one of this host's.
func (s *stream) putRun(r *run) {
	s.put(runRow+r.start.name(), r.fields()...)
	s.addRun(r)
}

// fields are those of a run's row.
func (r *run) fields() []string {
	fields := []string{decimal(r.before)}
	for _, l := range r.after {
		via := l.via.name()
		if l.stray {
			via = strayMark
		}
		fields = append(fields, l.end.name(), via)
	}
	if fields = append(fields, recordsField(hadMark, r.had)); r.waits {
		fields = append(fields, recordsField(waitsMark, r.needs))
	}
	return fields
}

func (s *stream) putTail(start ID) { s.put(tailRow, start.name(), s.owner()) }

// owner differs for another log, and for a copy of the stream under another key.
func (s *stream) owner() string { return decimal(xxh3.HashSeed(s.Key, s.Log)) }

// mainRun is the one that this host may add to, or nil.
func (s *stream) mainRun() *run {
	if tail, _ := s.fields(tailRow, 2); tail[1] == s.owner() {
		return s.run(named(tail[0]))
	}
	return nil
}

// unite joins the tips, and gives the one that is left, if any. Those that began alike go first, which spares their readers any doubt.
func (s *stream) unite() (tips, waiting []ID) {
	tips, waiting = s.tips()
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
	groups := s.groups()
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
		for _, g := range groups {
			drop(g.gapsRow(r.start.tag()))
			for _, round := range g.rounds {
				drop(g.markRow(r.start.tag(), round))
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
		known := len(s.graph().all)
		tips, isHeldBack := s.uniteAll(), s.isHeldBack()
		if isHeldBack {
			s.keepDetour(tips)
		}
		if s.Joined = len(s.graph().all) > known; isHeldBack {
			return
		}
		for _, end := range tips {
			if tip = end.tag(); s.Joined {
				s.putTail(end)
			}
			if s.whole() {
				s.forget(end)
			}
		}
		if s.whole() {
			s.sweepGroups()
			s.sweepLanes()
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
	return strings.HasPrefix(name, runRow) || (!exists || contested) && strings.HasPrefix(name, groupRow) || strings.HasSuffix(name, " "+closedRow)
}
