package view

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/timers"
)

func (n *network) searching() bool {
	return slices.ContainsFunc(n.running(), func(h *host) bool { return h.mesh.View().Searching(n.now) })
}

// searchTime runs for d, and returns the last moment of it at which any view showed a search.
func (n *network) searchTime(d time.Duration) (last time.Duration) {
	for began := n.now; n.now < began+d; n.run(5 * ms) {
		if n.searching() {
			last = n.now - began
		}
	}
	return last
}

func TestOneCrashStartsNoSearch(t *testing.T) {
	for _, i := range []int{0, 1, 2, 5} {
		t.Run(fmt.Sprint("node ", i), func(t *testing.T) {
			n := chain(t, 8).boot()
			n.host(1, i).kill()
			if last := n.searchTime(3 * time.Second); last > 0 {
				t.Errorf("a search lasted until %v", last)
			}
		})
	}
}

func TestASearchRunsBeforeAnyViewSplitsAndEndsSoonAfter(t *testing.T) {
	n := chain(t, 8).boot()
	for _, h := range n.hosts {
		h.onView = func(v *View) {
			if len(v.Members) < len(n.hosts) && !v.Searching(n.now) {
				t.Errorf("%s lost nodes, and shows no search", h.id)
			}
			if len(v.Members) < len(n.hosts) {
				h.onView = nil
			}
		}
	}
	n.split(func(h *host) bool { return h.site == 0 })
	if last := n.searchTime(4 * time.Second); last < timers.Satellite.Search() || last > 950*ms {
		t.Errorf("the search ended after %v", last)
	}
}

// The best nodes of each site are dead in half of the runs, so that the usual probes of hubs find nothing.
func TestAShortBreakIsSoonMended(t *testing.T) {
	t.Parallel()
	var times []time.Duration
	for seed := range uint64(6 * *seeds) {
		size, dead := 2+int(seed%3)*2, int(seed/3%2)*3
		n := newNetwork(t, seed, []int{dead + size, dead + size}, []medium{radio(0, 1, 15*ms)}).boot()
		inside := map[*host]bool{}
		for _, h := range n.hosts {
			if inside[h] = []bool{h.site == 1, n.rand.IntN(2) == 0}[seed/6%2]; h.index%(dead+size) < dead {
				h.kill()
			}
		}
		n.run(6 * time.Second)
		n.split(func(h *host) bool { return inside[h] })
		n.run(900*ms + time.Duration(n.rand.IntN(1100))*ms)
		n.blocked = nil
		times = append(times, n.converge(fmt.Sprint("seed ", seed), 300*ms))
	}
	slices.Sort(times)
	t.Logf("median %v, most %v", times[len(times)/2], times[len(times)-1])
}
