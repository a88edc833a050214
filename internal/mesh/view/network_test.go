package view

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"atoll/internal/mesh/link"
)

const ms = time.Millisecond

// A medium is a site's LAN (both ends the same) or a link between two sites.
type medium struct {
	a, b   int
	rtt    time.Duration
	mbit   int
	down   bool
	freeAt [2]time.Duration
}

// A network runs real links and meshes over lossy media, in virtual time.
type network struct {
	t     testing.TB
	rand  *rand.Rand
	now   time.Duration
	queue eventQueue
	order int

	media   []*medium // each site's LAN, by site, then the links
	hosts   []*host
	byID    map[string]*host
	ports   map[netip.AddrPort]port
	blocked func(from, to *host) bool

	packets, bytes int
	kinds          [kindDuel + 1]int // bytes of view messages
	linkUps        int
	farLinkUps     int // between sites
}

type port struct {
	host   *host
	medium int
}

type host struct {
	net   *network
	index int
	id    string
	site  int
	ram   uint64
	addrs map[int]netip.AddrPort // by medium
	told  []netip.AddrPort       // its configured addresses
	seeds []netip.AddrPort
	saved []byte

	links  *link.Endpoint
	mesh   *Mesh // nil while it is down
	wakeAt time.Duration
	bytes  int
	// A host with a slow processor is busy until busyUntil.
	perPacket, perView, busyUntil time.Duration
	onView                        func(*View)
}

// newNetwork gives each site's first node the most RAM, and every node the
// first nodes of its own site and of the sites linked to it as seeds.
func newNetwork(t testing.TB, seed uint64, sizes []int, links []medium) *network {
	n := &network{t: t, rand: rand.New(rand.NewPCG(seed, 1)), byID: map[string]*host{}, ports: map[netip.AddrPort]port{}}
	for site := range sizes {
		n.media = append(n.media, &medium{a: site, b: site, rtt: 4 * ms, mbit: 400})
	}
	for _, l := range links {
		n.media = append(n.media, &l)
	}
	for site, size := range sizes {
		for i := range size {
			n.add(fmt.Sprintf("s%d-%d", site, i), site, uint64(1000-i))
		}
	}
	for _, h := range n.hosts {
		for i, md := range n.media {
			if md.a == h.site || md.b == h.site {
				h.seeds = append(h.seeds, n.host(md.a+md.b-h.site, 0).addrs[i])
			}
		}
	}
	return n
}

func (n *network) add(id string, site int, ram uint64) *host {
	h := &host{net: n, index: len(n.hosts), id: id, site: site, ram: ram}
	n.hosts = append(n.hosts, h)
	if n.byID[id] == nil {
		n.byID[id] = h
	}
	h.told = h.readdress()
	return h
}

func (n *network) host(site, i int) *host { return n.byID[fmt.Sprintf("s%d-%d", site, i)] }

// readdress gives h a new address on each medium, and tells it nothing.
func (h *host) readdress() (addrs []netip.AddrPort) {
	n := h.net
	h.addrs = map[int]netip.AddrPort{}
	for i, md := range n.media {
		if md.a == h.site || md.b == h.site {
			k := len(n.ports) + 1
			addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(k >> 16), byte(k >> 8), byte(k)}), 7000)
			h.addrs[i], n.ports[addr], addrs = addr, port{h, i}, append(addrs, addr)
		}
	}
	return addrs
}

func (h *host) start() {
	n := h.net
	var key [32]byte
	for i := range key {
		key[i] = byte(n.rand.Uint32())
	}
	boot := n.rand.Uint64()
	h.links = link.New(link.Config{ID: h.id, Boot: boot, Secret: []byte("0123456789abcdef0123456789abcdef"),
		Rand: rand.NewChaCha8(key), Log: quiet, Send: h.transmit, Handler: h,
		Probed: func(now time.Duration, from netip.AddrPort) { h.mesh.Probed(now, from) },
		Accepts: func(now time.Duration, peer string, addr netip.AddrPort, rtt time.Duration) bool {
			return h.mesh.Accepts(now, peer, addr, rtt)
		}})
	mesh, err := New(Config{ID: h.id, Site: fmt.Sprint("s", h.site), RAM: h.ram, Boot: boot, Addresses: h.told,
		Seeds: h.seeds, Peers: h.saved, Links: h.links, Rand: rand.New(rand.NewPCG(boot, 2))}, n.now)
	if err != nil {
		n.t.Fatal(err)
	}
	h.mesh, h.wakeAt = mesh, never
	mesh.Announce(Ready, true, nil)
	h.wake(n.now)
}

func (h *host) kill() {
	h.saved, _ = h.mesh.SavePeers()
	h.mesh, h.links = nil, nil
}

func (h *host) LinkUp(now time.Duration, peer string) {
	if h.net.linkUps++; h.net.byID[peer].site != h.site {
		h.net.farLinkUps++
	}
	h.mesh.LinkUp(now, peer)
}
func (h *host) LinkDown(now time.Duration, peer string)         { h.mesh.LinkDown(now, peer) }
func (h *host) Observed(now time.Duration, addr netip.AddrPort) { h.mesh.Observed(now, addr) }
func (h *host) Refused(time.Duration, netip.AddrPort, error)    {}

func (h *host) Message(now time.Duration, peer string, _ link.Class, msg []byte) {
	h.net.kinds[msg[0]] += len(msg)
	if err := h.mesh.Message(now, peer, msg); err != nil {
		h.net.t.Fatal(err)
	}
}

func (h *host) transmit(to netip.AddrPort, packet []byte) {
	n, size := h.net, len(packet)+28
	n.packets, n.bytes, h.bytes = n.packets+1, n.bytes+size, h.bytes+size
	p, ok := n.ports[to]
	if !ok || p.host.addrs[p.medium] != to || !n.passes(h, p.host, n.media[p.medium]) || n.rand.Float64() < 0.02 {
		return
	}
	md, way := n.media[p.medium], 0
	if h.site != md.a {
		way = 1
	}
	if md.freeAt[way] > n.now+100*ms {
		return
	}
	md.freeAt[way] = max(md.freeAt[way], n.now) + time.Duration(size*8000/md.mbit)
	at := md.freeAt[way] + md.rtt/2 + time.Duration(n.rand.Int64N(int64(ms+md.rtt/20)))
	n.schedule(event{at: at, host: p.host, from: h.addrs[p.medium], packet: slices.Clone(packet)})
}

func (n *network) passes(from, to *host, md *medium) bool {
	joins := md.a == from.site && md.b == to.site || md.b == from.site && md.a == to.site
	return joins && !md.down && (n.blocked == nil || !n.blocked(from, to))
}

func (h *host) wake(at time.Duration) {
	if at < h.wakeAt {
		h.wakeAt = at
		h.net.schedule(event{at: at, host: h})
	}
}

func (h *host) step() {
	now, before := h.net.now, h.mesh.View()
	h.mesh.Step(now)
	next := h.links.Step(now)
	settled := h.mesh.View()
	next = min(next, h.mesh.Step(now))
	if h.mesh.View() != settled || h.links.Step(now) < next {
		next = now
	}
	if h.mesh.View() != before {
		h.busyUntil = max(h.busyUntil, now) + h.perView
	}
	if h.onView != nil && h.mesh.View() != before {
		h.onView(h.mesh.View())
	}
	h.wake(max(next, now+20*time.Microsecond))
}

func (n *network) run(d time.Duration) {
	end := n.now + d
	for len(n.queue) > 0 && n.queue[0].at <= end {
		e := heap.Pop(&n.queue).(*event)
		h := e.host
		n.now = e.at
		switch {
		case h.mesh == nil:
		case e.packet != nil && h.perPacket > 0 && !e.queued:
			if h.busyUntil = max(h.busyUntil, n.now); h.busyUntil-n.now < 2*time.Second { // else its socket is full
				h.busyUntil += h.perPacket
				e.at, e.queued = h.busyUntil, true
				n.schedule(*e)
			}
		case e.packet != nil:
			h.links.Receive(n.now, e.from, e.packet)
			h.wake(n.now + 100*time.Microsecond)
		case e.at == h.wakeAt:
			h.wakeAt = never
			h.step()
		}
	}
	n.now = end
}

type event struct {
	at     time.Duration
	order  int
	host   *host
	from   netip.AddrPort
	queued bool   // it has waited for the processor
	packet []byte // nil for a timer
}

func (n *network) schedule(e event) {
	n.order++
	e.order = n.order
	heap.Push(&n.queue, &e)
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q *eventQueue) Pop() any {
	e := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return e
}
