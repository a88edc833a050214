package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// The size of the main job.
const (
	fullNodes  = 400
	fullKeys   = 2_000_000
	fullWrites = 30_000
	fullReads  = 300_000
)

// LeastScale is the smallest fraction of the full size that leaves every site its three keepers.
const LeastScale = 0.05

const (
	writeOverhead = 50 // bytes that a write takes on a link, beside its value
	leastHeadroom = 2.5
	longestWay    = 8 // links between two sites, in the tree
)

// RandomFull invents a scenario of the main job's size, or of a fraction of it: any shape of
// mesh, a few very hot keys, some values of a few kilobytes, and faults that strike during a large
// merge. Every link has room for the load. It ends whole, with every node running.
func RandomFull(seed uint64, scale float64) *Scenario {
	g := fullGenerator{scale: scale, generator: generator{Rand: rand.New(rand.NewPCG(seed, 1)), s: &Scenario{
		Name: fmt.Sprintf("full-%d", seed), Seed: seed,
	}}}
	if scale != 1 {
		g.s.Name += "-at-" + formatNumber(scale)
	}
	count := max(4, int(float64(9+g.IntN(6))*math.Sqrt(scale)+0.5))
	g.load(count)
	g.sites(count)
	g.links()
	g.faults()
	g.sortEvents()
	return g.s
}

type fullGenerator struct {
	generator
	scale   float64
	parents []int // of each site in the tree; link i-1 joins site i to its parent
}

func (g *fullGenerator) load(sites int) {
	g.s.Load = LoadSpec{WritesPerS: math.Round(fullWrites * g.scale), ReadsPerS: math.Round(fullReads * g.scale), Roaming: pick(&g.generator, 0.01, 0.02, 0.05)}
	keys := func(share float64) int { return int(fullKeys * g.scale * share) }
	share := func(least, most int) float64 { return float64(least+g.IntN(most-least+1)) / 1000 }
	classes := []Class{
		{Prefix: "team", Op: OpSet, Keys: keys(0.25), ValueBytes: [2]int{28, 56 + g.IntN(40)}, ReadShare: 0.35},
		{Prefix: "stock", Op: OpIncr, Keys: keys(0.5), ValueBytes: [2]int{8, 8}, WriteShare: share(200, 400), ReadShare: 0.22},
		{Prefix: "beds", Op: OpCAS, Keys: keys(0.01), ValueBytes: [2]int{8, 16}, WriteShare: share(20, 80), ReadShare: 0.2},
		{Prefix: "note", Op: OpDel, Keys: keys(0.235), ValueBytes: [2]int{48, 160}, WriteShare: share(80, 180), ReadShare: 0.148},
		{Prefix: "form", Op: OpSet, Keys: keys(0.005), ValueBytes: [2]int{1000, 1000 * (2 + g.IntN(3))}, WriteShare: share(3, 12), ReadShare: 0.002},
	}
	for i := range classes {
		classes[i].Zipf, classes[i].Local = pick(&g.generator, 0, 0.5, 0.8, 0.99), pick(&g.generator, 0.4, 0.6, 0.9)
	}
	// Every site writes these, so each is in conflict at every merge.
	classes = append(classes,
		Class{Prefix: "alert", Op: OpSet, Keys: sites, ValueBytes: [2]int{28, 56}, WriteShare: share(10, 40), ReadShare: 0.05},
		Class{Prefix: "tally", Op: OpIncr, Keys: sites, ValueBytes: [2]int{8, 8}, WriteShare: share(10, 40), ReadShare: 0.03})
	rest := 1.0
	for _, class := range classes {
		rest -= class.WriteShare
	}
	classes[0].WriteShare = math.Round(rest*1000) / 1000
	g.s.Load.Classes = classes
}

// FeedMbit is about what the load's writes take of each link that they cross.
func (l LoadSpec) FeedMbit() float64 {
	var bytes, shares float64
	for _, class := range l.Classes {
		bytes += class.WriteShare * (writeOverhead + float64(class.ValueBytes[0]+class.ValueBytes[1])/2)
		shares += class.WriteShare
	}
	return l.WritesPerS * bytes / shares * 8 / 1e6
}

// sites gives each site three nodes, and shares the others unevenly.
func (g *fullGenerator) sites(count int) {
	names := []string{"base", "camp", "pier", "mill", "dune", "lock", "port", "fair", "ford", "silo", "cove", "weir", "glen", "moor"}
	var lots []int
	for i, name := range names[:count] {
		site := Site{Name: name, Nodes: 3, RAMGiB: []int{pick(&g.generator, 16, 24, 32, 48, 64, 96, 128), 16, pick(&g.generator, 8, 16), 4}}
		site.LAN = Medium{RTT: g.millis(2, 5), Jitter: g.millis(1, 3), Loss: 0.02, Mbit: max(100, math.Ceil(20*g.s.Load.FeedMbit()))}
		g.s.Sites = append(g.s.Sites, site)
		lots = append(lots, slices.Repeat([]int{i}, 2+g.IntN(5))...)
	}
	for range int(fullNodes*g.scale+0.5) - 3*count {
		g.s.Sites[pick(&g.generator, lots...)].Nodes++
	}
	for i, site := range g.s.Sites {
		g.s.Sites[i].RAMGiB = site.RAMGiB[:min(site.Nodes, len(site.RAMGiB))]
	}
}

// links makes a tree that tends to stars, to chains or to neither, then up to two tunnels across it, and last a spare beside the first link.
func (g *fullGenerator) links() {
	sites := len(g.s.Sites)
	shape, depths := g.IntN(3), make([]int, sites)
	g.parents = make([]int, sites)
	for i := 1; i < sites; i++ {
		parent := []int{g.IntN(min(i, 2)), max(0, i-2), g.IntN(i)}[shape]
		if depths[parent] == longestWay/2 {
			parent = 0
		}
		g.parents[i], depths[i] = parent, depths[parent]+1
		g.link(parent, i, pick(&g.generator, "radio", "radio", "wifi"), true)
	}
	for _, i := range g.Perm(sites - 2)[:g.IntN(3)] {
		g.link(g.IntN(i+2), i+2, "tunnel", true)
	}
	g.link(0, 1, "tunnel", false)
}

func (g *fullGenerator) link(a, b int, kind string, up bool) {
	mbit := max(20, math.Ceil(g.s.Load.FeedMbit()*(leastHeadroom+2*g.Float64())))
	medium := Medium{RTT: g.millis(6, 18), Jitter: g.millis(2, 5), Loss: 0.02, Burst: 2, Mbit: mbit}
	if kind == "tunnel" {
		medium.RTT, medium.Jitter, medium.MTU = g.millis(40, 60), g.millis(8, 15), 1280
	}
	g.join(g.s.Sites[a].Name, g.s.Sites[b].Name, kind, medium, up)
}

// faults splits the mesh for long enough to make a large merge, twice. The islands may regroup
// before they all meet, and another fault strikes in the first seconds of each merge.
func (g *fullGenerator) faults() {
	during := []func(at time.Duration){g.killHost, g.pauseOne, g.swapFirst, g.dropSite}
	g.Shuffle(len(during), func(i, j int) { during[i], during[j] = during[j], during[i] })

	at := g.between(6, 10)
	first := g.halves(nil)
	g.split(at, first)
	at += g.between(24, 34)
	if g.oneIn(2) {
		g.split(at, g.halves(first))
		at += g.between(8, 16)
	}
	g.add(at, Event{Do: DoHeal})
	during[0](at + g.between(2, 7))

	at += g.between(20, 26)
	g.split(at, g.branch(1+g.IntN(len(g.s.Sites)-1)))
	at += g.between(8, 14)
	g.add(at, Event{Do: DoHeal})
	during[1](at + g.between(1, 4))
	g.s.Duration = (at + 20*time.Second).Truncate(time.Second)
}

func (g *fullGenerator) split(at time.Duration, side []string) {
	g.add(at, Event{Do: DoSplit, Sides: [][]string{side, {Rest}}})
}

// branch names a site and all that lie behind it in the tree.
func (g *fullGenerator) branch(top int) []string {
	names := []string{g.s.Sites[top].Name}
	for i := top + 1; i < len(g.s.Sites); i++ {
		if slices.Contains(names, g.s.Sites[g.parents[i]].Name) {
			names = append(names, g.s.Sites[i].Name)
		}
	}
	return names
}

// halves is the branch that is nearest to half the sites, of all but one.
func (g *fullGenerator) halves(except []string) (best []string) {
	uneven := func(side []string) float64 { return math.Abs(float64(2*len(side) - len(g.s.Sites))) }
	for top := 1; top < len(g.s.Sites); top++ {
		if side := g.branch(top); uneven(side) < uneven(best) && !slices.Equal(side, except) {
			best = side
		}
	}
	return best
}

func (g *fullGenerator) killHost(at time.Duration) {
	g.add(at, Event{Do: DoKill, Node: Host})
	g.add(at+g.between(6, 10), Event{Do: DoStart, Node: Last, Disk: DiskKept})
}

func (g *fullGenerator) pauseOne(at time.Duration) {
	g.add(at, Event{Do: DoPause, Node: pick(&g.generator, Host, Standby), For: g.between(0.5, 3)})
}

func (g *fullGenerator) swapFirst(at time.Duration) {
	g.add(at, Event{Do: DoSwap, From: g.s.Links[0].Name, To: g.s.Links[len(g.s.Links)-1].Name, Gap: 200 * time.Millisecond})
}

// dropSite cuts the last site's link of the tree for a while.
func (g *fullGenerator) dropSite(at time.Duration) {
	name := g.s.Links[len(g.s.Sites)-2].Name
	g.add(at, Event{Do: DoLink, Name: name, Up: new(false)})
	g.add(at+g.between(5, 9), Event{Do: DoLink, Name: name, Up: new(true)})
}
