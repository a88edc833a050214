package drill

import (
	"context"
	"slices"
	"time"

	"atoll/internal/drill/load"
)

// settleLimit is the promise: identical within this long of quiet.
const settleLimit = 30 * time.Second

// ending is what the nodes held once all was quiet.
type ending struct {
	reading
	quiet time.Duration
}

// settle waits for each island's keepers to agree, and compares all the nodes.
func (d *drill) settle(ctx context.Context) ending {
	d.awaitSequels(ctx)
	end, islands := ending{quiet: d.quietSince()}, d.finalIslands()
	d.say("The writes have stopped; waiting for the nodes to agree")
	for {
		before := d.standings(ctx, slices.Concat(islands...))
		at := d.now()
		overdue := at > end.quiet+d.patience
		// An island with no keeper has no whole copy to show. The checker says if that is fair.
		kept := slices.DeleteFunc(slices.Clone(islands), func(nodes []int) bool { return len(keepersOf(nodes, before)) == 0 })
		if overdue || len(kept) > 0 && keepersAgree(kept, before) || len(islands) == 0 {
			if end.reading = d.read(ctx, kept, before, at); overdue || end.identical() {
				return end
			}
			load.Sleep(ctx, time.Second) // reading again at once would only slow the nodes
		}
		if !load.Sleep(ctx, 100*time.Millisecond) {
			return end
		}
	}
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
