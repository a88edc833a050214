// Package load plays the apps of a scenario against running nodes, and records
// what they sent and got. It needs only the nodes' addresses and sites.
//
// The load is open-loop: work falls due on a seeded schedule, whatever the
// nodes do. A few workers each run an epoll loop over a share of the nodes.
// Writes fall due on any millisecond. A node's reads fall due together every
// 10 ms, so they share one system call without waiting for each other.
package load

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Node is where clients connect.
type Node struct {
	ID       string
	Addr     string // host:port
	Password string // "" for none
	Site     int    // which slice of each class is its clients' own
}

// Rate is the operations a second that are offered, over all nodes.
type Rate struct {
	Writes, Reads float64
	Surge         float64 // more writes, which are tried only once
}

// Config describes a load.
type Config struct {
	Nodes   []Node
	Keys    *Keys
	Seed    uint64
	Rate    Rate
	Roaming float64 // share of operations made by clients that move between nodes
	// GiveUp is how long a client keeps trying a write. Default 10 s: twice the
	// promised outage, so that giving up cannot hide a broken promise.
	GiveUp time.Duration
	// OtherConns is how many connections the process has to each node, beside the generator's.
	OtherConns int

	// These are for a load that several generators share.
	Home    []int         // the nodes whose clients this one plays, in order; default all
	Zero    time.Time     // when to begin; default at once
	Timeout time.Duration // after which a connection with no answer is given up; default never
}

// Counts are running totals of finished jobs.
type Counts struct{ Saved, Served, Failed int64 }

// Generator is a running load.
type Generator struct {
	Config
	zero    time.Time
	addrs   []netip.AddrPort
	rate    atomic.Pointer[rateChange]
	caches  []atomic.Bool // by node
	state   atomic.Int32
	end     atomic.Int64 // when Stop was called
	workers []*worker
	running sync.WaitGroup
}

// The states of a generator.
const (
	offering = iota
	draining
	aborted
)

const mostWorkers = 32

// workers does not depend on the machine, so a seed means the same everywhere.
// A write, or a node's burst of reads, costs system calls however small it is.
func (c Config) workers() int {
	const operationsPerWorker, sendsPerWorker = 60_000, 15_000
	bursts := min(c.Rate.Reads, float64(len(c.Nodes))/(ticksPerBurst*tick).Seconds())
	needed := max((c.Rate.Writes+c.Rate.Reads)/operationsPerWorker, (c.Rate.Writes+bursts)/sendsPerWorker)
	return min(1+int(needed*float64(len(c.Home))/float64(len(c.Nodes))), len(c.Home), mostWorkers)
}

// Start begins a load. Its time 0 is Zero.
func Start(cfg Config) (*Generator, error) {
	if len(cfg.Nodes) == 0 || len(cfg.Nodes) > math.MaxUint16 {
		return nil, fmt.Errorf("cannot load %d nodes", len(cfg.Nodes))
	}
	cfg.GiveUp = cmp.Or(cfg.GiveUp, 10*time.Second)
	if len(cfg.Home) == 0 {
		for node := range cfg.Nodes {
			cfg.Home = append(cfg.Home, node)
		}
	}
	g := &Generator{Config: cfg, caches: make([]atomic.Bool, len(cfg.Nodes))}
	for _, node := range cfg.Nodes {
		addr, err := net.ResolveTCPAddr("tcp", node.Addr)
		if err != nil {
			return nil, fmt.Errorf("node %s: %w", node.ID, err)
		}
		if node.Site < 0 || node.Site >= cfg.Keys.sites {
			return nil, fmt.Errorf("node %s: there is no site %d", node.ID, node.Site)
		}
		g.addrs = append(g.addrs, addr.AddrPort())
	}
	g.SetRate(cfg.Rate)

	count := cfg.workers()
	for index := range count {
		w, err := newWorker(g, index, count)
		if err != nil {
			for _, w := range g.workers {
				w.poller.close()
			}
			return nil, err
		}
		g.workers = append(g.workers, w)
	}
	g.workers[0].poller.reserveFiles()
	g.zero = cmp.Or(cfg.Zero, time.Now())
	for _, w := range g.workers {
		g.running.Go(func() {
			runtime.LockOSThread() // so that the thread's processor time is the worker's
			defer runtime.UnlockOSThread()
			time.Sleep(time.Until(g.zero))
			before := threadTime()
			w.err = w.run()
			w.log.Busy = threadTime() - before
		})
	}
	return g, nil
}

// Zero is the instant from which the log's times run.
func (g *Generator) Zero() time.Time { return g.zero }

// SetRate changes the offered load.
func (g *Generator) SetRate(rate Rate) {
	g.rate.Store(&rateChange{rate, time.Since(g.zero), g.rate.Load()})
}

// A rateChange keeps the one before it, for a worker that is behind.
type rateChange struct {
	Rate
	at     time.Duration
	before *rateChange
}

func (g *Generator) rateAt(due time.Duration) Rate {
	c := g.rate.Load()
	for c.before != nil && due < c.at {
		c = c.before
	}
	return c.Rate
}

// SetRole says what a node now is, so that its reads are timed with their kind.
func (g *Generator) SetRole(node int, role string) { g.caches[node].Store(role == Cache) }

// Counts says how the load is going.
func (g *Generator) Counts() (c Counts) {
	for _, w := range g.workers {
		c.Saved += w.saved.Load()
		c.Served += w.served.Load()
		c.Failed += w.failed.Load()
	}
	return c
}

// Abort ends the load without waiting for answers. It does nothing after Stop.
func (g *Generator) Abort() {
	g.state.Store(aborted)
	g.running.Wait()
}

// Stop lets the work that is due by now finish, and returns the record.
func (g *Generator) Stop() (*Log, error) {
	g.end.Store(int64(time.Since(g.zero)))
	g.state.CompareAndSwap(offering, draining)
	g.running.Wait()
	log := &Log{PromptReads: make([]Waits, g.Keys.sites)}
	var err error
	for _, w := range g.workers {
		log.Merge(&w.log)
		err = errors.Join(err, w.err)
	}
	return log, err
}

// connectionsPerNode shares out half of what other clients leave of the process's file limit.
func connectionsPerNode(nodes, others int) int {
	return min(max((fileLimit()/nodes-others)/2, 4), 64)
}

func threadTime() time.Duration {
	var t unix.Timespec
	unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}
