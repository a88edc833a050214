package view

import (
	"cmp"
	"container/heap"
	"slices"
	"time"
)

// A Tree is the routes between one root and every member of a view. It is
// immutable and safe to share.
type Tree struct {
	graph    *graph
	branches []branch // by slot; a leaf's is found when it is asked for
	routed   int32
	relays   []*Advert
	radius   time.Duration
}

type branch struct {
	parent    *Advert
	roundTrip time.Duration
	onward    time.Duration // the weight of a route up to here and through it
	turn      int32         // in which it was settled, from 1
}

func (t *Tree) branch(id string) branch {
	slot, ok := t.graph.slots[id]
	switch {
	case !ok || t.graph.bySlot[slot] == nil:
		return branch{}
	case t.branches[slot].turn == 0:
		return t.hang(t.graph.bySlot[slot])
	}
	return t.branches[slot]
}

// hang gives a leaf the parent that Dijkstra's algorithm would have.
func (t *Tree) hang(leaf *Advert) (b branch) {
	var best branch
	for i, slot := range leaf.peers {
		via := t.branches[slot]
		if via.turn == 0 || best.turn != 0 && cmp.Or(cmp.Compare(via.onward, best.onward), cmp.Compare(via.turn, best.turn)) > 0 {
			continue
		}
		if edge, ok := leaf.edge(i, t.graph.bySlot[slot]); ok {
			best, b = via, branch{parent: t.graph.bySlot[slot], roundTrip: via.roundTrip + edge.Cost}
		}
	}
	return b
}

// Parent is id's next hop to the root, or "" for the root and for a stranger.
func (t *Tree) Parent(id string) string {
	if parent := t.branch(id).parent; parent != nil {
		return parent.ID
	}
	return ""
}

// RoundTrip is the sum of the link costs from id to the root.
func (t *Tree) RoundTrip(id string) time.Duration { return t.branch(id).roundTrip }

// Relays reports whether another site's way to the root passes through id.
func (t *Tree) Relays(id string) bool {
	return slices.ContainsFunc(t.relays, func(a *Advert) bool { return a.ID == id })
}

// Radius is the greatest round trip.
func (t *Tree) Radius() time.Duration { return t.radius }

const (
	// Every hop inside a site weighs the same, so that noise in their costs
	// cannot make two hops look shorter than one.
	hopWeight = 3 * time.Millisecond
	// A cache that carries the feed must become a keeper, so a long detour is better.
	cacheWeight = time.Second
	// So is one that avoids a failing link.
	failingWeight = time.Second
	// A node without a working disk forwards nothing, so any detour is better.
	diskWeight = time.Hour

	// A cell feeds fanOut others. Past that, a detour of up to fullWeight is better,
	// or the host of a flat network would send the feed once for every site.
	fanOut     = 6
	fullWeight = 100 * time.Millisecond
)

// grow is Dijkstra's algorithm with three changes. The first node that it settles
// in a cell is that cell's only entry, so the tree crosses into each cell once.
// Handicaps steer it among nearly equal routes to one gateway for each cell.
// And a crossing weighs more as its sender is given others.
// It leaves the leaves out.
func (g *graph) grow(root string) *Tree {
	t := &Tree{graph: g, branches: make([]branch, len(g.bySlot))}
	slot, ok := g.slots[root]
	if !ok || g.bySlot[slot] == nil {
		return t
	}
	places := g.places()
	entered := make([]bool, len(g.members)+1) // by cell
	// The best offer so far from inside a node's cell. Offers from outside may
	// yet be void, so they must not displace it.
	inside := make([]time.Duration, len(g.bySlot))
	fed := newCrossings(places, len(entered), slot)
	offers := offerHeap{{to: g.bySlot[slot]}}
	for len(offers) > 0 {
		o := heap.Pop(&offers).(offer)
		from := o.to
		cell := places[from.slot].cell
		isEntry := o.parent == nil || places[o.parent.slot].cell != cell
		if t.branches[from.slot].turn != 0 || isEntry && entered[cell] {
			continue
		}
		if isEntry && o.parent != nil {
			if load := fed.weight(o.parent); load > o.load {
				o.weight, o.load = o.weight+load-o.load, load
				heap.Push(&offers, o)
				continue
			}
			fed.add(o.parent)
			t.relays = append(t.relays, o.parent)
		}
		entered[cell] = true
		if t.routed++; o.parent != nil {
			o.weight += relayWeight(from)
		}
		t.branches[from.slot] = branch{o.parent, o.roundTrip, o.weight, t.routed}

		for i, slot := range from.peers {
			to, p := g.bySlot[slot], places[slot]
			weight := o.weight + hopWeight
			local := p.cell == cell
			if to == nil || t.branches[slot].turn != 0 || !local && entered[p.cell] || local && inside[slot] != 0 && inside[slot] <= weight {
				continue
			}
			if g.core[slot] == nil { // only the radius needs it now
				inside[slot], t.branches[slot].roundTrip = weight, o.roundTrip+from.Links[i].Cost
				continue
			}
			edge, ok := from.edge(i, to)
			if !ok {
				continue
			}
			if local {
				inside[slot] = weight
			} else {
				thin := g.thinWeight(from, to, edge)
				edge.Cost = cmp.Or(g.onlyPath(from, to, edge), edge.Cost)
				weight = o.weight + crossingWeight(edge, isEntry, to, p, thin)
			}
			heap.Push(&offers, offer{from, to, o.roundTrip + edge.Cost, weight, 0, p.rank, places[from.slot].rank})
		}
	}
	for _, b := range t.branches {
		t.radius = max(t.radius, b.roundTrip)
	}
	return t
}

// relayWeight is the price of passing through a. A node that is slow or still catching
// up would hold back all that are below it.
func relayWeight(a *Advert) time.Duration {
	switch {
	case !a.DiskOK:
		return diskWeight
	case a.Cache:
		return cacheWeight
	case a.Standing != Ready || a.Slow():
		return hopWeight
	}
	return 0
}

// crossingWeight is a link's cost plus half as much again for each handicap.
// Half is what hysteresis lets the costs of two like links differ by.
func crossingWeight(edge Link, fromEntry bool, to *Advert, p place, thin time.Duration) time.Duration {
	handicaps := time.Duration(min(p.inCell, gateways))
	if !fromEntry {
		handicaps++
	}
	if to.Standing != Ready && thin == 0 || to.Slow() { // behind a thin link all lapse, one after another
		handicaps += gateways + 1
	}
	weight := edge.Cost + handicaps*(edge.Cost/2+hopWeight) + relayWeight(to) + thin
	if edge.Failing {
		weight += failingWeight
	}
	return weight
}

// crossings counts the cells that each node and each cell feeds in a growing tree.
type crossings struct {
	places         []place
	rootCell       int32
	bySlot, byCell []int32
}

func newCrossings(places []place, cells int, root int32) crossings {
	return crossings{places, places[root].cell, make([]int32, len(places)), make([]int32, cells)}
}

func (c crossings) add(from *Advert) {
	c.bySlot[from.slot]++
	c.byCell[c.places[from.slot].cell]++
}

// weight is the price of one more crossing from a node. A full node counts apart
// from its cell, so where there is no way round that, its hubs share the work.
// Relays also take turns, so that they share the remaining sites evenly.
func (c crossings) weight(from *Advert) time.Duration {
	cell := c.places[from.slot].cell
	weight := time.Duration(c.byCell[cell]/fanOut+c.bySlot[from.slot]/fanOut) * fullWeight
	if cell != c.rootCell {
		weight += time.Duration(c.byCell[cell]) * hopWeight
	}
	return weight
}

// An offer is a way to reach a node. Ranks break ties, so the order is total.
type offer struct {
	parent, to       *Advert
	roundTrip        time.Duration
	weight           time.Duration
	load             time.Duration // the part of weight that is for the parent's other crossings
	rank, parentRank int32
}

type offerHeap []offer

func (h offerHeap) Len() int      { return len(h) }
func (h offerHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *offerHeap) Push(o any)   { *h = append(*h, o.(offer)) }

func (h offerHeap) Less(i, j int) bool {
	a, b := &h[i], &h[j]
	if a.weight != b.weight {
		return a.weight < b.weight
	}
	return a.rank < b.rank || a.rank == b.rank && a.parentRank < b.parentRank
}

func (h *offerHeap) Pop() any {
	last := len(*h) - 1
	o := (*h)[last]
	*h = (*h)[:last]
	return o
}
