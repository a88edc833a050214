package election

import (
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/island/fresh"
)

// A small side that returns must cost the rest of the mesh little. So the host of the larger island first only invites it:
// the call is for that side's nodes, and the island goes on writing until they have answered. The host and its standby
// then seal, and open the next epoch a round trip later. Nobody else of their island reports, or gives a new account.

// inviteLimit ends that wait, so that a side which is slow to answer does not meet a second host for long.
const inviteLimit = time.Second

// mayInvite reports whether this node's epoch is sound, and has more of the view's keepers than all others do.
func (e *Elector) mayInvite() bool {
	if !e.hostsSoundly() || e.outbid || e.following.Partial != nil {
		return false
	}
	lead, run := 0, e.following.Run()
	for _, m := range e.view.Whole {
		if run.Has(fresh.Followed(m)) {
			lead++
		} else {
			lead--
		}
	}
	return lead > 0 && e.seesRivalOf(e.following)
}

func (e *Elector) hostsSoundly() bool {
	return e.role == hosting && !e.Node.Sealed() && e.standby.ID == e.following.Standby
}

// stepInvitation seals this node's epoch once the others have answered, and otherwise returns when it next may.
func (e *Elector) stepInvitation(now time.Duration) (until time.Duration) {
	if e.call == nil {
		return now
	}
	if _, answered := e.call.reports[e.ID]; answered {
		return now
	}
	if until = min(e.leadersDue(e.following.Epoch), e.calledAt+inviteLimit); now < until && e.hostsSoundly() {
		return until
	}
	e.answerOwnCall(now)
	return now
}

// clocksDiffer reports whether the call must choose between running clocks. Every member has a say in that.
func (e *Elector) clocksDiffer(now time.Duration) bool {
	own := e.Clock.Read(now)
	for _, p := range e.call.reports {
		if p.role != follower && !p.clock.SameClock(own) {
			return true
		}
	}
	return false
}

// continuesRun reports whether o is the next of the followed epoch's epoch.Run.
func (e *Elector) continuesRun(o *epoch.Opening) bool {
	last, p := e.following, e.call.reports[o.Standby]
	return !o.Continues.None() && p.followed == last.Epoch && p.role == standingBy && !p.toldAnother &&
		!e.overslept && o.Partial == nil && last.Partial == nil
}
