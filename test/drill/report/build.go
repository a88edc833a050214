package report

import (
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/emulator"
	"atoll/test/drill/load"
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

func (w *waits) add(wait time.Duration) {
	w.all.Add(wait)
	w.longest = max(w.longest, wait)
}

// at keeps a histogram's rounding from going past the longest wait.
func (w *waits) at(waits *load.Waits, p float64) float64 {
	return milliseconds(min(waits.Percentile(p), w.longest))
}

func (w *waits) ofWrites() WriteWait {
	at := w.at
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
		Identical: f.Identical != nil, IdenticalS: secondsOrNull(f.Identical), Conflicts: f.Conflicts, ConflictedKeys: f.ConflictedKeys,
		Roaming:     Roaming{Moves: f.Log.Moves, WentBack: f.Log.RoamingRefusals},
		HostChanges: f.hostChanges(), HostReadsPeak: f.HostReadsPeak,
		Links: f.links(), LANs: usages(f.Network.LANs), Machine: f.machine(),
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
	keepers := f.Keepers()
	r.countRoles(f, keepers)
	line := newTimeline(sc.Duration)
	costs := r.countWrites(f, absences, &total, sites, line)
	r.countReads(f, absences, keepers, sites, line)
	r.Timeline = line.finish()
	for i := range sites {
		total.reads.Merge(&sites[i].reads)
		r.Sites = append(r.Sites, Site{sc.Sites[i].Name, sites[i].ofWrites(), sites[i].ofReads()})
	}
	r.WriteWait, r.ReadWait = total.ofWrites(), total.ofReads()

	r.Events, r.Surges = f.events(costs), f.Surges()
	return r
}

// countWrites also returns each step's cost. A write that was never saved
// waited until its client gave up, or was told that it is uncertain.
func (r *Report) countWrites(f *Facts, absences Absences, total *waits, sites []waits, line *timeline) []cost {
	costs, slow := make([]cost, len(f.Steps)), slowest{}
	nodes, floors, disturbances := f.Scenario.Nodes(), f.floors(), f.disturbances()
	for job := range f.Log.Writes.All() {
		r.Writes.Offered++
		switch {
		case absences.leaveOut(job):
			r.Writes.LeftOut++
			continue
		case f.lackedKeeper(job):
			r.Writes.NoKeeper++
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
			w.add(wait)
			if calm {
				w.calm.Add(wait)
			}
			if calm && least >= 0 {
				w.floor.Add(least)
			}
		}
		f.charge(costs, job)
		line.addWrite(job)
		slow.add(job)
	}
	r.SlowestWrites = slow.tell(f)
	return costs
}

func (r *Report) countReads(f *Facts, absences Absences, keepers [][]check.Span, sites []waits, line *timeline) {
	nodes := f.Scenario.Nodes()
	var onKeepers, onCaches waits
	onKeepers.reads.Merge(&f.Log.KeeperReads)
	onCaches.reads.Merge(&f.Log.CacheReads)
	for site := range f.Log.PromptReads {
		sites[site].reads.Merge(&f.Log.PromptReads[site])
		r.Reads.Served += sites[site].reads.Count()
	}
	for job := range f.Log.OtherReads.All() {
		switch {
		case absences.leaveOut(job):
			r.Reads.LeftOut++
		case f.lackedKeeper(job):
			r.Reads.NoKeeper++
		case job.Fate == load.Done:
			r.Reads.Served++
			sites[nodes[job.Node].Site].reads.Add(job.End - job.Due)
			if overlaps(keepers[job.Node], job.Due, job.Due) {
				onKeepers.reads.Add(job.End - job.Due)
			} else {
				onCaches.reads.Add(job.End - job.Due)
			}
		default:
			r.Reads.Refused++
			line.addRefusedRead(job)
		}
	}
	r.Reads.Offered = r.Reads.Served + r.Reads.Refused + r.Reads.LeftOut + r.Reads.NoKeeper
	r.KeeperReadWait, r.CacheReadWait = onKeepers.ofReads(), onCaches.ofReads()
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

func (f *Facts) links() []Link {
	links, disturbances := usages(f.Network.Links), f.disturbances()
	for _, t := range f.Traffic {
		if !isCalm(disturbances, t.From, t.To) {
			continue
		}
		for i, mbit := range t.PeakMbit {
			links[i].CalmPeakMbit = max(links[i].CalmPeakMbit, round(mbit))
		}
	}
	return links
}

func usages(media []emulator.Usage) []Link {
	links := []Link{}
	for _, u := range media {
		links = append(links, Link{Name: u.Name, PeakMbit: round(u.PeakMbit), MiB: round(float64(u.Bytes) / (1 << 20)), Packets: u.Packets})
	}
	return links
}

func secondsOrNull(d *time.Duration) *float64 {
	if d == nil {
		return nil
	}
	return new(seconds(*d))
}
