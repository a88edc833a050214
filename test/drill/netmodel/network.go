// Package netmodel decides what a scenario's LANs and links do with each packet.
// The emulator and the simulator share it.
package netmodel

import (
	"time"

	"atoll/test/drill/scenario"
	"atoll/test/drill/topology"
)

// LAN stands where a link's index is expected, for a site's own network.
const LAN = -1

// Route is the way that one packet takes.
type Route struct {
	From, To int // nodes
	Link     int // or LAN
}

// sharedPipe is a pipe that several workers use.
type sharedPipe struct {
	mu spinLock
	pipe
}

// A Network decides what becomes of each packet. It touches no socket or clock.
type Network struct {
	nodes []scenario.Node
	state *topology.Topology
	lans  []sharedPipe    // per site
	links [][2]sharedPipe // per link, by the end that sends

	shortestDelay time.Duration // no packet takes less
}

// New is the network at time 0.
func New(sc *scenario.Scenario) *Network {
	n := &Network{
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
	n.Set(topology.New(sc))
	return n
}

// Set puts a state in force. It must not run beside any other method.
func (n *Network) Set(state *topology.Topology) {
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
		n.links[i][1].medium.Crowd = 0 // it goes from the first site to the second
	}
}

// Open reports whether packets can take a route now.
func (n *Network) Open(r Route) bool {
	from, to := n.nodes[r.From].Site, n.nodes[r.To].Site
	if n.state.Divided(r.From, r.To) {
		return false
	}
	if r.Link == LAN {
		return from == to
	}
	link := n.state.Link(r.Link)
	return link.Carries(from, to) && link.Has(r.From) && link.Has(r.To)
}

// Depart takes a packet through its sender's LAN and over the link, if any.
// It gives the time spent in queues and the time spent travelling.
func (n *Network) Depart(now time.Duration, r Route, size int) (queued, delay time.Duration, f Fate) {
	site := n.nodes[r.From].Site
	last := &n.lans[site]
	if r.Link != LAN {
		if queued, f = last.use(now, size); f != Passed {
			return 0, 0, f
		}
		last = &n.links[r.Link][0]
		if n.state.Link(r.Link).Sites[1] == site {
			last = &n.links[r.Link][1]
		}
	}
	last.mu.Lock()
	defer last.mu.Unlock()
	wait, f := last.enqueue(now+queued, size)
	if f == Passed {
		delay, f = last.travel()
	}
	return queued + wait, delay, f
}

// Arrive takes a packet that has crossed a link through its receiver's LAN.
// To book that capacity at departure would hold up the LAN for the link's delay.
func (n *Network) Arrive(now time.Duration, r Route, size int) (time.Duration, Fate) {
	return n.lans[n.nodes[r.To].Site].use(now, size)
}

func (p *sharedPipe) use(now time.Duration, size int) (time.Duration, Fate) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.enqueue(now, size)
}

// ShortestDelay is the least time that any packet takes.
func (n *Network) ShortestDelay() time.Duration { return n.shortestDelay }

// State is the state in force.
func (n *Network) State() *topology.Topology { return n.state }

// Usage is the traffic on a link or a LAN, headers included.
type Usage struct {
	PeakMbit       float64 // in the busiest second; for a link, of its busier direction
	Bytes, Packets uint64
}

func usage(meters ...meter) (u Usage) {
	for _, m := range meters {
		u.PeakMbit = max(u.PeakMbit, float64(m.peak)*8/1e6)
		u.Bytes += m.total
		u.Packets += m.packets
	}
	return u
}

// LinkUsage is a link's traffic. Like Set, it must not run beside other methods.
func (n *Network) LinkUsage(link int) Usage {
	return usage(n.links[link][0].meter, n.links[link][1].meter)
}

// TakeLinkPeaks gives each link's Mbit/s in the busiest second that has ended
// since the last call. Like Set, it must not run beside other methods.
func (n *Network) TakeLinkPeaks() []float64 {
	peaks := make([]float64, len(n.links))
	for i := range n.links {
		for end := range 2 {
			m := &n.links[i][end].meter
			peaks[i], m.recent = max(peaks[i], float64(m.recent)*8/1e6), 0
		}
	}
	return peaks
}

// LANUsage is LinkUsage for a site's own network.
func (n *Network) LANUsage(site int) Usage { return usage(n.lans[site].meter) }

// ResetUsage forgets the traffic so far. Like Set, it must not run beside other methods.
func (n *Network) ResetUsage() {
	for i := range n.lans {
		n.lans[i].meter = meter{}
	}
	for i := range n.links {
		n.links[i][0].meter, n.links[i][1].meter = meter{}, meter{}
	}
}
