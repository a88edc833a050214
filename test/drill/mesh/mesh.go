// Package mesh runs a scenario's nodes as real processes on this machine,
// and applies events to them.
package mesh

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"atoll/test/drill/emulator"
	"atoll/test/drill/scenario"
	"atoll/test/drill/topology"
)

// Mesh is a running mesh. Its methods are safe for concurrent use.
type Mesh struct {
	// Fixed once Start returns.
	scenario *scenario.Scenario
	opts     Options
	specs    []scenario.Node
	nodes    []Node
	ports    []nodePorts
	emulator *emulator.Emulator // nil in a direct mesh
	launcher launcher
	syncs    *syncGate   // or nil
	noSyncs  error       // why it is nil
	held     []io.Closer // the folder's lock and the claims on ports
	control  net.Listener
	ctx      context.Context // ends at Close
	cancel   context.CancelFunc
	closing  sync.Once

	state atomic.Pointer[topology.Topology] // replaced under mu, never changed

	applying sync.Mutex // serializes Apply, which may wait through an election; taken before mu
	last     string     // the node of the previous node event

	mu        sync.Mutex
	processes []*process    // per node; nil while it is down
	usage     []Usage       // per node
	benchCPU  time.Duration // by MarkZero
	changes   []Change
	crashes   []Crash
	crashed   chan struct{} // closed and replaced at each crash
}

// Start starts every node, and returns once they all serve and nodes.json is
// written. ctx limits only the start.
func Start(ctx context.Context, sc *scenario.Scenario, opts Options) (*Mesh, error) {
	m := &Mesh{scenario: sc, opts: opts, specs: sc.Nodes(), launcher: newLauncher(), crashed: make(chan struct{})}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.processes, m.usage = make([]*process, len(m.specs)), make([]Usage, len(m.specs))
	m.publishLocked(m.initialState(), time.Now(), nil)
	if err := m.start(ctx); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

// initialState has, for a direct mesh, a path with no delay between any two nodes.
func (m *Mesh) initialState() *topology.Topology {
	if !m.opts.Direct {
		return topology.New(m.scenario)
	}
	flat := scenario.Scenario{Sites: slices.Clone(m.scenario.Sites)}
	for i, site := range flat.Sites {
		flat.Sites[i].LAN = scenario.Medium{}
		for _, other := range flat.Sites[:i] {
			flat.Links = append(flat.Links, scenario.Link{Between: [2]string{site.Name, other.Name}, Up: true})
		}
	}
	return topology.New(&flat)
}

func (m *Mesh) start(ctx context.Context) error {
	for _, step := range []func() error{
		m.checkCanForm, m.fillOptions, m.lockFolder, m.assignPorts, m.prepareFolders, m.startEmulator, m.gateSyncs, m.shareHugePages, m.startNodes,
		func() error { return m.awaitServing(ctx) },
		m.listenForFaults,
		func() error { return writeJSON(m.path(nodesFile), m.nodes) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mesh) checkCanForm() error {
	if len(m.specs) < 2 {
		return errors.New("a mesh needs at least two nodes: a node that is alone serves nothing")
	}
	islands, founder := m.Topology().Islands(), m.scenario.Founder()
	if cut := slices.IndexFunc(islands, func(island int) bool { return island != islands[founder] }); cut >= 0 {
		return fmt.Errorf("%s cannot join the mesh: no links that are up at the start lead to the founder, %s",
			m.specs[cut].ID, m.specs[founder].ID)
	}
	return nil
}

func (m *Mesh) fillOptions() (err error) {
	if m.opts.Dir == "" {
		return errors.New("a mesh needs a folder")
	}
	if m.opts.Progress == nil {
		m.opts.Progress = io.Discard
	}
	if m.opts.Binary == "" {
		if m.opts.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	m.opts.Dir, err = filepath.Abs(m.opts.Dir)
	return err
}

func (m *Mesh) startEmulator() (err error) {
	if m.opts.Direct {
		return nil
	}
	ports := make([]uint16, len(m.ports))
	for i, p := range m.ports {
		ports[i] = p.Mesh
	}
	m.emulator, err = emulator.Start(m.scenario, ports)
	return err
}

// gateSyncs spares the gate's cost to a mesh that no event can ask to delay a sync.
func (m *Mesh) gateSyncs() error {
	needed := !m.opts.Faults && slices.ContainsFunc(m.scenario.Events, func(e scenario.Event) bool { return e.Sync > 0 })
	if m.noSyncs = errors.New("it was started for speed"); !needed && (!m.opts.Faults || m.opts.Direct) {
		return nil
	}
	var err error
	if m.syncs, err = m.launcher.gateSyncs(); err != nil {
		m.noSyncs = fmt.Errorf("delaying a sync needs Linux 5.19 or later, and seccomp filters: %w", err)
		if needed {
			return m.noSyncs
		}
	}
	return nil
}

func (m *Mesh) startNodes() error {
	fmt.Fprintf(m.opts.Progress, "Starting %d nodes in %s\n", len(m.nodes), m.opts.Dir)
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, node := range m.ranked(nil) { // seeds first
		if err := m.setClock(node, 0); err != nil {
			return err
		}
		if err := m.launchLocked(node); err != nil {
			return err
		}
	}
	return nil
}

// ranked lists the nodes that keep accepts, or all if it is nil, the best first.
func (m *Mesh) ranked(keep func(node int) bool) []int {
	var nodes []int
	for node := range m.specs {
		if keep == nil || keep(node) {
			nodes = append(nodes, node)
		}
	}
	slices.SortFunc(nodes, func(a, b int) int { return scenario.CompareRank(m.specs[b], m.specs[a]) })
	return nodes
}

// Nodes lists the nodes as nodes.json does.
func (m *Mesh) Nodes() []Node { return slices.Clone(m.nodes) }

// Topology is a snapshot of the true state.
func (m *Mesh) Topology() *topology.Topology { return m.state.Load().Clone() }

// Changes lists each instant at which the islands changed.
func (m *Mesh) Changes() []Change {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.changes)
}

func (m *Mesh) publishLocked(state *topology.Topology, began time.Time, cause []scenario.Event) {
	m.state.Store(state)
	islands := state.Islands()
	if len(m.changes) == 0 || !slices.Equal(islands, m.changes[len(m.changes)-1].Islands) {
		m.changes = append(m.changes, Change{Began: began, At: time.Now(), Islands: islands, Topology: state.Clone(), Events: cause})
	}
}

// Stats describes the traffic and the nodes' costs since MarkZero. It also works after Close.
func (m *Mesh) Stats() Stats {
	var stats Stats
	if m.emulator != nil {
		stats.Stats = m.emulator.Stats()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for node := range m.processes {
		m.noteUsageLocked(node)
	}
	stats.Usage, stats.BenchCPU = slices.Clone(m.usage), cpuTime(os.Getpid())-m.benchCPU
	return stats
}

// Crashed lists the nodes that exited unasked. Each counts as down from then on.
func (m *Mesh) Crashed() []Crash {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.crashes)
}

// AwaitCrash waits for the nth crash, counting from 0. It gives false if ctx ends first.
func (m *Mesh) AwaitCrash(ctx context.Context, n int) (Crash, bool) {
	for {
		m.mu.Lock()
		crashes, next := m.crashes, m.crashed
		m.mu.Unlock()
		if n < len(crashes) {
			return crashes[n], true
		}
		select {
		case <-next:
		case <-ctx.Done():
			return Crash{}, false
		}
	}
}

// Close stops every node and removes nodes.json. The nodes' data stays.
func (m *Mesh) Close() (err error) {
	m.closing.Do(func() {
		m.cancel()
		if m.control != nil {
			m.control.Close()
		}
		m.stopNodes()
		if m.syncs != nil {
			m.syncs.Close()
			m.launcher.retire()
		}
		m.launcher.close()
		if m.emulator != nil {
			m.emulator.Close()
		}
		if len(m.held) > 0 { // else the folder is another mesh's
			err = m.removeStaleFiles()
		}
		for _, held := range slices.Backward(m.held) {
			held.Close()
		}
	})
	return err
}
