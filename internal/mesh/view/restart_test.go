package view

import (
	"testing"
	"time"

	"atoll/test/testpace"
)

// All who can reach a dead site probe all of it, and its nodes probe all of them when they start.
// Each probe that gets through makes a link that nobody wants.
func TestASiteThatRestartsIsNotMobbed(t *testing.T) {
	testpace.Long(t)
	t.Parallel()
	const size, others = 46, 120
	n := newNetwork(t, 3, []int{size, others}, []medium{radio(0, 1, 24*ms)}).boot()
	for i := range size {
		n.host(0, i).kill()
	}
	n.converge("the site dies", 3*time.Second)
	n.run(3 * time.Second)
	before := n.farLinkUps
	for i := hubs; i < size; i++ { // its keepers are still reading their disks
		h := n.host(0, i)
		h.perPacket, h.perView = 200*time.Microsecond, 3*ms
		h.start()
	}
	n.converge("it starts", time.Second)
	n.holds("with it", time.Second)
	if links := (n.farLinkUps - before) / 2; links > 3*(size+others) {
		t.Errorf("%d links were made between the sites", links)
	}
}
