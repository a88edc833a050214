// Package drill runs a scenario from end to end: it starts a mesh of real
// processes, loads the keys, plays the load and the events, waits for the nodes
// to agree, and has the checker judge all that the clients saw.
package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"atoll/test/audit/auditor"
	"atoll/test/drill/check"
	"atoll/test/drill/load"
	"atoll/test/drill/mesh"
	"atoll/test/drill/report"
	"atoll/test/drill/scenario"
	"atoll/test/drill/topology"

	"golang.org/x/sync/errgroup"
)

// Options says where a drill runs.
type Options struct {
	Dir      string    // holds the nodes' data and logs; an earlier drill's are replaced
	Binary   string    // the atoll command; "" for this executable
	Role     string    // every node's --role; "" for auto
	Progress io.Writer // may be nil
}

// bench is what a drill needs of a running mesh.
type bench interface {
	MarkZero() error
	Apply(events ...scenario.Event) ([]scenario.Event, error)
	Topology() *topology.Topology
	Changes() []mesh.Change
	Stats() mesh.Stats
	TakeLinkPeaks() []float64
	Crashed() []mesh.Crash
	Close() error
}

type drill struct {
	sc       *scenario.Scenario
	mesh     bench        // nil if others run the nodes
	blurred  []check.Span // in which their faults were taking hold
	nodes    []load.Node
	keys     *load.Keys
	types    *auditor.Types // nil unless the scenario asks for them
	zero     time.Time
	facts    report.Facts
	rests    rests
	patience time.Duration // for the nodes to agree

	progressMu sync.Mutex
	progress   io.Writer
}

// Run runs a drill. A broken promise is in the report; an error means that the
// drill could not be carried out.
func Run(ctx context.Context, sc *scenario.Scenario, opts Options) (*report.Report, error) {
	if err := checkHasLoad(sc); err != nil {
		return nil, err
	}
	if opts.Progress == nil {
		opts.Progress = io.Discard
	}
	noteFiles, err := claimFolder(opts.Dir, sc)
	if err != nil {
		return nil, err
	}
	m, err := mesh.Start(ctx, sc, mesh.Options{Dir: opts.Dir, Progress: opts.Progress, Binary: opts.Binary, Role: opts.Role})
	noteFiles()
	if err != nil {
		return nil, err
	}
	return newDrill(sc, m.Nodes(), opts.Progress).run(ctx, m)
}

func checkHasLoad(sc *scenario.Scenario) error {
	if len(sc.Load.Classes) == 0 {
		return fmt.Errorf("scenario %s has no load to drill with", sc.Name)
	}
	for _, class := range sc.Load.Classes {
		if sc.Load.Types && auditor.TypesUse(class.Prefix) {
			return fmt.Errorf("scenario %s has types, whose clients use the prefix %q; give that class another", sc.Name, class.Prefix)
		}
	}
	return nil
}

func newDrill(sc *scenario.Scenario, nodes []mesh.Node, progress io.Writer) *drill {
	d := &drill{sc: sc, progress: progress, patience: settleLimit, facts: report.Facts{Scenario: sc, Cores: runtime.NumCPU()}}
	for _, node := range nodes {
		d.nodes = append(d.nodes, load.Node{ID: node.ID, Addr: node.RESP, Site: sc.SiteIndex(node.Site)})
	}
	return d
}

// run drills the mesh, and closes it.
func (d *drill) run(ctx context.Context, m bench) (*report.Report, error) {
	d.mesh = m
	end, err := d.exercise(ctx)
	crashes := d.mesh.Crashed()
	// The nodes stop before the checker runs, which leaves it their cores and memory.
	if err = errors.Join(err, d.mesh.Close()); err != nil {
		for _, crash := range crashes {
			err = errors.Join(err, crash)
		}
		return nil, err
	}
	d.say("Checking every answer")
	d.judge(end, m.Changes())
	d.judgeProtocol()
	d.judgeSurges()
	d.judgeTypes()
	d.judgeCrashes(crashes)
	return report.Build(&d.facts), nil
}

// exercise is all that needs the nodes running.
func (d *drill) exercise(ctx context.Context) (end ending, err error) {
	if err := d.makeKeys(); err != nil {
		return end, err
	}
	if err := d.preloadLocal(ctx); err != nil {
		return end, fmt.Errorf("load the keys: %w", err)
	}
	if err := d.mesh.MarkZero(); err != nil {
		return end, err
	}
	generator, err := load.Start(d.loadConfig())
	if err != nil {
		return end, err
	}
	defer generator.Abort()
	d.zero = generator.Zero()
	stopTypes := d.startTypes()
	defer stopTypes()

	watcher := d.watch(ctx, generator, d.allNodes())
	defer watcher.stop()
	merges := d.newMergeTimer(ctx, watcher)
	defer merges.stop()
	stopMeter := d.meterLinks()
	err = d.play(ctx, generator, merges)
	if stopMeter(); err != nil {
		return end, err
	}
	if d.facts.Log, err = generator.Stop(); err != nil {
		return end, err
	}
	stopTypes()
	// Reading every key is not part of the load, so the measurements end here.
	d.facts.HostReadsPeak = watcher.hostReads()
	stats := d.mesh.Stats()
	d.facts.Network, d.facts.Usage, d.facts.BenchCPU = stats.Stats, stats.Usage, stats.BenchCPU
	watcher.followOnlyRoles()

	end = d.settle(ctx)
	d.facts.Sightings = watcher.stop()
	for step, times := range merges.stop() {
		d.facts.Steps[step].Readable = times
		d.facts.Steps[step].Visible = new(slices.Max(slices.Collect(maps.Values(times))))
	}
	d.compareTypes(ctx)
	return end, ctx.Err()
}

func (d *drill) makeKeys() (err error) {
	if err = checkHasLoad(d.sc); err == nil {
		d.keys, err = load.NewKeys(d.sc.Load.Classes, len(d.sc.Sites))
	}
	return err
}

func (d *drill) loadConfig() load.Config {
	spec := d.sc.Load
	cfg := load.Config{Nodes: d.nodes, Keys: d.keys, Seed: d.sc.Seed,
		Rate: load.Rate{Writes: spec.WritesPerS, Reads: spec.ReadsPerS}, Roaming: spec.Roaming}
	if spec.Types {
		cfg.OtherConns = typesConns
	}
	return cfg
}

func (d *drill) now() time.Duration { return time.Since(d.zero) }

func (d *drill) say(format string, args ...any) {
	d.progressMu.Lock()
	defer d.progressMu.Unlock()
	fmt.Fprintf(d.progress, format+"\n", args...)
}

// every calls f at intervals, until stop has returned.
func every(interval time.Duration, f func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for load.Sleep(ctx, interval) {
			f()
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func (d *drill) allNodes() []int { return members(make([]int, len(d.nodes)))[0] }

// each calls f with a new client for each node, at most limit at a time.
func (d *drill) each(ctx context.Context, nodes []int, limit int, f func(node int, c *load.Client) error) error {
	var group errgroup.Group
	group.SetLimit(max(limit, 1))
	for _, node := range nodes {
		group.Go(func() error {
			c := load.NewClient(ctx, d.nodes[node])
			defer c.Close()
			return f(node, c)
		})
	}
	return group.Wait()
}

// members lists each island's nodes, from Topology.Islands.
func members(islands []int) (lists [][]int) {
	for node, island := range islands {
		for island >= len(lists) {
			lists = append(lists, nil)
		}
		if island >= 0 {
			lists[island] = append(lists[island], node)
		}
	}
	return lists
}
