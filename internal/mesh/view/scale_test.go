package view

import (
	"slices"
	"testing"
	"time"
)

func TestTwelveSites(t *testing.T) {
	t.Parallel()
	sizes := []int{46, 38, 34, 30, 28, 24, 48, 40, 32, 30, 26, 24}
	if !*full {
		for i := range sizes {
			sizes[i] /= 8
		}
	}
	exercise(newNetwork(t, 3, sizes, []medium{
		radio(0, 6, 16*ms), radio(0, 1, 10*ms), radio(0, 2, 12*ms), radio(1, 3, 6*ms), radio(2, 4, 14*ms), radio(4, 5, 10*ms),
		radio(6, 7, 8*ms), radio(6, 8, 14*ms), radio(7, 9, 6*ms), radio(8, 10, 16*ms), radio(9, 11, 12*ms), radio(3, 7, 55*ms),
	}), func(h *host) bool { return h.site < 6 })
}

func TestThirtySites(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	var sizes []int
	var links []medium
	for site := range 30 {
		if sizes = append(sizes, 33+site%3/2); site > 0 {
			links = append(links, radio((site-1)/2, site, 12*ms))
		}
	}
	exercise(newNetwork(t, 3, sizes, links), func(h *host) bool {
		site := h.site
		for site > 2 {
			site = (site - 1) / 2
		}
		return site == 1
	})
}

func TestSatelliteHop(t *testing.T) {
	t.Parallel()
	size := 5
	if *full {
		size = 24
	}
	n := newNetwork(t, 4, []int{size, size}, []medium{{a: 0, b: 1, rtt: 620 * ms, mbit: 3}}).boot()
	n.media[2].down = true
	n.converge("cut", 8*time.Second)
	n.holds("apart", 3*time.Second)
	n.media[2].down = false
	n.converge("heal", 3*time.Second)
	n.holds("after the heal", 12*time.Second)
	n.calm("calm", 3*time.Second)
}

// exercise takes a large mesh through a split, a merge and a crash.
func exercise(n *network, side func(*host) bool) {
	calm := func(what string) {
		if mean, _ := n.calm(what, 2*time.Second); mean >= 100 {
			n.t.Errorf("%s: %d kbit/s a node", what, mean)
		}
	}
	n.boot()
	calm("calm")
	n.checkShape()

	n.split(side)
	n.converge("split", splitLimit)
	n.holds("apart", 2*time.Second)
	calm("calm while split")
	n.blocked = nil
	n.converge("heal", mergeLimit)
	for range 4 {
		n.holds("after the heal", time.Second)
		n.split(side)
		n.converge("split again", splitLimit)
		n.holds("apart", strayLife+time.Second)
		n.blocked = nil
		n.converge("heal again", mergeLimit)
	}
	n.holds("after the heal", time.Second)
	n.split(side)
	n.converge("split again", splitLimit)
	n.holds("apart", strayLife+time.Second)
	n.admitLowestPair()
	n.converge("only one low pair can link", oddLimit)
	n.blocked = nil
	n.holds("the gateways take over", 2*time.Second)

	n.hosts[0].kill()
	n.converge("a gateway dies", splitLimit)
	n.holds("without it", time.Second)
	n.hosts[0].start()
	n.converge("it returns", mergeLimit)
	n.holds("with it", 6*time.Second)
	n.checkShape()
	n.t.Logf("in all: %d packets, %d MB; bytes by kind of message: %v", n.packets, n.bytes>>20, n.kinds[1:])
}

// admitLowestPair lets two of the last nodes, in linked sites, through a split.
func (n *network) admitLowestPair() (a, b *host) {
	cut := n.blocked
	n.blocked = nil
	for _, from := range n.hosts {
		for _, to := range n.hosts {
			if cut(from, to) && slices.ContainsFunc(n.media, func(md *medium) bool { return n.passes(from, to, md) }) {
				a, b = from, to
			}
		}
	}
	n.blocked = func(from, to *host) bool { return cut(from, to) && !(from == a && to == b || from == b && to == a) }
	return a, b
}

// checkShape checks the links and trees of a whole, settled mesh.
func (n *network) checkShape() {
	n.t.Helper()
	n.agree()
	for _, h := range n.hosts {
		if rank := 1000 - h.ram; rank >= hubs && len(h.mesh.Neighbours()) != hubs {
			n.t.Fatalf("leaf %s has links to %v", h.id, h.mesh.Neighbours())
		}
	}
	for _, root := range []*host{n.host(0, 0), n.host(3, 1)} {
		tree := n.hosts[0].mesh.View().Tree(root.id)
		entry := func(site int) *host {
			if site == root.site {
				return root
			}
			return n.host(site, 0)
		}
		for _, h := range n.hosts {
			parent := n.byID[tree.Parent(h.id)]
			if h != root && (parent != entry(parent.site) || (parent.site != h.site) != (h == entry(h.site))) {
				n.t.Fatalf("below %s, %s hangs from %s", root.id, h.id, parent.id)
			}
		}
	}
}
