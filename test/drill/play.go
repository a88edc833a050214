package drill

import (
	"context"
	"fmt"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/load"
	"atoll/test/drill/report"
	"atoll/test/drill/scenario"
)

// play applies the events in their time, and returns when the load is to stop.
func (d *drill) play(ctx context.Context, generator *load.Generator, merges *mergeTimer) error {
	d.say("Running %v of load", d.sc.Duration)
	defer d.showRates(generator)()
	d.facts.States = []report.State{{Topology: d.mesh.Topology()}}
	rate := generator.Rate
	d.followRate(ctx, generator, rate)
	defer d.rests.stop()
	for _, events := range d.sc.Steps() {
		if !load.Sleep(ctx, events[0].At-d.now()) {
			return ctx.Err()
		}
		before := d.mesh.Changes()
		resolved, err := d.mesh.Apply(events...)
		if err != nil {
			return fmt.Errorf("apply the event at %v: %w", events[0].At, err)
		}
		// Naming a host can wait through an election, so the mesh says when the events struck.
		at, started, network := d.now(), d.now(), d.mesh.Topology()
		if caused := d.mesh.Changes()[len(before):]; len(caused) > 0 {
			at, started = caused[0].Began.Sub(d.zero), caused[len(caused)-1].Began.Sub(d.zero)
		}
		parts := merges.begin(len(d.facts.Steps), at, before[len(before)-1].Islands, network.Islands())
		d.facts.Steps = append(d.facts.Steps, report.Step{At: at, Events: resolved, Parts: parts})
		d.facts.States = append(d.facts.States, report.State{At: at, Topology: network})

		for _, e := range resolved {
			d.say("%5.0f s  > %s", at.Seconds(), report.Describe(e.String()))
			if e.Do == scenario.DoStart {
				d.noteStart(started, e)
			}
			rate = changeRate(rate, e)
		}
		d.followRate(ctx, generator, rate)
	}
	load.Sleep(ctx, d.sc.Duration-d.now())
	return ctx.Err()
}

func (d *drill) noteStart(at time.Duration, e scenario.Event) {
	d.facts.Starts = append(d.facts.Starts, check.Start{At: at, Node: d.sc.NodeIndex(e.Node), DiskLost: e.Disk != scenario.DiskKept})
}

func changeRate(rate load.Rate, e scenario.Event) load.Rate {
	if e.WritesPerS != nil {
		rate.Writes = *e.WritesPerS
	}
	if e.ReadsPerS != nil {
		rate.Reads = *e.ReadsPerS
	}
	if e.SurgePerS != nil {
		rate.Surge = *e.SurgePerS
	}
	return rate
}

// meterLinks notes each link's peak, second by second, so that calm ones can be told apart.
func (d *drill) meterLinks() (stop func()) {
	var last time.Duration
	return every(time.Second, func() {
		peaks, now := d.mesh.TakeLinkPeaks(), d.now()
		d.facts.Traffic = append(d.facts.Traffic, report.Traffic{Span: check.Span{From: last - time.Second, To: now}, PeakMbit: peaks})
		last = now
	})
}

func (d *drill) showRates(generator *load.Generator) (stop func()) {
	var last load.Counts
	var lastAt time.Duration
	return every(min(max(d.sc.Duration/15, time.Second), 10*time.Second), func() {
		counts, now := generator.Counts(), d.now()
		perSecond := func(n int64) string { return report.Count(int64(float64(n)/(now-lastAt).Seconds() + 0.5)) }
		d.say("%5.0f s    %7s writes/s saved  %8s reads/s served  %7s/s refused or cut off", now.Seconds(),
			perSecond(counts.Saved-last.Saved), perSecond(counts.Served-last.Served), perSecond(counts.Failed-last.Failed))
		last, lastAt = counts, now
	})
}
