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

// prioritise lowers a node's priority in a crowd. Real nodes have a processor
// each. Here the network and the apps go first, so that they keep time, and then
// the nodes that others wait for.
func (m *Mesh) prioritise(node, pid int) {
	own, err := unix.SchedGetAttr(0, 0)
	if err != nil || len(m.nodes) <= cores.Crowd {
		return
	}
	nice := ordinaryNice
	if scenario.Place(m.scenario.Nodes(), node) < busyPerSite {
		nice = busyNice
	}
	// The group stands for all its threads. This fails only if the node has ended.
	_ = unix.Setpriority(unix.PRIO_PGRP, pid, int(own.Nice)+nice)
}

// turn places a node of a crowd. The ordinary ones go round all the cores. The busy
// ones start from the end that the emulator does not use, each site's best first.
func (m *Mesh) turn(node int) int {
	if len(m.nodes) <= cores.Crowd {
		return cores.Anywhere
	}
	nodes := m.scenario.Nodes()
	place, site := scenario.Place(nodes, node), nodes[node].Site
	if place >= busyPerSite {
		return node - busyPerSite*site
	}
	return -1 - place*len(m.scenario.Sites) - site
}
