// Package sim runs whole meshes of production nodes over a simulated network,
// clock and disk. A seed replays a run exactly, and the drill's checker judges it.
package sim

import (
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/level"
	"atoll/internal/role/cache"
	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
	"atoll/test/drill/topology"
	"atoll/test/sim/agenda"
)

// Options are what a scenario does not say about a run.
type Options struct {
	// Collections adds hashes, sets and sorted sets to the load of a storm.
	Collections bool
	// Scripts makes half of the transfers and additions among those by scripts, and adds some of their own.
	Scripts bool
	// Streams adds those to the load, in the place of Collections.
	Streams bool

	// Keys is how many keys the clients share. Few keys make many conflicts.
	Keys int
	// ValueBytes is the size of the largest value.
	ValueBytes int
	// Ballast is the size of the values that no client touches. They make a copy slow.
	Ballast int
	// Think is a client's mean pause between commands. Each node has two clients.
	Think time.Duration
	// SyncTime is the mean time of a disk job.
	SyncTime time.Duration
	// CheckpointBytes is small, so that checkpoints happen.
	CheckpointBytes int64
	// Duplicates is the share of packets that arrive twice.
	Duplicates float64
	// Drift is the most that a boot clock runs fast or slow, as a share.
	Drift float64
	// Roles are the nodes' settings, by index. The last repeats, and none means auto.
	Roles []cache.Role
	// CacheBytes is how much a cache remembers; 0 for the default.
	CacheBytes int
	// HistoryAge is every node's setting; 0 keeps all history.
	HistoryAge time.Duration
	// FreesEagerly has hosts free a single deleted key, where they would wait for more than a run has.
	FreesEagerly bool
	// Release is what machines run until they are given another. The zero one is this.
	Release level.Release
	// Shift, unless it is 0, is how long one group of keys is written before the next. Most writes are then deletes, which rest and are freed.
	Shift time.Duration
	// Unjudged leaves out the record of every write and the checks after every step, which take most of the time at a scenario's
	// full load. It is off because such a run cannot Finish. Turn it on to measure. See journal/decisions/simulated-processors.md.
	Unjudged bool
	// Log gets the nodes' logs and the faults, if it is not nil.
	Log io.Writer
}

// Defaults suit a scripted test.
func Defaults() Options {
	return Options{Keys: 24, ValueBytes: 40, Think: 60 * time.Millisecond, SyncTime: 500 * time.Microsecond, CheckpointBytes: 16 << 10}
}

// In an Unjudged run, the best few of each site meet first. The rest then join on their LANs, which takes a tenth of the views.
const firstOfSite = 3

// maxPlans is far more packets and timers than a sound run has at once.
const maxPlans = 1 << 20

// A World is one run. Its time starts at zero, when the first node boots.
type World struct {
	Options
	scenario *scenario.Scenario
	rand     *rand.Rand
	now      time.Duration
	agenda   agenda.Agenda

	topology *topology.Topology
	network  *network
	machines []*Machine
	last     string // the node of the previous node event

	processors *Processors // nil while work takes no time

	workload
	diskWatch
	ledger
	breaks
	logWatch
	capacity
	logins      logins
	collections collections
	streams     streams
	traffic     crossings // nil unless it is counted
	siteOf      map[string]int
	untouched   map[string]bool // see checkGate
	record      check.Run
	detours     []time.Duration // see noteDetour
	trace       uint32          // a checksum of every packet sent, and when
	faults      []string        // what went wrong that the checker cannot see
}

// New boots a mesh, loads its keys and starts its clients.
func New(sc *scenario.Scenario, seed uint64, o Options) (*World, error) {
	w := &World{Options: o, scenario: sc, rand: rand.New(rand.NewPCG(seed, 0x61746f6c6c)), topology: topology.New(sc)}
	w.network = newNetwork(w)
	w.diskWatch, w.breaks = newDiskWatch(), newBreaks(len(sc.Nodes()))
	w.dueFor, w.sums, w.bulkSize = map[string]*keyDues{}, map[frontier.Range]uint32{}, map[string]int{}
	for i, spec := range sc.Nodes() {
		w.machines = append(w.machines, newMachine(w, i, spec))
		w.record.Nodes, w.record.Solo = append(w.record.Nodes, spec.ID), append(w.record.Solo, spec.Solo)
	}
	w.record.Keepers = make([][]check.Span, len(w.machines))
	w.record.Detours = make([][]check.Span, len(w.machines))
	w.record.Gated = map[uint32][][]check.Span{}
	if err := w.machines[sc.Founder()].found(); err != nil {
		return nil, err
	}
	nodes := sc.Nodes()
	for _, m := range w.machines {
		if m.joinsLate = o.Unjudged && scenario.Place(nodes, m.index) >= firstOfSite; m.joinsLate {
			w.After(2*time.Second, m.boot)
		} else {
			w.After(w.upTo(300*time.Millisecond), m.boot)
		}
	}
	if !w.RunUntil(30*time.Second, w.allReady) {
		return nil, fmt.Errorf("the mesh did not form: %s", w.Describe())
	}
	if err := w.loadBallast(); err != nil {
		return nil, err
	}
	if err := w.preload(); err != nil {
		return nil, err
	}
	for _, m := range w.machines {
		m.oldDisk = m.Disk.Clone()
	}
	w.noteLoaded()
	w.noteIslands()
	if o.Ballast > 0 {
		w.noteBulk()
	}
	w.startClients()
	w.Run(time.Millisecond) // so that no fault falls on the instant of the first islands
	return w, nil
}

func (w *World) allReady() bool {
	return !slices.ContainsFunc(w.machines, func(m *Machine) bool {
		return !m.Fresh() || !m.settled() || m.Node.Status().Members < len(w.machines)
	})
}

// Now is the true time.
func (w *World) Now() time.Duration { return w.now }

// Trace is equal for two runs only if they sent the same packets at the same times.
func (w *World) Trace() uint32 { return w.trace }

func (w *World) tracePacket(packet []byte) {
	w.trace = crc32.Update(w.trace+uint32(w.now), crc32.IEEETable, packet)
}

// After runs do in d.
func (w *World) After(d time.Duration, do func()) {
	if w.agenda.Len() > maxPlans {
		panic(fmt.Sprint("a runaway: too much is planned at ", w.now))
	}
	w.agenda.Add(w.now+max(d, 0), do)
}

// Run lets d pass.
func (w *World) Run(d time.Duration) {
	for end := w.now + max(d, 0); w.agenda.Next(&w.now, end); {
	}
}

// RunUntil lets time pass until done, and reports whether that came within limit.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; !done(); w.Run(10 * time.Millisecond) {
		if w.now >= end {
			return false
		}
	}
	return true
}

// Machine finds a node by its ID.
func (w *World) Machine(id string) *Machine { return w.machines[w.scenario.NodeIndex(id)] }

// Describe gives each node's own account of itself.
func (w *World) Describe() (s string) {
	for _, m := range w.machines {
		if m.Node == nil {
			s += fmt.Sprintf("\n  %s is down", m.ID)
		} else {
			s += fmt.Sprintf("\n  %+v fresh=%v held=%v", m.Node.Status(), m.Fresh(), m.Node.Held())
		}
	}
	return s
}

func (w *World) logf(format string, args ...any) {
	if w.Log != nil {
		fmt.Fprintf(w.Log, "%9.3f ** %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// failf records a failure that leaves no mark in the clients' record.
func (w *World) failf(format string, args ...any) {
	w.logf(format, args...)
	w.faults = append(w.faults, fmt.Sprintf("at %v: ", w.now)+fmt.Sprintf(format, args...))
}

func (w *World) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

// around draws a wait with the given mean and a long tail.
func (w *World) around(mean time.Duration) time.Duration {
	return time.Duration(w.rand.ExpFloat64() * float64(mean))
}

func (w *World) oneIn(n int) bool { return w.rand.IntN(n) == 0 }

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }
