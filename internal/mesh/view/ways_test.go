package view

import (
	"fmt"
	"testing"
	"time"
)

// A side gives the other up 2.45 s after the break, unless it has heard of a path by then.
func TestVeryLargeSidesHearAtOnceOfAPathThatTwoLeavesHaveUsed(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for seed := range uint64(max(*seeds/4, 1)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			const size, main, dish = 110, 2, 3
			n := newNetwork(t, seed, []int{size, size}, []medium{radio(0, 1, 40*ms), {a: 0, b: 1, rtt: 700 * ms, mbit: 3, down: true}})
			here, there := n.host(0, size-1), n.host(1, size-1)
			for _, h := range n.hosts {
				if h != here && h != there {
					h.told, h.seeds = h.told[:2], h.seeds[:2]
					delete(h.addrs, dish)
				}
			}
			use := func(medium int) {
				n.media[main].down, n.media[dish].down = medium != main, medium != dish
			}
			n.boot()
			use(dish)
			n.run(3 * time.Second)
			n.converge("over the dish", 15*time.Second)
			n.media[main].down = false
			n.run(2 * time.Second)
			use(main)
			n.run(6 * time.Second)

			use(-1)
			n.run(1950 * ms)
			use(dish)
			n.run(500 * ms)
			for _, h := range []*host{n.host(0, 0), n.host(1, 0)} {
				if !h.mesh.View().Searching(n.now) {
					t.Errorf("%s has heard of no path", h.id)
				}
			}
			n.converge("over the dish again", 4*time.Second)
		})
	}
}
