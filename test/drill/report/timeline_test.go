package report

import (
	"testing"

	"atoll/test/drill/load"
)

func TestTheTimelineChargesAWaitToWhenItWasDue(t *testing.T) {
	f := demoFacts(t)
	held := job(3, 5*s, 2*s, load.Done)
	held.Refusals = 1
	f.Log.Writes.Add(held)
	f.Log.Writes.Add(job(8, 11*s, 9*s, load.Done)) // its node is down
	f.Log.OtherReads.Add(job(3, 6*s, 1*s, load.Refused))
	moments := Build(f).Timeline
	step := 2 * moments[0].AtS
	at := func(seconds float64) Moment { return moments[int(seconds/step)] }
	if m := at(5); *m.WaitMax != 2000 || *m.WaitP50 != 2000 || m.Due != 1/step || m.Retried != 1/step || m.Saved != 0 {
		t.Errorf("when it was due: %+v", m)
	}
	if at(7).Saved != 1/step || at(7).WaitMax != nil || at(6).RefusedReads != 1/step || at(11).Due != 0 || len(moments) > mostMoments {
		t.Errorf("%+v", moments)
	}
}
