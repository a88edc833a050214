package mesh

import (
	"golang.org/x/sys/unix"

	"atoll/test/drill/cores"
	"atoll/test/drill/scenario"
)

const (
	// A site's best few serve all the others, and need ten times the processor.
	busyPerSite            = 3
	busyNice, ordinaryNice = 5, 17
)

// Placement is a node's turn for cores.Confine, and how much nicer it is than the drill. Both matter only in a crowd.
//
// Real nodes have a processor each. Here the network and the apps go first, so that they keep time, and then
// the nodes that others wait for. The ordinary ones go round all the cores. The busy
// ones start from the end that the emulator does not use, each site's best first.
func Placement(nodes []scenario.Node, node int) (turn, nice int) {
	if len(nodes) <= cores.Crowd {
		return cores.Anywhere, 0
	}
	place, site, sites := scenario.Place(nodes, node), nodes[node].Site, nodes[len(nodes)-1].Site+1
	if place >= busyPerSite {
		return node - busyPerSite*site, ordinaryNice
	}
	return -1 - place*sites - site, busyNice
}

// prioritise lowers a node's priority in a crowd.
func (m *Mesh) prioritise(node, pid int) {
	own, err := unix.SchedGetAttr(0, 0)
	if _, nice := Placement(m.scenario.Nodes(), node); err == nil && nice != 0 {
		// The group stands for all its threads. This fails only if the node has ended.
		_ = unix.Setpriority(unix.PRIO_PGRP, pid, int(own.Nice)+nice)
	}
}

func (m *Mesh) turn(node int) int {
	turn, _ := Placement(m.scenario.Nodes(), node)
	return turn
}
