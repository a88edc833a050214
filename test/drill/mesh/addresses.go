package mesh

import (
	"net/netip"
	"slices"
	"strings"
)

const seedsPerSite = 2

func loopback(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port)
}

func (m *Mesh) lanAddress(node int) netip.AddrPort {
	if m.emulator == nil {
		return loopback(m.ports[node].Mesh)
	}
	return m.emulator.LANAddress(node)
}

// advertised is a node's present address on its LAN and on each link of its site.
func (m *Mesh) advertised(node int) []netip.AddrPort {
	addrs := []netip.AddrPort{m.lanAddress(node)}
	for link := range m.scenario.Links {
		if m.emulator != nil && m.emulator.LinkAddress(node, link).IsValid() {
			addrs = append(addrs, m.emulator.LinkAddress(node, link))
		}
	}
	return addrs
}

// seeds is what an operator would give a node: its site's top nodes and one
// more neighbour. The top nodes also get the top nodes across each link,
// and a node that ends a link gets its other end.
func (m *Mesh) seeds(node int) []netip.AddrPort {
	site := m.specs[node].Site
	mates := m.siteMembers(site)
	place := slices.Index(mates, node)
	var addrs []netip.AddrPort
	for i, mate := range mates {
		if mate != node && (i < seedsPerSite || i == (place+1)%len(mates)) {
			addrs = append(addrs, m.lanAddress(mate))
		}
	}
	for link := range m.scenario.Links {
		if m.emulator == nil {
			break
		}
		if ends := m.state.Load().Link(link).Ends; slices.Contains(ends[:], node) {
			addrs = append(addrs, m.emulator.LinkAddress(ends[0]+ends[1]-node, link))
		}
	}
	if place >= seedsPerSite {
		return addrs
	}
	for far := range m.scenario.Sites {
		if far == site {
			continue
		}
		top := m.siteMembers(far)
		if m.emulator == nil {
			addrs = append(addrs, m.lanAddress(top[0]))
			continue
		}
		for link := range m.scenario.Links {
			if l := m.state.Load().Link(link); l.Ends[0] < 0 && slices.Contains(l.Sites[:], site) && slices.Contains(l.Sites[:], far) {
				for _, peer := range top[:min(seedsPerSite, len(top))] {
					addrs = append(addrs, m.emulator.LinkAddress(peer, link))
				}
			}
		}
	}
	return addrs
}

func (m *Mesh) siteMembers(site int) []int {
	return m.ranked(func(node int) bool { return m.specs[node].Site == site })
}

func joinAddresses(addrs []netip.AddrPort) string {
	texts := make([]string, len(addrs))
	for i, addr := range addrs {
		texts[i] = addr.String()
	}
	return strings.Join(texts, ",")
}
