package view

import (
	"fmt"
	"log/slog"
	"slices"
	"time"
)

var quiet = slog.New(slog.DiscardHandler)

func (n *network) running() []*host {
	return slices.DeleteFunc(slices.Clone(n.hosts), func(h *host) bool { return h.mesh == nil })
}

// islands is the naive truth: it tries every pair on every medium.
func (n *network) islands() (islands [][]*host) {
	seen := map[*host]bool{}
	running := n.running()
	for _, first := range running {
		if seen[first] {
			continue
		}
		seen[first] = true
		island := []*host{first}
		for i := 0; i < len(island); i++ {
			for _, h := range running {
				linkable := func(md *medium) bool { return n.passes(island[i], h, md) && n.passes(h, island[i], md) }
				if !seen[h] && slices.ContainsFunc(n.media, linkable) {
					seen[h], island = true, append(island, h)
				}
			}
		}
		islands = append(islands, island)
	}
	return islands
}

// wrongView describes a view that differs from its island, or returns "".
func wrongView(islands [][]*host) string {
	for _, island := range islands {
		for _, h := range island {
			if got := len(h.mesh.View().Members); got != len(island) {
				return fmt.Sprintf("%s sees %d nodes of %d", h.id, got, len(island))
			}
		}
		for _, h := range island {
			for _, other := range island {
				if a := h.mesh.View().Member(other.id); a == nil || a.Boot != other.mesh.View().Self.Boot {
					return fmt.Sprintf("%s does not see %s", h.id, other.id)
				}
			}
		}
	}
	return ""
}

// converge runs until every view is its island, and returns how long that took.
func (n *network) converge(what string, limit time.Duration) time.Duration {
	n.t.Helper()
	start, bytes, ups, islands := n.now, n.bytes, n.linkUps, n.islands()
	for wrong := wrongView(islands); wrong != ""; wrong = wrongView(islands) {
		if n.now-start >= limit {
			n.t.Fatalf("%s: after %v, %s", what, limit, wrong)
		}
		n.run(5 * ms)
	}
	n.t.Logf("%s: %v, %d kB, %d new links", what, n.now-start, (n.bytes-bytes)/1000, (n.linkUps-ups)/2)
	return n.now - start
}

// holds runs for d, and fails if any view's members change meanwhile.
func (n *network) holds(what string, d time.Duration) {
	n.t.Helper()
	for _, h := range n.running() {
		size := len(h.mesh.View().Members)
		h.onView = func(v *View) {
			if len(v.Members) != size {
				n.t.Fatalf("%s: at %v, %s sees %d nodes in place of %d", what, n.now, h.id, len(v.Members), size)
			}
		}
	}
	n.run(d)
	for _, h := range n.hosts {
		h.onView = nil
	}
}

// calm runs for d. It fails if a link opens or a view message flows, and returns
// the mean and the greatest traffic that a node sent, in kbit/s.
func (n *network) calm(what string, d time.Duration) (mean, most int) {
	n.t.Helper()
	kinds, ups, running := n.kinds, n.linkUps, n.running()
	for _, h := range running {
		h.bytes = 0
	}
	n.holds(what, d)
	if n.kinds != kinds || n.linkUps != ups {
		n.t.Fatalf("%s: message bytes went from %v to %v, and %d link ends opened", what, kinds, n.kinds, n.linkUps-ups)
	}
	for _, h := range running {
		rate := h.bytes * 8 / int(d/ms)
		mean, most = mean+rate, max(most, rate)
	}
	mean /= max(len(running), 1)
	n.t.Logf("%s: a node sends %d kbit/s, the busiest %d", what, mean, most)
	return mean, most
}

// agree fails unless each island's nodes hold the same adverts and tree.
func (n *network) agree() {
	n.t.Helper()
	for _, island := range n.islands() {
		want := island[0].mesh.View()
		root := want.Members[0].ID
		for _, h := range island {
			v := h.mesh.View()
			for _, a := range want.Members {
				if got := v.Member(a.ID); got == nil || got.Seq != a.Seq || v.Tree(root).Parent(a.ID) != want.Tree(root).Parent(a.ID) {
					n.t.Fatalf("%s and %s disagree about %s", h.id, want.Self.ID, a.ID)
				}
			}
		}
	}
}

// boot starts every node at once, and waits for the links to settle.
func (n *network) boot() *network {
	n.t.Helper()
	for _, h := range n.hosts {
		h.start()
	}
	n.converge("start", 10*time.Second)
	n.holds("after the start", 7*time.Second)
	return n
}

// split cuts the nodes that inside picks from the rest.
func (n *network) split(inside func(*host) bool) {
	n.blocked = func(from, to *host) bool { return inside(from) != inside(to) }
}
