package order

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
)

// An archipelago is three sites that split and merge. Each has a host that it shares with its island, and gets that one's batches at once.
// The records from before the island began come only when a step brings them, so most merges are cut short.
type archipelago struct {
	*testing.T
	seed   uint64
	sites  []logSite
	hostOf []int
	story  []string

	epochs      []int             // of each host
	added       []addedEntry      // by their values
	lastOf      map[string]int    // the last entry of each writer and each epoch
	shown       frontier.Frontier // to the cache, which goes from site to site
	removed     map[int]bool
	delivered   map[int]bool
	deliveredAt map[string]bool
}

type addedEntry struct {
	id                string
	site              int
	byCache           bool
	ofWriter, ofEpoch int // the one before, or -1
}

func (a *archipelago) failf(format string, args ...any) {
	a.Fatalf("seed %d: %s, after\n%s", a.seed, fmt.Sprintf(format, args...), strings.Join(a.story, "\n"))
}

func (a *archipelago) island(i int) (sites []logSite) {
	for j, s := range a.sites {
		if a.hostOf[j] == a.hostOf[i] {
			sites = append(sites, s)
		}
	}
	return sites
}

// coming is the records that a site lacks, and can get.
func (a *archipelago) coming(i int) (records frontier.Frontier) {
	for _, s := range a.island(i) {
		records = records.Union(s.held)
	}
	return records.Minus(a.sites[i].held)
}

// regroup begins an epoch in each island.
func (a *archipelago) regroup(hostOf []int) {
	a.hostOf, a.story = hostOf, append(a.story, fmt.Sprint("the hosts are ", hostOf))
	for i, s := range a.sites {
		a.epochs[i]++
		s.own = frontier.Of(frontier.Range{Origin: s.next.Origin, First: s.next.Seq, Last: math.MaxInt64})
		s.Scout = blindScout{}
		s.Lacks = func(_ []byte, records frontier.Frontier) (coming, away frontier.Frontier) {
			return records.Intersect(a.coming(i)), records.Minus(s.held).Minus(a.coming(i))
		}
	}
}

func (a *archipelago) merge(s, from logSite) {
	if !s.held.Covers(from.held) {
		a.story = append(a.story, fmt.Sprint(slices.Index(a.sites, s), " gets all of ", slices.Index(a.sites, from)))
		s.merge(from.site)
	}
}

// order runs a step at a site's host, with the island's heads as a scout would find them.
func (a *archipelago) order(i int, st step) (reply []string) {
	host := a.sites[a.hostOf[i]]
	for _, s := range a.island(i) {
		st.carries, st.carried = true, record.Join(st.carried, s.store.State(mergedKey))
	}
	st.completed = &Coming{All: a.coming(a.hostOf[i])}
	for try := 0; try == 0 || try == 1 && host.veto == unfetched; try++ { // as a host's queue would, though the fetch never ends
		host.now += time.Second
		held := host.held
		b := host.doSteps([]step{st})
		if b.Range.First == 0 { // it has written nothing
			host.held = held
			continue
		}
		for _, s := range a.island(i) {
			s.store.Apply(b)
			s.held = s.held.Add(b.Range)
		}
	}
	if host.veto != record.Applied {
		a.failf("%s is refused: %v", st.op.Value, host.veto)
	} else if st.op.Kind != record.Tidy {
		reply = worded(host.results[0].Old)
	}
	a.story = append(a.story, fmt.Sprintf("%d: %s %v", i, stream.Unpack(st.op.Value), reply))
	return reply
}

func (a *archipelago) add(i int, byCache bool, cached record.State) {
	n, h, writer := len(a.added), &holding{held: a.sites[i].held}, fmt.Sprint("site ", i)
	st := step{op: streamOp(fmt.Sprint("XADD k * n ", n)), holding: h}
	if byCache {
		writer, h.shown, st.carried = "cache", a.shown.Minus(h.held), cached
	}
	id, epoch := a.order(i, st)[0], fmt.Sprint(a.hostOf[i], " ", a.epochs[a.hostOf[i]])
	a.added = append(a.added, addedEntry{id, i, byCache, a.lastOf[writer] - 1, a.lastOf[epoch] - 1})
	if a.lastOf[writer], a.lastOf[epoch] = n+1, n+1; byCache {
		a.shown = a.shown.Union(a.sites[i].held)
	}
}

func (a *archipelago) trim(i, length int) {
	host := a.sites[a.hostOf[i]]
	before := host.entries()
	a.order(i, step{op: streamOp(fmt.Sprint("XTRIM k MAXLEN ", length))})
	after := host.entries()
	for id, value := range before {
		if n, _ := strconv.Atoi(value); after[id] == "" {
			a.removed[n] = true
		}
	}
}

func (a *archipelago) tend(i int) {
	if a.sites[a.hostOf[i]].store.State(mergedKey).HasHead() {
		a.order(i, step{op: record.Op{Kind: record.Tidy, Key: mergedKey}})
	}
}

// tendInMerge has a host tend the stream once its store has a parcel's rows, and before it counts their records as held.
func (a *archipelago) tendInMerge(i int) {
	for _, from := range a.island(i) {
		_ = from.store.Export(a.sites[i].held, a.sites[i].store.Import) // nothing is on a disk
	}
	a.tend(i)
	a.sites[i].held = a.sites[i].held.Union(a.coming(i))
}

// An islander reads at one site. A hasty one takes each detour that it is offered, and the other waits.
type islander struct {
	site          int
	hasty, warned bool
	cursor        string
	got           map[int]bool
}

// read reports whether the reader has come to the end, with no refusal.
func (a *archipelago) read(f *islander, count int) (atEnd bool) {
	reply := a.sites[f.site].ask(a.coming(f.site), "XREAD COUNT %d STREAMS k %s", count, cmp.Or(f.cursor, "0"))
	a.story = append(a.story, fmt.Sprint(f.site, ": XREAD ", f.cursor, " ", worded(reply.Encode())))
	if reply.Refusal != "" {
		way := wayOn.FindStringSubmatch(reply.Refusal)[1]
		if way == "0" || len(a.coming(f.site)) == 0 && a.sites[f.site].held.Covers(a.sites[f.site].store.State(mergedKey).Past()) {
			a.failf("site %d refuses %s: %s", f.site, f.cursor, reply.Refusal)
		} else if f.hasty {
			f.cursor, f.warned = way, true
		}
		return false
	}
	for id, value := range entriesIn(worded(reply.Encode())) {
		n, _ := strconv.Atoi(value)
		if f.got[n] || id <= f.cursor && len(a.removed) == 0 {
			a.failf("after %s, a reader at site %d got %d as %s; it had that already: %v", f.cursor, f.site, n, id, f.got[n])
		}
		for _, earlier := range []int{a.added[n].ofWriter, a.added[n].ofEpoch} {
			if earlier >= 0 && !f.got[earlier] && !a.removed[earlier] && !f.warned {
				a.failf("a reader at site %d got %d before %d, with no error", f.site, n, earlier)
			}
		}
		f.cursor, f.got[n] = id, true
	}
	return reply.Empty() && !reply.Withheld
}

func (a *archipelago) consume(i, count int) (any bool) {
	for _, value := range entriesIn(a.order(i, step{op: streamOp(fmt.Sprint("XREADGROUP GROUP g c COUNT ", count, " NOACK STREAMS k >"))})) {
		n, _ := strconv.Atoi(value)
		here := fmt.Sprint(n, " at ", a.hostOf[i])
		again := a.deliveredAt[here] && !a.removed[n] // to a group that has passed over its removal, it looks restored
		if earlier := a.added[n].ofWriter; again || earlier >= 0 && !a.delivered[earlier] && !a.removed[earlier] {
			a.failf("the group has delivered %s twice, or before its writer's %d", here, earlier)
		}
		any, a.delivered[n], a.deliveredAt[here] = true, true, true
	}
	return any
}

// settle ends the merges of a site's island. Its hasty reader and the group must then get all that the site has added.
func (a *archipelago) settle(f *islander) {
	for _, s := range a.island(f.site) {
		for _, other := range a.island(f.site) {
			a.merge(s, other)
		}
	}
	a.tend(f.site)
	for reads := 0; !a.read(f, 0); reads++ {
		if reads > 9 {
			a.failf("the reader at site %d is held up at %s", f.site, f.cursor)
		}
	}
	for a.consume(f.site, 0) {
	}
	for n, e := range a.added {
		if e.site == f.site && !e.byCache && !a.removed[n] && (!f.got[n] || !a.delivered[n]) { // the cache may have come from another side
			a.failf("site %d has added %d. Its reader has it: %v; the group: %v", f.site, n, f.got[n], a.delivered[n])
		}
	}
}

var groupings = [][]int{{0, 1, 2}, {0, 1, 2}, {0, 0, 0}, {0, 0, 2}, {0, 1, 0}, {0, 1, 1}, {2, 2, 2}, {1, 1, 2}}

func newArchipelago(t *testing.T, seed uint64) *archipelago {
	a := &archipelago{T: t, seed: seed, sites: newLogSites(3), epochs: make([]int, 3), lastOf: map[string]int{},
		removed: map[int]bool{}, delivered: map[int]bool{}, deliveredAt: map[string]bool{}}
	a.regroup([]int{0, 0, 0})
	a.order(0, step{op: streamOp("XGROUP CREATE k g 0 MKSTREAM")})
	return a
}

func exploreIslands(t *testing.T, seed uint64) (detours int) {
	r, a := rand.New(rand.NewPCG(seed, 4)), newArchipelago(t, seed)
	var readers []*islander
	for i := range 6 {
		readers = append(readers, &islander{site: i % 3, hasty: i < 3, got: map[int]bool{}})
	}
	var cached record.State
	for range 80 {
		switch i, choice := r.IntN(3), r.IntN(20); {
		case choice < 5:
			a.add(i, false, record.State{})
		case choice < 6 && seed%2 == 1:
			a.add(i, true, cached)
			cached = a.sites[i].store.State(mergedKey)
		case choice < 9:
			a.regroup(groupings[r.IntN(len(groupings))])
		case choice < 10:
			island := a.island(i)
			a.merge(a.sites[i], island[r.IntN(len(island))])
		case choice < 11 && a.hostOf[i] == i:
			a.tendInMerge(i)
		case choice < 12:
			a.tend(i)
		case choice < 13:
			a.settle(readers[i])
		case choice < 15:
			a.consume(i, 1+r.IntN(3))
		case choice < 16 && seed%3 == 0 && len(a.added) > 0 && len(a.coming(a.hostOf[i])) == 0:
			n := r.IntN(len(a.added))
			a.order(i, step{op: streamOp("XDEL k " + a.added[n].id)})
			a.removed[n] = true
		case choice < 17 && seed%5 == 0 && a.sites[a.hostOf[i]].held.Covers(a.coming(a.hostOf[i]).Union(a.sites[a.hostOf[i]].store.State(mergedKey).Past())):
			a.trim(i, r.IntN(4))
		default:
			a.read(readers[r.IntN(len(readers))], r.IntN(4))
		}
	}
	a.regroup([]int{0, 0, 0})
	for _, f := range append(readers, &islander{got: map[int]bool{}}) {
		a.settle(f)
		detours += bit(f.warned)
		for n := range a.added {
			if !a.removed[n] && (!f.got[n] || !a.delivered[n]) {
				a.failf("in the end, the reader at site %d has %d: %v; the group: %v", f.site, n, f.got[n], a.delivered[n])
			}
		}
	}
	sameOnceRestored(t, seed, a.sites[0])
	a.requireNoLanes()
	return detours
}

func (a *archipelago) requireNoLanes() {
	host := a.sites[0]
	raiseFloor(a.sites)
	a.tend(0)
	index, _, _ := host.store.Members(mergedKey)
	if left := index.CountBefore("lane!") - index.CountBefore("lane "); left > 0 || a.consume(0, 0) {
		a.failf("%d rows of lanes are left, or the group delivers again", left)
	}
}

func TestTwoSidesThatAddInTurnShareARun(t *testing.T) {
	a := newArchipelago(t, 0)
	a.regroup([]int{0, 1, 2})
	a.add(0, false, record.State{})
	a.regroup([]int{0, 0, 0})
	for n := range 20 {
		a.add(n%2, false, record.State{})
	}
	if index, _, _ := a.sites[0].store.Members(mergedKey); index.CountBefore("run!")-index.CountBefore("run ") > 2 {
		a.failf("the stream has over two runs")
	}
}

// A detour is for a reader that has had its own side's entries up to there.
func TestAReaderFromAnotherIslandIsOfferedNoDetour(t *testing.T) {
	a := newArchipelago(t, 0)
	a.regroup([]int{0, 1, 2})
	for site := range 3 {
		a.add(2-site, false, record.State{})
	}
	crossing := &islander{site: 2, hasty: true, got: map[int]bool{}}
	a.read(crossing, 0)
	a.regroup([]int{0, 0, 2})
	a.add(0, false, record.State{})
	a.regroup([]int{0, 1, 2})
	a.tend(0)

	refusal := a.sites[0].ask(nil, "XREAD STREAMS k %s", crossing.cursor).Refusal
	if !strings.HasSuffix(refusal, "go on from 0 and get some entries again") {
		a.failf("a reader that has had none of this side's entries is told %q", refusal)
	}
	crossing.site = 0
	a.regroup([]int{0, 0, 0})
	if a.settle(crossing); len(crossing.got) != len(a.added) {
		a.failf("a reader that has waited has %v", crossing.got)
	}
}

// A reader gets each entry once. Unless it has asked for a detour, it gets each island's in order, and each writer's.
// A group gets each writer's in order. After a cut, both can get all that their own site has added.
func TestAStreamHasOneOrderThroughCutMerges(t *testing.T) {
	t.Parallel()
	detours, seeds := 0, []uint64{218, 270, 549, 648, 1983, 2232} // rare ones
	for seed := range *histories / 15 {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		detours += exploreIslands(t, seed)
	}
	if detours == 0 {
		t.Error("no reader took a detour")
	}
}
