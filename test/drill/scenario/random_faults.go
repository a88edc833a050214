package scenario

import (
	"slices"
	"time"
)

// Splits, link faults and node faults are each drawn in sequence, and
// independently of the others, so that they overlap.

// splits sometimes replaces one split by the next, and sometimes never heals.
func (g *generator) splits() {
	split := false
	for at := g.between(2, 8); at < 34*time.Second; at += g.between(2, 11) {
		if split = !split || g.oneIn(4); split {
			g.add(at, Event{Do: DoSplit, Sides: g.sides()})
		} else {
			g.add(at, Event{Do: DoHeal})
		}
	}
	if split && g.oneIn(2) {
		g.add(g.between(35, 38), Event{Do: DoHeal})
	}
}

// flapFirst puts off all other events. Waits under a flapping path are judged as one, so no other fault may add to them.
func (g *generator) flapFirst() {
	const length = 30 * time.Second
	g.s.Duration += length
	for i := range g.s.Events {
		g.s.Events[i].At += length
	}
	site, down, up := pick(g, g.s.Sites...).Name, g.between(0.2, pick(g, 2.0, 4)), g.between(0.2, pick(g, 1.0, 4))
	for at := 2 * time.Second; at+down < length-5*time.Second; at += down + up {
		g.add(at, Event{Do: DoSplit, Sides: [][]string{{site}, {Rest}}})
		g.add(at+down, Event{Do: DoHeal})
	}
}

// sides parts whole sites, and may send a few nodes astray. Two nodes of the
// first site stay together.
func (g *generator) sides() [][]string {
	var sides [][]string
	site := g.s.Sites[g.straySite]
	most := site.Nodes - 1
	if g.straySite == 0 {
		most--
	}
	if most > 0 && g.oneIn(2) {
		var strays []string
		for _, n := range g.Perm(site.Nodes)[:1+g.IntN(most)] {
			strays = append(strays, NodeID(site.Name, n))
		}
		sides = append(sides, strays)
	}
	order := g.Perm(len(g.s.Sites))
	for len(sides) == 0 || len(order) > 1 && g.oneIn(3) {
		count := 1 + g.IntN(len(order)-1)
		var side []string
		for _, i := range order[:count] {
			side = append(side, g.s.Sites[i].Name)
		}
		sides, order = append(sides, side), order[count:]
	}
	return append(sides, []string{Rest})
}

func (g *generator) linkFaults() {
	live := slices.Clone(g.s.Links[:len(g.s.Links)-1])
	spare := g.s.Links[len(live)]
	at := g.between(1, 6)
	for _, kind := range g.Perm(5) {
		l := pick(g, live...)
		fault, repair := Event{Do: DoLink, Name: l.Name}, Event{Do: DoLink, Name: l.Name}
		switch kind {
		case 0:
			g.add(at, Event{Do: DoSwap, From: live[0].Name, To: spare.Name, Gap: pick(g, 0, 200*time.Millisecond, time.Second)})
			live[0] = spare
			at += g.between(1.5, 4)
			continue
		case 1:
			fault.Up, repair.Up = new(false), new(true)
		case 2:
			fault.OneWay, repair.OneWay = pick(g, l.Between[:]...), None
		case 3:
			fault.Loss, fault.Burst = new(pick(g, 0.05, 0.1)), new(pick(g, 1.5, 3))
			repair.Loss, repair.Burst = new(l.Loss), new(max(l.Burst, 1))
		case 4:
			fault.RTT, fault.Jitter, fault.Mbit = new(g.millis(60, 200)), new(g.millis(5, 30)), new(pick(g, 4.0, 6))
			repair.RTT, repair.Jitter, repair.Mbit = new(l.RTT), new(l.Jitter), new(l.Mbit)
		}
		if at > g.s.Duration-2*time.Second {
			return
		}
		g.add(at, fault)
		if at += g.between(0.5, 7); at > g.s.Duration-2*time.Second {
			return
		}
		g.add(at, repair)
		at += g.between(0.3, 2)
	}
}

// nodeFaults draws episodes, each of which ends with all nodes running. So the
// next one is possible whichever node the host turns out to be.
func (g *generator) nodeFaults() {
	episodes := []func(at time.Duration) (end time.Duration){g.killLeader, g.pauseLeader, g.killSeveral, g.loseDisk, g.mislead}
	g.Shuffle(len(episodes), func(i, j int) { episodes[i], episodes[j] = episodes[j], episodes[i] })
	at := g.between(1, 4)
	for i := 0; at < 31*time.Second; i++ {
		at = episodes[i%len(episodes)](at) + g.between(1.5, 4)
	}
	// After a lost disk, any other may hold the only copy of a write.
	if at < 38*time.Second && !g.lostDisk {
		g.add(at, Event{Do: DoKill, Node: g.leader()})
	}
}

// leader names a role in an island that is sure to have two nodes.
func (g *generator) leader() string {
	role := pick(g, Host, Host, Standby)
	if i := g.IntN(len(g.s.Sites)); i != g.straySite && g.s.Sites[i].Nodes > 1 {
		return role + "@" + g.s.Sites[i].Name
	}
	return role
}

func (g *generator) killLeader(at time.Duration) time.Duration {
	g.add(at, Event{Do: DoKill, Node: g.leader()})
	at += g.between(0.2, 6)
	g.add(at, Event{Do: DoStart, Node: Last, Disk: DiskKept})
	return at
}

func (g *generator) pauseLeader(at time.Duration) time.Duration {
	pause := g.between(0.2, 6)
	g.add(at, Event{Do: DoPause, Node: g.leader(), For: pause})
	return at + pause
}

// killSeveral cuts the power of the top nodes, of a site, or of the whole mesh.
func (g *generator) killSeveral(at time.Duration) time.Duration {
	nodes := g.s.Nodes()
	switch site := g.IntN(len(g.s.Sites)); g.IntN(5) {
	case 0, 1:
		slices.SortFunc(nodes, CompareRank)
		nodes = nodes[len(nodes)-2-g.IntN(2):]
	case 2, 3:
		nodes = slices.DeleteFunc(nodes, func(n Node) bool { return n.Site != site })
	}
	end := at
	for _, n := range nodes {
		back := at + pick(g, time.Second, 2*time.Second, 4*time.Second)
		g.add(at, Event{Do: DoKill, Node: n.ID})
		g.add(back, Event{Do: DoStart, Node: n.ID, Disk: DiskKept})
		end = max(end, back)
	}
	return end
}

// loseDisk strikes a node that is likely to lead, and pauses another meanwhile.
func (g *generator) loseDisk(at time.Duration) time.Duration {
	nodes := g.s.Nodes()
	slices.SortFunc(nodes, func(a, b Node) int { return CompareRank(b, a) })
	victim := 1 + g.IntN(min(3, len(nodes)-1)) // not the founder
	disk := pick(g, DiskEmpty, DiskOld, DiskEmpty, DiskOld, DiskKept)
	if g.lostDisk {
		disk = DiskKept
	}
	g.lostDisk = g.lostDisk || disk != DiskKept
	down, pause := g.between(0.5, 4), g.between(0.5, 4)
	g.add(at, Event{Do: DoKill, Node: nodes[victim].ID})
	g.add(at, Event{Do: DoPause, Node: pick(g, slices.Delete(slices.Clone(nodes), victim, victim+1)...).ID, For: pause})
	g.add(at+down, Event{Do: DoStart, Node: nodes[victim].ID, Disk: disk})
	return at + max(down, pause)
}

// mislead changes a node's addresses and another's clock.
func (g *generator) mislead(at time.Duration) time.Duration {
	anyNode := func() string { return pick(g, g.leader(), pick(g, g.s.Nodes()...).ID) }
	g.add(at, Event{Do: DoClock, Node: anyNode(), Offset: pick(g, -time.Hour, -90*time.Second, 3*time.Second, 24*time.Hour)})
	g.add(at, Event{Do: DoReaddress, Node: anyNode()})
	return at
}
