package view

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"atoll/internal/mesh/link"
)

// A break may end on a path that only two low-ranked nodes have. A side that waits for the split to be real must hear of that
// within a tenth of a second, and large sides cannot probe every pair so often. So each node works out the few
// ways to other sites that may be its alone, and probes just those addresses at a lost peer's pace.

const (
	// maxWays bounds those probes.
	maxWays = 4
	// A network is rare in a site if at most one node in rareShare has an address on it.
	rareShare = 4
)

// A way is one address of a node in another site.
type way struct {
	node *node
	addr netip.AddrPort
	sign sign
	rtt  time.Duration // if it has been used
}

// A sign is a reason to think that a way may work when no hub's does. The strongest is last.
type sign uint8

const (
	noSign     sign = iota
	bothRare        // each end is on a rare network, as with two dishes
	used            // this node has had a link on it
	seeded          // an operator has named it
	sharedRare      // both ends are on one rare network, as with a radio or a tunnel between them
)

// noteWay keeps the longest path that has led to a node. A later link may have come while that was down.
func (n *node) noteWay(p link.Path) {
	if p.RTT > 0 && (p.RTT >= n.way.RTT || p.Addr == n.way.Addr || !slices.Contains(n.addresses, n.way.Addr)) {
		n.way = p
	}
}

// waysBack picks the ways worth probing to nodes that have just left. Of the used ones the longest come first, since they have the least time to spare.
func (m *Mesh) waysBack(left []*node) (ways []way) {
	if len(left) == 0 {
		return nil
	}
	var ownRare []netip.Prefix
	for _, addr := range m.self.addresses {
		if m.rare(m.self.site, addr) {
			ownRare = append(ownRare, networkOf(addr))
		}
	}
	for _, n := range left {
		for _, addr := range n.addresses {
			if w := m.wayTo(n, addr, ownRare); w.sign != noSign {
				ways = append(ways, w)
			}
		}
		if n.way.Addr.IsValid() && !slices.Contains(n.addresses, n.way.Addr) { // as behind a NAT
			if w := m.wayTo(n, n.way.Addr, nil); w.sign != noSign {
				ways = append(ways, w)
			}
		}
	}
	slices.SortStableFunc(ways, func(a, b way) int { return cmp.Or(cmp.Compare(b.sign, a.sign), cmp.Compare(b.rtt, a.rtt)) })
	return ways[:min(len(ways), maxWays)]
}

// wayTo judges one address. The gateways' own lost links stand for a seed at a hub, and for a used way to one that is no longer than those.
func (m *Mesh) wayTo(n *node, addr netip.AddrPort, ownRare []netip.Prefix) way {
	w := way{node: n, addr: addr}
	if addr == n.way.Addr {
		w.rtt = n.way.RTT
	}
	switch hub := n.inSite < hubs; {
	case n.site == m.self.site:
	case slices.Contains(ownRare, networkOf(addr)):
		w.sign = sharedRare
	case !hub && slices.Contains(m.probes.seeds, addr):
		w.sign = seeded
	case w.rtt > 0 && (!hub || w.rtt > m.self.site.longest*3/2+costSlack):
		w.sign = used
	case len(ownRare) > 0 && m.rare(n.site, addr):
		w.sign = bothRare
	}
	return w
}

// networkOf guesses an address's network by the usual sizes.
func networkOf(addr netip.AddrPort) netip.Prefix {
	ip, bits := addr.Addr().Unmap(), 64
	if ip.Is4() {
		bits = 24
	}
	network, _ := ip.Prefix(bits) // fails only for too many bits
	return network
}

type siteNetwork struct {
	site    *site
	network netip.Prefix
}

// rare reports whether few of a site's nodes are on an address's network.
func (d *directory) rare(s *site, addr netip.AddrPort) bool {
	if d.networks == nil {
		d.networks = map[siteNetwork]int{}
		for _, n := range d.met {
			for _, a := range n.addresses {
				d.networks[siteNetwork{n.site, networkOf(a)}]++
			}
		}
	}
	return d.networks[siteNetwork{s, networkOf(addr)}]*rareShare <= s.known
}
