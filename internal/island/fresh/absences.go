package fresh

import (
	"math"
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/mesh/view"
)

// absences tells a real split from a short break, for each other node.
//
// A node is across a real split once it has been out of the view for MaxAge. The view
// loses a node later than the network does, and that lag is the time that a short break
// has to be noticed as over. A node that returns stays across the split until the merge
// has an epoch and MaxAge more, so that all it brings is judged as the other side's.
type absences struct {
	view   *view.View
	rivals []Rival // in that view
	byNode map[string]absence
	// countFrom is when this node last started, or woke from a freeze of over MaxAge. It cannot tell who was away before.
	countFrom time.Duration
	startedAt time.Duration
	lastLeft  time.Duration // when any node last left
	rivalry   bool          // a member from across a real split still serves another epoch
	mergedAt  time.Duration // when that last ended
	// The nodes that had left by unknownUntil may have records from before their split that nobody named.
	// There is no telling those from later ones, so their return is like that from a short break.
	unknownUntil time.Duration
}

type absence struct {
	leftAt, backAt time.Duration
	back           bool
	leaf, solo     bool // it left as one
	split          bool // settled, whatever leftAt says
	// brought is the latest other epoch that the node was seen in, within MaxAge of its return.
	brought epoch.Epoch
	// hosts says that the view shows it as the open host of another epoch. hostedFor is how long after its return that last ended.
	hosts     bool
	hostedFor time.Duration
}

func newAbsences(now time.Duration) absences {
	return absences{view: &view.View{}, byNode: map[string]absence{}, countFrom: now, startedAt: now, lastLeft: now, unknownUntil: never}
}

// split reports whether a node is across a real split. One that was never seen has been away since the start.
func (s *absences) split(now time.Duration, id string) bool {
	a := s.byNode[id]
	if a.back {
		return a.split && (s.rivalry || now-max(a.backAt, s.mergedAt) < MaxAge)
	}
	return a.split || now-max(a.leftAt, s.countFrom) >= splitAfter
}

// settle puts the absent nodes that had left by a time across a real split.
func (s *absences) settle(leftBy time.Duration) {
	for id, a := range s.byNode {
		if !a.back && a.leftAt <= leftBy {
			a.split = true
			s.byNode[id] = a
		}
	}
}

// missed reports whether a node is out of the view, and not yet across a real split.
func (s *absences) missed(now time.Duration, id string) bool {
	return !s.byNode[id].back && !s.split(now, id)
}

// countMissed counts the nodes that left the view before a time and are still missed, and the leaves and solo ones among them.
func (s *absences) countMissed(now, before time.Duration) (count, leaves, solos int) {
	if now >= max(s.lastLeft, s.countFrom)+splitAfter {
		return 0, 0, 0
	}
	for id, a := range s.byNode {
		if !a.back && a.leftAt < before && s.missed(now, id) {
			if count++; a.leaf {
				leaves++
			} else if a.solo {
				solos++
			}
		}
	}
	return count, leaves, solos
}

// missesAny reports whether any node that has been in the view is missed.
func (s *absences) missesAny(now time.Duration) bool {
	count, _, _ := s.countMissed(now, math.MaxInt64)
	return count > 0
}

// missesIsland reports whether the nodes that left before a time, and are still missed, are enough to have a host.
// If they are all leaves, or one solo node, they are not quick: they save nothing for LeafWait, so a short break shows long before any of that is due.
func (s *absences) missesIsland(now, before time.Duration) (enough, quick bool) {
	if now < s.startedAt+splitAfter { // it cannot count those that it has never seen
		return true, true
	}
	count, leaves, solos := s.countMissed(now, before)
	return count > 1 || solos > 0, count > max(1, leaves)
}

// justBack reports whether a member has come back from a short break within MaxAge.
func (s *absences) justBack(now time.Duration, id string) bool {
	return !s.split(now, id) && now-s.byNode[id].backAt < MaxAge
}

// losesAgain reports whether the next view lacks a member that is just back.
func (s *absences) losesAgain(now time.Duration, next *view.View) bool {
	for m := range s.view.NotIn(next) {
		if next.Member(m.ID) == nil && s.justBack(now, m.ID) {
			return true
		}
	}
	return false
}

// linksAcross reports whether a member has a link to a node that is still out of the view, across a real split.
func (s *absences) linksAcross(now time.Duration) bool {
	across := func(l view.Link) bool { return s.view.Member(l.Peer) == nil && s.split(now, l.Peer) }
	return s.view.Absent > 0 && slices.ContainsFunc(s.view.Core, func(m *view.Advert) bool { return slices.ContainsFunc(m.Links, across) })
}

func (s *absences) setView(now time.Duration, v *view.View, rivals []Rival) {
	for was := range s.view.NotIn(v) {
		if m := v.Member(was.ID); m == nil || m.Boot != was.Boot {
			a := s.byNode[was.ID] // a meeting that is too brief for a merge does not end a split
			s.byNode[was.ID], s.lastLeft = absence{leftAt: now, leaf: was.Leaf, solo: was.Solo(), split: s.rivalry && a.split && now-a.backAt < MaxAge}, now
		}
	}
	for m := range v.NotIn(s.view) {
		if a := s.byNode[m.ID]; !a.back {
			s.byNode[m.ID] = absence{leftAt: a.leftAt, backAt: now, back: true, split: s.split(now, m.ID) && a.leftAt > s.unknownUntil}
		}
	}
	for _, r := range s.rivals {
		if a := s.byNode[r.Node]; a.hosts {
			a.hosts, a.hostedFor = false, now-a.backAt
			s.byNode[r.Node] = a
		}
	}
	for _, r := range rivals {
		if a := s.byNode[r.Node]; a.back {
			if now-a.backAt < MaxAge && r.Epoch.After(a.brought) {
				a.brought = r.Epoch
			}
			a.hosts = a.hosts || r.Open
			s.byNode[r.Node] = a
		}
	}
	rivalry := slices.ContainsFunc(rivals, func(r Rival) bool { return s.split(now, r.Node) })
	if rivalry && !s.rivalry {
		for id, a := range s.byNode { // a new rival must not revive a split that is over
			a.split = s.split(now, id)
			s.byNode[id] = a
		}
	}
	if s.rivalry && !rivalry {
		s.mergedAt = now
	}
	s.view, s.rivals, s.rivalry = v, rivals, rivalry
}

// wentOn reports whether an epoch's host may have opened it, or kept it open, after MaxAge back in the view.
// Its own view then lacked this side, with no real split, so what it saved there has no excuse.
func (s *absences) wentOn(now time.Duration, e epoch.Epoch) bool {
	a := s.byNode[e.Host]
	return a.back && now-a.backAt >= MaxAge && !a.brought.None() && (e.After(a.brought) || a.hosts || a.hostedFor >= MaxAge)
}

// merged ends the split from each node that has a duty in an opening, or had one in the epochs that it sealed.
func (s *absences) merged(now time.Duration, o *epoch.Opening) {
	ids := []string{o.Epoch.Host, o.Standby}
	for _, p := range o.Parents {
		if p.Hosted {
			ids = append(ids, p.Epoch.Host)
		}
	}
	for _, id := range ids {
		if s.byNode[id].back {
			s.byNode[id] = absence{backAt: now - MaxAge, back: true}
		}
	}
}

// woke leaves a freeze out of every count. In one of over MaxAge any split may have ended, so the counts begin anew.
func (s *absences) woke(frozeAt, now time.Duration) {
	frozen := now - frozeAt
	for id, a := range s.byNode {
		a.leftAt, a.backAt, a.split = a.leftAt+frozen, a.backAt+frozen, a.split && frozen <= MaxAge
		s.byNode[id] = a
	}
	if s.unknownUntil != never {
		s.unknownUntil += frozen
	}
	if frozeAt < s.startedAt+splitAfter {
		s.startedAt += frozen
	}
	s.countFrom, s.lastLeft, s.mergedAt = resume(s.countFrom, frozeAt, now), s.lastLeft+frozen, s.mergedAt+frozen
}

// resume gives the new start of a count that a freeze has interrupted.
func resume(start, frozeAt, now time.Duration) time.Duration {
	if now-frozeAt > MaxAge {
		return now
	}
	return start + now - frozeAt
}
