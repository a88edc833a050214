package drill

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"atoll/test/drill/load"
	"atoll/test/drill/mesh"
	"atoll/test/drill/scenario"
)

const (
	// A machine that loses power closes no connection, so clients must give up.
	// A node answers within 2.5 s.
	remoteTimeout = 4 * time.Second
	// stillFor is how long the nodes must stay unchanged before they are read.
	// Another generator's last write may be held for that long.
	stillFor = 3 * time.Second
)

// Remote is a mesh that someone else has started, and applies faults to.
type Remote struct {
	Scenario *scenario.Scenario
	Nodes    []mesh.Node // in the scenario's order
	Password string
	Progress io.Writer
}

func (r Remote) drill() (*drill, error) {
	if !slices.EqualFunc(r.Nodes, r.Scenario.Nodes(), func(a mesh.Node, b scenario.Node) bool {
		return a.ID == b.ID && a.Site == r.Scenario.Sites[b.Site].Name
	}) {
		return nil, fmt.Errorf("the list of nodes is not that of scenario %s, in its order", r.Scenario.Name)
	}
	d := newDrill(r.Scenario, r.Nodes, r.Progress)
	for i := range d.nodes {
		d.nodes[i].Password = r.Password
	}
	return d, d.makeKeys()
}

// Preload waits for the mesh to form, and writes every key. It must reach all nodes.
func (r Remote) Preload(ctx context.Context) error {
	d, err := r.drill()
	if err != nil {
		return err
	}
	d.say("Waiting for %d nodes to form one mesh", len(d.nodes))
	return d.preload(ctx)
}

// Load plays the clients of the home nodes from a time on, and then reads what
// those nodes hold. Other generators play the rest, from the same time.
func (r Remote) Load(ctx context.Context, home []int, start time.Time) (*Record, error) {
	d, err := r.drill()
	if err != nil {
		return nil, err
	}
	if err := d.each(ctx, home, len(home), func(_ int, c *load.Client) error { _, err := c.Status(); return err }); err != nil {
		return nil, err
	}
	wait := time.Until(start)
	if wait < 0 {
		return nil, fmt.Errorf("the time to start passed %.1f s ago", -wait.Seconds())
	}
	d.zero = time.Now().Add(wait) // on the steady clock from here on
	d.say("Starting in %.1f s, with the clients of %d nodes", wait.Seconds(), len(home))
	if !load.Sleep(ctx, wait-250*time.Millisecond) {
		return nil, ctx.Err()
	}
	cfg := d.loadConfig()
	cfg.Home, cfg.Zero, cfg.Timeout = home, d.zero, remoteTimeout
	generator, err := load.Start(cfg)
	if err != nil {
		return nil, err
	}
	defer generator.Abort()

	timesMerges, watched := home[0] == 0, home // one generator is enough for that
	if timesMerges {
		watched = d.allNodes()
	}
	watcher := d.watch(ctx, generator, watched)
	defer watcher.stop()
	spotter := d.newMergeSpotter(ctx, watcher, timesMerges)
	defer spotter.stop()

	d.playRates(ctx, generator)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	record := &Record{Scenario: d.sc.YAML(), Nodes: r.Nodes, Home: home, Zero: start, Cores: runtime.NumCPU()}
	if record.Log, err = generator.Stop(); err != nil {
		return nil, err
	}
	record.HostReadsPeak = watcher.hostReads()
	watcher.followOnlyRoles()

	final := d.readHome(ctx, home)
	record.Dumps, record.Merges, record.Sightings = final.all(), spotter.stop(), watcher.stop()
	for _, err := range final.errs {
		if err != nil {
			record.DumpErrors = append(record.DumpErrors, err.Error())
		}
	}
	record.Drift = (time.Since(start) - d.now()).Abs()
	return record, ctx.Err()
}

// playRates follows the scenario's rate events, and returns when the load is to stop.
func (d *drill) playRates(ctx context.Context, generator *load.Generator) {
	load.Sleep(ctx, -d.now())
	defer d.showRates(generator)()
	rate := generator.Rate
	d.followRate(ctx, generator, rate)
	defer d.rests.stop()
	for _, e := range d.sc.Events {
		if e.Do == scenario.DoRate && load.Sleep(ctx, e.At-d.now()) {
			rate = changeRate(rate, e)
			d.followRate(ctx, generator, rate)
		}
	}
	load.Sleep(ctx, d.sc.Duration-d.now())
}

// readHome waits until all nodes within reach have come to rest, and reads the
// home ones. It must go by the hosts that they name; the checker has the true islands.
func (d *drill) readHome(ctx context.Context, home []int) reading {
	d.say("The writes have stopped; waiting for the nodes to agree")
	var last []standing
	var since time.Duration
	polls := newPoller(ctx, d.nodes)
	defer polls.stop()
	for limit := d.now() + d.patience; ; {
		now, current := polls.poll(time.Second) // some may have no power
		if !slices.Equal(now, last) {
			last, since = now, d.now()
		}
		islands := islandsByHost(now)
		if d.now() > limit || current && len(islands) > 0 && keepersAgree(islands, now) && d.now() > since+stillFor || !load.Sleep(ctx, 200*time.Millisecond) {
			for i := range islands {
				islands[i] = slices.DeleteFunc(islands[i], func(node int) bool { return !slices.Contains(home, node) })
			}
			final := d.read(ctx, islands, now, since)
			final.keepOneCopy(func(node int) bool { return now[node].Host == d.nodes[node].ID })
			return final
		}
	}
}

// keepOneCopy leaves each island's entries to the generator of its host, so that the checker
// holds them once. The other keepers are compared with those by the hash of all their answers.
func (r *reading) keepOneCopy(isHost func(node int) bool) {
	for _, nodes := range r.islands {
		whole := slices.IndexFunc(nodes, func(node int) bool { return r.dumps[node].Fingerprint != "" })
		if whole >= 0 && !slices.ContainsFunc(nodes, isHost) {
			r.dumps[nodes[whole]].Entries = nil
		}
	}
}

// islandsByHost groups the nodes that name a host, and leaves out groups with no keeper.
func islandsByHost(standings []standing) [][]int {
	labels := make([]int, len(standings))
	for node, s := range standings {
		if labels[node] = -1; s.Host != "" {
			labels[node] = slices.IndexFunc(standings, func(other standing) bool { return other.Host == s.Host })
		}
	}
	return withKeepers(members(labels), standings)
}
