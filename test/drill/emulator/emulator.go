// Package emulator carries real UDP packets between nodes on this machine as a
// scenario's LANs and links would. It needs Linux, and no privileges.
//
// A node listens on 127.0.0.1:PORT, which its peers never learn. It advertises
// one address for its LAN and one for each link of its site, 127.G.M.M:PORT,
// where M is the medium and G counts its changes of address. Each is a socket
// of the emulator. A packet that A sends to B's address on some medium reaches
// B from A's address on that medium, so the answer takes the same path.
package emulator

import (
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"atoll/test/drill/netmodel"
	"atoll/test/drill/scenario"
	"atoll/test/drill/topology"
)

const generations = 250 // then a node's addresses repeat

// Emulator is a running network. Its methods are safe for concurrent use.
type Emulator struct {
	scenario *scenario.Scenario
	started  time.Time
	byPort   map[uint16]int
	workers  []*worker
	running  sync.WaitGroup

	// Workers hold mu for reading during each pass. So a change is in force
	// for every packet, also those in flight, once its writer has the lock.
	mu       sync.RWMutex
	network  *netmodel.Network
	stations []station         // per node
	sockets  map[int32]*socket // by descriptor; old addresses stay open and swallow packets
	overflow uint64            // the sockets' own drops before ResetStats
	closed   bool
}

// station is a node's place in the network.
type station struct {
	port       uint16
	worker     int
	generation int
	sockets    map[int]*socket // its present addresses, by link
}

// Start carries packets for nodes that listen on 127.0.0.1 at ports, which are
// in the order of sc.Nodes.
func Start(sc *scenario.Scenario, ports []uint16) (*Emulator, error) {
	const nodesPerWorker, coresPerWorker, mostWorkers = 16, 3, 10
	workers := min(len(ports)/nodesPerWorker+1, runtime.GOMAXPROCS(0)/coresPerWorker, mostWorkers)
	return start(sc, ports, max(workers, 1))
}

func start(sc *scenario.Scenario, ports []uint16, workers int) (*Emulator, error) {
	e := &Emulator{
		scenario: sc,
		started:  time.Now(),
		byPort:   map[uint16]int{},
		network:  netmodel.New(sc),
		stations: make([]station, len(ports)),
		sockets:  map[int32]*socket{},
	}
	if err := e.open(ports, workers); err != nil {
		e.Close()
		return nil, fmt.Errorf("start the emulator: %w", err)
	}
	for turn, w := range e.workers {
		e.running.Go(func() { w.run(turn) })
	}
	return e, nil
}

func (e *Emulator) open(ports []uint16, workers int) error {
	for range workers {
		w, err := newWorker(e)
		if err != nil {
			return err
		}
		e.workers = append(e.workers, w)
	}
	e.shareOut()
	for node, port := range ports {
		e.byPort[port] = node
		e.stations[node].port = port
		if err := e.moveLocked(node, 0); err != nil {
			return err
		}
	}
	return nil
}

// shareOut deals the nodes to the workers by RAM within each site, since a
// site's best few get most of its packets.
func (e *Emulator) shareOut() {
	nodes := e.scenario.Nodes()
	places, order := make([]int, len(nodes)), make([]int, len(nodes))
	for i := range nodes {
		places[i], order[i] = scenario.Place(nodes, i), i
	}
	slices.SortStableFunc(order, func(a, b int) int { return places[a] - places[b] })
	for turn, node := range order {
		e.stations[node].worker = turn % len(e.workers)
	}
}

// moveLocked gives a node the addresses of a generation.
func (e *Emulator) moveLocked(node, generation int) error {
	site := e.scenario.Nodes()[node].Site
	media := map[int]int{netmodel.LAN: site}
	for link := range e.scenario.Links {
		if l := e.network.State().Link(link); slices.Contains(l.Sites[:], site) && l.Has(node) {
			media[link] = len(e.scenario.Sites) + link
		}
	}
	sockets := map[int]*socket{}
	for link, medium := range media {
		ip := netip.AddrFrom4([4]byte{127, byte(1 + generation), byte(medium / 250), byte(1 + medium%250)})
		addr := netip.AddrPortFrom(ip, e.stations[node].port)
		s, err := e.openLocked(&socket{addr: addr, node: node, link: link, generation: generation})
		if err != nil {
			return err
		}
		sockets[link] = s
	}
	e.stations[node].generation, e.stations[node].sockets = generation, sockets
	return nil
}

// openLocked opens s, unless its address is open from an earlier round of generations.
func (e *Emulator) openLocked(s *socket) (*socket, error) {
	for _, open := range e.sockets {
		if open.addr == s.addr {
			return open, nil
		}
	}
	var err error
	if s.fd, err = listen(s.addr); err != nil {
		return nil, fmt.Errorf("listen on %s: %w", s.addr, err)
	}
	e.sockets[int32(s.fd)] = s
	return s, e.workers[e.stations[s.node].worker].poller.watch(s.fd)
}

// LANAddress is a node's present address on its site's LAN.
func (e *Emulator) LANAddress(node int) netip.AddrPort { return e.LinkAddress(node, netmodel.LAN) }

// LinkAddress is a node's present address on a link. It is not valid if the
// link does not end at the node's site.
func (e *Emulator) LinkAddress(node, link int) netip.AddrPort {
	e.mu.RLock()
	defer e.mu.RUnlock()
	if s := e.stations[node].sockets[link]; s != nil {
		return s.addr
	}
	return netip.AddrPort{}
}

// Set puts a state of the network in force, and gives new addresses to the
// nodes in readdress. The caller must not change state afterwards.
func (e *Emulator) Set(state *topology.Topology, readdress ...int) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, node := range readdress {
		if err := e.moveLocked(node, (e.stations[node].generation+1)%generations); err != nil {
			return err
		}
	}
	e.network.Set(state)
	return nil
}

// Close stops the emulator. Stats still works afterwards.
func (e *Emulator) Close() {
	e.mu.Lock()
	was := e.closed
	e.closed = true
	e.mu.Unlock()
	if was {
		return
	}
	for _, w := range e.workers {
		w.poller.interrupt()
	}
	e.running.Wait()
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, w := range e.workers {
		w.poller.close()
	}
	for _, s := range e.sockets {
		s.close()
	}
}
