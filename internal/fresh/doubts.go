package fresh

import (
	"slices"
	"time"

	"atoll/internal/epoch"
)

// blindAfter is a freeze in which others may have elected a host and saved writes
// that fall due before this node can find that out.
const blindAfter = MaxAge / 2

// doubts are the reasons to think that some epoch besides the followed one is saving
// writes, with no real split to excuse them. Proofs make no read fresh while there is one.
type doubts struct {
	unsealed []epoch.Epoch // that this node, or the members of its epoch as host, left running
	rivals   []string

	// A host cannot speak for its island after a start or a long freeze, since its view was
	// not up to date. That lasts until blindUntil, and while any node that it lost by then is missed.
	blindUntil time.Duration
	frozen     bool
}

func (d *doubts) any(now time.Duration, s *absences) bool {
	return slices.ContainsFunc(d.unsealed, func(e epoch.Epoch) bool { return s.missed(now, e.Host) }) ||
		slices.ContainsFunc(d.rivals, func(id string) bool { return !s.split(now, id) })
}

func (d *doubts) blind(now time.Duration, s *absences, allInView func() bool) bool {
	if now < d.blindUntil {
		return d.frozen || !allInView()
	}
	if now >= d.blindUntil+MaxAge {
		return false
	}
	for id, a := range s.byNode {
		if a.leftAt < d.blindUntil && s.missed(now, id) {
			return true
		}
	}
	return false
}

// setRivals reports whether one may have saved writes already, in a break that was too short to excuse them.
func (d *doubts) setRivals(now time.Duration, s *absences, rivals []string) (overdue bool) {
	d.rivals = rivals
	d.unsealed = slices.DeleteFunc(d.unsealed, func(e epoch.Epoch) bool {
		return !s.missed(now, e.Host) && !slices.Contains(rivals, e.Host)
	})
	return slices.ContainsFunc(rivals, func(id string) bool { return s.justBack(now, id) })
}

func (d *doubts) follow(o *epoch.Opening, last epoch.Epoch, self string) {
	d.unsealed = append(d.unsealed, last)
	for _, p := range o.Parents {
		if o.Epoch.Host == self {
			d.unsealed = append(d.unsealed, p.Epoch)
		}
		if p.Hosted && p.Epoch.Host != self { // the host that took over meanwhile has reported
			d.blindUntil = never
		}
	}
	d.unsealed = slices.DeleteFunc(d.unsealed, func(e epoch.Epoch) bool {
		_, sealed := o.MarksOf(e)
		return sealed || e.None()
	})
}

func (d *doubts) woke(frozeAt, now time.Duration) {
	if now-frozeAt > blindAfter {
		d.blindUntil, d.frozen = now+MaxAge, true
	}
}

// vouched notes a sure proof.
func (d *doubts) vouched(asOf time.Duration) {
	if asOf+MaxAge > d.blindUntil {
		d.blindUntil = never
	}
}
