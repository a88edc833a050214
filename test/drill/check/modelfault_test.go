package check

import (
	"fmt"
	"math/big"
	"slices"
	"time"
)

func (m *model) fault() {
	n := m.rng.IntN(len(m.nodes))
	switch kind := m.rng.IntN(6); {
	case kind <= 1:
		sides := 1 + kind*(1+m.rng.IntN(2))
		for n, island := range m.islands {
			if island >= 0 {
				m.islands[n] = m.rng.IntN(sides)
			}
		}
	case kind == 2 && m.nodes[n].group != nil:
		n = m.nodes[n].group.host
		fallthrough
	case m.islands[n] >= 0 && kind == 3:
		m.islands[n], m.nodes[n].killed = -1, m.rng.IntN(3) > 0
	default:
		if n = slices.Index(m.islands, -1); n < 0 {
			return
		}
		m.revive(n)
	}
	m.applyChange()
}

func (m *model) revive(n int) {
	m.islands[n] = 0
	if node := m.nodes[n]; node.killed {
		wipe := m.rng.IntN(3) == 0
		m.run.Starts = append(m.run.Starts, Start{m.now, n, wipe})
		node.killed = false
		clear(node.owed)
		for i := range node.gaps {
			node.gaps[i].restarted = true
		}
		if wipe {
			node.has = new(big.Int)
		}
	}
}

func (m *model) healAll() {
	for n := range m.nodes {
		m.revive(n)
	}
	m.applyChange()
}

// applyChange stops each group whose island changed, and elects again a little later.
func (m *model) applyChange() {
	m.run.Changes = append(m.run.Changes, Change{At: m.now, Islands: slices.Clone(m.islands)})
	for _, n := range m.members(-1) {
		m.nodes[n].group, m.nodes[n].mergeBy, m.nodes[n].behind = nil, never, true
	}
	for island := range 3 {
		if members := m.members(island); len(members) > 0 && !m.intact(members, len(m.run.Changes)-2) {
			m.regroup(members)
		}
	}
}

// intact reports whether some nodes have been exactly one island from a change on.
func (m *model) intact(members []int, from int) bool {
	for _, c := range m.run.Changes[from:] {
		for n, label := range c.Islands {
			if (label >= 0 && label == c.Islands[members[0]]) != slices.Contains(members, n) {
				return false
			}
		}
	}
	return true
}

func (m *model) regroup(members []int) {
	var olds []*group
	for _, n := range members {
		if g := m.nodes[n].last; !slices.Contains(olds, g) && !m.nodes[n].behind {
			olds = append(olds, g)
		}
	}
	m.lingerOrStop(members)
	delay := m.between(tick, 2*time.Second)
	if m.bug == slowElection {
		delay += 5 * time.Second
	}
	change := len(m.run.Changes) - 1
	m.after(delay, func() {
		if len(members) > 1 && m.intact(members, change) {
			m.elect(members, m.seal(members, olds))
		}
	})
}

// seal returns what the next host starts from. With no merge, that is all that the members hold.
func (m *model) seal(members []int, olds []*group) *big.Int {
	if len(olds) != 1 || m.bug == skipSeal {
		return new(big.Int)
	}
	if slices.Contains(members, olds[0].host) || slices.Contains(members, olds[0].standby) {
		return or(m.union(members), olds[0].knows)
	}
	return m.union(members)
}

// lingerOrStop lets a whole group go on until it notices a merge.
func (m *model) lingerOrStop(members []int) {
	for _, n := range members {
		node := m.nodes[n]
		if g := node.group; g != nil && slices.ContainsFunc(g.members, func(k int) bool { return !slices.Contains(members, k) }) {
			node.group = nil
		}
		node.behind = node.behind || len(members) == 1
	}
}

func (m *model) elect(members []int, sealed *big.Int) {
	m.epochs++
	order := m.rng.Perm(len(members))
	g := &group{members: members, host: members[order[0]], standby: members[order[1]], epoch: fmt.Sprint(m.epochs), skew: m.between(0, time.Second)}
	g.knows = or(m.nodes[g.host].has, sealed)
	m.nodes[g.host].has, m.nodes[g.standby].has = g.knows, or(m.nodes[g.standby].has, g.knows)
	for _, n := range members {
		node := m.nodes[n]
		node.group, node.last, node.mergeBy = g, g, min(node.mergeBy, m.now+m.between(3*time.Second, 26*time.Second))
		for w := range node.owed {
			if g.knows.Bit(w) == 0 && !slices.Contains(members, m.writes[w].writer) {
				delete(node.owed, w)
			}
		}
		if node.behind {
			m.after(m.between(0, time.Second), func() {
				if node.group == g {
					node.has, node.behind = m.union(members), false
				}
			})
		}
		m.after(m.between(0, 3*time.Second), func() { m.repair(node, g) })
	}
}

// repair brings a node what it is owed, if its island has it.
func (m *model) repair(node *modelNode, g *group) {
	if node.group != g {
		return
	}
	all := m.union(g.members)
	for w := range node.owed {
		if all.Bit(w) == 1 {
			node.has = or(node.has, m.writes[w].saw)
		}
	}
}
