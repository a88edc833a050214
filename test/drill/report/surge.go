package report

import (
	"fmt"
	"io"
	"slices"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/load"
	"atoll/test/drill/scenario"
)

// Recovery is how long after a surge waits must be normal.
const Recovery = 2 * time.Second

// A Surge is a time in which more writes were offered at one rate. Its rates and waits are those of its calm part.
type Surge struct {
	FromS       float64 `json:"from_s"`
	ToS         float64 `json:"to_s"`
	Capacity    float64 `json:"capacity"` // as the scenario states it, or 0
	OfferedPerS float64 `json:"offered_per_s"`
	SavedPerS   float64 `json:"saved_per_s"`
	// Uncertain is the share of all its writes that met such an answer.
	Uncertain float64 `json:"uncertain"`
	// HostChanges counts those to a node of lower rank that no fault explains.
	HostChanges int `json:"host_changes"`

	RefusalP50 float64 `json:"refusal_p50_ms"`
	RefusalP99 float64 `json:"refusal_p99_ms"`
	// These are of the other writes. The last is 0 if another surge follows at once.
	BeforeP99 float64 `json:"before_p99_ms"`
	BesideP99 float64 `json:"beside_p99_ms"`
	AfterP99  float64 `json:"after_p99_ms"`
}

// Surges measures each.
func (f *Facts) Surges() (surges []Surge) {
	var spans []check.Span
	var capacities []float64
	for _, step := range f.Steps {
		for _, e := range step.Events {
			if last := len(spans) - 1; e.SurgePerS != nil && last >= 0 {
				spans[last].To = min(spans[last].To, step.At)
			}
			if e.SurgePerS != nil && *e.SurgePerS > 0 {
				spans, capacities = append(spans, check.Span{From: step.At, To: f.Scenario.Duration}), append(capacities, e.Capacity)
			}
		}
	}
	for i, span := range spans {
		s := f.measureSurge(span)
		s.Capacity, s.BeforeP99 = capacities[i], f.p99(0, spans[0].From)
		if i+1 == len(spans) || spans[i+1].From >= span.To+calmAfter {
			s.AfterP99 = f.p99(span.To+Recovery, span.To+calmAfter)
		}
		surges = append(surges, s)
	}
	return surges
}

// p99 is of the ordinary writes that were due between two times.
func (f *Facts) p99(from, to time.Duration) float64 {
	var waits load.Waits
	for job := range f.Log.Writes.All() {
		if from <= job.Due && job.Due < to {
			waits.Add(job.End - job.Due)
		}
	}
	return milliseconds(waits.Percentile(99))
}

func (f *Facts) measureSurge(span check.Span) Surge {
	disturbances := f.disturbances()
	during := func(t time.Duration) bool { return span.From <= t && t < span.To }
	calm := func(t time.Duration) bool { return during(t) && isCalm(disturbances, t, t) }
	var offered, saved, all, uncertain, calmTime float64
	var refusals, beside load.Waits
	for _, jobs := range []*load.Jobs{&f.Log.Writes, &f.Log.Surge} {
		for job := range jobs.All() {
			if during(job.Due) {
				all, uncertain = all+1, uncertain+float64(min(job.Doubts, 1))
			}
			if job.Fate == load.Done && calm(job.End) {
				saved++
			}
			if !calm(job.Due) {
				continue
			}
			switch offered++; {
			case !calm(job.End):
			case jobs == &f.Log.Writes:
				beside.Add(job.End - job.Due)
			case job.Fate == load.Refused:
				refusals.Add(job.End - job.Due)
			}
		}
	}
	for t := span.From; t < span.To; t += time.Millisecond {
		if calm(t) {
			calmTime += time.Millisecond.Seconds()
		}
	}
	s := Surge{FromS: seconds(span.From), ToS: seconds(span.To), Uncertain: uncertain / max(all, 1), HostChanges: f.changesByLoad(span),
		RefusalP50: milliseconds(refusals.Percentile(50)), RefusalP99: milliseconds(refusals.Percentile(99)), BesideP99: milliseconds(beside.Percentile(99))}
	if calmTime > 0 {
		s.OfferedPerS, s.SavedPerS = round(offered/calmTime), round(saved/calmTime)
	}
	return s
}

// changesByLoad counts the changes of host in a span that are needless, if a change of rate is no excuse.
func (f *Facts) changesByLoad(span check.Span) (count int) {
	faults := *f
	faults.Steps = slices.DeleteFunc(slices.Clone(f.Steps), func(step Step) bool {
		return !slices.ContainsFunc(step.Events, func(e scenario.Event) bool { return e.Do != scenario.DoRate })
	})
	for _, change := range faults.hostChanges() {
		if change.Needless && change.AtS >= seconds(span.From) && change.AtS < seconds(span.To+Recovery) {
			count++
		}
	}
	return count
}

func (r *Report) printSurges(w io.Writer) {
	if len(r.Surges) == 0 {
		return
	}
	fmt.Fprintln(w, "Surge\tOffered/s\tSaved/s\tUncertain\tRefusal p50, ms\tp99\tOthers' p99 before\tbeside\tafter")
	for _, s := range r.Surges {
		after := "-"
		if s.AfterP99 > 0 {
			after = fmt.Sprintf("%.0f", s.AfterP99)
		}
		fmt.Fprintf(w, "%.0f to %.0f s\t%s\t%s\t%.3f%%\t%.0f\t%.0f\t%.0f\t%.0f\t%s\n", s.FromS, s.ToS, Count(int64(s.OfferedPerS)), Count(int64(s.SavedPerS)),
			100*s.Uncertain, s.RefusalP50, s.RefusalP99, s.BeforeP99, s.BesideP99, after)
	}
	fmt.Fprintln(w)
}
