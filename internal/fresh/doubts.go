package fresh

import (
	"slices"
	"time"

	"atoll/internal/epoch"
	"atoll/internal/view"
)

// longFreeze is one in which others may have elected a host and saved writes
// that fall due before this node can find that out.
const longFreeze = MaxAge / 2

// doubts are the reasons to think that some epoch besides the followed one is saving
// writes, with no real split to excuse them. Proofs make no read fresh while there is one.
type doubts struct {
	unsealed []Rival // that the followed epoch has not sealed, in view or not
	// The last epoch's host has not reported to this node, its successor. If it is in view, word of its records is on its way.
	unheard      string
	unheardUntil time.Duration

	debtIsBack bool // a rival is in view, and may have what this node has waived

	// After a start or a freeze the view is out of date, and the nodes that it then
	// loses may have given this one up long before.
	frozeAt, wokeAt time.Duration
	// blindFrom is when the node started or woke from a long freeze, or never once a host has vouched for its island.
	blindFrom time.Duration
	calledAt  time.Duration // when this node last called an epoch
}

// A Rival is a node that may be running an epoch, which is none if it is not known.
type Rival struct {
	Node  string
	Epoch epoch.Epoch
}

// own reports a doubt of this node's reads.
func (d *doubts) own(now time.Duration, s *absences) bool {
	return d.debtIsBack || d.ofRivals(now, s) || d.lostOnWaking(now, s)
}

// islandWide reports a doubt that this node, as host, must pass on. A short freeze is its own affair: the others saw it.
func (d *doubts) islandWide(now time.Duration, s *absences, allInView func() bool) bool {
	return d.ofRivals(now, s) || d.blind(now, s) && !(d.frozeAt == never && allInView())
}

func (d *doubts) blind(now time.Duration, s *absences) bool {
	return now < d.blindFrom+splitAfter || d.blindFrom != never && s.missesAny(now) // it cannot know what they hold
}

func (d *doubts) ofRivals(now time.Duration, s *absences) bool {
	return now < d.unheardUntil && !s.split(now, d.unheard) ||
		slices.ContainsFunc(d.unsealed, func(r Rival) bool { return !s.split(now, r.Node) })
}

// lostOnWaking reports whether nodes that left the view around a freeze may be an island, and are not yet across a real split.
func (d *doubts) lostOnWaking(now time.Duration, s *absences) bool {
	if d.frozeAt == never || now >= d.wokeAt+2*MaxAge {
		return false
	}
	return s.missesIsland(now, d.wokeAt+MaxAge)
}

// setRivals takes those that are in view. It returns the time since which one may have been saving unnoticed, or now.
func (d *doubts) setRivals(now time.Duration, s *absences, rivals []Rival) time.Duration {
	// One that is in view and no rival has ended its duty.
	d.unsealed = append(slices.DeleteFunc(d.unsealed, func(r Rival) bool { return !s.missed(now, r.Node) }), rivals...)
	switch {
	case slices.ContainsFunc(rivals, func(r Rival) bool { return s.justBack(now, r.Node) }):
		return never
	case d.lostOnWaking(now, s):
		return d.frozeAt
	}
	return now
}

// suspect takes the nodes that have just left a view for rivals, if they are enough to be an island.
func (d *doubts) suspect(now time.Duration, s *absences, last *view.View) {
	if !s.missesIsland(now, now+1) {
		return
	}
	for _, m := range last.Members {
		if s.missed(now, m.ID) {
			d.unsealed = append(d.unsealed, Rival{Node: m.ID})
		}
	}
}

func (d *doubts) follow(now time.Duration, o *epoch.Opening, last epoch.Epoch, self string) {
	add := func(e epoch.Epoch) {
		if !e.None() {
			d.unsealed = append(d.unsealed, Rival{e.Host, e})
		}
	}
	add(last)
	if p := o.Parent(last); o.Epoch.Host == self && p != nil && !last.None() && !p.Sealed && !p.Heard {
		d.unheard, d.unheardUntil = last.Host, now+MaxAge
	}
	outdated := o.Epoch.Host == self && d.calledAt < d.wokeAt // the reports may be from before the freeze
	for _, p := range o.Parents {
		if o.Epoch.Host == self {
			add(p.Epoch)
		}
		if p.Watched && p.Epoch.Host != self && !outdated { // the host that took over meanwhile has reported
			d.blindFrom, d.wokeAt = never, never
		}
	}
	d.unsealed = slices.DeleteFunc(d.unsealed, func(r Rival) bool {
		_, sealed := o.MarksOf(r.Epoch)
		return sealed || r.Epoch == o.Epoch
	})
}

func (d *doubts) woke(frozeAt, now time.Duration) {
	if now-frozeAt > longFreeze {
		d.blindFrom = now
	} else if d.blindFrom != never {
		d.blindFrom += now - frozeAt
	}
	d.frozeAt, d.wokeAt = frozeAt, now
}

// vouched notes a sure proof.
func (d *doubts) vouched(asOf time.Duration) {
	if asOf > d.blindFrom {
		d.blindFrom = never
	}
}
