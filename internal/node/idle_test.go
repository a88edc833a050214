package node

import (
	"runtime"
	"testing"
	"time"

	"atoll/internal/storage/replica"
)

// Six keepers share four cores with other work. Their loops are at ease all along.
func TestImportsOnOneMachineTakeWhatItsOtherWorkLeaves(t *testing.T) {
	const keepers, cores = 6, 4.0
	for _, c := range []struct{ others, least, most float64 }{{4, 0.3, 0.4}, {3, 0.4, 0.8}, {1, 1.8, 2.8}} {
		var p Pacer
		var now time.Duration
		var mean float64
		for period := range 110 {
			now += idlePeriod
			p.Began(now, replica.BulkLane)
			sleep := p.SleepAt(now+stint, replica.BulkLane, time.Hour)
			used := keepers * float64(stint) / float64(stint+sleep)
			if p.NoteIdle(max(cores-c.others-used, 0), cores); period >= 10 {
				mean += used / 100
			}
		}
		if mean < c.least || mean > c.most {
			t.Errorf("beside %v cores of other work, they took %.2f", c.others, mean)
		}
	}
}

func TestANodeWithNoLiveWorkSlowsNoMerge(t *testing.T) {
	var p Pacer
	p.NoteIdle(0, 4)
	m := idleMeter{idle: 1e12} // so that the machine seems full
	if m.step(joblessPeriod, time.Millisecond, &p); p.Strained() {
		t.Error("an idle loop is strained")
	}
	m.idle = 1e12
	if m.step(2*joblessPeriod, time.Second, &p); !p.Strained() {
		t.Error("a busy loop on a full machine is not")
	}
}

func TestIdleTimeIsThatOfTheNodesOwnCores(t *testing.T) {
	if seconds, cores := readIdle(); seconds <= 0 || int(cores) != runtime.NumCPU() {
		t.Errorf("%v s on %v cores, of %d", seconds, cores, runtime.NumCPU())
	}
}
