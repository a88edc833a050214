package timers

import (
	"testing"
	"time"
)

func TestHowTheTimersRelate(t *testing.T) {
	for trip := Trip(time.Millisecond); trip <= Satellite; trip += Trip(time.Millisecond) {
		join := JoinTrips * time.Duration(trip)
		for rule, holds := range map[string]bool{
			"a link outlasts a swap":                                      trip.FarTimeout() >= SwapTimeout,
			"a view shows a break in time":                                trip.FarTimeout() < LossLag,
			"no side writes before the other stops counting its proofs":   trip.FarTimeout() >= LeastElection,
			"a search hears a probe from the longest path":                trip.Search() > trip.OneWay()+SearchGap,
			"so does a side whose break ends just before it is real":      trip.SplitWait() > MaxAge+trip.OneWay(),
			"a break with no date is given no less time":                  trip.FarTimeout()+LossWait >= trip.SplitWait(),
			"every absent node is dialled before the split is real":       trip.FarTimeout()+SweptAfter <= trip.SplitWait(),
			"the limit does not cut short the wait after one clean break": trip.SplitWait() < WaitLimit && trip.FarTimeout()+LossWait < WaitLimit,
			"a side that opens early has joined before its first write is due": !trip.OpensEarly() ||
				SweptAfter+join <= MaxAge+trip.OneWay(),
		} {
			if !holds {
				t.Fatalf("with a longest trip of %v, it is not so that %s", trip, rule)
			}
		}
	}
	if !(WaitLimit < SearchLimit && SearchLimit+LeastWait <= Outage && LossWait > MaxAge) {
		t.Error("the limits leave no time for an election within the promise")
	}
}

// The scripts on one host and fresh reads were written against these.
func TestTheDefaultAllowsForASatellite(t *testing.T) {
	const ms = time.Millisecond
	if s := Satellite; s.OpensEarly() || s.FarTimeout() != 750*ms || s.Search() != 600*ms || s.SplitWait() != 2450*ms {
		t.Errorf("links drop after %v, a search lasts %v, and a side waits %v", s.FarTimeout(), s.Search(), s.SplitWait())
	}
}
