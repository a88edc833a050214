package view

import (
	"fmt"
	"slices"
	"testing"
)

// BenchmarkThousandNodes times a view and a tree of 30 sites in a chain.
func BenchmarkThousandNodes(b *testing.B) {
	const sites, size = 30, 34
	name := func(site, i int) string { return fmt.Sprintf("s%d-%d", site, i) }
	adverts := []*Advert{advert("b", 2, "a", name(0, 0))}
	for n := range sites * size {
		site, i := n/size, n%size
		var peers []string
		for j := range size {
			if j != i && min(i, j) < hubs {
				peers = append(peers, name(site, j))
			}
			if max(i, j) < gateways {
				peers = append(peers, name(site-1, j), name(site+1, j))
			}
		}
		if n == 0 {
			peers = append(peers, "b")
		}
		slices.Sort(peers)
		a := advert(name(site, i), 1, peers...)
		a.Site, a.RAM = fmt.Sprint(site), uint64(size-i)
		a.Standing, a.DiskOK, a.Cache = Ready, true, i >= hubs
		a.data = a.encode()
		adverts = append(adverts, a)
	}
	m, _ := linkedMesh(b, 1, nil)
	if deliver(b, m, 100*ms, pack(adverts...)); len(m.View().Members) != sites*size+2 {
		b.Fatalf("%d members", len(m.View().Members))
	}
	b.Run("view", func(b *testing.B) {
		for b.Loop() {
			m.news.routes = true
			m.recompute(100 * ms)
		}
	})
	b.Run("tree", func(b *testing.B) {
		for b.Loop() {
			newGraph(m.View()).tree("a")
		}
	})
}
