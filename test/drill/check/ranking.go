package check

import (
	"fmt"
	"slices"
	"strings"
)

// reason is why one write ranks no lower than another. A cycle is blamed on the
// last of its reasons in this list.
type reason uint8

const (
	inLadder reason = iota // from a rung to its write, or to the rung beneath
	initial
	laterStamp
	onItsNode
	sameHost
	matched
	inSession
	shownByNode
	sentEarlier
	atTheEnd
	overdue
)

var reasons = [...]struct {
	promise Promise
	floor   string
}{
	inLadder:    {OneOrder, ""},
	initial:     {OneOrder, "every write follows it"},
	laterStamp:  {OneOrder, "its stamp is earlier"},
	onItsNode:   {OneOrder, "the node already held it"},
	sameHost:    {OneOrder, "the settled island had already ordered it"},
	matched:     {OneOrder, "it is what the write found"},
	inSession:   {SessionForward, "the session had already seen it"},
	shownByNode: {SessionForward, "its node had already shown it"},
	sentEarlier: {SessionForward, "the session had sent it earlier"},
	atTheEnd:    {NoLoss, "it must last"},
	overdue:     {Fresh, "it was due at that node"},
}

// edge says that its owner ranks no lower than to, by the evidence of a step.
type edge struct {
	to, next    int32
	step, since int32
	why         reason
}

// graph has a vertex for each write, then one for each rung, which stands for
// all the writes up to it. Only the edges that leave writes are stored.
type graph struct {
	heads []int32 // by write
	edges []edge

	// For Tarjan's search.
	order, low []int32
	stack      []int32
	path       []cursor
}

// cursor walks a vertex's edges.
type cursor struct{ vertex, next int32 }

// Values of cursor.next other than an index in edges.
const (
	toBase    = none // for a write, the initial value; for a rung, the one beneath
	toWrite   = -2
	exhausted = -3
)

func (g *graph) reset(writes, steps int) {
	g.heads, g.edges = reserve(g.heads[:0], writes), reserve(g.edges[:0], 2*steps)
	for range writes {
		g.heads = append(g.heads, toBase)
	}
}

func (g *graph) link(from int32, e edge) {
	e.next = g.heads[from]
	g.heads[from] = int32(len(g.edges))
	g.edges = append(reserve(g.edges, 1), e)
}

func (r *register) rungVertex(rung int32) int32 { return int32(len(r.writes)) + rung }

func (r *register) isWrite(vertex int32) bool { return int(vertex) < len(r.writes) }

func (r *register) edgesOf(vertex int32) cursor {
	if r.isWrite(vertex) {
		return cursor{vertex, r.graph.heads[vertex]}
	}
	return cursor{vertex, toWrite}
}

func (r *register) nextEdge(c *cursor) (edge, bool) {
	switch {
	case c.next >= 0:
		e := r.graph.edges[c.next]
		c.next = e.next
		return e, true
	case c.next == exhausted:
		return edge{}, false
	case r.isWrite(c.vertex):
		c.next = exhausted
		return edge{to: 0, why: initial, step: none}, true
	}
	rung := &r.ladders.rungs[int(c.vertex)-len(r.writes)]
	if c.next == toWrite {
		c.next = toBase
		return edge{to: rung.write}, true
	}
	c.next = exhausted
	return edge{to: c.vertex - 1}, !rung.bottom
}

// checkRanking reports each set of two or more writes that all rank no lower
// than each other: a strongly connected component.
func (r *register) checkRanking() {
	const done = 1<<31 - 1
	g, size := &r.graph, len(r.writes)+len(r.ladders.rungs)
	g.order, g.low = slices.Grow(g.order[:0], size)[:size], slices.Grow(g.low[:0], size)[:size]
	clear(g.order)
	count := int32(0)
	enter := func(v int32) {
		count++
		g.order[v], g.low[v] = count, count
		g.stack, g.path = append(reserve(g.stack, 1), v), append(reserve(g.path, 1), r.edgesOf(v))
	}
	for root := range int32(len(r.writes)) {
		if g.order[root] == 0 {
			enter(root)
		}
		for len(g.path) > 0 {
			c := &g.path[len(g.path)-1]
			v := c.vertex
			if e, ok := r.nextEdge(c); ok {
				if g.order[e.to] == 0 {
					enter(e.to)
				} else {
					g.low[v] = min(g.low[v], g.order[e.to])
				}
				continue
			}
			if g.path = g.path[:len(g.path)-1]; len(g.path) > 0 {
				parent := g.path[len(g.path)-1].vertex
				g.low[parent] = min(g.low[parent], g.low[v])
			}
			if g.low[v] != g.order[v] {
				continue
			}
			first := len(g.stack) - 1
			for g.stack[first] != v {
				first--
			}
			r.checkComponent(g.stack[first:])
			for _, member := range g.stack[first:] {
				g.order[member] = done
			}
			g.stack = g.stack[:first]
		}
	}
}

// hop is a step along a cycle: from one write to another, through any rungs.
type hop struct {
	from int32
	edge
}

func (r *register) checkComponent(members []int32) {
	oldest, writes := int32(len(r.writes)), 0
	for _, v := range members {
		if r.isWrite(v) {
			oldest, writes = min(oldest, v), writes+1
		}
	}
	if writes < 2 {
		return
	}
	// The oldest write has no business above any other, so the way out of it is
	// likely to be the fault.
	inside := make(map[int32]bool, len(members))
	for _, v := range members {
		inside[v] = true
	}
	cycle := r.route(oldest, inside, func(v int32) bool { return v != oldest && r.isWrite(v) })
	cycle = append(cycle, r.route(cycle[0].to, inside, func(v int32) bool { return v == oldest })...)
	worst := cycle[0]
	for _, h := range cycle {
		if h.why > worst.why && cycle[0].why < inSession {
			worst = h
		}
	}
	at := r.writes[worst.to].start
	if worst.why != atTheEnd {
		at = r.steps[worst.step].End
	}
	r.found.report(reasons[worst.why].promise, at, int(r.key), func() string { return r.tellCycle(cycle) })
}

// route finds a shortest way within a component from a write to a goal.
func (r *register) route(from int32, inside map[int32]bool, goal func(int32) bool) []hop {
	came := map[int32]hop{from: {}}
	for queue := []int32{from}; ; queue = queue[1:] {
		c := r.edgesOf(queue[0])
		for e, ok := r.nextEdge(&c); ok; e, ok = r.nextEdge(&c) {
			if _, met := came[e.to]; met || !inside[e.to] {
				continue
			}
			came[e.to] = hop{c.vertex, e}
			if goal(e.to) {
				return r.retrace(came, from, e.to)
			}
			queue = append(queue, e.to)
		}
	}
}

func (r *register) retrace(came map[int32]hop, from, to int32) (hops []hop) {
	for v := to; v != from; {
		h := came[v]
		if v = h.from; r.isWrite(v) {
			h.to, to = to, v
			hops = append(hops, h)
		}
	}
	slices.Reverse(hops)
	return hops
}

func (r *register) tellCycle(cycle []hop) string {
	const most = 6
	var parts []string
	for _, h := range cycle[:min(len(cycle), most)] {
		text := fmt.Sprintf("%v came after %v", r.tellWrite(h.from), r.tellWrite(h.to))
		switch {
		case h.why == atTheEnd:
			text = fmt.Sprintf("%s ends with %v in place of %v", r.Nodes[h.step], r.tellWrite(h.from), r.tellWrite(h.to))
		case h.step != none && h.step != r.writes[h.from].step:
			text = fmt.Sprintf("%v found %v in place of %v", r.tell(h.step), r.tellWrite(h.from), r.tellWrite(h.to))
		}
		text += " (" + reasons[h.why].floor
		if h.why == inSession && h.since != r.writes[h.to].step {
			text += " in " + r.tell(h.since).String()
		}
		parts = append(parts, text+")")
	}
	if len(cycle) > most {
		parts = append(parts, fmt.Sprintf("%d more steps close the circle", len(cycle)-most))
	}
	return strings.Join(parts, "; yet ")
}
