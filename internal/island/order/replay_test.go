package order

import (
	"slices"
	"testing"
	"time"
)

func TestAReplayTakesHalfOfTheStallAndThenHoldsNothing(t *testing.T) {
	const ms = time.Millisecond
	var r replay
	stallEnd, now := 10*time.Second, 10*time.Second
	for cameAt := stallEnd - 800*ms; cameAt <= stallEnd; cameAt += 10 * ms {
		for at := r.due(now, cameAt); at > now; at = r.due(now, cameAt) {
			now = at
		}
		if cameAt == stallEnd-800*ms && now != stallEnd {
			t.Errorf("the oldest write waited %v", now-stallEnd)
		}
	}
	if took := now - stallEnd; took < 350*ms || took > 400*ms {
		t.Errorf("the replay took %v", took)
	}
	for now += time.Second; now < stallEnd+2*time.Second; now += 7 * ms {
		if at := r.due(now, now); at > now {
			t.Fatalf("a write that was never held waits %v", at-now)
		}
	}
}

func TestAFavouredSessionTakesItsEarlierWritesAlong(t *testing.T) {
	var calls, taken []*call
	for _, session := range []uint32{1, 2, 1, 3, 1} {
		calls = append(calls, &call{Request: &Request{Session: session}})
	}
	calls[2].Writer = 7 // another node's session of the same number
	var r replay
	r.favour(calls[4])
	rest := r.hurry(slices.Clone(calls), func(c *call) bool { taken = append(taken, c); return true })
	if !slices.Equal(taken, []*call{calls[0], calls[4]}) || !slices.Equal(rest, calls[1:4]) {
		t.Errorf("took %v and left %v of %v", taken, rest, calls)
	}
}

func TestAReplayKeepsItsSpeedOnABusyNode(t *testing.T) {
	const ms = time.Millisecond
	var r replay
	stallEnd, now := 10*time.Second, 10*time.Second
	for cameAt := stallEnd - 800*ms; cameAt <= stallEnd; cameAt += 10 * ms {
		for r.due(now, cameAt) > now {
			now += 2 * replaySlice
		}
	}
	if took := now - stallEnd; took < 350*ms || took > 450*ms {
		t.Errorf("the replay took %v", took)
	}
}
