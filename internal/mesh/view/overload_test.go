package view

import (
	"testing"
	"time"
)

func crowdedSites(t *testing.T) *network {
	sizes := []int{20, 16, 12, 12}
	if *full {
		sizes = []int{100, 100, 100, 100}
	}
	return newNetwork(t, 5, sizes, []medium{radio(0, 1, 16*ms), radio(0, 2, 10*ms), radio(2, 3, 12*ms)})
}

// slowDown gives every host a processor that takes this long for a packet, and ten times that for a view.
func (n *network) slowDown(perPacket time.Duration) {
	for _, h := range n.hosts {
		h.perPacket, h.perView = perPacket, 10*perPacket
	}
}

func TestSlowNodesThatStartTogetherFormAMesh(t *testing.T) {
	t.Parallel()
	n := crowdedSites(t)
	n.slowDown(30 * ms / time.Duration(len(n.hosts)))
	for _, h := range n.hosts {
		h.start()
	}
	n.converge("start", 4*time.Second)
	n.holds("afterwards", 5*time.Second)
}

// Every node changes its standing 20 times a second, and hubs get more than they can read.
func TestAStormOnSlowNodesLosesNoMember(t *testing.T) {
	t.Parallel()
	n := crowdedSites(t).boot()
	for _, h := range n.hosts {
		h.onView = func(v *View) {
			if len(v.Members) != len(n.hosts) {
				t.Fatalf("at %v, %s has %d members", n.now, h.id, len(v.Members))
			}
		}
	}
	n.slowDown(120 * ms / time.Duration(len(n.hosts)))
	var longest time.Duration
	for turn := range 100 {
		for _, h := range n.hosts {
			h.mesh.Announce(Lapsed+Standing(turn%2), true, nil)
			h.wake(n.now)
			longest = max(longest, h.busyUntil-n.now)
		}
		n.run(50 * ms)
	}
	if t.Logf("the longest queue was %v", longest); longest < time.Second {
		t.Fatal("no node was overloaded")
	}
	n.slowDown(0)
	n.run(20 * time.Second)
	n.agree()
	if mean, _ := n.calm("afterwards", 2*time.Second); mean > 30 {
		t.Errorf("%d kbit/s a node afterwards", mean)
	}
}

func TestADeadHubLeavesViewsBeforeFarLinksTimeOut(t *testing.T) {
	t.Parallel()
	n := crowdedSites(t).boot()
	n.run(5 * time.Second)
	n.hosts[0].kill()
	n.converge("a gateway dies", 440*ms)
}
