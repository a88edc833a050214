package view

import (
	"testing"
	"time"
)

func TestNodesThatExchangeAddressesMeetAgain(t *testing.T) {
	n := newNetwork(t, 1, []int{3}, nil).boot()
	addrs, told := n.hosts[0].addrs, n.hosts[0].told
	for i, h := range n.hosts {
		h.kill()
		if i+1 < len(n.hosts) {
			h.addrs, h.told = n.hosts[i+1].addrs, n.hosts[i+1].told
		} else {
			h.addrs, h.told = addrs, told
		}
		h.seeds, n.ports[h.told[0]] = nil, port{h, 0}
	}
	for _, h := range n.hosts {
		h.start()
	}
	n.converge("restart", 10*time.Second)
}
