package view

import (
	"iter"
	"slices"
	"sync"
	"time"
)

// A View is the island as one node sees it: the connected component of the
// graph that holds that node. It is immutable and safe to share.
type View struct {
	Self    *Advert
	Members []*Advert // best rank first
	Whole   []*Advert // those of them that have a whole copy
	Absent  int       // how many known nodes are outside it, but for forgotten ones
	// Left is when each of those left it, or this node started.
	Left []time.Duration
	// BrokeAt is the last time that any link worked which a member has since lost. It dates a break.
	BrokeAt time.Duration
	// SlowJoin is how long a join takes over a very long path that a member's search has found, or 0.
	SlowJoin time.Duration
	// Parting says that a member has given up a flapping path, and no other leads to the nodes beyond it. They will not be back soon.
	Parting bool

	slots  map[string]int32
	bySlot []*Advert // nil for a node outside the island
	graph  *graph

	leaving   bool    // a member has given up a path, whether or not another is left
	partsFrom []*site // of the nodes that members are leaving

	// See Searching.
	searchers bool
	sweptAt   time.Duration
}

func (v *View) listWhole() {
	for _, a := range v.Members {
		if a.Standing >= Owing {
			v.Whole = append(v.Whole, a)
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
	members []*Advert // best rank first
	slots   map[string]int32
	bySlot  []*Advert

	places func() []place // by slot; computed on first use
	thin   func() []thinEdge
	wide   func() []bool

	mutex sync.Mutex // guards trees
	trees map[string]*Tree
	work  *workCounts // may be nil
}

func newGraph(v *View) *graph {
	g := &graph{members: v.Members, slots: v.slots, bySlot: v.bySlot}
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
			g.work.routed.Add(uint64(len(g.members)))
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
	places := make([]place, len(g.bySlot))
	var cellSizes []int32
	hasSound, hasRoomy := map[int32]bool{}, map[int32]bool{}
	siteSizes := map[string]int32{}
	for rank, a := range g.members {
		p := &places[a.slot]
		if p.cell == 0 {
			cellSizes = append(cellSizes, 0)
			cell := int32(len(cellSizes))
			p.cell = cell
			walk(g.bySlot, a,
				func(_, to *Advert) bool { return places[to.slot].cell == 0 && to.Site == a.Site },
				func(_, to *Advert) { places[to.slot].cell = cell })
		}
		p.rank, p.inCell, p.inSite = int32(rank), cellSizes[p.cell-1], siteSizes[a.Site]
		if a.DiskOK && (!hasSound[p.cell] || !hasRoomy[p.cell] && !a.Room.Outgrown) {
			p.sound, hasSound[p.cell], hasRoomy[p.cell] = true, true, !a.Room.Outgrown
		}
		cellSizes[p.cell-1]++
		siteSizes[a.Site]++
	}
	return places
}

// walk goes breadth first from start along the edges that follow allows, and
// calls reach for each. After reach(_, to), follow must refuse that node, as it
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
				reach(from, to)
				queue = append(queue, to)
			}
		}
	}
}
