package report

import (
	"math/bits"
	"slices"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/load"
	"atoll/test/drill/scenario"
)

// An event's window holds the writes that are due this long before and after it.
const (
	windowBefore = time.Second
	windowAfter  = 10 * time.Second
)

// cost is what a step did to the writes in its window.
type cost struct {
	outage    time.Duration
	uncertain int64
	longest   map[int]time.Duration // each node's outage
}

// charge adds a write to the steps in whose windows it was due. One that is due
// just before a step is in the previous window too, so neighbours can show the
// same outage. Its uncertain answers count once, for the later step.
func (f *Facts) charge(costs []cost, job load.Job) {
	for i, step := range f.Steps {
		if job.Due < step.At-windowBefore || job.Due > step.At+windowAfter {
			continue
		}
		overtaken := false
		if i+1 < len(f.Steps) {
			next := f.Steps[i+1].At
			if job.Due >= next {
				continue
			}
			overtaken = job.Due >= next-windowBefore && job.End > next
		}
		costs[i].outage = max(costs[i].outage, job.End-job.Due)
		if costs[i].longest == nil {
			costs[i].longest = map[int]time.Duration{}
		}
		costs[i].longest[int(job.Node)] = max(costs[i].longest[int(job.Node)], job.End-job.Due)
		if !overtaken && job.End > step.At {
			costs[i].uncertain += int64(job.Doubts)
		}
	}
}

func (f *Facts) events(costs []cost) []Event {
	events := []Event{}
	for i, step := range f.Steps {
		changed, contested := f.changedApart(step)
		for _, e := range step.Events {
			events = append(events, Event{AtS: seconds(e.At), Do: string(e.Do), Detail: e.String(),
				OutageS: seconds(costs[i].outage), Uncertain: costs[i].uncertain,
				Merge: len(step.Parts) > 0, VisibleS: secondsOrNull(step.Visible), ChangedKeys: changed, ContestedKeys: contested,
				OutageByNode: f.spread(costs[i].longest), VisibleByNode: f.spread(step.Readable),
				KeeperS: secondsOrNull(f.keeperAgain(step.At, e))})
		}
	}
	return events
}

// keeperAgain is how long a node that started with an empty disk took to be a keeper.
func (f *Facts) keeperAgain(at time.Duration, e scenario.Event) *time.Duration {
	if e.Do != scenario.DoStart || e.Disk != scenario.DiskEmpty {
		return nil
	}
	for _, s := range f.Sightings[f.Scenario.NodeIndex(e.Node)] {
		if s.At > at && s.Role == load.Keeper {
			return new(s.At - at)
		}
	}
	return nil
}

// changedApart counts, for each part of a merge, the keys with a write saved
// there since the parts were last in touch. A contested key has such writes in
// several parts and is no counter, so it must end with a conflict.
func (f *Facts) changedApart(step Step) (changed []int, contested int) {
	const mostParts = 64
	if len(step.Parts) == 0 || len(step.Parts) > mostParts {
		return nil, 0
	}
	sides := make([]uint64, len(f.Changes[0].Islands))
	for i, part := range step.Parts {
		for _, node := range part {
			sides[node] = 1 << i
		}
	}
	since := f.apartSince(step.At, sides)
	written := make([]uint64, len(f.Keys))
	for _, s := range f.Log.Sessions {
		for op := range s.All() {
			if op.Kind != check.Get && op.Outcome == check.OK && op.Start >= since && op.End <= step.At {
				written[op.Key] |= sides[op.Node]
			}
		}
	}
	changed = make([]int, len(step.Parts))
	for key, on := range written {
		if bits.OnesCount64(on) > 1 && !f.Keys[key].Counter {
			contested++
		}
		for ; on != 0; on &= on - 1 {
			changed[bits.TrailingZeros64(on)]++
		}
	}
	return changed, contested
}

// apartSince is the start of the last time before at in which no island held two sides.
func (f *Facts) apartSince(at time.Duration, sides []uint64) time.Duration {
	since := at
	for _, change := range slices.Backward(f.Changes) {
		if change.At >= at {
			continue
		}
		held := map[int]uint64{}
		for node, island := range change.Islands {
			if held[island] |= sides[node]; island >= 0 && bits.OnesCount64(held[island]) > 1 {
				return since
			}
		}
		since = change.At
	}
	return since
}
