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
	if r.Settle(now, leaf, now+time.Hour); !rests(now+shortestRest-1) || rests(now+shortestRest) {
		t.Error("the rest does not end by itself")
	}
	if r.Stir(); rests(now) {
		t.Error("the rest outlasts an event")
	}
}

func TestRestsGrowOnlyWhileNothingHappens(t *testing.T) {
	var r Role
	now, leaf := time.Second, Facts{Served: true, Outmost: true}
	wholePasses := func(f Facts) (n int) {
		for end := now + time.Second; now < end; now += time.Millisecond {
			if _, rests := r.Resting(now); !rests {
				r.Settle(now, f, now+time.Hour)
				n++
			}
		}
		return n
	}
	if wholePasses(leaf); wholePasses(leaf) > 6 || !r.Calm() {
		t.Error("a leaf with no news does not calm down")
	}
	r.Settle(now, leaf, now+time.Hour)
	r.Proved(now + longestRest/2)
	_, rests := r.Resting(now + longestRest)
	if _, later := r.Resting(now + 2*longestRest); !rests || later {
		t.Error("a proof does not lengthen a rest, or does so for good")
	}
	r.Stir()
	r.Settle(now, leaf, now+time.Hour)
	r.Proved(now)
	if _, rests := r.Resting(now + shortestRest); rests || r.Calm() {
		t.Error("a long rest follows an event")
	}
	if leaf.Counting = true; wholePasses(leaf) < 39 || r.Calm() {
		t.Error("a leaf that is timing a break takes long rests")
	}
}

func TestAKeepersShortPassesEndAtAnythingButRoutine(t *testing.T) {
	const now, ms = time.Second, time.Millisecond
	follower := Facts{Keeps: true, Follows: true}
	for name, c := range map[string]struct {
		facts Facts
		event func(*Role)
		after time.Duration
		want  bool
	}{
		"a batch":      {follower, (*Role).StirLeaf, ms, true},
		"a proof":      {follower, (*Role).StirKeeper, ms, false},
		"other news":   {follower, (*Role).Stir, ms, false},
		"time":         {follower, func(*Role) {}, followFor, false},
		"a quiet feed": {Facts{Keeps: true}, func(*Role) {}, ms, false},
		"a break":      {Facts{Keeps: true, Follows: true, Counting: true}, func(*Role) {}, ms, false},
		"a stop":       {Facts{Keeps: true, Follows: true, Stopping: true}, func(*Role) {}, ms, false},
	} {
		var r Role
		r.Settle(now, c.facts, now+time.Hour)
		c.event(&r)
		if _, short := r.Following(now + c.after); short != c.want {
			t.Errorf("after %s, a short pass is allowed: %v", name, short)
		}
	}
	var r Role
	r.Settle(now, follower, now+ms)
	if _, short := r.Following(now + ms); short {
		t.Error("a short pass is allowed at a deadline")
	}
}
