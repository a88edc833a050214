package sim

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/role/cache"
	"atoll/test/drill/load"
	"atoll/test/drill/scenario"
)

var (
	// -peak prints the waits of writes at a scenario's full load, and the flags below vary it. It is off because it is a
	// measurement, with no gain of its own to measure. Turn it on to weigh a change to the write path. See
	// journal/decisions/write-tail.md.
	peakFigures = flag.Bool("peak", false, "run TestPeakFigures")
	siteNodes   = flag.Int("site-nodes", 0, "for -peak and -cores: keep only this many nodes of each site")
	syncTime    = flag.Duration("sync", Defaults().SyncTime, "for -peak: the mean time of a sync")
	allKeepers  = flag.Bool("keepers", false, "for -peak: every node keeps a copy")
)

const (
	// warmUp is how long links take to find the rate of a load that starts all at once.
	warmUp      = 2 * time.Second
	spreadEvery = 20 * time.Millisecond
)

func flaggedScenario(t *testing.T) *scenario.Scenario {
	sc, err := scenario.Load(*scenarioName)
	if err != nil {
		t.Fatal(err)
	}
	for i, site := range sc.Sites {
		sc.Sites[i].Nodes = min(site.Nodes, cmp.Or(*siteNodes, site.Nodes))
	}
	sc.Seed += *firstSeed // or every run would lose the same packets
	return sc
}

// TestPeakFigures plays a scenario at its full rate of writes, and prints the waits.
func TestPeakFigures(t *testing.T) {
	if !*peakFigures {
		t.Skip("a benchmark: run it with -peak")
	}
	sc := flaggedScenario(t)
	o := Defaults()
	o.Think, o.SyncTime, o.CheckpointBytes, o.Log = time.Hour, *syncTime, 0, logWriter()
	if *allKeepers {
		o.Roles = []cache.Role{cache.RoleKeeper}
	}
	w, err := New(sc, *firstSeed, o)
	if err != nil {
		t.Fatal(err)
	}
	w.Run(3 * time.Second)
	p, err := w.StartPeak()
	if err != nil {
		t.Fatal(err)
	}
	zero, calmMbit := w.now, 0.0
	calm := func(from, to time.Duration) bool {
		return !slices.ContainsFunc(sc.Events, func(e scenario.Event) bool { return to >= zero+e.At && from <= zero+e.At+e.For+5*time.Second })
	}
	for at := time.Second; at < sc.Duration; at += time.Second {
		w.After(at, func() {
			if peaks := w.network.model.TakeLinkPeaks(); calm(w.now-2*time.Second, w.now) {
				calmMbit = slices.Max(append(peaks, calmMbit))
			}
		})
	}
	spreads := make([]time.Duration, sc.Duration/spreadEvery)
	for i := range spreads {
		w.After(time.Duration(i)*spreadEvery, func() {
			if calm(w.now, w.now+time.Second) && w.now > zero+warmUp && w.now < zero+sc.Duration-time.Second {
				w.timeSpread(&spreads[i], func(m *Machine) bool { return m.Running() && m.Node.Store() != nil })
			}
		})
	}
	visible, uncertain := make([]time.Duration, len(sc.Events)), make([]int, len(sc.Events)+1)
	for i, e := range sc.Events {
		w.After(e.At, func() {
			uncertain[i] = p.Uncertain
			if e.WritesPerS != nil {
				p.Rate = *e.WritesPerS
			}
			if e.Do == scenario.DoHeal || e.Do == scenario.DoLink || e.Do == scenario.DoStart {
				w.After(time.Millisecond, func() { w.timeSpread(&visible[i], (*Machine).Running) })
			}
		})
	}
	w.logf("the load starts")
	w.network.model.ResetUsage()
	w.Play()
	uncertain[len(sc.Events)] = p.Uncertain

	var waits, warm, spread load.Waits
	for _, wait := range p.Waits {
		if calm(wait.Due, wait.Saved) {
			if waits.Add(wait.Saved - wait.Due); wait.Due > zero+warmUp {
				warm.Add(wait.Saved - wait.Due)
			}
		}
	}
	for _, took := range spreads {
		if took > 0 {
			spread.Add(took)
		}
	}
	ms := func(d time.Duration) string { return fmt.Sprintf("%.0f ms", d.Seconds()*1000) }
	t.Logf("calm p50 %s, p99 %s, p99.9 %s; busiest link %.1f Mbit/s; %d saved, %d refused, %d uncertain",
		ms(waits.Percentile(50)), ms(waits.Percentile(99)), ms(waits.Percentile(99.9)), calmMbit, p.Saved, p.Refused, p.Uncertain)
	t.Logf("without the first %v: p50 %s, p99 %s, p99.9 %s; on every keeper after p50 %s, p99 %s", warmUp,
		ms(warm.Percentile(50)), ms(warm.Percentile(99)), ms(warm.Percentile(99.9)), ms(spread.Percentile(50)), ms(spread.Percentile(99)))
	var bytes, packets uint64
	for site := range sc.Sites { // every packet crosses its sender's LAN
		usage := w.network.model.LANUsage(site)
		bytes, packets = bytes+usage.Bytes, packets+usage.Packets
	}
	t.Logf("all nodes sent %.0f packets/s and %.1f Mbit/s", float64(packets)/sc.Duration.Seconds(), float64(bytes)*8e-6/sc.Duration.Seconds())
	for i, e := range sc.Events {
		until, longest := e.At+10*time.Second, Wait{}
		if i+1 < len(sc.Events) {
			until = min(until, sc.Events[i+1].At-time.Second)
		}
		for _, wait := range p.Waits {
			if due := wait.Due - zero; due > e.At-time.Second && due < until && wait.Saved-wait.Due > longest.Saved-longest.Due {
				longest = wait
			}
		}
		t.Logf("%5v %-10s outage %8s on %-8s at %+.2f s; visible %8s; %d uncertain", e.At, e.Do,
			ms(longest.Saved-longest.Due), longest.Node, (longest.Due - zero - e.At).Seconds(), ms(visible[i]), uncertain[i+1]-uncertain[i])
	}
	bench{w, t}.settle()
}

// settle ends a run under a Peak, whose writes the checker does not know of.
func (b bench) settle() {
	b.t.Helper()
	if b.Quiet(); !b.RunUntil(mergeLimit, b.identical) || len(b.faults) > 0 {
		b.t.Errorf("the nodes did not converge cleanly: %v%s", b.faults, b.Describe())
	}
	islands, prints := b.network.islands(), map[int]string{}
	for _, m := range b.machines {
		if !m.Running() || m.Node.Store() == nil {
			continue
		}
		got := fmt.Sprintf("%x", m.Node.Store().Stats().Fingerprint)
		if want := cmp.Or(prints[islands[m.index]], got); got != want {
			b.t.Errorf("%s ends with fingerprint %s, and another keeper of its island with %s", m.ID, got, want)
		}
		prints[islands[m.index]] = got
	}
}

// timeSpread measures how long the chosen nodes of each island take to hold all that any of them holds now.
func (w *World) timeSpread(took *time.Duration, chosen func(*Machine) bool) {
	began, islands, all := w.now, w.network.islands(), map[int]frontier.Frontier{}
	for i, m := range w.machines {
		if chosen(m) {
			all[islands[i]] = all[islands[i]].Union(m.Node.Held())
		}
	}
	var look func()
	look = func() {
		*took = w.now - began
		if !w.quiet && slices.ContainsFunc(w.machines, func(m *Machine) bool { return chosen(m) && !m.Node.Held().Covers(all[islands[m.index]]) }) {
			w.After(time.Millisecond, look)
		}
	}
	look()
}

func newBench(t *testing.T, mesh string, seed uint64, o Options) bench {
	sc, err := scenario.Parse([]byte(mesh))
	if err != nil {
		t.Fatal(err)
	}
	w, err := New(sc, seed, o)
	if err != nil {
		t.Fatal(err)
	}
	return bench{w, t}
}
