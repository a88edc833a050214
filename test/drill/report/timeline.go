package report

import (
	"time"

	"atoll/test/drill/load"
)

// A timeline has at most this many moments, each a whole number of momentUnits.
const (
	mostMoments = 240
	momentUnit  = 250 * time.Millisecond
)

// Moment is one short span of a drill. Waits are of the writes that were due in
// it, and null if none was. It leaves out the clients that the totals leave out.
type Moment struct {
	AtS float64 `json:"at_s"` // its middle

	WaitP50 *float64 `json:"wait_p50"`
	WaitP99 *float64 `json:"wait_p99"`
	WaitMax *float64 `json:"wait_max"`

	Due          float64 `json:"due"`     // these four are a second
	Saved        float64 `json:"saved"`   // by when they were saved
	Retried      float64 `json:"retried"` // writes that met a refusal or a doubt
	RefusedReads float64 `json:"refused_reads"`
}

type timeline struct {
	step    time.Duration
	moments []Moment
	waits   []waits
}

func newTimeline(duration time.Duration) *timeline {
	step := (duration/(mostMoments*momentUnit) + 1) * momentUnit
	count := max(1, (duration+step-1)/step)
	return &timeline{step, make([]Moment, count), make([]waits, count)}
}

func (t *timeline) index(at time.Duration) int { return min(max(0, int(at/t.step)), len(t.moments)-1) }

func (t *timeline) addWrite(job load.Job) {
	due, perS := t.index(job.Due), 1/t.step.Seconds()
	t.waits[due].add(job.End - job.Due)
	t.moments[due].Due += perS
	if job.Refusals > 0 || job.Doubts > 0 {
		t.moments[due].Retried += perS
	}
	if job.Fate == load.Done {
		t.moments[t.index(job.End)].Saved += perS
	}
}

func (t *timeline) addRefusedRead(job load.Job) {
	t.moments[t.index(job.Due)].RefusedReads += 1 / t.step.Seconds()
}

func (t *timeline) finish() []Moment {
	for i := range t.moments {
		m, w := &t.moments[i], &t.waits[i]
		if m.AtS = seconds(time.Duration(i)*t.step + t.step/2); m.Due > 0 {
			m.WaitP50, m.WaitP99, m.WaitMax = new(w.at(&w.all, 50)), new(w.at(&w.all, 99)), new(milliseconds(w.longest))
		}
	}
	return t.moments
}
