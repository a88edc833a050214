package drill

import (
	"context"
	"slices"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/load"
	"atoll/test/drill/mesh"
)

// settleLimit is the promise: identical within this long of quiet.
const settleLimit = 30 * time.Second

// ending is what the nodes held once all was quiet.
type ending struct {
	quiet   time.Duration
	dumps   []check.Dump
	problem error // why the nodes are not known to be identical
}

// settle waits for each island's keepers to agree, and compares all the nodes.
func (d *drill) settle(ctx context.Context) ending {
	d.awaitSequels(ctx)
	end, islands := ending{quiet: d.quietSince(d.mesh.Changes())}, d.finalIslands()
	d.say("The writes have stopped; waiting for the nodes to agree")
	for {
		before := d.standings(ctx, slices.Concat(islands...))
		at := d.now()
		overdue := at > max(end.quiet, d.sc.Duration)+d.patience
		kept := withKeepers(islands, before)
		if overdue || len(kept) > 0 && keepersAgree(kept, before) || len(islands) == 0 {
			r := d.read(ctx, kept, before, at)
			if end.dumps, end.problem = r.all(), r.problem(); overdue || end.problem == nil {
				return end
			}
			load.Sleep(ctx, time.Second) // reading again at once would only slow the nodes
		}
		if !load.Sleep(ctx, 100*time.Millisecond) {
			return end
		}
	}
}

// withKeepers leaves out the islands that have no whole copy to show. The checker
// says whether that is fair.
func withKeepers(islands [][]int, standings []standing) [][]int {
	return slices.DeleteFunc(slices.Clone(islands), func(nodes []int) bool { return len(keepersOf(nodes, standings)) == 0 })
}

func keepersAgree(islands [][]int, standings []standing) bool {
	for _, nodes := range islands {
		keepers := keepersOf(nodes, standings)
		if slices.ContainsFunc(keepers, func(node int) bool { return standings[node].fingerprint != standings[keepers[0]].fingerprint }) {
			return false
		}
	}
	return true
}

// awaitSequels lets faults end that outlast the load.
func (d *drill) awaitSequels(ctx context.Context) {
	for _, step := range d.facts.Steps {
		for _, e := range step.Events {
			if e.Lasts() > 0 {
				load.Sleep(ctx, step.At+e.Lasts()+100*time.Millisecond-d.now())
			}
		}
	}
}

// quietSince is the time of the last write's end, of the last change of the islands, or of the last ailment's end.
func (d *drill) quietSince(changes []mesh.Change) (quiet time.Duration) {
	for job := range d.facts.Log.Writes.All() {
		quiet = max(quiet, job.End)
	}
	for _, a := range d.facts.Ailments() {
		quiet = max(quiet, a.To)
	}
	return max(quiet, changes[len(changes)-1].At.Sub(d.zero))
}

func (d *drill) finalIslands() [][]int {
	islands := slices.Clone(d.mesh.Topology().Islands())
	for _, crash := range d.mesh.Crashed() {
		islands[d.sc.NodeIndex(crash.Node)] = -1 // a failure already, and not worth waiting for
	}
	return slices.DeleteFunc(members(islands), func(nodes []int) bool { return len(nodes) < 2 })
}
