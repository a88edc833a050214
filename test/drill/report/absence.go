package report

import (
	"math"
	"slices"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/load"
	"atoll/test/drill/scenario"
)

const never = time.Duration(math.MaxInt64)

// Absences holds, by node, the spans in which its clients are left out: it was
// down, paused, slowed, alone, or had answered no client since it started.
type Absences [][]check.Span

// Absences judges from the true islands, not from what nodes say.
func (f *Facts) Absences() Absences {
	spans := make(Absences, len(f.Changes[0].Islands))
	for i, change := range f.Changes {
		until := never
		if i+1 < len(f.Changes) {
			until = f.Changes[i+1].At
		}
		sizes := map[int]int{}
		for _, island := range change.Islands {
			sizes[island]++
		}
		for node, island := range change.Islands {
			if island < 0 || sizes[island] == 1 && !f.goesSolo(node, change.At) {
				spans[node] = append(spans[node], f.widen(change.At, until))
			}
		}
	}
	for _, a := range f.Ailments() {
		if a.Do == scenario.DoSlow {
			spans[a.Node] = append(spans[a.Node], f.widen(a.From, a.To))
		}
	}
	for _, start := range f.Starts {
		until := never
		for _, r := range f.Log.Returns {
			if r.Node == start.Node && r.At >= start.At-f.Skew {
				until = min(until, r.At)
			}
		}
		spans[start.Node] = append(spans[start.Node], f.widen(start.At, until))
	}
	return spans
}

// goesSolo reports whether a node is a solo keeper that has kept its disk.
func (f *Facts) goesSolo(node int, at time.Duration) bool {
	lost := slices.ContainsFunc(f.Starts, func(s check.Start) bool { return s.Node == node && s.DiskLost })
	return f.Scenario.Nodes()[node].Solo && !lost && overlaps(f.Keepers()[node], at, at)
}

func (f *Facts) widen(from, to time.Duration) check.Span {
	return check.Span{From: from - f.Skew, To: min(to, never-f.Skew) + f.Skew}
}

// During reports whether a node's clients were left out at any time of a span.
func (a Absences) During(node int, from, to time.Duration) bool {
	return overlaps(a[node], from, to)
}

func overlaps(spans []check.Span, from, to time.Duration) bool {
	return slices.ContainsFunc(spans, func(s check.Span) bool { return from < s.To && to >= s.From })
}

// lackedKeeper reports whether a job that needs a keeper was refused in an island
// that truly had none. The node's reason may differ: a token cannot be met there either.
func (f *Facts) lackedKeeper(job load.Job) bool {
	spans := f.Verdict.Keeperless
	return job.NeedsKeeper && len(spans) > 0 &&
		(overlaps(spans[job.Node], job.Due, job.End) || overlaps(spans[job.LastNode], job.Due, job.End))
}

func (a Absences) leaveOut(job load.Job) bool {
	return a.During(int(job.Node), job.Due, job.End) || a.During(int(job.LastNode), job.Due, job.End)
}
