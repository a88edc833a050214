package check

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The promises' limits.
const (
	staleLimit  = 2 * time.Second
	outageLimit = 5 * time.Second
	settleLimit = 5 * time.Second
	mergeLimit  = 30 * time.Second
)

// bigRun is the number of operations from which a run is checked on all cores.
const bigRun = 200_000

// audit is what all checks share. It does not change once they start.
type audit struct {
	*Run
	*timeline
	nodes    map[string]int // by ID
	sequels  map[*Op]*Sequel
	ops      byKey
	entries  byKey
	safeFrom []time.Duration // by final island

	firstAttempts map[*Op]*Op // see gatherResends
}

// Check judges a run. It does not change the run.
func Check(run *Run) Result {
	var found findings
	var total int64
	for _, s := range run.Sessions {
		total += int64(s.Len())
	}
	a, err := newAudit(run, nil, total >= bigRun)
	if err == nil {
		err = a.gatherSequels(&found)
	}
	if err != nil {
		found.report(WellFormed, 0, noKey, err.Error)
		return found.result(run, total)
	}
	found.constrained[WellFormed.index()] = total

	a.gatherResends()
	a.runChecks(&found, total >= bigRun)
	for _, key := range slices.Sorted(maps.Keys(run.Gated)) {
		if err := a.checkGated(key, &found, total >= bigRun); err != nil {
			found.report(WellFormed, 0, noKey, err.Error)
		}
	}
	result := found.result(run, total)
	result.Keeperless = a.droughts()
	return result
}

func (a *audit) runChecks(found *findings, big bool) {
	jobs := []func(*findings){a.checkService, a.checkHosts, a.checkDumps}
	var next atomic.Int64
	keys := func(f *findings) { a.checkKeys(&next, f) }
	if !big {
		for _, job := range append(jobs, keys) {
			job(found)
		}
		return
	}
	for range runtime.GOMAXPROCS(0) {
		jobs = append(jobs, keys)
	}
	parts := make([]findings, len(jobs))
	var wg sync.WaitGroup
	for i, job := range jobs {
		wg.Go(func() { job(&parts[i]) })
	}
	wg.Wait()
	for i := range parts {
		found.absorb(&parts[i])
	}
}

func newAudit(run *Run, gated [][]Span, big bool) (*audit, error) {
	a, limits := &audit{Run: run, nodes: map[string]int{}}, run.Limits
	if limits.Lag == 0 {
		limits.Lag = 500 * time.Millisecond
	}
	if limits.ClockError == 0 {
		limits.ClockError = 2 * time.Second
	}
	if limits.Finding == 0 {
		limits.Finding = 500*time.Millisecond + limits.Lag
	}
	for n, id := range run.Nodes {
		a.nodes[id] = n
	}
	var err error
	if a.timeline, err = newTimeline(run, limits, gated); err != nil {
		return nil, err
	}
	if err := a.survey(); err != nil {
		return nil, err
	}
	a.noteUpTimes()
	a.groupFates()
	a.findSplits()
	a.cutStays()
	a.groupCohorts(big)
	a.findLenders()
	a.safeFrom = a.findSafeTimes()
	a.ops = groupByKey(len(run.Keys), func(visit func(uint32, ref)) {
		for i, s := range run.Sessions {
			for k := range s.Len() {
				visit(s.at(k).Key, ref{uint32(i), uint32(k)})
			}
		}
	})
	a.entries = groupByKey(len(run.Keys), func(visit func(uint32, ref)) {
		for i, d := range run.Dumps {
			for k := range d.Entries {
				visit(d.Entries[k].Key, ref{uint32(i), uint32(k)})
			}
		}
	})
	return a, nil
}

// survey validates the record, and notes in the timeline when each node answered.
func (a *audit) survey() error {
	for i, s := range a.Sessions {
		for k := range s.Len() {
			op := s.at(k)
			if problem := a.malformed(op); problem != "" {
				return fmt.Errorf("operation %d of session %d %s: %+v", k, i, problem, *op)
			}
			a.noteAnswer(op)
		}
	}
	for _, d := range a.Dumps {
		if d.Node < 0 || d.Node >= len(a.Nodes) {
			return fmt.Errorf("a dump is from unknown node %d", d.Node)
		}
		for _, e := range d.Entries {
			if int(e.Key) >= len(a.Keys) {
				return fmt.Errorf("the dump of %s has unknown key %d", a.Nodes[d.Node], e.Key)
			}
		}
	}
	return nil
}

func (a *audit) malformed(op *Op) string {
	switch {
	case int(op.Key) >= len(a.Keys) || int(op.Node) >= len(a.Nodes):
		return "has an unknown key or node"
	case op.Kind > Incr || op.Outcome > Uncertain || op.Outcome == Skipped && op.Kind != SetIf && op.Kind != Del:
		return "has an impossible kind or outcome"
	case op.End < op.Start:
		return "ends before it starts"
	case op.Kind != Get && (op.Kind == Incr) != a.Keys[op.Key].Counter:
		return "does not suit its key"
	case op.Kind == Incr && op.Arg <= 0:
		return "has a delta that is not positive"
	case (op.Kind == Set || op.Kind == SetIf) && op.Value < FirstID:
		return "writes a reserved ID"
	}
	return ""
}

// checkKeys takes keys from a counter that it shares with other workers.
func (a *audit) checkKeys(next *atomic.Int64, found *findings) {
	const stride = 8191 // hot keys are often neighbours, and should not share a worker
	j := newJudge(a, found)
	for first := int(next.Add(1)) - 1; first < min(stride, len(a.Keys)); first = int(next.Add(1)) - 1 {
		for key := first; key < len(a.Keys); key += stride {
			if a.Gated[uint32(key)] == nil {
				j.check(uint32(key))
			}
		}
	}
}

// checkGated judges a key by a timeline of its own, so that its spans excuse no other key.
func (a *audit) checkGated(key uint32, found *findings, big bool) error {
	if int(key) >= len(a.Keys) {
		return fmt.Errorf("unknown key %d is gated", key)
	}
	own, err := newAudit(a.Run, a.Gated[key], big)
	if err == nil {
		own.sequels, own.firstAttempts = a.sequels, a.firstAttempts
		newJudge(own, found).check(key)
	}
	return err
}

// ref is an operation of a session, or an entry of a dump.
type ref struct{ owner, index uint32 }

// byKey holds refs grouped by key, each group in its original order.
type byKey struct {
	starts []int
	refs   []ref
}

func (b byKey) of(key uint32) []ref { return b.refs[b.starts[key]:b.starts[key+1]] }

// groupByKey is a counting sort. It calls walk twice.
func groupByKey(keys int, walk func(visit func(key uint32, r ref))) byKey {
	starts := make([]int, keys+2)
	walk(func(key uint32, _ ref) { starts[key+2]++ })
	for i := 2; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	refs := make([]ref, starts[keys+1])
	walk(func(key uint32, r ref) {
		refs[starts[key+1]] = r
		starts[key+1]++
	})
	return byKey{starts, refs}
}
