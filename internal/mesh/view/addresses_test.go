package view

import (
	"fmt"
	"net/netip"
	"testing"
	"time"
)

// Each node lists its LAN and its radio, then addresses that lead nowhere, and last a tunnel.
func TestATunnelBehindManyOtherAddressesKeepsTheIslandWhole(t *testing.T) {
	for _, count := range []int{26, 200, 3000} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 1, []int{2, 2}, []medium{radio(0, 1, 15*ms), radio(0, 1, 60*ms)})
			main, tunnel := 2, 3
			for _, h := range n.hosts {
				addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 200, 0, byte(1 + h.index)}), 7000)
				h.addrs[tunnel], n.ports[addr] = addr, port{h, tunnel}
				h.told, h.seeds = h.told[:2], h.seeds[:2]
				for i := range count {
					h.told = append(h.told, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(17 + i/250), byte(i % 250), 1}), 7000))
				}
				h.told = append(h.told, addr)
			}
			n.boot().run(10 * time.Second)
			for _, h := range n.hosts {
				h.onView = func(v *View) {
					if len(v.Members) < len(n.hosts) {
						t.Fatalf("%s has lost the other site", h.id)
					}
				}
			}
			n.media[main].down = true
			n.run(5 * time.Second)
			far := n.host(1, 0)
			if info, _ := n.host(0, 0).links.Peer(far.id); info.Addr != far.addrs[tunnel] {
				t.Errorf("the link uses %v, not the tunnel", info.Addr)
			}
		})
	}
}
