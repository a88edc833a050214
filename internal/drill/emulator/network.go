package emulator

import (
	"sync"
	"time"

	"atoll/internal/drill/scenario"
	"atoll/internal/drill/topology"
)

// lan stands where a link's index is expected, for a site's own network.
const lan = -1

// route is the way that one packet takes.
type route struct {
	from, to int // nodes
	link     int // or lan
}

// sharedPipe is a pipe that several workers use.
type sharedPipe struct {
	mu sync.Mutex
	pipe
}

// network decides what becomes of each packet. It touches no socket or clock.
type network struct {
	nodes []scenario.Node
	state *topology.Topology
	lans  []sharedPipe    // per site
	links [][2]sharedPipe // per link, by the end that sends

	shortestDelay time.Duration // no packet takes less
}

func newNetwork(sc *scenario.Scenario) *network {
	n := &network{
		nodes: sc.Nodes(),
		lans:  make([]sharedPipe, len(sc.Sites)),
		links: make([][2]sharedPipe, len(sc.Links)),
	}
	for i, site := range sc.Sites {
		n.lans[i].pipe = newPipe(site.LAN, sc.Seed, uint64(3*i))
	}
	for i, link := range sc.Links {
		for end := range 2 {
			n.links[i][end].pipe = newPipe(link.Medium, sc.Seed, uint64(3*i+1+end))
		}
	}
	n.set(topology.New(sc))
	return n
}

// set must not run beside any other method.
func (n *network) set(state *topology.Topology) {
	n.state = state
	n.shortestDelay = time.Hour
	for i := range n.lans {
		n.shortestDelay = min(n.shortestDelay, n.lans[i].medium.RTT/2)
	}
	for i := range n.links {
		n.shortestDelay = min(n.shortestDelay, state.Link(i).RTT/2)
		for end := range 2 {
			n.links[i][end].medium = state.Link(i).Medium
		}
	}
}

// open reports whether packets can take a route now.
func (n *network) open(r route) bool {
	from, to := n.nodes[r.from].Site, n.nodes[r.to].Site
	if n.state.Divided(r.from, r.to) {
		return false
	}
	if r.link == lan {
		return from == to
	}
	return n.state.Link(r.link).Carries(from, to)
}

// depart takes a packet through its sender's LAN and over the link, if any.
// It gives the time spent in queues and the time spent travelling.
func (n *network) depart(now time.Duration, r route, size int) (queued, delay time.Duration, f fate) {
	site := n.nodes[r.from].Site
	last := &n.lans[site]
	if r.link != lan {
		if queued, f = last.use(now, size); f != passed {
			return 0, 0, f
		}
		last = &n.links[r.link][0]
		if n.state.Link(r.link).Sites[1] == site {
			last = &n.links[r.link][1]
		}
	}
	last.mu.Lock()
	defer last.mu.Unlock()
	wait, f := last.enqueue(now+queued, size)
	if f == passed {
		delay, f = last.travel()
	}
	return queued + wait, delay, f
}

// arrive takes a packet that has crossed a link through its receiver's LAN.
// To book that capacity at departure would hold up the LAN for the link's delay.
func (n *network) arrive(now time.Duration, r route, size int) (time.Duration, fate) {
	return n.lans[n.nodes[r.to].Site].use(now, size)
}

func (p *sharedPipe) use(now time.Duration, size int) (time.Duration, fate) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.enqueue(now, size)
}
