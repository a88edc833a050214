package view

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// randomIsland is the view of node a, in three sites whose nodes are mostly caches that link to their hubs.
func randomIsland(t *testing.T, r *rand.Rand) *View {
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
		a.data = a.encode()
		adverts = append(adverts, a)
	}
	m, _ := linkedMesh(t, 1, nil)
	deliver(t, m, 100*ms, pack(adverts...))
	return m.View()
}

func TestSkippingCachesChangesNoTree(t *testing.T) {
	r, skipped, fellBack := rand.New(rand.NewPCG(1, 2)), 0, 0
	for range 300 {
		v := randomIsland(t, r)
		for _, root := range v.Members {
			quick, ok := v.graph.growFrom(root.ID, true)
			if !ok {
				fellBack++
				continue
			}
			skipped++
			if whole, _ := v.graph.growFrom(root.ID, false); !slices.Equal(quick.branches, whole.branches) || !slices.Equal(quick.relays, whole.relays) || quick.radius != whole.radius {
				t.Fatalf("the trees from %s differ", root.ID)
			}
		}
	}
	if skipped < 500 || fellBack < 500 {
		t.Errorf("%d trees skipped the caches, and %d could not", skipped, fellBack)
	}
}
