package leaf

import (
	"testing"
	"time"
)

func TestOnlyALeafRests(t *testing.T) {
	const now = time.Second
	for want, facts := range map[State]Facts{
		Stopping: {Stopping: true, Served: true, Outmost: true},
		Keeping:  {Keeps: true, Served: true, Outmost: true},
		Adrift:   {Outmost: true},
		Linking:  {Served: true},
		Leaf:     {Served: true, Outmost: true},
	} {
		var r Role
		r.Settle(now, facts, now+time.Second)
		if _, rests := r.Resting(now); r.state != want || rests != (want == Leaf) {
			t.Errorf("%+v gives state %d, not %d, and resting is %v", facts, r.state, want, rests)
		}
	}
}

func TestARestEndsAtADeadlineAnEventOrSoonAnyway(t *testing.T) {
	const now, ms = time.Second, time.Millisecond
	var r Role
	rests := func(at time.Duration) bool {
		_, ok := r.Resting(at)
		return ok
	}
	leaf := Facts{Served: true, Outmost: true}
	if rests(now) {
		t.Error("it rests before its first pass")
	}
	if r.Settle(now, leaf, now+3*ms); !rests(now+2*ms) || rests(now+3*ms) {
		t.Error("the rest does not end at the deadline")
	}
	if r.Settle(now, leaf, now+time.Hour); !rests(now+restFor-1) || rests(now+restFor) {
		t.Error("the rest does not end by itself")
	}
	if r.Stir(); rests(now) {
		t.Error("the rest outlasts an event")
	}
}
