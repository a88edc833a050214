package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Random invents a scenario that a laptop can run: 3 to 24 nodes for 40 s,
// with faults of the network, the nodes and the clocks that overlap. It loses
// at most one disk, never the founder's, so every saved write survives. It may
// end split, with a link down or with a node down. One in three has 30 s more at
// its start, in which a site keeps dropping off.
func Random(seed uint64) *Scenario {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 0)), s: &Scenario{
		Name: fmt.Sprintf("random-%d", seed), Seed: seed, Duration: 40 * time.Second,
	}}
	g.sites()
	g.links()
	g.load()
	g.splits()
	g.linkFaults()
	g.nodeFaults()
	g.add(g.between(5, 35), Event{Do: DoRate, WritesPerS: new(pick(&g, 100.0, 500, 1500)), ReadsPerS: new(pick(&g, 1000.0, 8000))})
	if g.oneIn(3) {
		g.flapFirst()
	}
	g.sortEvents()
	return g.s
}

type generator struct {
	*rand.Rand
	s         *Scenario
	straySite int  // the only site that splits divide
	lostDisk  bool // one has been emptied or rolled back
}

func pick[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *generator) oneIn(n int) bool { return g.IntN(n) == 0 }

// between draws a time in seconds, to a tenth.
func (g *generator) between(least, most float64) time.Duration {
	return time.Duration((least+(most-least)*g.Float64())*10) * 100 * time.Millisecond
}

func (g *generator) millis(least, most int) time.Duration {
	return time.Duration(least+g.IntN(most-least+1)) * time.Millisecond
}

func (g *generator) add(at time.Duration, e Event) {
	e.At = at
	g.s.Events = append(g.s.Events, e)
}

func (g *generator) sortEvents() {
	slices.SortStableFunc(g.s.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
}

func (g *generator) sites() {
	names := []string{"base", "camp", "pier", "mill", "dune"}[:2+g.IntN(4)]
	largest := 1 + g.IntN(min(8, 24/len(names)))
	for i, name := range names {
		site := Site{Name: name, Nodes: 1 + g.IntN(largest)}
		if i == 0 {
			site.Nodes = max(site.Nodes, 2) // so that some island always has a host
		}
		for range min(site.Nodes, 4) {
			site.RAMGiB = append(site.RAMGiB, pick(g, 2, 4, 8, 8, 16, 32))
		}
		site.LAN = Medium{RTT: g.millis(1, 6), Jitter: g.millis(0, 3), Loss: pick(g, 0, 0.01, 0.02, 0.04), Mbit: pick(g, 50.0, 100, 300)}
		g.s.Sites = append(g.s.Sites, site)
	}
	g.straySite = g.IntN(len(names))
}

// links makes a tree, perhaps a ring, and last a spare beside the first link.
func (g *generator) links() {
	sites := g.s.Sites
	for i := 1; i < len(sites); i++ {
		g.link(sites[g.IntN(i)].Name, sites[i].Name, pick(g, "radio", "wifi"), true)
	}
	if len(sites) > 2 && g.oneIn(2) {
		g.link(sites[1].Name, sites[len(sites)-1].Name, "tunnel", true)
	}
	g.link(sites[0].Name, sites[1].Name, "tunnel", false)
}

func (g *generator) link(a, b, kind string, up bool) {
	medium := Medium{
		RTT: g.millis(5, 30), Jitter: g.millis(0, 8), Loss: pick(g, 0, 0.02, 0.02, 0.04),
		Burst: pick(g, 0.0, 2, 3), Mbit: pick(g, 8.0, 20, 50),
	}
	if kind == "tunnel" {
		medium.RTT, medium.MTU = g.millis(40, 120), pick(g, 1280, 1400)
	}
	g.join(a, b, kind, medium, up)
}

func (g *generator) join(a, b, kind string, medium Medium, up bool) {
	g.s.Links = append(g.s.Links, Link{Name: a + "-" + b + "-" + kind, Between: [2]string{a, b}, Kind: kind, Medium: medium, Up: up})
}

func (g *generator) load() {
	g.s.Load = LoadSpec{WritesPerS: pick(g, 200.0, 500, 1000), ReadsPerS: pick(g, 2000.0, 5000), Roaming: pick(g, 0, 0.1, 0.3)}
	for _, class := range []Class{
		{Prefix: "team", Op: OpSet, ValueBytes: [2]int{28, 56}, WriteShare: 0.4, ReadShare: 0.35},
		{Prefix: "stock", Op: OpIncr, ValueBytes: [2]int{8, 8}, WriteShare: 0.3, ReadShare: 0.25},
		{Prefix: "beds", Op: OpCAS, ValueBytes: [2]int{8, 16}, WriteShare: 0.1, ReadShare: 0.25},
		{Prefix: "note", Op: OpDel, ValueBytes: [2]int{48, pick(g, 160, 400, 2000)}, WriteShare: 0.2, ReadShare: 0.15},
	} {
		class.Keys, class.Zipf, class.Local = pick(g, 100, 1000, 4000), pick(g, 0, 0.5, 0.99), pick(g, 0.2, 0.6, 0.9)
		g.s.Load.Classes = append(g.s.Load.Classes, class)
	}
}
