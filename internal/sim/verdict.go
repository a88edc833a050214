package sim

import (
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"atoll/internal/drill/check"
)

// mergeLimit is how long after quiet all nodes must agree.
const mergeLimit = 30 * time.Second

// identical reports whether the running nodes of each island are fresh and hold the same.
func (w *World) identical() bool {
	islands := w.network.islands()
	for _, m := range w.machines {
		if !m.Running() {
			continue
		}
		first := w.machines[slices.Index(islands, islands[m.index])]
		if first != m && (!m.Fresh() || !first.Fresh() || !slices.Equal(m.Node.Held(), first.Node.Held())) {
			return false
		}
	}
	return true
}

// Quiet stops the writes, and waits for those under way.
func (w *World) Quiet() {
	w.quiet = true
	w.RunUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(w.clients, func(c *client) bool { return len(c.pipeline) > 0 && c.pipeline[0].Kind != check.Get })
	})
}

// Finish stops the writes, lets the mesh settle, and judges the whole run.
func (w *World) Finish() (check.Result, error) {
	began := w.now
	w.Quiet()
	// A tail may surface just after the nodes first agree, so they must agree for a while.
	since := w.now
	if !w.RunUntil(began+mergeLimit-w.now, func() bool {
		if !w.identical() {
			since = w.now
		}
		return w.now-since >= time.Second
	}) {
		w.failf("the nodes did not converge:%s", w.Describe())
	}
	for _, m := range w.machines {
		if m.Running() {
			w.record.Dumps = append(w.record.Dumps, w.dump(m, since))
		}
	}
	w.record.Limits = w.limits()
	result := check.Check(&w.record)
	var errs []error
	for _, fault := range w.faults {
		errs = append(errs, errors.New(fault))
	}
	for _, v := range result.Violations {
		errs = append(errs, errors.New(v.String()))
	}
	return result, errors.Join(errs...)
}

func (w *World) dump(m *Machine, at time.Duration) check.Dump {
	store := m.Node.Store()
	d := check.Dump{Node: m.index, At: at, Fingerprint: fmt.Sprintf("%x", store.Stats().Fingerprint)}
	for key := range uint32(w.Keys) {
		info := store.Inspect([]byte(keyName(key)))
		digest := fnv.New64a()
		fmt.Fprint(digest, info)
		e := check.Entry{Key: key, Value: w.parse(key, info.Value, info.Exists), Digest: digest.Sum64()}
		for _, c := range info.Conflicts {
			e.History = append(e.History, w.parse(key, c.Value, !c.Deleted))
		}
		d.Entries = append(d.Entries, e)
	}
	return d
}

// limits tells the checker how sharply a fault can be placed in time.
func (w *World) limits() check.Limits {
	var roundTrip time.Duration // no path is longer than all links together
	for _, l := range w.scenario.Links {
		roundTrip += l.RTT + l.Jitter
	}
	changes := w.record.Changes
	overlap := false
	for i := 2; i < len(changes); i++ {
		gap := changes[i].At - changes[i-1].At
		overlap = overlap || gap > 0 && gap < 5*time.Second
	}
	return check.Limits{Lag: roundTrip + 400*time.Millisecond, ClockError: max(2*time.Second, 4*roundTrip), OutagePerFault: overlap, Linearize: 200}
}
