package faults

import (
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// copyFolders copies the folders of two stopped nodes to new machines, whose only seeds are each other.
func (m mesh) copyFolders() (copies mesh) {
	for _, n := range m {
		c := newNode(n.t, n.id, secret)
		c.ramGiB = n.ramGiB
		must(n.t, os.CopyFS(c.dir, os.DirFS(n.dir)))
		copies = append(copies, c)
	}
	copies[0].seeds, copies[1].seeds = []string{copies[1].ip + meshPort}, []string{copies[0].ip + meshPort}
	return copies
}

// The processes of one side are stopped while the other side runs, in place of a cut in the network.
func TestCopiedFoldersMeetTheirMesh(t *testing.T) {
	for name, c := range map[string]struct {
		nodes   int
		younger bool
		seed    func(originals, copies mesh)
	}{
		"older copies, which know a third node":   {3, false, func(mesh, mesh) {}},
		"younger copies, which know a third node": {3, true, func(mesh, mesh) {}},
		"older copies, to which the mesh has a seed": {2, false, func(originals, copies mesh) {
			originals[1].seeds = append(originals[1].seeds, copies[0].ip+meshPort)
		}},
		"older copies, which have a seed to the mesh": {2, false, func(originals, copies mesh) {
			copies[0].seeds = append(copies[0].seeds, originals[0].ip+meshPort)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startKeepers(t, c.nodes)
			m.each((*node).kill)
			copies := m[:2].copyFolders()
			for i, clone := range copies { // a cloned machine has the very files, and cannot tell that it is a copy
				clone.dir, m[i].dir = m[i].dir, clone.dir
			}
			c.seed(m, copies)
			sides := []mesh{copies, m}
			if c.younger {
				sides = []mesh{m, copies}
			}
			sides[0].start()[1].save("k", "first")
			time.Sleep(1200 * time.Millisecond) // ages that are closer count as equal
			sides[0].each(func(n *node) { n.signal(syscall.SIGSTOP) })
			sides[1].start()[1].save("k", "second")
			sides[0].each(func(n *node) { n.signal(syscall.SIGCONT) })

			undisturbed, met := func() {}, time.Now()
			if !c.younger { // else the mesh has just been frozen
				undisturbed = m.expectUndisturbed()
			}
			for _, n := range copies {
				n.awaitRefusal("another live process has this node's ID")
				n.awaitRefusal("--id NEW_ID --copy-of " + n.id)
			}
			if took := time.Since(met); took > outage {
				t.Errorf("the copies exited after %v", took)
			}
			undisturbed()

			for i, n := range copies {
				n.id, n.flags, n.seeds = "copy-"+strconv.Itoa(i), []string{"--copy-of", n.id}, []string{m[0].ip + meshPort}
				n.start()
			}
			append(m, copies...).each(func(n *node) { n.awaitValues("k", "second", "first") })
		})
	}
}

func TestCopiedFoldersServeNothingOldWhileANodeIsAbsent(t *testing.T) {
	t.Parallel()
	m := startKeepers(t, 3)
	m[0].save("beds", "12")
	m.each((*node).kill)
	copies := m[:2].copyFolders()
	m.start()[0].save("beds", "9")
	m.each((*node).kill)

	copies.each(func(n *node) { n.start() })
	copies[1].save("cots", "4")
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if value, err := copies[0].dial().Get(t.Context(), "beds").Result(); err == nil {
			t.Fatalf("an old copy gives %s", value)
		}
	}

	// The operator says that the third node will not return.
	copies[0].kill()
	must(t, copies[0].command("recover").Run())
	copies[0].start()
	copies.each(func(n *node) { n.awaitValues("beds", "12") })
}
