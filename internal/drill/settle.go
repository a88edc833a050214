package drill

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"atoll/internal/drill/check"
	"atoll/internal/drill/load"
	"atoll/internal/drill/report"
)

// settleLimit is the promise: identical within this long of quiet.
const settleLimit = 30 * time.Second

// ending is what the nodes held once all was quiet.
type ending struct {
	quiet   time.Duration
	islands [][]int      // of nodes that must answer: a node alone refuses reads
	dumps   []check.Dump // by node; Fingerprint is the hash of its answers, or "" if it gave none
	errs    []error      // by node
}

// settle waits for each island's nodes to agree, and reads every key from all of them.
//
// A large mesh takes longer to read than the promise allows, so the nodes' own
// fingerprints date the reading: if one is the same before and after, what was
// read is what the node held before. They never decide whether nodes agree.
func (d *drill) settle(ctx context.Context) ending {
	d.awaitSequels(ctx)
	end := ending{quiet: d.quietSince(), islands: d.finalIslands()}
	d.say("The writes have stopped; waiting for the nodes to agree")
	for {
		before := d.fingerprints(ctx, end.islands)
		at := d.now()
		overdue := at > end.quiet+d.patience
		if overdue || agree(end.islands, func(node int) string { return before[node] }) {
			d.readAll(ctx, &end)
			for node, after := range d.fingerprints(ctx, end.islands) {
				if after != "" && after == before[node] {
					end.dumps[node].At = at
				}
			}
			if overdue || end.identical() {
				return end
			}
			load.Sleep(ctx, time.Second) // reading again at once would only slow the nodes
		}
		if !load.Sleep(ctx, 100*time.Millisecond) {
			return end
		}
	}
}

// awaitSequels lets pauses and gaps end that outlast the load.
func (d *drill) awaitSequels(ctx context.Context) {
	for _, step := range d.facts.Steps {
		for _, e := range step.Events {
			if sequel, ok := e.Sequel(); ok {
				load.Sleep(ctx, step.At+sequel.At-e.At+100*time.Millisecond-d.now())
			}
		}
	}
}

// quietSince is the time of the last write's end, or of the last change of the islands.
func (d *drill) quietSince() (quiet time.Duration) {
	for job := range d.facts.Log.Writes.All() {
		quiet = max(quiet, job.End)
	}
	changes := d.mesh.Changes()
	return max(quiet, d.sc.Duration, changes[len(changes)-1].At.Sub(d.zero))
}

func (d *drill) finalIslands() [][]int {
	islands := slices.Clone(d.mesh.Topology().Islands())
	for _, crash := range d.mesh.Crashed() {
		islands[d.sc.NodeIndex(crash.Node)] = -1 // a failure already, and not worth waiting for
	}
	return slices.DeleteFunc(members(islands), func(nodes []int) bool { return len(nodes) < 2 })
}

// fingerprints are by node, and "" where a node gave none.
func (d *drill) fingerprints(ctx context.Context, islands [][]int) []string {
	prints := make([]string, len(d.nodes))
	d.each(ctx, slices.Concat(islands...), len(d.nodes), func(node int, c *load.Client) (err error) {
		prints[node], err = c.Info("atoll_fingerprint")
		return err
	})
	return prints
}

// readAll reads each island's first node, and then compares the others with it.
func (d *drill) readAll(ctx context.Context, end *ending) {
	end.dumps, end.errs = make([]check.Dump, len(d.nodes)), make([]error, len(d.nodes))
	total := len(slices.Concat(end.islands...))
	var done atomic.Int64
	d.say("Reading %s keys and their conflicts from each of %d nodes", report.Count(int64(d.keys.Len())), total)
	defer every(5*time.Second, func() { d.say("  %d of %d nodes read", done.Load(), total) })()
	for _, nodes := range end.islands {
		var reference []check.Entry
		read := func(node int, c *load.Client) error {
			dump := check.Dump{Node: node}
			dump.Fingerprint, dump.Entries, end.errs[node] = c.Dump(d.keys, reference)
			dump.At = d.now()
			end.dumps[node] = dump
			done.Add(1)
			return nil
		}
		for len(nodes) > 0 && reference == nil {
			d.each(ctx, nodes[:1], 1, read)
			reference, nodes = end.dumps[nodes[0]].Entries, nodes[1:]
		}
		// Half the cores are for the nodes, which must also stay fresh.
		d.each(ctx, nodes, runtime.GOMAXPROCS(0)/2, read)
	}
}

// identical reports whether every node was read, and each island's answers were the same.
func (e *ending) identical() bool {
	return !slices.ContainsFunc(e.errs, func(err error) bool { return err != nil }) &&
		agree(e.islands, func(node int) string { return e.dumps[node].Fingerprint })
}

func agree(islands [][]int, value func(node int) string) bool {
	for _, nodes := range islands {
		if slices.ContainsFunc(nodes, func(node int) bool { return value(node) != value(nodes[0]) }) {
			return false
		}
	}
	return true
}
