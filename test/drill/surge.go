package drill

import (
	"fmt"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/report"
)

// noCollapse is checked only in a scenario that has a surge.
const noCollapse check.Promise = "no-collapse"

const (
	leastSaved     = 0.9 // of the capacity
	mostUncertain  = 0.001
	refusalLimitMs = 100
)

func (d *drill) judgeSurges() {
	surges := d.facts.Surges()
	if len(surges) == 0 {
		return
	}
	var answers int64
	for range d.facts.Log.Surge.All() {
		answers++
	}
	d.facts.Verdict.Tallies = append(d.facts.Verdict.Tallies, check.Tally{Promise: noCollapse, Constrained: answers})
	for _, s := range surges {
		for _, fault := range faultsOf(s) {
			d.addViolation(noCollapse, time.Duration(s.FromS*float64(time.Second)), fault)
		}
	}
}

func faultsOf(s report.Surge) (faults []string) {
	add := func(broken bool, format string, args ...any) {
		if broken {
			faults = append(faults, fmt.Sprintf(format, args...))
		}
	}
	add(s.SavedPerS < leastSaved*min(s.Capacity, s.OfferedPerS), "%.0f writes a second were saved in a surge, of a capacity of %.0f", s.SavedPerS, s.Capacity)
	add(s.Uncertain >= mostUncertain, "%.2f%% of the writes in a surge were uncertain", 100*s.Uncertain)
	add(s.RefusalP50 > refusalLimitMs, "half of a surge's refusals took over %.0f ms", s.RefusalP50)
	add(s.HostChanges > 0, "a surge changed the host %d times", s.HostChanges)
	add(s.AfterP99 > 2*s.BeforeP99, "the p99 of writes was %.0f ms before a surge, and %.0f ms after it", s.BeforeP99, s.AfterP99)
	return faults
}
