package fresh

import (
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/mesh/view"
)

// longFreeze is one in which others may have elected a host and saved writes
// that fall due before this node can find that out.
const longFreeze = MaxAge / 2

// doubts are the reasons to think that some epoch besides the followed one is saving
// writes, with no real split to excuse them. Proofs make no read fresh while there is one.
type doubts struct {
	unsealed []Rival // that the followed epoch has not sealed, in view or not
	unlisted bool    // a member may have records that its account does not list
	meeting  bool    // a member has a link across a real split, and the other side's adverts have yet to come

	// After a start or a freeze the view is out of date, and the nodes that it then
	// loses may have given this one up long before.
	wakes []wake // the last, and those in the MaxAge before it
	// blindFrom is when the node started or woke from a long freeze, or never once it knows its island.
	blindFrom time.Duration
}

type wake struct {
	at     time.Duration
	after  time.Duration // the length of the freeze
	sureAt time.Duration // the barrier's, before the freeze
}

// A Rival is a node that may have the records of an epoch, which is none if it is not known.
type Rival struct {
	Node  string
	Epoch epoch.Epoch
	Open  bool // the node is its host, and may still be saving writes
}

// lift reports whether there is no doubt left at a proof. A node that does not know its island yet takes the word of a host that does.
// But it may have been with the absent nodes a moment ago, so it times a split for itself. After a start, one absent
// node is enough: the two may have been an island, whose writes an old or empty disk no longer has.
func (d *doubts) lift(now time.Duration, s *absences, p Proof) bool {
	split := p.Split || s.view.Absent > 0 && now < s.startedAt+splitAfter
	if p.Sure && p.AsOf > d.blindFrom && (!split || now >= d.blindFrom+splitAfter) {
		d.blindFrom = never
	}
	return d.blindFrom == never && !d.lostOnWaking(now, s) && !d.ofRivals(now, s)
}

func (d *doubts) ofRivals(now time.Duration, s *absences) bool {
	return slices.ContainsFunc(d.unsealed, func(r Rival) bool { return !s.split(now, r.Node) })
}

// ofOthers is ofRivals for the epochs that o says nothing of.
func (d *doubts) ofOthers(now time.Duration, s *absences, o *epoch.Opening) bool {
	return slices.ContainsFunc(d.unsealed, func(r Rival) bool { return !s.split(now, r.Node) && r.Epoch != o.Epoch && !o.Knows(r.Epoch) })
}

// ofMissed is ofOthers for the nodes that are out of the view.
func (d *doubts) ofMissed(now time.Duration, s *absences, o *epoch.Opening) bool {
	return slices.ContainsFunc(d.unsealed, func(r Rival) bool {
		return s.missed(now, r.Node) && !r.Epoch.None() && r.Epoch != o.Epoch && !o.Knows(r.Epoch)
	})
}

// sees reports whether a host, which has nobody's word to take, knows its island.
func (d *doubts) sees(now time.Duration, s *absences) bool {
	return d.blindFrom == never || now >= d.blindFrom+splitAfter && !s.missesAny(now)
}

// lostOnWaking reports whether nodes that left the view around a freeze may be an island, and are not yet across a real split.
func (d *doubts) lostOnWaking(now time.Duration, s *absences) bool {
	if len(d.wakes) == 0 {
		return false
	}
	wokeAt := d.wakes[len(d.wakes)-1].at
	if now >= wokeAt+2*MaxAge {
		return false
	}
	enough, quick := s.missesIsland(now, wokeAt+MaxAge)
	return quick || enough && d.frozenFor() > longFreeze
}

// frozenFor adds up the recent freezes.
func (d *doubts) frozenFor() (sum time.Duration) {
	for _, w := range d.wakes {
		sum += w.after
	}
	return sum
}

// sureBeforeWaking is how far proofs had come before the freezes that lostOnWaking is about.
func (d *doubts) sureBeforeWaking(now time.Duration) time.Duration {
	i := slices.IndexFunc(d.wakes, func(w wake) bool { return now < w.at+MaxAge })
	if i < 0 {
		i = len(d.wakes) - 1
	}
	return d.wakes[i].sureAt
}

// setRivals takes those that are in view. A member that is not among them has ended its duty, and given its account.
func (d *doubts) setRivals(now time.Duration, s *absences, rivals []Rival) {
	d.unsealed = append(slices.DeleteFunc(d.unsealed, func(r Rival) bool { return !s.missed(now, r.Node) }), rivals...)
}

// suspect takes the nodes that have just left a view for rivals, if they are enough to be an island. Leaves alone count only if they have long been silent.
func (d *doubts) suspect(now time.Duration, s *absences, last *view.View, longSilent bool) {
	if enough, quick := s.missesIsland(now, now+1); !enough || !quick && !longSilent {
		return
	}
	for _, m := range last.Members {
		if s.missed(now, m.ID) {
			d.unsealed = append(d.unsealed, Rival{Node: m.ID})
		}
	}
}

func (d *doubts) follow(o, last *epoch.Opening) {
	d.unsealed = append(d.unsealed, Rival{Node: last.Epoch.Host, Epoch: last.Epoch}, Rival{Node: last.Standby, Epoch: last.Epoch})
	for _, p := range o.Parents {
		d.unsealed = append(d.unsealed, Rival{Node: p.Epoch.Host, Epoch: p.Epoch})
	}
	for _, e := range o.Rivals {
		d.unsealed = append(d.unsealed, Rival{Node: e.Host, Epoch: e})
	}
	d.unsealed = slices.DeleteFunc(d.unsealed, func(r Rival) bool {
		_, sealed := o.MarksOf(r.Epoch)
		return sealed || o.Run().Has(r.Epoch) || r.Node == ""
	})
}

func (d *doubts) woke(frozeAt, now, sureAt time.Duration) {
	if now-frozeAt > longFreeze {
		d.blindFrom = now
	}
	d.wakes = append(slices.DeleteFunc(d.wakes, func(w wake) bool { return now >= w.at+MaxAge }), wake{now, now - frozeAt, sureAt})
}
