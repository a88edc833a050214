package sim

import (
	"net/netip"
	"slices"
	"time"

	"atoll/test/drill/netmodel"
)

// network carries packets as the drill's emulator would, and can also cut single
// pairs of nodes. An address is 10.GENERATION.MEDIUM.0 for the first 256 media, with the node as its port.
type network struct {
	w     *World
	model *netmodel.Network
	cuts  map[[2]int]bool // from, to

	crossed map[[2]int]bool // see noteCrossed
	polling bool

	strayed map[netmodel.Route]bool // see Move
}

func newNetwork(w *World) *network {
	return &network{w: w, model: netmodel.New(w.scenario), cuts: map[[2]int]bool{}, crossed: map[[2]int]bool{}, strayed: map[netmodel.Route]bool{}}
}

func address(m *Machine, link int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, m.generation, byte(link - netmodel.LAN), byte((link - netmodel.LAN) >> 8)}), uint16(m.index+1))
}

func routeTo(from *Machine, to netip.AddrPort) netmodel.Route {
	ip := to.Addr().As4()
	return netmodel.Route{From: from.index, To: int(to.Port()) - 1, Link: int(ip[3])<<8 + int(ip[2]) + netmodel.LAN}
}

// media lists a node's LAN and the links of its site.
func (n *network) media(m *Machine) []int {
	media := []int{netmodel.LAN}
	for link := range n.w.scenario.Links {
		if l := n.w.topology.Link(link); slices.Contains(l.Sites[:], m.spec.Site) && l.Has(m.index) {
			media = append(media, link)
		}
	}
	return media
}

func (n *network) addresses(m *Machine) (addrs []netip.AddrPort) {
	for _, link := range n.media(m) {
		addrs = append(addrs, address(m, link))
	}
	return addrs
}

// seeds are the first two nodes of a node's site and of each site that it has a link to,
// and the other end of each link that it ends.
func (n *network) seeds(m *Machine) (addrs []netip.AddrPort) {
	met := map[int]int{}
	for _, peer := range n.w.machines {
		if met[peer.spec.Site]++; peer == m {
			continue
		}
		for _, link := range n.media(peer) {
			if m.joinsLate && link != netmodel.LAN || met[peer.spec.Site] > 2 && (link == netmodel.LAN || n.w.topology.Link(link).Ends[0] < 0) {
				continue
			}
			if sameSite := peer.spec.Site == m.spec.Site; sameSite == (link == netmodel.LAN) && slices.Contains(n.media(m), link) {
				addrs = append(addrs, address(peer, link))
			}
		}
	}
	return addrs
}

func (n *network) open(r netmodel.Route) bool {
	return n.model.Open(r) && !n.cuts[[2]int{r.From, r.To}]
}

func (n *network) send(from *Machine, to netip.AddrPort, packet []byte) {
	w := n.w
	w.tracePacket(packet)
	r := routeTo(from, to)
	target, source := w.machines[r.To], address(from, r.Link)
	if to != address(target, r.Link) {
		return
	}
	if n.noteFound(r); !n.open(r) {
		return
	}
	queued, delay, fate := n.model.Depart(w.now, r, len(packet))
	if fate != netmodel.Passed {
		return
	}
	if from.spec.Site != target.spec.Site {
		delay += from.lag + target.lag
	}
	deliver := func(after time.Duration) {
		held := slices.Clone(packet)
		w.After(after, func() {
			if !w.Unjudged && target.Running() && w.now >= target.deafUntil {
				w.noteThrough(r)
			}
			target.receive(source, held)
		})
	}
	deliver(queued + delay)
	if w.Duplicates > 0 && w.rand.Float64() < w.Duplicates {
		deliver(queued + delay + w.around(delay))
	}
}

// islands is the topology's, divided further by the cuts between single nodes and by strayed paths,
// and joined by links over crossed paths.
func (n *network) islands() []int {
	islands := n.w.topology.Islands()
	if len(n.cuts)+len(n.strayed)+len(n.crossed) == 0 {
		return islands
	}
	return components(islands, n.joined)
}

// components labels the nodes that run by the groups that joined makes of them.
// A label below zero, given or returned, is a node that does not run.
func components(labels []int, joined func(a, b int) bool) []int {
	islands := slices.Clone(labels)
	reached := make([]bool, len(islands))
	var spread func(from, island int)
	spread = func(from, island int) {
		reached[from], islands[from] = true, island
		for to := range islands {
			if !reached[to] && islands[to] >= 0 && joined(from, to) {
				spread(to, island)
			}
		}
	}
	for first := range islands {
		if !reached[first] && islands[first] >= 0 {
			spread(first, first)
		}
	}
	return islands
}

func (n *network) hearEachOther(a, b int) bool { return n.anyPath(a, b, n.twoWay) }

func (n *network) anyPath(from, to int, suits func(netmodel.Route) bool) bool {
	return slices.ContainsFunc(n.media(n.w.machines[from]), func(link int) bool {
		return suits(netmodel.Route{From: from, To: to, Link: link})
	})
}

func (n *network) usable(r netmodel.Route) bool { return n.open(r) && !n.strayed[r] }

func (n *network) twoWay(r netmodel.Route) bool { return n.usable(r) && n.usable(reverse(r)) }

func reverse(r netmodel.Route) netmodel.Route {
	return netmodel.Route{From: r.To, To: r.From, Link: r.Link}
}
