package report

import (
	"slices"
	"time"

	"atoll/internal/drill/check"
	"atoll/internal/drill/emulator"
	"atoll/internal/drill/load"
)

// The bench is the limit when 1% of its work is this late, or any is very late.
const (
	lateOften = 5 * time.Millisecond
	lateOnce  = 250 * time.Millisecond
)

// waits gathers the waits of one site, or of all.
type waits struct {
	floor, calm, all, reads load.Waits
	longest                 time.Duration
}

func (w *waits) ofWrites() WriteWait {
	at := func(waits *load.Waits, p float64) float64 { return milliseconds(min(waits.Percentile(p), w.longest)) }
	return WriteWait{
		FloorP99: milliseconds(w.floor.Percentile(99).Truncate(100 * time.Microsecond)),
		CalmP50:  at(&w.calm, 50), CalmP99: at(&w.calm, 99), CalmP999: at(&w.calm, 99.9),
		AllP99: at(&w.all, 99), AllP999: at(&w.all, 99.9), Max: milliseconds(w.longest),
	}
}

func (w *waits) ofReads() ReadWait {
	return ReadWait{milliseconds(w.reads.Percentile(50)), milliseconds(w.reads.Percentile(99)), milliseconds(w.reads.Percentile(99.9))}
}

// Build works out every figure.
func Build(f *Facts) *Report {
	sc := f.Scenario
	r := &Report{
		Scenario: sc.Name, Seed: sc.Seed, DurationS: seconds(sc.Duration), Nodes: len(sc.Nodes()),
		Violations: append([]check.Violation{}, f.Verdict.Violations...),
		Checks:     f.Verdict.Tallies, Operations: f.Verdict.Operations,
		Identical: f.Identical != nil, IdenticalS: secondsOrNull(f.Identical), Conflicts: f.Conflicts,
		Roaming:     Roaming{Moves: f.Log.Moves, WentBack: f.Log.RoamingRefusals},
		HostChanges: f.hostChanges(), HostReadsPeak: f.HostReadsPeak,
		RSS: f.rss(), Links: links(f.Network.Links), LANs: links(f.Network.LANs), Machine: f.machine(),
	}
	for _, class := range sc.Load.Classes {
		r.Keys += class.Keys
	}
	for _, change := range r.HostChanges {
		if change.Needless {
			r.NeedlessHostChanges++
		}
	}

	var total waits
	sites := make([]waits, len(sc.Sites))
	absences := f.Absences()
	outages := r.countWrites(f, absences, &total, sites)
	r.countReads(f, absences, sites)
	for i := range sites {
		total.reads.Merge(&sites[i].reads)
		r.Sites = append(r.Sites, Site{sc.Sites[i].Name, sites[i].ofWrites(), sites[i].ofReads()})
	}
	r.WriteWait, r.ReadWait = total.ofWrites(), total.ofReads()

	r.Events = []Event{}
	for i, step := range f.Steps {
		for _, e := range step.Events {
			r.Events = append(r.Events, Event{AtS: seconds(e.At), Do: string(e.Do), Detail: e.String(),
				OutageS: seconds(outages[i]), Merge: step.Merge, VisibleS: secondsOrNull(step.Visible)})
		}
	}
	return r
}

// countWrites also returns each step's outage. A write that was never saved
// waited until its client gave up, or was told that it is uncertain.
func (r *Report) countWrites(f *Facts, absences Absences, total *waits, sites []waits) (outages []time.Duration) {
	outages = make([]time.Duration, len(f.Steps))
	nodes, floors, disturbances := f.Scenario.Nodes(), f.floors(), f.disturbances()
	for job := range f.Log.Writes.All() {
		r.Writes.Offered++
		switch {
		case absences.leaveOut(job):
			r.Writes.LeftOut++
			continue
		case job.Fate == load.Done:
			r.Writes.Saved++
		default:
			r.Writes.Unsaved++
		}
		r.Writes.Refused += int64(job.Refusals)
		r.Writes.Uncertain += int64(job.Doubts)

		wait, calm := job.End-job.Due, isCalm(disturbances, job.Due, job.End)
		least := latest(floors[job.Node], job.Due, func(f floor) time.Duration { return f.at }).wait
		for _, w := range [...]*waits{total, &sites[nodes[job.Node].Site]} {
			w.all.Add(wait)
			w.longest = max(w.longest, wait)
			if calm {
				w.calm.Add(wait)
			}
			if calm && least >= 0 {
				w.floor.Add(least)
			}
		}
		for i, step := range f.Steps {
			inWindow := job.Due >= step.At-time.Second && job.Due <= step.At+10*time.Second
			if inWindow && (i+1 == len(f.Steps) || job.Due < f.Steps[i+1].At) {
				outages[i] = max(outages[i], wait)
			}
		}
	}
	return outages
}

func (r *Report) countReads(f *Facts, absences Absences, sites []waits) {
	nodes := f.Scenario.Nodes()
	for site := range f.Log.PromptReads {
		sites[site].reads.Merge(&f.Log.PromptReads[site])
		r.Reads.Served += sites[site].reads.Count()
	}
	for job := range f.Log.OtherReads.All() {
		switch {
		case absences.leaveOut(job):
			r.Reads.LeftOut++
		case job.Fate == load.Done:
			r.Reads.Served++
			sites[nodes[job.Node].Site].reads.Add(job.End - job.Due)
		default:
			r.Reads.Refused++
		}
	}
	r.Reads.Offered = r.Reads.Served + r.Reads.Refused + r.Reads.LeftOut
}

// rss counts a node as a cache only if it never said that it was a keeper.
func (f *Facts) rss() (rss RSS) {
	for node, bytes := range f.PeakRSS {
		was := func(role string) bool {
			return slices.ContainsFunc(f.Sightings[node], func(s Sighting) bool { return s.Role == role })
		}
		peak := &rss.KeeperMax
		if was("cache") && !was("keeper") {
			peak = &rss.CacheMax
		}
		*peak = max(*peak, round(float64(bytes)/(1<<20)))
	}
	return rss
}

func (f *Facts) machine() Machine {
	p99, worst, network := f.Log.Late.Percentile(99), f.Log.Late.Percentile(100), f.Network
	m := Machine{
		Cores:         f.Cores,
		LateGenerator: p99 > lateOften || worst > lateOnce,
		LateEmulator:  network.Late.P99 > lateOften || network.Late.Max > lateOnce || network.Dropped.Overrun > 0,
		GeneratorP99:  milliseconds(p99), GeneratorMax: milliseconds(worst),
		EmulatorP99: milliseconds(network.Late.P99), EmulatorMax: milliseconds(network.Late.Max),
		GeneratorCores:  round(f.Log.Busy.Seconds() / f.Scenario.Duration.Seconds()),
		EmulatorOverrun: network.Dropped.Overrun,
	}
	m.Limited = m.LateGenerator || m.LateEmulator
	return m
}

func links(usages []emulator.Usage) []Link {
	links := []Link{}
	for _, u := range usages {
		links = append(links, Link{u.Name, round(u.PeakMbit)})
	}
	return links
}

func secondsOrNull(d *time.Duration) *float64 {
	if d == nil {
		return nil
	}
	return new(seconds(*d))
}
