package mesh

import (
	"golang.org/x/sys/unix"

	"atoll/internal/drill/scenario"
)

const (
	// In a mesh of more than crowd nodes, dozens are waiting for a core at any moment.
	crowd = 64
	// A site's best few serve all the others, and need ten times the processor.
	busyPerSite            = 3
	busyNice, ordinaryNice = 5, 17
)

// prioritise lowers a node's priority in a crowd. Real nodes have a processor
// each. Here the network and the apps go first, so that they keep time, and then
// the nodes that others wait for.
func (m *Mesh) prioritise(node, pid int) {
	own, err := unix.SchedGetAttr(0, 0)
	if err != nil || len(m.nodes) <= crowd {
		return
	}
	nice := ordinaryNice
	if scenario.Place(m.scenario.Nodes(), node) < busyPerSite {
		nice = busyNice
	}
	// The group stands for all its threads. This fails only if the node has ended.
	_ = unix.Setpriority(unix.PRIO_PGRP, pid, int(own.Nice)+nice)
}

// coresFor gives each ordinary node of a crowd one core. Left to the kernel,
// hundreds of them queue on a few cores while others are idle.
func (m *Mesh) coresFor(node int) *unix.CPUSet {
	var all, one unix.CPUSet
	if len(m.nodes) <= crowd || unix.SchedGetaffinity(0, &all) != nil {
		return nil
	}
	nodes := m.scenario.Nodes()
	if scenario.Place(nodes, node) < busyPerSite {
		return nil
	}
	turn := (node - busyPerSite*nodes[node].Site) % all.Count()
	for core := 0; ; core++ {
		if !all.IsSet(core) {
			continue
		}
		if turn--; turn < 0 {
			one.Set(core)
			return &one
		}
	}
}
