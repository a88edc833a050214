package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/mesh/view"
	"atoll/test/drill/check"
	"atoll/test/drill/netmodel"
)

// Nodes are apart while no path through running nodes joins them. A path that exists ends a
// break once packets have crossed it both ways and word of that has reached both sides, and
// after detourTime in any case. A node that hears sooner stops counting then.
// Only the network begins one, so a false split earns nothing.
// The groups that this leaves are parts: each lies within a true island.

const (
	// lease is the promise of freshness, and so how long a break must last to be a real split.
	lease = 2 * time.Second
	// detourTime is how long nodes may take to find a path that none of them was using.
	detourTime = 3500 * time.Millisecond
	// A route that has carried nothing for idleAfter is not in use.
	idleAfter = time.Second
	// Until this many packets have crossed each way, a handshake may still be waiting for a lost one.
	exchange = 3
	// lookAgain is how often two parts that talk are checked for word of each other.
	lookAgain = 10 * time.Millisecond
)

// breaks is the history of who was apart from whom.
type breaks struct {
	phases  []phase
	gaps    [][][]gap                  // by node and other node, oldest first
	through map[netmodel.Route]traffic // of the open routes between running nodes
	parted  map[[2]int]time.Duration   // by two sites; see flaps.go
	meeting map[[2]int]bool            // packets pass between these two, of different parts
}

type traffic struct {
	packets int // since the route was last idle
	last    time.Duration
}

// A phase is a time in which no part changes. A label is a group's lowest node, or -1 for a node that does not run.
type phase struct {
	from           time.Duration
	islands, parts []int
	holds          []frontier.Frontier // by node, at its end; nil while it lasts
}

// A gap is a break between two nodes, as the first could have timed it. A break
// has several if that node stops in it: each but the last ends with a stop.
type gap struct {
	began      time.Duration     // the break
	from, to   time.Duration     // this gap
	realAt     time.Duration     // when the node has run for a lease in the break
	heardAt    time.Duration     // when word came to the node that the break is over, while others still wait for it; or 0
	left       time.Duration     // of that lease, while the node does not run
	otherHolds frontier.Frontier // when the break began
}

func (g gap) realBy(t time.Duration) bool { return g.realAt < min(t, g.to, cmp.Or(g.heardAt, forever)) }

func newBreaks(nodes int) breaks {
	b := breaks{gaps: make([][][]gap, nodes), through: map[netmodel.Route]traffic{}, meeting: map[[2]int]bool{}, parted: map[[2]int]time.Duration{}}
	for i := range b.gaps {
		b.gaps[i] = make([][]gap, nodes)
	}
	return b
}

// holds is the records in a node's store and tail. For one that is down, those at its death.
func (m *Machine) holds() frontier.Frontier {
	if m.Node == nil {
		return m.heldAtDeath
	}
	holds := m.Node.Copy()
	for _, b := range m.Node.Tail() {
		holds = holds.Add(b.Range)
	}
	return holds
}

func (w *World) phase() *phase { return &w.phases[len(w.phases)-1] }

func (w *World) endOfPhase(i int) time.Duration {
	if i+1 < len(w.phases) {
		return w.phases[i+1].from
	}
	return w.now
}

func (w *World) phaseAt(t time.Duration) phase {
	i := len(w.phases) - 1
	for w.phases[i].from > t && i > 0 {
		i--
	}
	return w.phases[i]
}

// whole reports whether all nodes run, in one part.
func (w *World) whole() bool {
	return len(w.phases) == 0 || !slices.ContainsFunc(w.phase().parts, func(part int) bool { return part != 0 })
}

// gapAt finds the gap between two nodes that includes t, or ends with it.
func (w *World) gapAt(node, other int, t time.Duration) (gap, bool) {
	for _, g := range slices.Backward(w.gaps[node][other]) {
		if g.from < t || g.from == t && g.to == forever {
			return g, t <= g.to
		}
	}
	return gap{}, false
}

// noteBreaks divides the parts after a fault, by the routes in use that it has left.
func (w *World) noteBreaks(islands []int) {
	if len(w.phases) == 0 {
		whole := make([]int, len(islands))
		w.phases = append(w.phases, phase{from: w.now, islands: whole, parts: whole})
	}
	routes := len(w.through)
	maps.DeleteFunc(w.through, func(r netmodel.Route, _ traffic) bool {
		return islands[r.From] < 0 || islands[r.To] < 0 || !w.network.open(r)
	})
	if routes != len(w.through) || !slices.Equal(islands, w.phase().islands) {
		w.divideParts(islands)
	}
}

func (w *World) divideParts(islands []int) {
	last := w.phase()
	w.forgetWord()
	inUse := map[[2]int]bool{}
	for r, t := range w.through {
		if w.now-t.last < idleAfter {
			inUse[[2]int{r.From, r.To}] = true
		}
	}
	parts := components(islands, func(a, b int) bool {
		return islands[a] == islands[b] && last.parts[a] == last.parts[b] && inUse[[2]int{a, b}] && inUse[[2]int{b, a}]
	})
	if slices.Equal(parts, last.parts) && slices.Equal(islands, last.islands) {
		return
	}
	w.beginPhase(islands, parts)
	if first := len(w.phases) - 1; !slices.Equal(parts, islands) {
		w.After(detourTime, func() { w.endDetours(first) })
	}
}

// endDetours joins the parts that have had a path since a phase began, and not used it.
func (w *World) endDetours(first int) {
	if slices.Equal(w.phase().parts, w.phase().islands) {
		return
	}
	w.joinParts(func(a, b int) bool {
		return !slices.ContainsFunc(w.phases[first:], func(p phase) bool {
			return p.islands[a] < 0 || p.islands[a] != p.islands[b] || p.parts[a] == p.parts[b]
		})
	})
}

func (w *World) joinParts(joined func(a, b int) bool) {
	last := w.phase()
	parts := components(last.parts, func(a, b int) bool { return last.parts[a] == last.parts[b] || joined(a, b) })
	if !slices.Equal(parts, last.parts) {
		w.beginPhase(last.islands, parts)
		w.noteMerge()
	}
}

// foundAfter is the first moment, from a fault on, at which each island was one part.
func (w *World) foundAfter(fault time.Duration) time.Duration {
	for i, p := range w.phases {
		if w.endOfPhase(i) > fault && slices.Equal(p.parts, p.islands) {
			return min(max(p.from, fault), fault+detourTime)
		}
	}
	return fault + detourTime
}

// detourSpans lists the times for which a fault parted nodes that still had a path.
func (w *World) detourSpans() (spans []check.Span) {
	for i := 1; i < len(w.phases); i++ {
		began, last := w.phases[i], -1
		for a, part := range began.parts {
			for b := range a {
				if part != a || began.parts[b] != b || !together(w.phases[i-1].parts, a, b) {
					continue
				}
				for k := i; k < len(w.phases) && together(w.phases[k].islands, a, b) && !together(w.phases[k].parts, a, b); k++ {
					last = max(last, k)
				}
			}
		}
		if last >= 0 {
			spans = append(spans, check.Span{From: began.from, To: w.endOfPhase(last)})
		}
	}
	return spans
}

// noteThrough takes a packet that has reached a running node.
func (w *World) noteThrough(r netmodel.Route) {
	if !w.machines[r.From].Running() || !w.network.open(r) {
		return
	}
	t := w.through[r]
	if w.now-t.last >= idleAfter {
		t.packets = 0
	}
	if w.through[r] = (traffic{t.packets + 1, w.now}); len(w.phases) == 0 || w.phase().parts[r.From] == w.phase().parts[r.To] {
		return
	}
	pair := [2]int{min(r.From, r.To), max(r.From, r.To)}
	if w.meeting[pair] || !w.talk(r.From, r.To) {
		return
	}
	w.meeting[pair] = true
	from, to := w.machines[r.From], w.machines[r.To]
	var fromSaid, toSaid *view.Advert // when they were first linked
	var crossing bool
	var look func()
	look = func() {
		linked := w.linked(from, to)
		if linked && fromSaid == nil {
			fromSaid, toSaid = from.Node.Sees(from.ID), to.Node.Sees(to.ID)
		}
		switch parts := w.phase().parts; {
		case !w.talk(r.From, r.To) || together(parts, r.From, r.To):
			delete(w.meeting, pair)
		case linked && w.heardOf(r.From, toSaid) && w.heardOf(r.To, fromSaid):
			delete(w.meeting, pair)
			w.joinParts(func(a, b int) bool { return pair == [2]int{min(a, b), max(a, b)} })
		default:
			if linked {
				// Records can cross from now on, so who held what before must not be judged by the phase's end.
				if !crossing && (from.heard(toSaid) || to.heard(fromSaid)) {
					crossing = true
					w.beginPhase(w.phase().islands, parts)
				}
				w.noteWord(r.From, to, toSaid)
				w.noteWord(r.To, from, fromSaid)
			}
			w.After(lookAgain, look)
		}
	}
	w.After(0, look)
}

// linked reports whether two nodes have the same link to each other.
func (w *World) linked(here, there *Machine) bool {
	if here.Node == nil || there.Node == nil {
		return false
	}
	out, ok := here.Node.Link(there.ID)
	back, okBack := there.Node.Link(here.ID)
	return ok && okBack && out.Session == back.Session
}

// heard reports whether a node has another in its view, by an advert or a later one.
// A view that has only an earlier one has yet to hear of the break.
func (m *Machine) heard(said *view.Advert) bool {
	seen := m.Node.Sees(said.ID)
	return seen != nil && (seen.Seq >= said.Seq || seen.Boot != said.Boot)
}

// heardOf reports whether every node in one node's part has heard an advert.
func (w *World) heardOf(node int, said *view.Advert) bool {
	return !slices.ContainsFunc(w.machines, func(m *Machine) bool {
		return together(w.phase().parts, node, m.index) && m.Node != nil && !m.heard(said)
	})
}

// noteWord stops the count of a break for those in a node's part that have heard of its end.
// Otherwise one slow node would turn a short break into a real split for all.
func (w *World) noteWord(node int, far *Machine, said *view.Advert) {
	parts := w.phase().parts
	for _, m := range w.machines {
		if !together(parts, node, m.index) || m.Node == nil || !m.heard(said) {
			continue
		}
		for _, other := range w.machines {
			if gaps := w.gaps[m.index][other.index]; together(parts, far.index, other.index) && m.Node.Sees(other.ID) != nil {
				gaps[len(gaps)-1].heardAt = cmp.Or(gaps[len(gaps)-1].heardAt, w.now)
			}
		}
	}
}

// noteWordLost begins a node's count anew if its view has lost the others again before the break has ended.
func (m *Machine) noteWordLost() {
	for other, gaps := range m.w.gaps[m.index] {
		if n := len(gaps) - 1; n >= 0 && gaps[n].to == forever && gaps[n].heardAt != 0 && m.Node.Sees(m.w.machines[other].ID) == nil {
			if g := &gaps[n]; !g.realBy(m.w.now) {
				g.heardAt, g.realAt = 0, m.w.now+lease
			}
		}
	}
}

// forgetWord lets the count of each open break go on, since a fault may have ended a meeting.
func (w *World) forgetWord() {
	for _, row := range w.gaps {
		for _, gaps := range row {
			if n := len(gaps) - 1; n >= 0 && gaps[n].to == forever {
				gaps[n].heardAt = 0
			}
		}
	}
}

// talk reports whether packets have crossed both ways between two nodes of one island.
func (w *World) talk(a, b int) bool {
	carried := func(r netmodel.Route) bool { return w.through[r].packets >= exchange }
	return w.phase().islands[a] == w.phase().islands[b] && !w.justParted(a, b) && w.network.anyPath(a, b, carried) && w.network.anyPath(b, a, carried)
}

func (w *World) beginPhase(islands, parts []int) {
	last := w.phase()
	for _, m := range w.machines {
		last.holds = append(last.holds, m.holds())
	}
	for _, m := range w.machines {
		switch ran, runs := last.parts[m.index] >= 0, parts[m.index] >= 0; {
		case ran && !runs:
			w.stopTiming(m)
		case !ran && runs:
			w.resumeTiming(m)
		}
		for other := range parts {
			was, is := together(last.parts, m.index, other), together(parts, m.index, other)
			if gaps := &w.gaps[m.index][other]; was && !is && w.unmerged(m, w.machines[other]) {
				(*gaps)[len(*gaps)-1].to = forever
			} else if was && !is {
				g := gap{began: w.now, from: w.now, to: forever, realAt: forever, left: lease, otherHolds: last.holds[other]}
				if parts[m.index] >= 0 {
					g.realAt = w.now + lease
				}
				*gaps = append(*gaps, g)
			} else if is && !was {
				(*gaps)[len(*gaps)-1].to = w.now
			}
		}
	}
	w.shareSplits(islands, parts)
	w.logf("the parts are %v", parts)
	w.phases = append(w.phases, phase{from: w.now, islands: islands, parts: parts})
}

// unmerged reports whether two nodes have met since a real split, but too briefly to share an epoch.
// That split then goes on. Otherwise a site on a flapping link would have to stop every read in the mesh.
func (w *World) unmerged(m, other *Machine) bool {
	gaps := w.gaps[m.index][other.index]
	if len(gaps) == 0 || !m.Running() {
		return false
	}
	last := gaps[len(gaps)-1]
	met := last.to
	return last.realBy(met) && w.now-met < lease && m.timingFrom <= last.from && m.followedUntil[other.lastEpoch] < met && other.followedUntil[m.lastEpoch] < met
}

// shareSplits makes a break of over a lease real for all nodes of an island, once it is for one of them.
func (w *World) shareSplits(islands, parts []int) {
	for other := range parts {
		open, first := map[int]*gap{}, map[int]time.Duration{} // by node, by island
		for node, island := range islands {
			if island < 0 || together(parts, node, other) {
				continue
			}
			gaps := w.gaps[node][other]
			open[node] = &gaps[len(gaps)-1]
			first[island] = min(cmp.Or(first[island], forever), open[node].realAt)
		}
		for node, g := range open {
			g.realAt = min(g.realAt, max(first[islands[node]], g.began+lease, w.now))
		}
	}
}

func together(parts []int, a, b int) bool { return a == b || parts[a] >= 0 && parts[a] == parts[b] }

func (w *World) stopTiming(m *Machine) {
	m.stoppedAt = w.now
	for _, gaps := range w.gaps[m.index] {
		if n := len(gaps) - 1; n >= 0 && gaps[n].to == forever {
			g := &gaps[n]
			if g.left = max(g.realAt-w.now, 0); g.left > 0 {
				g.realAt = forever
			}
		}
	}
}

// resumeTiming goes on with a node's count of its breaks. The count begins
// anew after a start, or a freeze that has outlasted the node's lease.
func (w *World) resumeTiming(m *Machine) {
	anew := m.Node == nil || w.now-m.stoppedAt > lease
	if anew {
		m.timingFrom = w.now
	}
	for other, gaps := range w.gaps[m.index] {
		n := len(gaps) - 1
		if n < 0 || gaps[n].to != forever {
			continue
		}
		if g := gaps[n]; anew {
			gaps[n].to = m.stoppedAt
			g.from, g.realAt = w.now, w.now+lease
			w.gaps[m.index][other] = append(gaps, g)
		} else if g.realAt == forever {
			gaps[n].realAt = w.now + g.left
		}
	}
}
