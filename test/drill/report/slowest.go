package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/load"
)

// toldPlaces are the places, from the longest wait down, of the writes whose attempts a report lists.
var toldPlaces = []int{1, 2, 3, 10, 30, 100, 1000}

// slowest keeps the writes that waited longest.
type slowest struct {
	jobs  []load.Job
	least time.Duration // no shorter wait has a place
}

func (s *slowest) add(job load.Job) {
	if job.End-job.Due < s.least {
		return
	}
	kept := slices.Max(toldPlaces)
	if s.jobs = append(s.jobs, job); len(s.jobs) == 2*kept {
		s.sort()
		s.jobs, s.least = s.jobs[:kept], s.jobs[kept].End-s.jobs[kept].Due
	}
}

func (s *slowest) sort() {
	slices.SortStableFunc(s.jobs, func(a, b load.Job) int { return cmp.Compare(b.End-b.Due, a.End-a.Due) })
}

// tell gives a line for each of the toldPlaces. An attempt's times run from when its write was due.
func (s *slowest) tell(f *Facts) []string {
	s.sort()
	places := slices.DeleteFunc(slices.Clone(toldPlaces), func(place int) bool { return place > len(s.jobs) })
	attempts := make([][]*check.Op, len(places))
	for _, session := range f.Log.Sessions {
		for op := range session.All() {
			for i := 0; op.Kind != check.Get && i < len(places); i++ {
				if job := &s.jobs[places[i]-1]; op.Due == job.Due && (op.Node == job.Node || op.Node == job.LastNode) {
					attempts[i] = append(attempts[i], op)
				}
			}
		}
	}
	commands := [...]string{check.Set: "SET", check.SetIf: "SET IFEQ", check.Del: "DEL", check.Incr: "INCRBY"}
	answers := [...]string{check.OK: "saved", check.Skipped: "saved", check.Refused: "refused", check.Uncertain: "uncertain"}
	lines, nodes := []string{}, f.Scenario.Nodes()
	for i, place := range places {
		job := s.jobs[place-1]
		line := fmt.Sprintf("%d: %.2f s from %.2f s at %s", place, (job.End - job.Due).Seconds(), job.Due.Seconds(), nodes[job.Node].ID)
		slices.SortFunc(attempts[i], func(a, b *check.Op) int { return cmp.Compare(a.Start, b.Start) })
		for _, op := range attempts[i] {
			line += fmt.Sprintf("; %s %.2f-%.2f %s", commands[op.Kind], (op.Start - job.Due).Seconds(), (op.End - job.Due).Seconds(), answers[op.Outcome])
		}
		lines = append(lines, line)
	}
	return lines
}
