package election

import (
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/timers"
	"atoll/internal/island/fresh"
	"atoll/internal/island/health"
	"atoll/internal/mesh/view"
)

// Only one side of a break has the epoch's standby, and that side goes on at once. Any other
// waits until the split is real. So a short break, or one that another path bridges, makes no second host.
// The wait is counted from the last time that the side was served, so that a flapping path cannot renew it.

const (
	// Once a lost path is back, views join in rejoinTrips round trips. Writes that were on their way are answered resendTrips later.
	rejoinTrips, resendTrips = 2, 3
	// They also wait for a batch and for three syncs in turn, which a proof does not. On a short path that is most of their time.
	saveTime = 100 * time.Millisecond
	// Others can open an epoch after a freeze of longFreeze, but only if they have been unserved for MaxAge.
	longFreeze = timers.LeastWait + 200*time.Millisecond
)

// patience is what a node knows of how long its side has been without a host.
type patience struct {
	servedAt      time.Duration // when writes last got through, or the node last had no side
	leaderLeftAt  time.Duration
	earlierLossAt time.Duration // the one before that, or 0
	leafUntil     time.Duration // LeafWait after the node was last a leaf
	wokeAt        time.Duration // from a freeze in which others may have opened an epoch
	overslept     bool          // it has not been served since, and its standby may have slept too
	// The last series of long freezes, each of which came before service could be back.
	frozenFrom, frozenUntil time.Duration

	serial     uint64        // of the last proof
	provedAt   time.Duration // when that came
	hostlessAt time.Duration // when the side last had no open epoch

	openedEarly bool // the last epoch that this node opened; see short_paths.go
}

// Proved takes the latest proof that has come. A meeting that brings one serves writes too, since a link outlives short breaks and
// sends without waiting for acks. After a break as long as a real split it does not, so the meeting must last while writes are asked after and sent again.
func (e *Elector) Proved(now time.Duration, p fresh.Proof, roundTrip time.Duration) {
	if !e.Open() {
		e.hostlessAt = now
	} else if p.Serial != e.serial && p.Epoch == e.following.Epoch.Tag() {
		e.serial, e.provedAt = p.Serial, now
		if e.hostlessAt-e.servedAt <= fresh.MaxAge+rejoinTrips*roundTrip || now-e.hostlessAt >= resendTrips*roundTrip+saveTime {
			e.servedAt, e.overslept = now, false
		}
	}
}

// Expects reports whether this node has answered the call of an epoch, and follows no later one.
func (e *Elector) Expects(t epoch.Tag) bool {
	return !e.answering.None() && e.answering.Tag() == t && !e.following.Epoch.After(e.answering)
}

// ServedAt is when writes last got through, as far as this node knows.
func (e *Elector) ServedAt() time.Duration { return e.servedAt }

// UsefulRun is how long a node must run between two freezes of some length to finish a write.
// A series of long ones ends its epoch at each wake.
func UsefulRun(freeze, electionTime time.Duration) time.Duration {
	if freeze > longFreeze {
		return health.Late/3 + electionTime
	}
	return health.Late / 3
}

// Woke notes that the node has not run since frozeAt. After a long freeze its view and its reports are out
// of date, and a standby that slept too would confirm an epoch which the others have left. So it must be elected anew.
func (e *Elector) Woke(frozeAt, now time.Duration) {
	if frozeAt < e.leafUntil {
		e.leafUntil += now - frozeAt
	}
	if now-frozeAt <= longFreeze {
		return
	}
	if e.frozenUntil == 0 || frozeAt-e.frozenUntil > fresh.MaxAge {
		e.frozenFrom = e.servedAt
	}
	if e.frozenUntil = now; now-e.frozenFrom > fresh.MaxAge {
		e.servedAt, e.wokeAt, e.overslept = now, now, true
		e.stepDown()
	}
}

// noteLosses comes before the notices of a new view are read.
func (e *Elector) noteLosses(now time.Duration, next *view.View) {
	if e.view == nil || len(e.view.Members) == 1 {
		e.servedAt = now
	}
	if e.view != nil && e.view.Self.Leaf {
		e.leafUntil = now + fresh.LeafWait
	}
	if slices.ContainsFunc(e.notices, func(p posted) bool { return next.Member(p.by.ID) == nil }) {
		if now-e.leaderLeftAt > timers.LossLag {
			e.earlierLossAt = e.leaderLeftAt
		}
		e.leaderLeftAt = now
	}
}

// parting reports whether this side has chosen to stay apart. A choice from before a freeze does not count.
func (e *Elector) parting() bool { return e.view.Parting && !e.overslept }

// giveUpAt is when this side has been without a host for as long as it may.
func (e *Elector) giveUpAt() time.Duration {
	if e.parting() { // the search for another path starts at the last loss
		return slices.Max(append([]time.Duration{e.leaderLeftAt}, e.view.Left...)) + timers.LeastWait
	}
	return max(e.servedAt+timers.WaitLimit, e.leaderLeftAt+timers.LeastWait)
}

// searching reports whether this side waits for a search. A path too long for the promised
// 5 s gets the time that it needs to join the sides: a second host is worse than a late write.
func (e *Elector) searching(now time.Duration) bool {
	if !e.view.Searching(now) {
		return false
	}
	limit := max(timers.SearchLimit-2*e.view.Tree(e.ID).Radius(), e.view.SlowJoin)
	return now < e.giveUpAt() || now < e.servedAt+limit && !e.parting()
}

// succeeds reports whether this node's side seems to have the right to go on: the
// epoch is open here, or its standby is in view to seal it.
func (e *Elector) succeeds(now time.Duration) bool {
	if e.role == hosting && !e.Node.Sealed() {
		return true
	}
	// A node that has just started adds no host by taking over from a member. That one seals its epoch on seeing it.
	if e.following.Epoch.None() && e.Node.Whole() {
		return slices.ContainsFunc(e.notices, func(p posted) bool { return p.duty.Host == p.by.ID })
	}
	// The others may have moved on without a node that was out of touch, or have the copy that it lacks.
	if !e.Node.Continuous(now) || !e.Node.Whole() {
		return false
	}
	return e.role == standingBy || slices.ContainsFunc(e.notices, func(p posted) bool {
		return p.open || !p.duty.None() && p.duty.Host != p.by.ID && !e.following.Epoch.After(p.duty)
	})
}

// leafDue is how long a node that has just been a leaf waits, if enough are absent to have a host. Those count on it, and go on with their reads.
func (e *Elector) leafDue() time.Duration {
	if e.view.Absent < 2 {
		return 0
	}
	return e.leafUntil
}

// splitDue is how long a call waits for nodes that may be an island with a host. A view can be
// out of date, so only a report shows who is on this side. One node alone can have no host.
func (e *Elector) splitDue(now time.Duration) time.Duration {
	wokeAt := e.wokeAt
	for _, p := range e.call.reports {
		if p.role == standingBy && !e.following.Epoch.After(p.followed) && !(e.overslept && p.overslept) {
			return now
		}
		// A member that stayed awake knows of any epoch that this side has opened meanwhile.
		if _, sealed := e.call.reports[p.followed.Host]; !p.overslept && (sealed || p.followed == e.following.Epoch) {
			wokeAt = 0
		}
	}
	var missedFrom []time.Duration
	if !e.vouched() {
		missedFrom = e.missedSince(wokeAt)
	}
	for _, m := range e.view.Members {
		if _, reported := e.call.reports[m.ID]; !reported {
			missedFrom = append(missedFrom, e.calledAt)
		}
	}
	missedAt, enough := secondLatest(missedFrom)
	if !enough {
		return now
	}
	return min(e.splitRealAt(missedAt, wokeAt), e.giveUpAt())
}

// splitRealAt is when a break can no longer prove to be short, if the view has lacked its other side since missedAt.
func (e *Elector) splitRealAt(missedAt, wokeAt time.Duration) time.Duration {
	due := missedAt + timers.LossWait
	// Proofs end with the break, so they date it better than the view does. Held writes have only 2.5 s.
	// But they also end with the host, and links may have worked for longer.
	if e.provedAt > max(missedAt-timers.LossLag, wokeAt) {
		due = min(due, max(max(e.provedAt, e.view.BrokeAt)+e.view.LongestTrip.SplitWait(), missedAt+timers.SweptAfter))
	}
	return due
}

// waitedOutSplit reports whether this side has had no sign of its host or its standby for as long as a short break can hide.
func (e *Elector) waitedOutSplit(now time.Duration) bool {
	o := e.following
	if o.Epoch.None() || e.view.Member(o.Epoch.Host) != nil || e.view.Member(o.Standby) != nil || e.view.Searching(now) {
		return false
	}
	return now >= e.splitRealAt(max(e.leaderLeftAt, e.wokeAt), e.wokeAt)
}
