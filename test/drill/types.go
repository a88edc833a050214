package drill

import (
	"context"

	"atoll/test/audit/auditor"
	"atoll/test/drill/check"
)

// typesConns allows for those clients' connections to one node.
const typesConns = 16

// startTypes starts the clients of the other data types, if the scenario asks for them.
func (d *drill) startTypes() (stop func()) {
	if !d.sc.Load.Types {
		return func() {}
	}
	var ids, addrs []string
	for _, node := range d.nodes {
		ids, addrs = append(ids, node.ID), append(addrs, node.Addr)
	}
	d.types = auditor.StartTypes(ids, addrs, d.sc.Seed, d.zero)
	return d.types.Stop
}

// compareTypes reads their final copies. Only a whole mesh must have every saved write.
func (d *drill) compareTypes(ctx context.Context) {
	if d.types == nil || ctx.Err() != nil {
		return
	}
	if islands := d.finalIslands(); len(islands) == 1 && len(islands[0]) == len(d.nodes) {
		d.say("Comparing the other types on all nodes")
		d.types.Compare()
	} else {
		d.say("The mesh is not whole, so the other types' final copies are not checked")
	}
}

func (d *drill) judgeTypes() {
	if d.types == nil {
		return
	}
	verdicts, differences := d.types.Verdicts()
	for _, v := range verdicts {
		d.facts.Verdict.Tallies = append(d.facts.Verdict.Tallies, check.Tally{Promise: check.Promise(v.Type), Constrained: int64(v.Tested)})
		for _, evidence := range v.Broken {
			d.addViolation(check.Promise(v.Type), d.sc.Duration, evidence)
		}
	}
	for _, difference := range differences {
		d.facts.Identical = nil
		d.addViolation(check.Identical, d.sc.Duration, difference)
	}
}
