package mesh

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"atoll/test/drill/scenario"
	"atoll/test/drill/topology"
)

// MarkZero marks time 0: it copies the disks that `disk: old` may bring back,
// and resets Stats.
func (m *Mesh) MarkZero() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for node, n := range m.nodes {
		if !m.mayNeedOldDisk(n) {
			continue
		}
		if err := m.copyDiskLocked(node); err != nil {
			return fmt.Errorf("copy the disk of %s: %w", n.ID, err)
		}
	}
	for node := range m.nodes {
		m.resetUsageLocked(node)
	}
	m.benchCPU = cpuTime(os.Getpid())
	if m.emulator != nil {
		m.emulator.ResetStats()
	}
	return nil
}

// mayNeedOldDisk spares a drill the copies that its events cannot ask for.
func (m *Mesh) mayNeedOldDisk(n Node) bool {
	named := "" // by the latest node event
	for _, e := range m.scenario.Events {
		if e.Node != "" && e.Node != scenario.Last {
			named = e.Node
		}
		if _, _, isRole := scenario.Role(named); e.Disk == scenario.DiskOld && (isRole || named == n.ID || named == n.Site) {
			return true
		}
	}
	return m.opts.Faults
}

// copyDiskLocked copies a node's data as it is at one instant. Freezing a node
// could start an election, so that is only for one that keeps writing.
func (m *Mesh) copyDiskLocked(node int) error {
	data, old := m.nodes[node].Dir, m.path(m.nodes[node].ID, oldFolder)
	for range 5 {
		before := describeFiles(data)
		if copyFolder(data, old) == nil && describeFiles(data) == before {
			return nil
		}
	}
	if p := m.processes[node]; p != nil && m.state.Load().State(node) == topology.Running {
		p.setBrake(&p.brakes.paused, true)
		defer p.setBrake(&p.brakes.paused, false)
		p.awaitFrozen()
	}
	return copyFolder(data, old)
}

// describeFiles gives a text that changes whenever a file under dir does.
func describeFiles(dir string) string {
	var b strings.Builder
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil { // else it has just gone, which changes its folder's time
			fmt.Fprintln(&b, path, info.Size(), info.ModTime().UnixNano())
		}
		return nil
	})
	return b.String()
}

func copyFolder(from, to string) error {
	if err := errors.Join(os.RemoveAll(to), os.Mkdir(to, 0o700)); err != nil {
		return err
	}
	if err := os.CopyFS(to, os.DirFS(from)); err != nil {
		return err
	}
	return os.Chmod(filepath.Join(to, secretFile), 0o600) // CopyFS does not keep modes
}

// checkOldDisks refuses events that ask for a copy that was never made.
func (m *Mesh) checkOldDisks(events []scenario.Event) error {
	for _, e := range events {
		if _, err := os.Stat(m.path(e.Node, oldFolder)); e.Disk == scenario.DiskOld && err != nil {
			return fmt.Errorf("there is no copy of the disk of %s from time 0", e.Node)
		}
	}
	return nil
}

// prepareDisk sets up the data of a node that is down.
func (m *Mesh) prepareDisk(node int, disk scenario.Disk) error {
	n := m.nodes[node]
	switch disk {
	case scenario.DiskEmpty:
		if err := os.RemoveAll(n.Dir); err != nil {
			return err
		}
	case scenario.DiskOld:
		return copyFolder(m.path(n.ID, oldFolder), n.Dir)
	}
	return m.giveSecret(node)
}
