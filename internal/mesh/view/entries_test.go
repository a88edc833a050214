package view

import (
	"encoding/hex"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"
)

// wipe restarts a node with an empty folder.
func (h *host) wipe() {
	h.kill()
	h.saved = nil
	h.start()
}

// stop lets a node's last advert spread.
func (h *host) stop(s State) {
	h.mesh.AnnounceState(s)
	h.wake(h.net.now)
	h.net.run(300 * ms)
	h.kill()
}

func (n *network) expectUnaccounted(want ...string) {
	n.t.Helper()
	n.converge("a change", oddLimit)
	n.run(2 * time.Second)
	for _, h := range n.running() {
		if got := h.mesh.Unaccounted(); !slices.Equal(got, want) || h.mesh.Fingerprint() != n.running()[0].mesh.Fingerprint() {
			n.t.Fatalf("%s has %q unaccounted for, want %q and one directory", h.id, got, want)
		}
	}
}

func TestANewcomerMissesAbsentNodesFromItsFirstViewAndFindsThem(t *testing.T) {
	n := newNetwork(t, 1, []int{2, 2}, []medium{radio(0, 1, 12*ms)}).boot()
	n.blocked = func(from, to *host) bool { return from.site != to.site }
	n.converge("split", splitLimit)
	for _, id := range []string{"first", "second"} {
		h := n.add(id, 0, 1)
		h.seeds = []netip.AddrPort{n.hosts[0].addrs[0]}
		h.onView = func(v *View) {
			if len(v.Members) > 1 && v.Absent < 2 {
				t.Errorf("%s has a view of %d, and knows only %q", id, len(v.Members), h.mesh.Known())
			}
		}
		h.start()
	}
	n.converge("joined", oddLimit)
	for _, h := range n.hosts {
		h.onView = nil
	}
	n.blocked = func(from, to *host) bool { return from.site != to.site && from.id != "second" && to.id != "second" }
	n.converge("a new radio", 5*time.Second)
}

func TestANodeThatOnlyOneHasMetBecomesKnownToAll(t *testing.T) {
	n := chain(t, 3).boot()
	m := n.hosts[0].mesh
	m.remember(m.node("passer-by"), "s0", 1, nil)
	n.run(3 * time.Second)
	expectKnown(t, n.running(), "passer-by", true)
	before := n.kinds
	if n.run(5 * time.Second); n.kinds[kindDigest] != before[kindDigest] || n.kinds[kindEntries] != before[kindEntries] {
		t.Error("equal directories are still being compared")
	}
}

func TestAFolderIsUnaccountedForUntilItIsWrittenOff(t *testing.T) {
	n := chain(t, 4).boot()
	first, crashed, replaced, retired := n.hosts[0], n.host(1, 3), n.host(2, 3), n.host(0, 3)
	retired.stop(HandedOver)
	replaced.stop(HandedOver)
	replaced.saved = nil
	replaced.start()
	crashed.kill()
	n.expectUnaccounted(replaced.id)
	first.forget(retired.id)
	n.expectUnaccounted(retired.id, replaced.id)

	first.forget(crashed.id)
	replaced.wipe()
	n.expectUnaccounted(retired.id, crashed.id, replaced.id)
	for _, h := range n.running() {
		h.kill()
		h.start()
	}
	n.expectUnaccounted(retired.id, crashed.id, replaced.id)
	for _, h := range []*host{retired, crashed, replaced} {
		if changed, err := first.mesh.Forget(h.id, true); !changed || err != nil {
			t.Fatalf("writing off %s: %v, %v", h.id, changed, err)
		}
	}
	n.expectUnaccounted()
	expectKnown(t, n.running(), replaced.id, true)

	// A write-off does not cover a later run.
	crashed.start()
	retired.start()
	n.expectUnaccounted()
	crashed.kill()
	retired.kill()
	n.expectUnaccounted()
	first.forget(crashed.id)
	first.forget(retired.id)
	n.expectUnaccounted(retired.id, crashed.id)
}

func TestANodeThatKeepsStartingEmptyHasABoundedEntry(t *testing.T) {
	n := chain(t, 2).boot()
	h := n.host(1, 1)
	for range 2 * maxFolders {
		h.wipe()
		n.converge("wiped", oddLimit)
	}
	n.expectUnaccounted(h.id)
	if kept := len(n.hosts[0].mesh.find([]byte(h.id)).folders); kept > maxFolders {
		t.Errorf("%d folders", kept)
	}
	if _, err := n.hosts[0].mesh.Forget(h.id, true); err != nil {
		t.Fatal(err)
	}
	n.expectUnaccounted()
}

func TestForgetRefusesAFolderThatMayHaveTheLastCopy(t *testing.T) {
	n := newNetwork(t, 1, []int{4}, nil).boot()
	first, holder, other := n.hosts[0], n.hosts[2], n.hosts[3]
	holder.stop(Holding)
	other.stop(HandedOver)
	n.expectUnaccounted()
	if _, err := first.mesh.Forget(holder.id, false); !errors.Is(err, ErrHolding) {
		t.Errorf("a node that stopped with writes of its own: %v", err)
	}
	n.hosts[1].mesh.Announce(Member, true, nil)
	n.run(time.Second)
	if _, err := first.mesh.Forget(other.id, false); !errors.Is(err, ErrFewCopies) {
		t.Errorf("with one whole copy left: %v", err)
	}
	if changed, err := first.mesh.Forget(holder.id, true); !changed || err != nil {
		t.Errorf("a lost folder: %v, %v", changed, err)
	}
}

func TestPeersOfFormat4StillLoadAndKeepTheirFolders(t *testing.T) {
	// a and b of one site, and c, which was forgotten.
	saved, _ := hex.DecodeString("03" + "01610473697465010000" + "01620473697465010000" + "01630473697465010000" + "016301")
	m, _ := linkedMesh(t, 1, saved)
	if own, want := m.View().Self.folder, (folder{id: firstFolder}); own != want || !slices.Contains(m.find([]byte("b")).folders, want) {
		t.Errorf("its own folder is %v, and those of b are %v", own, m.find([]byte("b")).folders)
	}
	if !slices.Equal(m.Known(), []string{"a", "b"}) || slices.Contains(m.Unaccounted(), "a") || !slices.Contains(m.Unaccounted(), "c") {
		t.Errorf("it knows %q, and %q are unaccounted for", m.Known(), m.Unaccounted())
	}
}
