package view

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// randomIsland is the view of node a, in three sites whose nodes are mostly caches that link to their hubs.
// With leaves, those say so that link only to hubs of their site, if these are sound and have links to each other.
func randomIsland(t *testing.T, seed uint64, leaves bool) *View {
	r := rand.New(rand.NewPCG(seed, 2))
	const sites, size = 3, 8
	name := func(n int) string { return fmt.Sprintf("n%02d", n) }
	peers := map[int][]string{0: {"b"}}
	for a := range sites * size {
		for b := range a {
			odds := 60
			if hub, bothHubs := b%size < hubs, max(a%size, b%size) < hubs; a/size == b/size && hub || bothHubs {
				odds = 1
			}
			if r.IntN(odds) == 0 && r.IntN(5) > 0 {
				peers[a], peers[b] = append(peers[a], name(b)), append(peers[b], name(a))
			}
		}
	}
	adverts := []*Advert{advert("b", 2, "a", name(0))}
	for n := range sites * size {
		slices.Sort(peers[n])
		a := advert(name(n), 1, peers[n]...)
		a.Site, a.RAM, a.Cache, a.DiskOK = fmt.Sprint(n/size), uint64(size-n%size), n%size >= hubs || r.IntN(30) == 0, r.IntN(30) > 0
		for i := range a.Links {
			a.Links[i].Cost = time.Duration(1+r.IntN(20)) * ms
		}
		a.Leaf = leaves && n%size >= hubs && a.DiskOK && !slices.ContainsFunc(peers[n], func(peer string) bool {
			i := slices.IndexFunc(adverts, func(hub *Advert) bool { return hub.ID == peer && hub.Site == a.Site && !hub.Cache && hub.DiskOK })
			return i < 0 || slices.ContainsFunc(peers[n], func(other string) bool { return other != peer && !slices.Contains(peers[i-1], other) })
		})
		a.data = a.encode()
		adverts = append(adverts, a)
	}
	m, _ := linkedMesh(t, 1, nil)
	deliver(t, m, 100*ms, pack(adverts...))
	return m.View()
}

func TestLeavingLeavesOutChangesNoMemberAndNoTree(t *testing.T) {
	leaves := 0
	for seed := range uint64(300) {
		quick, whole := randomIsland(t, seed, true), randomIsland(t, seed, false)
		leaves += len(quick.Members) - len(quick.Core)
		if !slices.Equal(quick.order, whole.order) || !slices.Equal(quick.graph.places(), whole.graph.places()) {
			t.Fatalf("seed %d: the members or their places differ", seed)
		}
		for _, root := range whole.Members {
			a, b := quick.Tree(root.ID), whole.Tree(root.ID)
			for _, m := range whole.Members {
				if a.Parent(m.ID) != b.Parent(m.ID) || a.RoundTrip(m.ID) != b.RoundTrip(m.ID) || a.Relays(m.ID) != b.Relays(m.ID) {
					t.Fatalf("seed %d: the ways from %s to %s differ", seed, m.ID, root.ID)
				}
			}
		}
	}
	if leaves < 1000 {
		t.Errorf("there were only %d leaves", leaves)
	}
}
