package view

import (
	"iter"
	"slices"
	"sync"
	"time"

	"atoll/internal/data/timers"
)

// A View is the island as one node sees it: the connected component of the
// graph that holds that node. It is immutable and safe to share.
type View struct {
	Self    *Advert
	Members []*Advert // best rank first
	Core    []*Advert // those of them that are not leaves, and this node. No other has a notice or an account, or can be elected
	Whole   []*Advert // those of them that have a whole copy
	Absent  int       // how many known nodes are outside it, but for forgotten ones
	// SoloAbsent says that one of those goes on alone, or may, since this process has not seen it.
	SoloAbsent bool
	// Left is when each of those left it, or this node started.
	Left []time.Duration
	// Unmet is how many of them are of this node's site, and have not been seen since it started. UnmetAbove of those outrank it.
	Unmet, UnmetAbove int
	// BrokeAt is the last time that any link worked which a member has since lost. It dates a break.
	BrokeAt time.Duration
	// LongestTrip is the greatest that any node which this process has seen is set to, or has measured.
	LongestTrip timers.Trip
	// SlowJoin is how long a join takes over a very long path that a member's search has found, or 0.
	SlowJoin time.Duration
	// Parting says that a member has given up a flapping path, and no other leads to the nodes beyond it. They will not be back soon.
	Parting bool

	slots  map[string]int32
	bySlot []*Advert // nil for a node outside the island
	core   []*Advert // likewise, and nil outside Core
	stems  []int32   // by slot: a node of Core that each other member has an edge with
	order  []int32   // the slots of Members
	graph  *graph

	leaving   bool    // a member has given up a path, whether or not another is left
	partsFrom []*site // of the nodes that members of this site are leaving

	// See Searching.
	searchers int
	sweptAt   time.Duration
}

// list makes the lists of members, from all known slots in the order of rank.
func (v *View) list(ranked []int32) {
	v.Members, v.order = make([]*Advert, 0, len(ranked)), make([]int32, 0, len(ranked))
	for _, slot := range ranked {
		if a := v.bySlot[slot]; a != nil {
			v.Members, v.order = append(v.Members, a), append(v.order, slot)
		}
		if a := v.core[slot]; a != nil {
			if v.Core = append(v.Core, a); a.Standing >= Owing {
				v.Whole = append(v.Whole, a)
			}
		}
	}
}

// Mates lists the members of this node's site, itself included, best rank first.
func (v *View) Mates() iter.Seq[*Advert] {
	return func(yield func(*Advert) bool) {
		for _, slot := range v.order {
			sited := v.core[slot]
			if sited == nil { // a leaf is of its stem's site
				sited = v.core[v.stems[slot]]
			}
			if sited.Site == v.Self.Site && !yield(v.bySlot[slot]) {
				return
			}
		}
	}
}

// Member returns a member's advert, or nil if id is not in the island.
func (v *View) Member(id string) *Advert {
	if slot, ok := v.slots[id]; ok {
		return v.bySlot[slot]
	}
	return nil
}

// NotIn lists the members whose adverts another view lacks, or has in another version. Most views differ in only a few.
func (v *View) NotIn(other *View) iter.Seq[*Advert] {
	return func(yield func(*Advert) bool) {
		for slot, a := range v.bySlot {
			if a != nil && a != other.at(int32(slot)) && !yield(a) {
				return
			}
		}
	}
}

// Tree returns the routes between root and every member. Nodes that hold the
// same adverts compute the same tree. If root is no member, the tree is empty.
// Views with the same routes return the same pointer.
func (v *View) Tree(root string) *Tree { return v.graph.tree(root) }

// maxTrees bounds a graph's cache. A node needs one or two at a time.
const maxTrees = 8

// A graph is the part of a view that decides routes. Successive views share
// one, and so its trees, while only notices and addresses change.
type graph struct {
	members      []*Advert // best rank first
	slots        map[string]int32
	bySlot       []*Advert
	core         []*Advert
	stems, order []int32

	places func() []place // by slot; computed on first use
	thin   func() []thinEdge
	wide   func() []bool

	mutex sync.Mutex // guards trees
	trees map[string]*Tree
	work  *workCounts // may be nil
}

func newGraph(v *View) *graph {
	g := &graph{members: v.Members, slots: v.slots, bySlot: v.bySlot, core: v.core, stems: v.stems, order: v.order}
	g.places, g.thin, g.wide = sync.OnceValue(g.arrange), sync.OnceValue(g.thinEdges), sync.OnceValue(g.wideSide)
	return g
}

// confirms reports whether two members have an edge.
func (g *graph) confirms(a, b int32) bool {
	i := slices.Index(g.bySlot[a].peers, b)
	if i < 0 {
		return false
	}
	_, ok := g.bySlot[a].edge(i, g.bySlot[b])
	return ok
}

func (g *graph) tree(root string) *Tree {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	t := g.trees[root]
	if t == nil {
		if g.trees == nil || len(g.trees) == maxTrees {
			g.trees = map[string]*Tree{}
		}
		t = g.grow(root)
		if g.trees[root] = t; g.work != nil {
			g.work.routed.Add(uint64(t.routed))
		}
	}
	return t
}

// A place puts a member in its cell: the members of one site that reach each
// other inside it. A site is one cell unless its own network is split.
type place struct {
	rank   int32 // in the island, from 0
	cell   int32 // from 1
	inCell int32 // rank in the cell
	inSite int32 // rank in the site
	sound  bool  // it is the best of its cell whose disk works, or the best of those with room for the store
}

func (g *graph) arrange() []place {
	type cell struct {
		size               int32
		siteSize           *int32
		hasSound, hasRoomy bool
	}
	places, cells, siteSizes := make([]place, len(g.bySlot)), []cell{{}}, map[string]*int32{}
	for _, slot := range g.order {
		a, number := g.core[slot], int32(len(cells))
		if a == nil || places[slot].cell != 0 {
			continue
		}
		if siteSizes[a.Site] == nil {
			siteSizes[a.Site] = new(int32)
		}
		places[slot].cell, cells = number, append(cells, cell{siteSize: siteSizes[a.Site]})
		walk(g.core, a,
			func(_, to *Advert) bool { return places[to.slot].cell == 0 && to.Site == a.Site },
			func(_, to *Advert) { places[to.slot].cell = number })
	}
	for rank, slot := range g.order {
		p := &places[slot]
		if p.cell == 0 {
			p.cell = places[g.stems[slot]].cell
		}
		c := &cells[p.cell]
		p.rank, p.inCell, p.inSite = int32(rank), c.size, *c.siteSize
		if a := g.bySlot[slot]; !c.hasRoomy && a.DiskOK && (!c.hasSound || !a.Room.Outgrown) {
			p.sound, c.hasSound, c.hasRoomy = true, true, !a.Room.Outgrown
		}
		c.size++
		*c.siteSize++
	}
	return places
}

// walk goes breadth first from start along the edges that follow allows, and
// calls reach for each. It goes through no leaf. After reach(_, to), follow must refuse that node, as it
// must always refuse start. Only edges that follow allows are checked at both
// ends, which makes a walk cost little more than one check a node.
func walk(bySlot []*Advert, start *Advert, follow func(from, to *Advert) bool, reach func(from, to *Advert)) {
	queue := append(make([]*Advert, 0, 64), start)
	for next := 0; next < len(queue); next++ {
		from := queue[next]
		for i, slot := range from.peers {
			to := bySlot[slot]
			if to == nil || !follow(from, to) {
				continue
			}
			if _, ok := from.edge(i, to); ok {
				if reach(from, to); !to.Leaf {
					queue = append(queue, to)
				}
			}
		}
	}
}
