package election

import (
	"math"
	"time"

	"atoll/internal/island/health"
	"atoll/internal/mesh/view"
)

const (
	// lapseAfter is how old its last proof of freshness may be before a node stops
	// being ready. Past that it would have to catch up while writes wait for it.
	lapseAfter = 3500 * time.Millisecond
	// returnBy is less, or a queue of late proofs would count as one flap each.
	returnBy = lapseAfter - 500*time.Millisecond
	// promotionDelay lets the host's own promotion spread first, so that no view
	// elects a follower for a moment.
	promotionDelay = 300 * time.Millisecond

	// Each promotion adds 1 to a node's flaps, which halve every flapHalfLife.
	// Above flapAllowance it waits before it is ready again, twice as long per flap.
	flapHalfLife  = time.Minute
	flapAllowance = 1.9
	firstHoldDown = 8 * time.Second
	maxHoldDown   = time.Minute
)

// A Record is the part of a node's standing that outlives a restart.
type Record struct {
	Member  bool    // it has heard from a host of this mesh
	Joined  bool    // it has a copy that has been whole
	Flaps   float64 // as of FlapsAt
	FlapsAt int64   // mesh time
}

// Standing decides how fit a node says it is to be host.
type Standing struct {
	Record
	now       view.Standing
	keepingUp bool
	promoteAt time.Duration
	readyAt   time.Duration

	// hostless is for how long the island has had no host since the node's last proof.
	hostless, provedAt, watchedAt time.Duration
	excused                       time.Duration // see Watch
}

// NewStanding starts a boot, in which the node has not caught up yet.
func NewStanding(r Record) *Standing {
	s := &Standing{Record: r}
	if r.Joined {
		s.now = view.Joined
	}
	return s
}

// Forget notes that the node has given up its copy.
func (s *Standing) Forget() { s.Joined, s.keepingUp, s.now = false, false, view.Empty }

// Watch comes before each Update. open says whether the island has a host, and excused is a delay that its neighbours share.
//
// No node falls behind while there is none, so that time does not count towards a lapse, up to a limit.
// Otherwise all would lapse in a slow election, one after another, and each of the last would call an epoch.
func (s *Standing) Watch(now, age, excused time.Duration, open bool) {
	if now-age != s.provedAt {
		s.provedAt, s.hostless = now-age, 0
	} else if step := now - s.watchedAt; !open && s.keepingUp && step < health.Late {
		s.hostless = min(s.hostless+step, lapseAfter)
	}
	s.watchedAt, s.excused = now, excused
}

// Update returns the standing to announce. age is that of the last proof of
// freshness of a whole copy, and ok is false if it has none or has been alone since.
func (s *Standing) Update(now, age time.Duration, ok, hosting bool, meshTime int64) view.Standing {
	if s.Member {
		s.now = max(s.now, view.Member)
	}
	if !ok || age-s.hostless-s.excused > lapseAfter || !s.keepingUp && age > returnBy {
		s.keepingUp, s.now = false, min(s.now, view.Lapsed)
		return s.now
	}
	if !s.keepingUp {
		s.keepingUp, s.Joined, s.promoteAt = true, true, now
		if !hosting {
			s.promoteAt += promotionDelay
		}
		s.readyAt = s.promoteAt + s.flap(meshTime)
	}
	switch {
	case now >= s.readyAt:
		s.now = view.Ready
	case now >= s.promoteAt:
		s.now = view.Lapsed
	}
	return s.now
}

// HoldDown counts a spell of bad health as a flap, and gives the time for which the node must then be well.
func (s *Standing) HoldDown(meshTime int64) time.Duration {
	d := max(s.flap(meshTime), firstHoldDown)
	s.FlapsAt += d.Milliseconds() // time with no duty does not show that it is well
	return d
}

// flap counts a return to the island, and gives the hold-down that it earns.
func (s *Standing) flap(meshTime int64) time.Duration {
	elapsed := time.Duration(max(0, meshTime-s.FlapsAt)) * time.Millisecond
	before := s.Flaps * math.Exp2(-float64(elapsed)/float64(flapHalfLife))
	s.Flaps, s.FlapsAt = min(before+1, 8), meshTime
	if before <= flapAllowance {
		return 0
	}
	return min(time.Duration(float64(firstHoldDown)*math.Exp2(before-flapAllowance)), maxHoldDown)
}
